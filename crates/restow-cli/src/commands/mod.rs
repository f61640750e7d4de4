//! One module per command, each with its `Arguments` and `run`.

mod cluster;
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
            Self::Status(arguments) => status::run(arguments).await,
            Self::Verify(arguments) => verify::run(arguments).await,
        }
    }
}
