//! A TCP proxy in front of each node, which can hold back the traffic between any two endpoints.
//!
//! A node's configured address on 127.0.0.1 is its proxy's, and the node listens on the same port of 127.0.0.2.
//! Node `i` connects from 127.0.1.`i`, so the proxy knows the caller without reading the protocol.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);
const BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Endpoint {
    Node(usize),
    Clients,
}

#[derive(Default)]
struct Conditions {
    /// Bytes from the first endpoint to the second wait, on the connections of both.
    held_directions: HashSet<(Endpoint, Endpoint)>,
    /// The connections that the first endpoint opens to the second carry nothing.
    held_callers: HashSet<(Endpoint, Endpoint)>,
    /// The connections between these endpoints are closed, as by a firewall that rejects packets.
    rejected_links: HashSet<(Endpoint, Endpoint)>,
    /// The least time that a response of each of these nodes takes.
    response_delays: HashMap<Endpoint, Duration>,
    /// What each of these endpoints sends waits this long, with this probability.
    send_delays: HashMap<Endpoint, (Duration, f64)>,
    reset_count: u64,
    power_loss_counts: HashMap<Endpoint, u64>,
}

/// Held bytes are delivered when the network heals, as TCP would retransmit them.
pub struct Network {
    conditions: watch::Sender<Conditions>,
    proxies: JoinSet<()>,
}

pub(super) fn get_source_address(index: usize) -> Ipv4Addr {
    Ipv4Addr::new(127, 0, 1, index as u8)
}

pub(super) fn get_listen_address(proxy_address: SocketAddr) -> SocketAddr {
    (Ipv4Addr::new(127, 0, 0, 2), proxy_address.port()).into()
}

impl Network {
    pub(super) fn new() -> Self {
        Self { conditions: watch::Sender::default(), proxies: JoinSet::new() }
    }

    pub(super) async fn start_proxy(&mut self, index: usize, address: SocketAddr) -> io::Result<()> {
        let listener = TcpListener::bind(address).await?;
        let conditions = self.conditions.subscribe();
        self.proxies.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                // An aborted connection or a lack of descriptors must not cut the node off for good.
                let result =
                    listener.accept().await.inspect_err(|error| eprintln!("proxy {address}: {error}"));
                let Ok((stream, source)) = result else {
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                };
                let caller = match source.ip() {
                    IpAddr::V4(ip) if ip.octets()[2] == 1 => Endpoint::Node(ip.octets()[3].into()),
                    _ => Endpoint::Clients,
                };
                let link = (caller, Endpoint::Node(index));
                connections.spawn(forward_connection(
                    stream,
                    get_listen_address(address),
                    link,
                    conditions.clone(),
                ));
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(())
    }

    /// Holds back what `from` sends to `to`: requests, responses and handshakes.
    pub fn hold_direction(&self, from: Endpoint, to: Endpoint) {
        self.conditions.send_modify(|conditions| _ = conditions.held_directions.insert((from, to)));
    }

    /// Holds back the connections that `caller` opens to `target`. Those that `target` opens still work.
    pub fn hold_caller(&self, caller: Endpoint, target: Endpoint) {
        self.conditions.send_modify(|conditions| _ = conditions.held_callers.insert((caller, target)));
    }

    pub fn separate_endpoints(&self, first: Endpoint, second: Endpoint) {
        self.hold_direction(first, second);
        self.hold_direction(second, first);
    }

    /// Closes the connections between two endpoints, and every new one at once.
    pub fn reject_link(&self, first: Endpoint, second: Endpoint) {
        self.conditions
            .send_modify(|conditions| conditions.rejected_links.extend([(first, second), (second, first)]));
    }

    /// Delays the responses on every connection to the node at `index`, by one to two times `delay`.
    pub fn delay_responses(&self, index: usize, delay: Duration) {
        self.conditions
            .send_modify(|conditions| _ = conditions.response_delays.insert(Endpoint::Node(index), delay));
    }

