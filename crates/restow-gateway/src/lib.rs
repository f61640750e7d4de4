//! Serves Arrow Flight SQL, PostgreSQL's protocol and the web console. docs/gateway.md is the manual.
//!
//! The gateway has no rights of its own. It calls the cluster with each caller's token, or with one that has equal
//! rights, so the nodes enforce rights and revocation.

mod caller;
mod clients;
mod console;
mod flight;
mod listener;
mod metrics;
mod postgres;
mod queries;
mod query_log;
mod results;
mod runtimes;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use restow_client::{ClientOptions, ClusterFile, Result, SqlOptions};

use crate::clients::ClientCache;
use crate::console::ConsoleServer;
pub use crate::flight::BatchedStream;
use crate::flight::FlightServer;
use crate::listener::Listener;
pub use crate::listener::TlsFiles;
use crate::postgres::PostgresServer;
pub use crate::queries::MemoryOptions;
use crate::queries::QueryRegistry;

pub struct GatewayOptions {
    /// Its token is discarded.
    pub cluster: ClusterFile,
    /// The options of each caller's client.
    pub client: ClientOptions,
    /// Holds the filter programs that every statement can call.
    pub sql: SqlOptions,
    pub memory: MemoryOptions,
    pub listen_address: IpAddr,
    pub flight_port: u16,
    pub http_port: u16,
    pub postgres_port: Option<u16>,
    /// Required unless `listen_address` is a loopback address.
    pub tls: Option<TlsFiles>,
}

pub struct Gateway {
    flight_listener: Listener,
    console_listener: Listener,
    flight: Arc<FlightServer>,
    console: Arc<ConsoleServer>,
    postgres: Option<(Listener, Arc<PostgresServer>)>,
    queries: Arc<QueryRegistry>,
    clients: Arc<ClientCache>,
}

impl Gateway {
    pub async fn bind(options: GatewayOptions) -> Result<Self> {
        let queries = QueryRegistry::new(options.memory)?;
        let get_address = |port| SocketAddr::new(options.listen_address, port);
        let tls = options.tls.as_ref();
        let flight_listener = Listener::bind(get_address(options.flight_port), tls, b"h2")?;
        let console_listener = Listener::bind(get_address(options.http_port), tls, b"http/1.1")?;
        let clients =
            Arc::new(ClientCache::new(&options.cluster, options.client, queries.get_max_ingest_count()));
        let bind_postgres = |port| {
            let mut listener = Listener::bind(get_address(port), tls, b"postgresql")?;
            let server = PostgresServer::new(
                clients.clone(),
                queries.clone(),
                options.sql.clone(),
                listener.take_acceptor(),
            );
            Result::<_>::Ok((listener, Arc::new(server)))
        };
        let postgres = options.postgres_port.map(bind_postgres).transpose()?;
        let flight = Arc::new(FlightServer::new(clients.clone(), queries.clone(), options.sql));
        let console = Arc::new(ConsoleServer::new(clients.clone(), queries.clone()));
        Ok(Self { flight_listener, console_listener, flight, console, postgres, queries, clients })
    }

    pub fn get_flight_url(&self) -> String {
        self.flight_listener.format_url("grpc", "grpc+tls")
    }

    pub fn get_console_url(&self) -> String {
        self.console_listener.format_url("http", "https")
    }

    pub fn get_postgres_url(&self) -> Option<String> {
        self.postgres.as_ref().map(|(listener, _)| listener.format_url("postgresql", "postgresql"))
    }

    /// Accepts connections until the future is dropped.
    pub async fn serve(&self) {
        let flight = self.flight.clone();
        let console = self.console.clone();
        let serve_postgres = async {
            if let Some((listener, server)) = &self.postgres {
                let server = server.clone();
                listener.serve(move |stream| server.serve_connection(stream)).await;
            }
        };
        tokio::join!(
            serve_postgres,
            self.queries.enforce_memory_limit(),
            self.clients.remove_idle_callers(),
            self.flight_listener.serve(move |stream| flight.clone().serve_connection(stream)),
            self.console_listener.serve(move |stream| console.clone().serve_connection(stream)),
        );
    }
}
