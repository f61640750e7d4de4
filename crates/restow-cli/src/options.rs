//! The options that client commands share.

use std::path::PathBuf;
use std::time::Duration;

use restow_client::{CLUSTER_FILE_VARIABLE, Client, DEFAULT_CLUSTER_FILE};
use restow_types::Result;

#[derive(clap::Args)]
pub struct ClientOptions {
    /// The cluster file that `restow cluster up` wrote
    #[arg(long, value_name = "FILE", env = CLUSTER_FILE_VARIABLE, default_value = DEFAULT_CLUSTER_FILE)]
    pub cluster: PathBuf,
    /// The time limit of the whole command, such as 5s [default: none, but 30s without a leader is an error]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub timeout: Option<Duration>,
}

impl ClientOptions {
    /// Returns a client whose deadline is `--timeout` from now.
    pub async fn connect(&self) -> Result<Client> {
        self.connect_with_options(restow_client::ClientOptions::without_organizing()).await
    }

    pub async fn connect_with_options(&self, options: restow_client::ClientOptions) -> Result<Client> {
        let client = Client::connect_with_options(&self.cluster, options).await?;
        Ok(self.timeout.map_or_else(|| client.clone(), |timeout| client.with_timeout(timeout)))
    }
}
