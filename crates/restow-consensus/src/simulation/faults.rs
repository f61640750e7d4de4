//! The first phase of a run: random client requests and faults.

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use restow_types::NodeId;

use super::Workload;
use super::disk::Disk;
use super::node::GROUP;
use super::oracle::Verdict;
use super::world::{Event, World};
use crate::Role;
use crate::effects::Request;

const FAULT_PHASE_MS: u64 = 15_000;

impl<W: Workload> World<W> {
    pub fn run_faults(&mut self) -> Verdict {
        for index in 0..self.config.voter_count {
            let is_trusted = self.random.random_bool(0.9);
            self.start_node(index, is_trusted)?;
            let delay_ms = self.random.random_range(0..20);
            self.advance_time(delay_ms)?;
        }
        let request_ms = self.config.request_interval_ms;
        let fault_ms = self.config.fault_interval_ms;
        let mean_step_ms = request_ms * fault_ms / (request_ms + fault_ms);
        while self.now_ms < FAULT_PHASE_MS {
            let step_ms = self.random.random_range(0..=2 * mean_step_ms);
            self.advance_time(step_ms)?;
            if self.random.random_range(0..request_ms + fault_ms) < request_ms {
                self.inject_fault()?;
            } else {
                self.submit_random_request()?;
            }
        }
        Ok(())
    }

    fn choose_node(&mut self) -> usize {
        self.random.random_range(0..self.nodes.len())
    }

    /// Returns a node that considers itself the leader, or else any node.
    fn choose_leader(&mut self) -> usize {
        let is_leader = |index: &usize| {
            self.nodes[*index].process.as_ref().is_some_and(|process| process.status.role == Role::Leader)
        };
        let leader = (0..self.nodes.len()).filter(is_leader).choose(&mut self.random);
        leader.unwrap_or_else(|| self.choose_node())
    }

    fn submit_random_request(&mut self) -> Verdict {
        let index = if self.random.random_bool(0.7) { self.choose_leader() } else { self.choose_node() };
        if self.nodes[index].paused_until_ms > self.now_ms {
            return Ok(());
        }
        match self.random.random_range(0..100) {
            0..2 => self.submit_request(index, Request::StoreCheckpoint),
            2..4 => {
                let target = NodeId(self.choose_node() as u32);
                self.submit_request(index, Request::TransferLeadership(target))
            }
            4..18 if self.config.has_membership_changes => self.change_membership(index),
            4..45 => {
                self.submit_request(index, Request::CommitWithPeers)?;
                self.submit_request(index, Request::ReadBarrier)
            }
            _ => self.submit_proposal(index),
        }
    }

    /// Adds a learner, or swaps the learner with a voter. A group of three also shrinks to two, and grows again.
    fn change_membership(&mut self, index: usize) -> Verdict {
        let Some(process) = &self.nodes[index].process else { return Ok(()) };
        let membership = process.status.membership.clone();
        let mut voters = membership.voters.clone();
        let mut learners = membership.learners.clone();
        let removed = *voters.iter().choose(&mut self.random).expect("a group has voters");
        if voters.len() == 3 && self.random.random_bool(0.15) {
            voters.remove(&removed);
        } else if voters.len() < self.config.voter_count && !learners.is_empty() {
            voters.extend(learners.pop_first());
        } else if let Some(learner) = learners.pop_first() {
            voters.remove(&removed);
            voters.insert(learner);
            if self.random.random_bool(0.2) {
                learners.insert(removed);
            }
        } else {
            let others = (0..self.nodes.len() as u32).map(NodeId).filter(|node| !membership.is_voter(*node));
            let Some(added) = others.choose(&mut self.random) else { return Ok(()) };
            learners.insert(added);
            self.schedule_event(added.0 as usize, 0..200, Event::Restart);
        }
        self.submit_request(index, Request::ChangeMembership { voters, learners })
    }

    fn restart_node(&mut self, index: usize) {
        self.crash_node(index);
        let max_delay_ms = [10, 300, 4000][self.random.random_range(0..3)];
        self.schedule_event(index, 0..max_delay_ms, Event::Restart);
    }

