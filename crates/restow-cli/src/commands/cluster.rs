//! `restow cluster up`: supervises node processes on loopback.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use restow_client::NodeReport;
use restow_local_cluster::{ClusterOptions, ProcessCluster, run_until_signal};
use restow_types::{Error, Result};
use tokio::signal::unix::{SignalKind, signal};

use crate::output::print_diagnostic;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start node processes on loopback, and stop them on SIGINT or SIGTERM
    Up(Arguments),
    #[command(flatten)]
    Membership(super::membership::Command),
    /// Rebuild groups that have lost a majority for good, after showing what that loses
    Recover(super::recover::Arguments),
    /// Generate the configuration, secrets and certificate authority of a cluster on separate machines
    Init(super::cluster_init::Arguments),
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of nodes; more than an existing cluster has adds nodes to it
    #[arg(long, value_name = "N", default_value_t = 3)]
    nodes: usize,
    /// The directory of the cluster, which is created or reopened
    #[arg(long, value_name = "DIR", default_value = "restow-data")]
    data_dir: PathBuf,
    /// The port of the first node [default: an existing cluster's ports, or free ports]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
    /// How long a replaced version stays readable [default: 30m]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    version_retention: Option<Duration>,
    /// How long deleted rows stay readable in earlier versions [default: 11h]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    purge_delay: Option<Duration>,
    /// Turn off the nodes' own merging of small blocks
    #[arg(long)]
    no_merge: bool,
    /// How long a node is unresponsive before its replicas are rebuilt on other nodes [default: 5m]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    repair_delay: Option<Duration>,
    /// The megabytes per second that one node copies for repairs and moves [default: 200]
    #[arg(long, value_name = "MB")]
    repair_rate: Option<NonZeroU32>,
    /// The limit on each node's memory, such as 2GiB [default: an existing cluster's, or an equal part of half of
    /// the machine's]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<bytesize::ByteSize>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    run_until_signal(supervise_nodes(arguments)).await?.unwrap_or(Ok(()))
}

async fn supervise_nodes(arguments: Arguments) -> Result<()> {
    let Arguments {
        nodes: node_count,
        data_dir,
        base_port,
        version_retention,
        purge_delay,
        no_merge,
        repair_delay,
        repair_rate,
        memory_limit,
    } = arguments;
    let options = ClusterOptions {
        node_count,
        directory: Some(data_dir),
        base_port,
        version_retention,
        purge_delay,
        no_merge,
        repair_delay,
        repair_rate,
        memory_limit_bytes: memory_limit.map(|limit| limit.0),
        ..ClusterOptions::default()
    };
    let mut child_exits = signal(SignalKind::child()).map_err(Error::internal)?;
    let mut cluster =
        ProcessCluster::start(std::env::current_exe().map_err(Error::internal)?, options).await?;
    let cluster_file = cluster.get_cluster_file();
    print_diagnostic(format_args!(
        "{node_count} nodes are serving; the cluster file is {}",
        cluster_file.display()
    ));
    for NodeReport { node, status, .. } in cluster.create_client().get_status().await {
        if status.is_ok_and(|status| !status.is_ready()) {
            print_diagnostic(format_args!("{} is still recovering; `restow status` says why", node.name));
        }
    }
    while child_exits.recv().await.is_some() {
        for (index, status) in cluster.reap_exited_nodes() {
            print_diagnostic(format_args!(
                "{} stopped ({status}); see {}, and restart it with its \"command\" in the cluster file",
                cluster.get_nodes()[index].name,
                cluster.get_log_file(index).display()
            ));
        }
    }
    Ok(())
}