    /// Delays each part of what `sender` sends, with `probability`. A lost packet looks like that to a user of TCP.
    pub fn delay_sender(&self, sender: Endpoint, delay: Duration, probability: f64) {
        self.conditions
            .send_modify(|conditions| _ = conditions.send_delays.insert(sender, (delay, probability)));
    }

    /// Closes every connection, and discards the bytes that are held back.
    pub fn reset_connections(&self) {
        self.conditions.send_modify(|conditions| conditions.reset_count += 1);
    }

    /// Leaves the connections of `endpoint` half-open: their other ends are not told that they have ended.
    pub(super) fn abandon_connections(&self, endpoint: Endpoint) {
        self.conditions
            .send_modify(|conditions| *conditions.power_loss_counts.entry(endpoint).or_default() += 1);
    }

    pub fn heal_partitions(&self) {
        self.conditions.send_modify(|conditions| {
            conditions.held_directions.clear();
            conditions.held_callers.clear();
            conditions.rejected_links.clear();
            conditions.send_delays.clear();
        });
    }
}

async fn forward_connection(
    mut incoming: TcpStream,
    address: SocketAddr,
    (caller, target): (Endpoint, Endpoint),
    mut conditions: watch::Receiver<Conditions>,
) -> io::Result<()> {
    let create_condition = |direction| {
        move |conditions: &Conditions| {
            !conditions.held_directions.contains(&direction)
                && !conditions.held_callers.contains(&(caller, target))
        }
    };
    let are_requests_open = create_condition((caller, target));
    let are_responses_open = create_condition((target, caller));
    let count_power_losses =
        |conditions: &Conditions| [caller, target].map(|end| conditions.power_loss_counts.get(&end).copied());
    let (reset_count, power_loss_counts) = {
        let conditions = conditions.borrow();
        (conditions.reset_count, count_power_losses(&conditions))
    };
    conditions.wait_for(are_requests_open).await.map_err(io::Error::other)?;
    let mut outgoing = TcpStream::connect(address).await?;
    incoming.set_nodelay(true)?;
    outgoing.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_target, to_target)) = (incoming.split(), outgoing.split());
    let requests =
        forward_bytes(from_caller, to_target, conditions.clone(), are_requests_open, caller, false);
    let responses =
        forward_bytes(from_target, to_caller, conditions.clone(), are_responses_open, target, true);
    let has_ended = |conditions: &Conditions| {
        conditions.rejected_links.contains(&(caller, target))
            || conditions.reset_count != reset_count
            || count_power_losses(conditions) != power_loss_counts
    };
    tokio::select! {
        biased;
        _ = conditions.wait_for(has_ended) => {}
        result = async { tokio::try_join!(requests, responses) } => return result.map(drop),
    }

    // The connection is half-open: the survivor learns of it only when it sends and the other machine is back.
    let new_counts = count_power_losses(&conditions.borrow());
    let (mut survivor, is_open) = match [0, 1].map(|index| new_counts[index] != power_loss_counts[index]) {
        [false, true] => (incoming, are_requests_open),
        [true, false] => (outgoing, are_responses_open),
        _ => return Ok(()),
    };
    survivor.read_u8().await?;
    conditions.wait_for(is_open).await.map(drop).map_err(io::Error::other)
}

async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    mut conditions: watch::Receiver<Conditions>,
    is_open: impl Fn(&Conditions) -> bool,
    sender: Endpoint,
    is_response: bool,
) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let result = reader.read(&mut buffer).await;
        let response_delay =
            conditions.borrow().response_delays.get(&sender).copied().filter(|_| is_response);
        let send_delay = conditions.borrow().send_delays.get(&sender).copied();
        let send_delay =
            send_delay.filter(|(_, probability)| rand::random_bool(*probability)).map(|(delay, _)| delay);
        if let Some(delay) = response_delay.max(send_delay) {
            tokio::time::sleep(delay).await;
        }
        // The end of the stream and a reset are held back too.
        conditions.wait_for(&is_open).await.map_err(io::Error::other)?;
        match result? {
            0 => return writer.shutdown().await,
            length => writer.write_all(&buffer[..length]).await?,
        }
    }
}