    fn inject_fault(&mut self) -> Verdict {
        let index = if self.random.random_bool(0.4) { self.choose_leader() } else { self.choose_node() };
        let until_ms = self.now_ms + self.random.random_range(0..3000);
        let kind = self.random.random_range(0..100);
        tracing::trace!("{} ms: fault {kind} on node {index}", self.now_ms);
        // The report is false unless the fault is a crash.
        if self.random.random_bool(0.3) {
            let processes = self.nodes.iter_mut().filter_map(|node| node.process.as_mut());
            processes.for_each(|process| process.core.report_connection_failure(NodeId(index as u32)));
        }
        // A stall coincides with the other fault. It can be missed, or reported falsely.
        if self.random.random_bool(0.08) {
            self.nodes[index].disk_stalled_until_ms = self.now_ms + self.random.random_range(0..3000);
            self.nodes[index].stall_reported_until_ms = until_ms;
        }
        match kind {
            0..14 => self.restart_node(index),
            14..18 => (0..self.nodes.len()).for_each(|index| self.restart_node(index)),
            18..30 => self.corrupt_disk(index),
            30..36 => return self.lose_commits(),
            36..44 => self.nodes[index].backup = self.nodes[index].disk.clone(),
            44..60 => self.partition_network(index),
            60..82 => self.cut_links.clear(),
            82..88 => self.nodes[index].paused_until_ms = until_ms,
            88..92 => self.nodes[index].disk_full_until_ms = until_ms,
            92..96 => self.nodes[index].tick_interval_ms = self.random.random_range(15..150),
            _ => return self.jump_clock(index),
        }
        Ok(())
    }

    /// Cuts off `index` and perhaps other nodes, in one or both directions.
    fn partition_network(&mut self, index: usize) {
        let mut others: Vec<usize> = (0..self.nodes.len()).filter(|&other| other != index).collect();
        others.shuffle(&mut self.random);
        let mut side = others.split_off(others.len() - self.random.random_range(0..=others.len() / 2));
        side.push(index);
        let direction = self.random.random_range(0..5);
        if direction == 4 {
            others.truncate(1);
        }
        self.cut_links.clear();
        for (&inside, &outside) in
            side.iter().flat_map(|inside| others.iter().map(move |outside| (inside, outside)))
        {
            self.cut_links.extend((direction != 0).then_some((inside, outside)));
            self.cut_links.extend((direction != 1).then_some((outside, inside)));
        }
    }

    fn jump_clock(&mut self, index: usize) -> Verdict {
        for _ in 0..self.random.random_range(10..120) {
            if let Some(process) = &mut self.nodes[index].process {
                process.core.tick();
            }
            self.flush_node(index)?;
        }
        if let Some(process) = &mut self.nodes[index].process {
            process.core.wake_group(GROUP);
        }
        self.flush_node(index)
    }

    fn isolate_nodes(&mut self, isolated: &[usize]) {
        let links = (0..self.nodes.len()).flat_map(|from| (0..self.nodes.len()).map(move |to| (from, to)));
        self.cut_links =
            links.filter(|(from, to)| isolated.contains(from) != isolated.contains(to)).collect();
    }

    /// Commits on a bare majority, corrupts the disk of one of its followers, and cuts off the rest of it.
    fn lose_commits(&mut self) -> Verdict {
        let leader = self.choose_leader();
        let mut majority: Vec<usize> = self
            .membership
            .voters
            .iter()
            .map(|voter| voter.0 as usize)
            .filter(|&voter| voter != leader)
            .collect();
        majority.shuffle(&mut self.random);
        majority.truncate(self.membership.voters.len() / 2);
        let Some(&corrupt) = majority.first() else { return Ok(()) };
        majority.push(leader);
        self.isolate_nodes(&majority);
        self.nodes[corrupt].backup = self.nodes[corrupt].disk.clone();
        self.nodes[leader].unpublished_until_ms = self.now_ms + self.random.random_range(0..8000);
        for _ in 0..self.random.random_range(1..10) {
            self.submit_proposal(leader)?;
            self.submit_random_request()?;
            self.advance_time(60)?;
        }
        self.corrupt_disk(corrupt);
        self.isolate_nodes(&majority[1..]);
        for _ in 0..self.random.random_range(0..25) {
            self.advance_time(200)?;
            self.submit_random_request()?;
        }
        Ok(())
    }

    /// Wipes, rolls back or corrupts a disk, unless another one is still bad: the gate tolerates one.
    fn corrupt_disk(&mut self, index: usize) {
        let has_other_bad_disk =
            self.nodes.iter().enumerate().any(|(other, node)| other != index && node.has_bad_disk);
        if !self.config.has_bad_disks || has_other_bad_disk {
            return;
        }
        self.restart_node(index);
        self.statistics.bad_disk_count += 1;
        let node = &mut self.nodes[index];
        node.has_bad_disk = true;
        match self.random.random_range(0..8) {
            0..2 => node.disk = Disk::default(),
            2 => node.disk.external_checkpoint = node.backup.external_checkpoint.clone(),
            3 => {
                node.disk.log = node.backup.log.clone();
                node.disk.log.header.is_corrupt = true;
            }
            _ => node.disk = node.backup.clone(),
        }
    }
}
