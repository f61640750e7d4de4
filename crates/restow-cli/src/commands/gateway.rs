//! `restow gateway`: Arrow Flight SQL, PostgreSQL's protocol and the web console.

use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;

use bytesize::ByteSize;
use restow_client::{ClientOptions, ClusterFile, SqlOptions};
use restow_format::raise_open_file_limit;
use restow_gateway::{Gateway, GatewayOptions, MemoryOptions, TlsFiles};
use restow_local_cluster::run_until_signal;
use restow_protocol::NodeSettings;
use restow_types::Result;

use super::node::start_logging;
use super::sql::parse_program_argument;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// A cluster file. Its token is not used, because each caller sends their own
    #[arg(long, value_name = "FILE", env = "RESTOW_CLUSTER", default_value = "restow-data/cluster.json")]
    cluster: PathBuf,
    /// The port of Arrow Flight SQL; 0 selects a free one
    #[arg(long, value_name = "PORT", default_value_t = 8815)]
    flight_port: u16,
    /// The port of the web console; 0 selects a free one
    #[arg(long, value_name = "PORT", default_value_t = 8816)]
    http_port: u16,
    /// Serve PostgreSQL's protocol on this port, such as 5432; 0 selects a free one
    #[arg(long, value_name = "PORT")]
    postgres_port: Option<u16>,
    /// The IP address to bind. One that is not a loopback address needs --tls-certificate
    #[arg(long, value_name = "ADDRESS", default_value_t = Ipv4Addr::LOCALHOST.into())]
    listen: IpAddr,
    /// Serve all ports with TLS, with this certificate chain in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's private key in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Make the filter program in FILE (.wasm or .wat) callable as NAME; may be repeated
    #[arg(long = "program", value_name = "NAME=FILE", value_parser = parse_program_argument)]
    programs: Vec<(String, PathBuf)>,
    /// The limit of the gateway's memory, such as 8GiB. The default is half of the machine's or the cgroup's memory
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// The limit of one query's joins, sorts and groupings. The default is a quarter of --memory-limit, and at most 4GiB
    #[arg(long, value_name = "SIZE")]
    query_memory_limit: Option<ByteSize>,
    /// Do not reorganize the tables that callers query
    #[arg(long)]
    no_organize: bool,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    start_logging(&NodeSettings::default())?;
    raise_open_file_limit();
    restow_allocator::set_huge_pages(false);
    let mut sql = SqlOptions::default();
    for (name, path) in &arguments.programs {
        sql.add_program_file(name, path)?;
    }
    let tls = arguments.tls_certificate.zip(arguments.tls_key);
    let options = GatewayOptions {
        cluster: ClusterFile::read(&arguments.cluster)?,
        client: if arguments.no_organize {
            ClientOptions::without_organizing()
        } else {
            ClientOptions::default()
        },
        sql,
        memory: MemoryOptions {
            limit_bytes: arguments
                .memory_limit
                .map_or_else(|| restow_node::read_machine_bytes() / 2, |size| size.0),
            query_limit_bytes: arguments.query_memory_limit.map(|size| size.0),
            read_resident_bytes: restow_node::read_resident_bytes,
        },
        listen_address: arguments.listen,
        flight_port: arguments.flight_port,
        http_port: arguments.http_port,
        postgres_port: arguments.postgres_port,
        tls: tls.map(|(certificate, key)| TlsFiles { certificate, key }),
    };
    let gateway = Gateway::bind(options).await?;
    let serve = async {
        print_line(format_args!("Flight SQL: {}", gateway.get_flight_url()))?;
        print_line(format_args!("Console: {}", gateway.get_console_url()))?;
        if let Some(url) = gateway.get_postgres_url() {
            print_line(format_args!("PostgreSQL: {url}"))?;
        }
        gateway.serve().await;
        Ok(())
    };
    run_until_signal(serve).await?.unwrap_or(Ok(()))
}
