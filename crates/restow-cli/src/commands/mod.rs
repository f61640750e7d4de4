//! One module per command, each with its `Arguments` and `run`.

mod append;
mod cluster;
mod history;
mod inspect;
mod node;
mod status;
mod verify;

use restow_types::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a local cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run one storage node
    Node(node::Arguments),
    /// Append files to a table, each as one atomic commit
    Append(append::Arguments),
    /// List the commits of a table
    History(history::Arguments),
    /// Show the containers, blocks and indexes of a table or of a container file
    Inspect(inspect::Arguments),
    /// Show the health of each node
    Status(status::Arguments),
    /// Check a table's checksums and indexes on every replica, and replace damaged blocks
    Verify(verify::Arguments),
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Cluster(cluster::Command::Up(arguments)) => cluster::run(arguments).await,
            Self::Node(arguments) => node::run(arguments).await,
            Self::Append(arguments) => append::run(arguments).await,
            Self::History(arguments) => history::run(arguments).await,
            Self::Inspect(arguments) => inspect::run(arguments).await,
            Self::Status(arguments) => status::run(arguments).await,
            Self::Verify(arguments) => verify::run(arguments).await,
        }
    }
}
