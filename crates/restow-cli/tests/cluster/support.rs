//! Starts clusters and runs the `restow` command.

use std::process::{Command, Output};

use restow_protocol::Token;
use restow_testkit::{ClusterOptions, ProcessCluster};
pub use restow_wait::wait_until;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub const BINARY: &str = env!("CARGO_BIN_EXE_restow");

/// Starts three nodes in a temporary directory.
pub async fn start_cluster() -> ProcessCluster {
    start_cluster_with(ClusterOptions::default()).await
}

pub async fn start_cluster_with(options: ClusterOptions) -> ProcessCluster {
    ProcessCluster::start(BINARY, options).await.unwrap()
}

/// Runs `restow` in the cluster's directory, where a test can also put its input files.
pub async fn run_restow(cluster: &ProcessCluster, arguments: &[&str]) -> Output {
    run_command(cluster.create_command(), cluster.get_directory(), arguments).await
}

pub async fn run_command(mut command: Command, directory: &std::path::Path, arguments: &[&str]) -> Output {
    command.current_dir(directory).args(arguments);
    tokio::process::Command::from(command).output().await.unwrap()
}

/// Runs `restow` with `--json`, asserts that it succeeds, and parses its output.
pub async fn run_restow_json(cluster: &ProcessCluster, arguments: &[&str]) -> Value {
    let output = run_restow(cluster, &[arguments, &["--json"]].concat()).await;
    assert_exit_code(&output, 0);
    parse_json(&output)
}

pub fn parse_json(output: &Output) -> Value {
    serde_json::from_slice(&output.stdout).unwrap_or_else(|error| panic!("{error}: {output:?}"))
}

#[track_caller]
pub fn assert_exit_code(output: &Output, expected: i32) {
    assert_eq!(output.status.code(), Some(expected), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Asserts the exit code, and that stderr contains `expected_message`.
#[track_caller]
pub fn assert_failure(output: &Output, expected_code: i32, expected_message: &str) {
    assert_exit_code(output, expected_code);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(stderr.contains(expected_message), "expected {expected_message:?} in: {stderr}");
}

/// Returns the whole response, which is empty if the node closed the connection.
pub async fn send_http_request(address: &str, path: &str, token: Option<&Token>) -> String {
    let Ok(mut stream) = TcpStream::connect(address).await else { return String::new() };
    let authorization =
        token.map(|token| format!("Authorization: Bearer {}\r\n", token.0)).unwrap_or_default();
    let request =
        format!("GET {path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n{authorization}\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    let _ = stream.read_to_string(&mut response).await;
    response
}
