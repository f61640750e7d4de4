//! One module per command, each with its `Arguments` and `run`.

mod append;
mod backup;
mod cluster;
mod cluster_init;
mod completions;
mod demo;
mod gateway;
mod generate;
mod global_index;
mod history;
mod inspect;
mod membership;
mod node;
mod organize;
mod program;
mod purge;
mod quarantine;
mod recover;
mod reorganize;
mod sql;
mod status;
mod token;
mod transfer;
mod verify;

use restow_types::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Watch a table organize itself under queries and appends, on a temporary local cluster
    Demo(demo::Arguments),
    /// Write sample shipment telemetry
    Generate(generate::Arguments),
    /// Run or configure a cluster, change its nodes, or force a recovery
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run one storage node
    Node(node::Arguments),
    /// Serve Arrow Flight SQL and the web console
    Gateway(gateway::Arguments),
    /// Create, list and revoke tokens
    Token(token::Arguments),
    /// Append files to a table, each as one atomic commit
    Append(append::Arguments),
    /// List the commits of a table
    History(history::Arguments),
    /// Show the containers, blocks and indexes of a table or of a container file
    Inspect(inspect::Arguments),
    /// Run one SQL statement, or an interactive prompt
    Sql(sql::Arguments),
    /// Work with filter programs
    #[command(subcommand)]
    Program(program::Command),
    /// Print the completion script for a shell
    Completions(completions::Arguments),
    /// Show the health of each node
    Status(status::Arguments),
    /// Check a table's checksums and indexes on every replica, and replace corrupt blocks
    Verify(verify::Arguments),
    /// Reorganize a table for the queries that its nodes have recorded
    Organize(organize::Arguments),
    #[command(flatten)]
    Reorganize(reorganize::Command),
    /// Create, split and drop global indexes by hand
    #[command(subcommand)]
    GlobalIndex(global_index::Command),
    /// Erase a table's deleted rows, overwritten values and dropped columns from the files of all nodes now
    Purge(purge::Arguments),
    /// Write each container of a table to a file
    Export(transfer::ExportArguments),
    /// Append the rows of exported files to a table, and restore their layout
    Import(transfer::ImportArguments),
    /// Write the containers that a node has quarantined to files for `restow import`
    ExportQuarantine(quarantine::Arguments),
    /// Write one version of a table, with its options, row ids, layout and indexes, to a directory
    Backup(backup::Arguments),
    /// Create a table from a backup
    Restore(backup::Arguments),
}

impl Command {
    pub fn create_runtime(&self) -> Result<tokio::runtime::Runtime> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        if matches!(self, Self::Node(_)) {
            restow_node::shorten_time_slice();
        }
        if let Self::Node(arguments) = self
            && let Some(worker_count) = arguments.get_worker_count()
        {
            builder.worker_threads(worker_count);
        }
        builder.enable_all().build().map_err(restow_types::Error::internal)
    }

    pub async fn run(self) -> Result<()> {
        match self {
            Self::Demo(arguments) => demo::run(arguments).await,
            Self::Generate(arguments) => generate::run(&arguments),
            Self::Cluster(cluster::Command::Up(arguments)) => cluster::run(arguments).await,
            Self::Cluster(cluster::Command::Init(arguments)) => cluster_init::run(arguments),
            Self::Token(arguments) => token::run(arguments).await,
            Self::Cluster(cluster::Command::Membership(command)) => membership::run(command).await,
            Self::Cluster(cluster::Command::Recover(arguments)) => recover::run(arguments).await,
            Self::Node(arguments) => node::run(arguments).await,
            Self::Gateway(arguments) => gateway::run(arguments).await,
            Self::Append(arguments) => append::run(arguments).await,
            Self::History(arguments) => history::run(arguments).await,
            Self::Inspect(arguments) => inspect::run(arguments).await,
            Self::Sql(arguments) => sql::run(arguments).await,
            Self::Program(program::Command::Check(arguments)) => program::run(&arguments),
            Self::Completions(arguments) => completions::run(&arguments),
            Self::Status(arguments) => status::run(arguments).await,
            Self::Verify(arguments) => verify::run(arguments).await,
            Self::Organize(arguments) => organize::run(arguments).await,
            Self::Reorganize(command) => reorganize::run(command).await,
            Self::GlobalIndex(command) => global_index::run(command).await,
            Self::Export(arguments) => transfer::run_export(arguments).await,
            Self::Purge(arguments) => purge::run(arguments).await,
            Self::Backup(arguments) => backup::run_backup(arguments).await,
            Self::Restore(arguments) => backup::run_restore(arguments).await,
            Self::ExportQuarantine(arguments) => quarantine::run(&arguments),
            Self::Import(arguments) => transfer::run_import(arguments).await,
        }
    }
}
