//! `restow node`: one storage node.

use std::io::IsTerminal;
use std::path::PathBuf;

use restow_node::{NodeOptions, run_node};
use restow_protocol::ClusterConfig;
use restow_types::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

const DEFAULT_LOG_FILTER: &str = "warn,restow=info";

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's configuration, the same on every node
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The name of this node in the configuration
    #[arg(long)]
    name: String,
    /// The directory of this node's data, which is created if it is missing
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The address to bind [default: this node's address in the configuration]
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Exit at the end of stdin, so that the node cannot outlive the process that holds the pipe
    #[arg(long)]
    exit_on_stdin_close: bool,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let filter = EnvFilter::try_from_env("RESTOW_LOG").unwrap_or_else(|_| EnvFilter::new(DEFAULT_LOG_FILTER));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr)
        .log_internal_errors(false)
        .init();
    if arguments.exit_on_stdin_close {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(0);
        });
    }
    // Each connection and each container takes a descriptor, and the usual soft limit is 1,024.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });

    let options = NodeOptions {
        config: ClusterConfig::read(&arguments.config)?,
        name: arguments.name,
        data_directory: arguments.data_dir,
        listen_address: arguments.listen,
    };
    run_node(options).await
}
