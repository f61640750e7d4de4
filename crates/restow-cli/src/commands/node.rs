//! `restow node`: one storage node.

use std::io::IsTerminal;
use std::path::PathBuf;

use bytesize::ByteSize;
use restow_client::{BackgroundOrganizer, OrganizeOptions};
use restow_exchange::{WorkerResources, register_worker};
use restow_format::raise_open_file_limit;
use restow_node::{ExchangeResources, NodeOptions, OrganizerResources, get_network_thread_count, run_node};
use restow_protocol::messages::directory::TableLocation;
use restow_protocol::{ClusterConfig, LogFormat, NodeSettings};
use restow_types::{Error, Result};
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's configuration, the same on every node
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The name of this node in the configuration
    #[arg(long)]
    name: String,
    /// The directory of this node's data, which is created if it is missing [default: from the configuration]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The address to bind [default: from the configuration]
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// The limit on the node's memory, such as 8GiB [default: from the configuration, or half of the machine's]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// Exit at the end of stdin, so that the node cannot outlive the process that holds the pipe
    #[arg(long)]
    exit_on_stdin_close: bool,
}

impl Arguments {
    /// Returns `None` if the configuration is invalid, which [`run`] reports.
    pub fn get_worker_count(&self) -> Option<usize> {
        Some(get_network_thread_count(&ClusterConfig::read(&self.config).ok()?, &self.name))
    }
}

pub async fn run(arguments: Arguments) -> Result<()> {
    restow_types::check_test_hooks()?;
    let mut config = ClusterConfig::read(&arguments.config)?;
    config.settings.memory_limit = arguments.memory_limit.or(config.settings.memory_limit);
    start_logging(&config.settings)?;
    if arguments.exit_on_stdin_close {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(0);
        });
    }
    raise_open_file_limit();
    restow_client::install_scan_functions();

    let options = NodeOptions {
        config,
        name: arguments.name,
        data_directory: arguments.data_dir,
        listen_address: arguments.listen,
        create_organizer,
        run_purge,
        register_exchanges,
    };
    run_node(options).await
}

fn register_exchanges(resources: ExchangeResources, router: &mut restow_protocol::Router) {
    let ExchangeResources { node, pool, open_container, cache, thread_count, memory_bytes, spill_directory } =
        resources;
    let resources = WorkerResources {
        node,
        pool,
        open_container,
        create_block_encoder: restow_client::create_block_encoder,
        cache,
        thread_count,
        memory_bytes,
        spill_directory,
    };
    register_worker(resources, router);
}

fn create_options(resources: &OrganizerResources) -> OrganizeOptions {
    let mut options = OrganizeOptions::default().with_memory_limit(resources.memory_bytes as usize);
    options.rewrite.temporary_directory = resources.temporary_directory.clone();
    options
}

fn run_purge(
    resources: OrganizerResources,
    location: TableLocation,
) -> futures::future::BoxFuture<'static, Result<()>> {
    Box::pin(restow_client::Client::finish_purge(
        (resources.create_pool)(),
        location,
        create_options(&resources).rewrite,
    ))
}

fn create_organizer(resources: OrganizerResources) -> Box<dyn Fn(TableLocation) + Send> {
    let options = create_options(&resources);
    let organizer = BackgroundOrganizer::new(resources.create_pool, options, resources.count_failure);
    Box::new(move |location| organizer.watch_table(location.id, || Some(location)))
}

/// Logs to stderr. `RESTOW_LOG` overrides `log_filter`.
pub(super) fn start_logging(settings: &NodeSettings) -> Result<()> {
    let filter = std::env::var("RESTOW_LOG").unwrap_or_else(|_| settings.log_filter.clone());
    // raft-engine reports the preallocated end of its file as corruption at every start. The log store reports real
    // corruption.
    let filter = EnvFilter::try_new(format!("raft_engine=error,{filter}"))
        .map_err(|error| Error::invalid_input(format!("the log filter {filter:?} is invalid: {error}")))?;
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| restow_node::LogWriter)
        .log_internal_errors(false);
    match settings.log_format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}
