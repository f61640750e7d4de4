//! A discrete-event simulation of version confirmation on machines whose hosts steal CPU time.
//!
//! `rustc -O --edition 2024 confirmation-simulation.rs && ./confirmation-simulation`. Times are in ms.
//! journal/version-reads.md has the results.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

const VOTER_COUNT: usize = 5;
const CLIENT_COUNT: usize = 24;
const ONE_WAY_DELAY: f64 = 1.0;
const MESSAGE_COST: f64 = 0.08;
const DURATION: f64 = 1500.0;

#[derive(Clone, Copy, PartialEq)]
enum Cells {
    OneFirst,
    AtOnce,
    AtOnceTrimmed,
}

#[derive(Clone, Copy)]
struct Design {
    node_count: usize,
    root_count: usize,
    /// Calls a second at a root, and at the leader.
    root_budget: f64,
    leader_budget: f64,
    asked_voter_count: usize,
    uses_latency: bool,
    asks_two_relays: bool,
    has_fastest_leader: bool,
    reads_directly: bool,
    /// Roots and voters get no scans.
    is_dedicated: bool,
    /// Each node asks two peers, of which writers wait for one.
    has_witness_groups: bool,
    speculates: bool,
    cells: Cells,
}

struct Random(u64);

impl Random {
    fn draw_uniform(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let key = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let key = (key ^ (key >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (((key ^ (key >> 31)) >> 11) as f64 + 0.5) / (1u64 << 53) as f64
    }
    fn draw_index(&mut self, count: usize) -> usize {
        (self.draw_uniform() * count as f64) as usize
    }
    fn draw_exponential(&mut self, mean: f64) -> f64 {
        -mean * self.draw_uniform().ln()
    }
    fn draw_lognormal(&mut self, median: f64, sigma: f64) -> f64 {
        let normal = (-2.0 * self.draw_uniform().ln()).sqrt() * (6.2832 * self.draw_uniform()).cos();
        median * (sigma * normal).exp()
    }
}

#[derive(Default)]
struct Machine {
    stolen_share: f64,
    /// The mean delay of a message by the machine's other threads.
    jitter: f64,
    message_cost: f64,
    stall: (f64, f64),
    free_time: f64,
    /// Callers, each with the number of the first read that may answer it.
    waiters: Vec<(usize, Waiter)>,
    read_count: usize,
    paced_time: f64,
    direct_time: f64,
    is_read_due: bool,
    latencies: Vec<f64>,
    running_counts: Vec<f64>,
}

#[derive(Clone, Copy)]
enum Waiter {
    Scan { query: usize, ready_time: f64 },
    Node { read: usize, send_time: f64 },
}

struct Read {
    node: usize,
    number: usize,
    response_count: usize,
    has_leader: bool,
    needs_leader: bool,
}

struct Query {
    start_time: f64,
    client: usize,
    running_count: usize,
    later_count: usize,
}

#[derive(Clone, Copy)]
enum Event {
    StartQuery,
    SendScans { query: usize, count: usize },
    Scan { query: usize, confirms: bool },
    EndScan(usize),
    Reply(usize),
    StartRead,
    AskRelay { read: usize, send_time: f64 },
    AskVoter { read: usize, send_time: f64 },
    Respond { read: usize, source: usize, send_time: f64 },
}

struct Simulation {
    design: Design,
    rate: f64,
    random: Random,
    machines: Vec<Machine>,
    queue: BinaryHeap<Reverse<(u64, usize)>>,
    /// The machine, the event, and whether the machine has yet to get a core for it.
    events: Vec<(usize, Event, bool)>,
    reads: Vec<Read>,
    queries: Vec<Query>,
    leader: usize,
    latencies: Vec<f64>,
    call_count: usize,
}

impl Simulation {
    fn add_event(&mut self, time: f64, machine: usize, event: Event, needs_core: bool) {
        self.queue.push(Reverse(((time * 1e6) as u64, self.events.len())));
        self.events.push((machine, event, needs_core));
    }

    fn send_message(&mut self, now: f64, source: usize, destination: usize, event: Event) {
        let machine = &mut self.machines[source];
        machine.free_time = machine.free_time.max(now) + machine.message_cost;
        let time = machine.free_time + ONE_WAY_DELAY;
        self.add_event(time, destination, event, true);
    }

    fn wait_for_core(&mut self, now: f64, index: usize) -> f64 {
        let Self { machines, random, .. } = self;
        let machine = &mut machines[index];
        let mut time = now.max(machine.free_time);
        while machine.stall.1 < time {
            let start = machine.stall.1 + random.draw_exponential(5.0 * (1.0 / machine.stolen_share - 1.0));
            machine.stall = (start, start + random.draw_lognormal(3.0, 1.0));
        }
        if machine.stall.0 <= time {
            time = machine.stall.1;
        }
        machine.free_time = time + machine.message_cost;
        machine.free_time + random.draw_exponential(machine.jitter)
    }

    fn is_root(&self, node: usize) -> bool {
        (VOTER_COUNT..VOTER_COUNT + self.design.root_count).contains(&node)
    }

    fn get_interval(&self, node: usize) -> f64 {
        let Design { node_count, root_count, root_budget, leader_budget, .. } = self.design;
        match self.is_root(node) {
            _ if self.design.has_witness_groups => 5.0,
            true => 1e3 * root_count as f64 / leader_budget,
            false => 1e3 * (node_count - root_count) as f64 / root_count as f64 / root_budget,
        }
    }

    fn add_waiter(&mut self, now: f64, node: usize, waiter: Waiter) {
        let machine = &mut self.machines[node];
        machine.waiters.push((machine.read_count, waiter));
        if !std::mem::replace(&mut machine.is_read_due, true) {
            let is_paced = machine.paced_time > now;
            let time = if is_paced { machine.paced_time + self.random.draw_uniform() } else { now };
            self.add_event(time, node, Event::StartRead, is_paced);
        }
    }

    fn get_cost(&self, node: usize, other: usize) -> f64 {
        self.machines[node].latencies[other] * (1.0 + self.machines[node].running_counts[other])
    }

    fn start_read(&mut self, now: f64, node: usize) {
        let design = self.design;
        let interval = self.get_interval(node);
        let direct_interval = 1e3 * design.node_count as f64 / design.leader_budget;
        let machine = &mut self.machines[node];
        machine.is_read_due = false;
        machine.paced_time = machine.paced_time.clamp(now - 2.0 * interval, now) + interval;
        let is_direct = design.reads_directly && machine.direct_time <= now;
        machine.direct_time = machine.direct_time.clamp(now - 4.0 * direct_interval, now) + direct_interval;
        let number = machine.read_count;
        machine.read_count += 1;
        let read = self.reads.len();
        // An entry is in flight for about two fifths of the time.
        let needs_leader = !design.has_witness_groups && self.random.draw_uniform() < 0.4;
        self.reads.push(Read { node, number, response_count: 0, has_leader: false, needs_leader });
        let mut event = Event::AskVoter { read, send_time: now };
        let mut targets = Vec::new();
        if design.has_witness_groups {
            self.reads[read].response_count = 1;
            targets.extend([1, 2].map(|step| node / 3 * 3 + (node + step) % 3));
        } else if self.is_root(node) || is_direct {
            targets.extend((0..VOTER_COUNT).map(|it| (it + number) % VOTER_COUNT).filter(|it| *it != self.leader));
            if design.uses_latency && number % 16 != 0 {
                targets.sort_by(|a, b| self.get_cost(node, *a).total_cmp(&self.get_cost(node, *b)));
            }
            targets.truncate(design.asked_voter_count - 1);
            targets.insert(0, self.leader);
        } else {
            event = Event::AskRelay { read, send_time: now };
            let get_root = |turn: usize| VOTER_COUNT + (node + turn) % design.root_count;
            targets.push(get_root(number % 4));
            if design.asks_two_relays {
                targets.push(get_root((number + 2) % 4));
            } else if design.uses_latency && number % 16 != 0 {
                let first = self.random.draw_index(design.root_count);
                let pair = [first, first + 1 + self.random.draw_index(design.root_count - 1)].map(get_root);
                targets[0] = pair[usize::from(self.get_cost(node, pair[1]) < self.get_cost(node, pair[0]))];
            }
        }
        for target in targets {
            self.call_count += 1;
            self.machines[node].running_counts[target] += 1.0;
            self.send_message(now, node, target, event);
        }
    }

    fn end_read(&mut self, now: f64, node: usize, number: usize) {
        let waiters = Vec::from_iter(self.machines[node].waiters.extract_if(.., |(first, _)| *first <= number));
        for (_, waiter) in waiters {
            match waiter {
                Waiter::Scan { query, ready_time } => {
                    let time = if self.design.speculates { ready_time.max(now + 0.3) } else { self.scan(now, node) };
                    self.add_event(time, node, Event::EndScan(query), false);
                }
                Waiter::Node { read, send_time } => {
                    let event = Event::Respond { read, source: node, send_time };
                    self.send_message(now, node, self.reads[read].node, event);
                }
            }
        }
    }

    fn scan(&mut self, now: f64, node: usize) -> f64 {
        now + 0.5 + self.random.draw_exponential(2.0 * self.machines[node].jitter)
    }

    fn send_scans(&mut self, now: f64, query: usize, count: usize, confirms: bool) {
        self.queries[query].running_count = count;
        let first = if self.design.is_dedicated { VOTER_COUNT + self.design.root_count } else { 0 };
        for _ in 0..count {
            let node = first + self.random.draw_index(self.design.node_count - first);
            self.send_message(now, self.queries[query].client, node, Event::Scan { query, confirms });
        }
    }

    fn handle_event(&mut self, now: f64, machine: usize, event: Event) {
        match event {
            Event::StartQuery => unreachable!(),
            Event::SendScans { query, count } => self.send_scans(now, query, count, true),
            Event::Scan { query, confirms: true } => {
                let ready_time = self.scan(now, machine);
                self.add_waiter(now, machine, Waiter::Scan { query, ready_time });
            }
            Event::Scan { query, confirms: false } => {
                let time = self.scan(now, machine);
                self.add_event(time, machine, Event::EndScan(query), false);
            }
            Event::EndScan(query) => self.send_message(now, machine, self.queries[query].client, Event::Reply(query)),
            Event::Reply(index) => {
                let query = &mut self.queries[index];
                query.running_count -= 1;
                if query.running_count == 0 && query.later_count > 0 {
                    let count = std::mem::take(&mut query.later_count);
                    // The other nodes often lack the first one's version.
                    let confirms = self.design.cells == Cells::OneFirst && self.random.draw_uniform() < 0.2;
                    self.send_scans(now, index, count, confirms);
                } else if query.running_count == 0 && query.start_time > 300.0 {
                    self.latencies.push(now - query.start_time);
                }
            }
            Event::StartRead => self.start_read(now, machine),
            Event::AskRelay { read, send_time } => self.add_waiter(now, machine, Waiter::Node { read, send_time }),
            Event::AskVoter { read, send_time } => {
                self.send_message(now, machine, self.reads[read].node, Event::Respond { read, source: machine, send_time })
            }
            Event::Respond { read, source, send_time } => {
                let state = &mut self.machines[machine];
                state.running_counts[source] -= 1.0;
                state.latencies[source] += (now - send_time - state.latencies[source]) / 16.0;
                let is_relayed = source >= VOTER_COUNT && !self.design.has_witness_groups;
                let read = &mut self.reads[read];
                read.response_count += 1;
                read.has_leader |= source == self.leader;
                if is_relayed || (read.response_count >= 3 && (read.has_leader || !read.needs_leader)) {
                    let number = read.number;
                    self.end_read(now, machine, number);
                }
            }
        }
    }

    fn start_query(&mut self, now: f64) {
        let client = self.design.node_count + self.random.draw_index(CLIENT_COUNT);
        let cell_count = if self.random.draw_uniform() < 0.22 { 2 + self.random.draw_index(2) } else { 1 };
        let versions_differ = cell_count > 1 && self.random.draw_uniform() < 0.45;
        let (first_count, later_count) = match self.design.cells {
            Cells::OneFirst => (1, cell_count - 1),
            Cells::AtOnce => (cell_count, usize::from(versions_differ)),
            Cells::AtOnceTrimmed => (cell_count, 0),
        };
        self.queries.push(Query { start_time: now, client, running_count: 0, later_count });
        self.add_event(now, client, Event::SendScans { query: self.queries.len() - 1, count: first_count }, true);
        if now < DURATION {
            let time = now + self.random.draw_exponential(1e3 / self.rate);
            self.add_event(time, 0, Event::StartQuery, false);
        }
    }
}

/// Returns the median, the p99 and the calls a second for versions.
fn simulate(design: Design, rate: f64, seed: u64) -> [f64; 3] {
    let mut random = Random(seed << 32);
    let count = design.node_count + CLIENT_COUNT;
    let create_machine = |index: usize| {
        let stolen_share = random.draw_lognormal(0.15, 0.6).min(0.6);
        let load = random.draw_lognormal(rate / 60_000.0, 0.6);
        let scans = index < design.node_count && !(design.is_dedicated && index < VOTER_COUNT + design.root_count);
        let jitter = 0.3 + if scans { 0.8 * load } else { 0.0 };
        let message_cost = if index < design.node_count { MESSAGE_COST } else { MESSAGE_COST / 8.0 };
        Machine { stolen_share, jitter, message_cost, latencies: vec![5.0; count], running_counts: vec![0.0; count], ..Machine::default() }
    };
    let machines = Vec::from_iter((0..count).map(create_machine));
    let get_delay = |index: &usize| 7.0 * machines[*index].stolen_share + machines[*index].jitter;
    let fastest = (0..VOTER_COUNT).min_by(|a, b| get_delay(a).total_cmp(&get_delay(b))).unwrap();
    let leader = if design.has_fastest_leader { fastest } else { 0 };
    let (queue, events, reads, queries, latencies) = Default::default();
    let mut it = Simulation { design, rate, random, machines, queue, events, reads, queries, leader, latencies, call_count: 0 };
    it.start_query(0.0);
    while let Some(Reverse((time, index))) = it.queue.pop() {
        let now = time as f64 / 1e6;
        match it.events[index] {
            (_, Event::StartQuery, _) => it.start_query(now),
            (machine, event, true) => {
                let time = it.wait_for_core(now, machine);
                it.add_event(time, machine, event, false);
            }
            (machine, event, false) => it.handle_event(now, machine, event),
        }
    }
    it.latencies.sort_by(f64::total_cmp);
    let count = it.latencies.len();
    [it.latencies[count / 2], it.latencies[count * 99 / 100], it.call_count as f64 * 1e3 / DURATION]
}

fn main() {
    let base = Design {
        node_count: 120,
        root_count: 8,
        root_budget: 1500.0,
        leader_budget: 1500.0,
        asked_voter_count: 3,
        uses_latency: false,
        asks_two_relays: false,
        has_fastest_leader: false,
        reads_directly: false,
        is_dedicated: false,
        has_witness_groups: false,
        speculates: false,
        cells: Cells::OneFirst,
    };
    let all = Design {
        root_budget: 2500.0,
        leader_budget: 2500.0,
        asked_voter_count: 4,
        uses_latency: true,
        has_fastest_leader: true,
        reads_directly: true,
        cells: Cells::AtOnceTrimmed,
        ..base
    };
    let designs = [
        ("before", base),
        ("2,500 calls a second", Design { root_budget: 2500.0, leader_budget: 2500.0, ..base }),
        ("a spare voter", Design { asked_voter_count: 4, ..base }),
        ("choice by latency", Design { uses_latency: true, ..base }),
        ("two relays at once", Design { asks_two_relays: true, ..base }),
        ("the fastest voter leads", Design { has_fastest_leader: true, ..base }),
        ("direct reads", Design { reads_directly: true, ..base }),
        ("no scans on roots, voters", Design { is_dedicated: true, ..base }),
        ("speculative scan", Design { speculates: true, ..base }),
        ("cells at once", Design { cells: Cells::AtOnce, ..base }),
        ("cells at once, trimmed", Design { cells: Cells::AtOnceTrimmed, ..base }),
        ("witness groups", Design { has_witness_groups: true, ..base }),
        ("chosen", all),
        ("chosen, 12 roots", Design { root_count: 12, ..all }),
        ("chosen, no scans on roots", Design { is_dedicated: true, ..all }),
        ("chosen, speculative", Design { speculates: true, ..all }),
    ];
    for (name, design) in designs {
        print!("{name:28}");
        for (rate, seed_count) in [(2000.0, 40), (60_000.0, 8)] {
            let results = Vec::from_iter((0..seed_count).map(|seed| simulate(design, rate, seed)));
            let [p50, p99, calls] = [0, 1, 2].map(|it| results.iter().map(|result| result[it]).sum::<f64>() / seed_count as f64);
            let worst = results.iter().map(|result| result[1]).fold(0.0, f64::max);
            print!(" | p50 {p50:5.1} p99 {p99:5.1} worst p99 {worst:5.1} calls/s {calls:6.0}");
        }
        println!();
    }
}
