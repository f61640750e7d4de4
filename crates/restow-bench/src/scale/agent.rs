//! A process beside each node that reports its machine's counters and answers bare calls, and its client.
//!
//! A bare call is a request and a response over plain TCP, with no work between them. A query needs at least that, so
//! their rate is the limit of the machines and their network.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use rand::Rng;
use restow_types::{Error, Result, deserialize, serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

use super::distribution::Distribution;
use super::machine::MachineUsage;
use crate::harness::Sample;
use crate::load_generator::run_closed_loop;

/// About a query's. The first four bytes are the length of the response, or 0 to ask for the counters.
const REQUEST_BYTES: usize = 400;
pub const MAX_RESPONSE_BYTES: u32 = 1 << 20;
const LISTEN_BACKLOG: u32 = 4096;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Calls in this first part of their phase open the connections, and do not count.
const WARM_UP_FRACTION: f64 = 0.3;

#[derive(Clone, Debug, clap::Parser)]
pub struct AgentOptions {
    /// The address to listen on. The agent authenticates nobody, and tells any caller the machine's load
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,
}

pub struct Agent {
    listener: TcpListener,
}

impl Agent {
    pub fn bind(address: SocketAddr) -> Result<Self> {
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(LISTEN_BACKLOG)
        };
        let listener =
            listen().map_err(|error| Error::unavailable(format!("cannot listen on {address}: {error}")))?;
        Ok(Self { listener })
    }

    pub fn get_port(&self) -> Result<u16> {
        Ok(self.listener.local_addr().map_err(Error::internal)?.port())
    }

    /// Returns only on an error.
    pub async fn serve(self) -> Result<()> {
        let response = Arc::<[u8]>::from(vec![0; MAX_RESPONSE_BYTES as usize]);
        loop {
            let (connection, _) = self.listener.accept().await.map_err(Error::internal)?;
            tokio::spawn(serve_connection(connection, response.clone()));
        }
    }
}

async fn serve_connection(mut connection: TcpStream, response: Arc<[u8]>) -> std::io::Result<()> {
    connection.set_nodelay(true)?;
    let mut request = [0; REQUEST_BYTES];
    loop {
        connection.read_exact(&mut request).await?;
        match u32::from_le_bytes([request[0], request[1], request[2], request[3]]) {
            0 => return connection.write_all(&serialize(&MachineUsage::read())).await,
            length @ ..=MAX_RESPONSE_BYTES => connection.write_all(&response[..length as usize]).await?,
            _ => return Ok(()),
        }
    }
}

/// The agents of a cluster's machines.
pub struct Agents {
    addresses: Vec<String>,
    idle_connections: Vec<Mutex<Vec<TcpStream>>>,
}

impl Agents {
    /// Without a `port`, there are none.
    pub fn new<'a>(node_addresses: impl Iterator<Item = &'a str>, port: Option<u16>) -> Arc<Self> {
        let get_address = |address: &str| Some(format!("{}:{}", address.rsplit_once(':')?.0, port?));
        let mut addresses = Vec::from_iter(node_addresses.filter_map(get_address));
        addresses.sort();
        addresses.dedup();
        Arc::new(Self { idle_connections: addresses.iter().map(|_| Mutex::default()).collect(), addresses })
    }

    /// Returns the counters of each machine that answers, by its agent's address.
    pub async fn read_counters(&self) -> Vec<(String, MachineUsage)> {
        let read = async |address: &String| {
            let mut connection = TcpStream::connect(address).await.ok()?;
            connection.write_all(&[0; REQUEST_BYTES]).await.ok()?;
            let mut response = Vec::new();
            connection.take(MAX_RESPONSE_BYTES.into()).read_to_end(&mut response).await.ok()?;
            Some((address.clone(), deserialize(&response).ok()?))
        };
        let results =
            join_all(self.addresses.iter().map(|address| timeout(CALL_TIMEOUT, read(address)))).await;
        results.into_iter().flatten().flatten().collect()
    }

    /// Calls random agents in a closed loop. Returns the calls per second, and their latencies.
    pub async fn measure_calls(
        self: &Arc<Self>,
        concurrency: usize,
        response_bytes: u32,
        duration: Duration,
    ) -> Result<(f64, Distribution)> {
        let period = Instant::now() + duration.mul_f64(WARM_UP_FRACTION)..Instant::now() + duration;
        let sessions = (0..concurrency).map(|_| {
            std::iter::repeat((self.clone(), period.clone())).map(move |(agents, period)| async move {
                let send_time = Instant::now();
                let result = timeout(CALL_TIMEOUT, agents.call_random_agent(response_bytes)).await;
                let latency = result.ok().transpose()?.map(|()| send_time.elapsed());
                Ok((Instant::now() >= period.start).then_some(latency))
            })
        });
        let results = run_closed_loop(duration, sessions).await?;
        self.idle_connections.iter().for_each(|connections| connections.lock().clear());
        let mut latencies = Distribution::default();
        for latency in results.iter().flatten() {
            latencies.add_sample(latency.map(|latency| Sample { latency, ..Sample::default() }).as_ref());
        }
        let answered_count = results.iter().flatten().flatten().count();
        Ok((answered_count as f64 / (period.end - period.start).as_secs_f64(), latencies))
    }

    async fn call_random_agent(&self, response_bytes: u32) -> Result<()> {
        let index = rand::rng().random_range(0..self.addresses.len());
        let idle_connection = self.idle_connections[index].lock().pop();
        let call = async {
            let mut connection = match idle_connection {
                Some(connection) => connection,
                None => {
                    let connection = TcpStream::connect(&self.addresses[index]).await?;
                    connection.set_nodelay(true)?;
                    connection
                }
            };
            let mut request = [0; REQUEST_BYTES];
            request[..4].copy_from_slice(&response_bytes.to_le_bytes());
            connection.write_all(&request).await?;
            let mut response = Vec::with_capacity(response_bytes as usize);
            while response.len() < response_bytes as usize {
                if connection.read_buf(&mut response).await? == 0 {
                    return Err(std::io::ErrorKind::UnexpectedEof.into());
                }
            }
            Ok(connection)
        };
        let connection = call.await.map_err(|error: std::io::Error| {
            let address = &self.addresses[index];
            Error::unavailable(format!(
                "cannot call {address}: {error}; start `restow-bench scale-agent` there"
            ))
        })?;
        self.idle_connections[index].lock().push(connection);
        Ok(())
    }
}
