//! `restow cluster up` and `restow node`, as an operator's script uses them.

use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;

use restow_client::Client;
use restow_protocol::{ClusterConfig, ClusterFile, NodeEntry};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use crate::support::{
    BINARY, assert_exit_code, assert_failure, run_command, run_restow, start_cluster, wait_until,
};
use crate::values::{TABLE, append_batches, create_table};

struct Supervisor {
    process: Child,
    cluster: ClusterFile,
}

impl Supervisor {
    /// Runs `cluster up` in `directory`, with a relative `--data-dir`.
    async fn start(directory: &Path) -> Self {
        let path = directory.join("data/cluster.json");
        let read_pid = || ClusterFile::read(&path).ok().map(|cluster| cluster.nodes[0].pid);
        let previous_pid = read_pid();
        let mut command = Command::new(BINARY);
        command.args(["cluster", "up", "--nodes", "3", "--data-dir", "data"]).current_dir(directory);
        let mut process = command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
        wait_until("cluster.json is written", async || {
            assert_eq!(process.try_wait().unwrap(), None);
            read_pid().is_some_and(|pid| Some(pid) != previous_pid)
        })
        .await;
        Self { process, cluster: ClusterFile::read(&path).unwrap() }
    }

    async fn stop(mut self, signal: Signal) -> Option<i32> {
        send_signal(self.process.id(), signal);
        self.process.wait().await.unwrap().code()
    }
}

fn send_signal(pid: Option<u32>, signal: Signal) {
    kill_process(Pid::from_raw(pid.unwrap() as i32).unwrap(), signal).unwrap();
}

/// A process that has exited has no command line, even before it is reaped.
fn read_command_line(node: &NodeEntry) -> String {
    std::fs::read_to_string(format!("/proc/{}/cmdline", node.pid.unwrap())).unwrap_or_default()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_reopens_on_its_ports_and_its_nodes_never_outlive_the_supervisor() {
    let directory = tempfile::tempdir().unwrap();
    let mut first_addresses = None;
    for (round, signal) in (0..).zip([Signal::INT, Signal::KILL, Signal::TERM]) {
        let supervisor = Supervisor::start(directory.path()).await;
        let nodes = supervisor.cluster.nodes.clone();
        let addresses: Vec<_> = nodes.iter().map(|node| node.address.clone()).collect();
        assert_eq!(&addresses, first_addresses.get_or_insert_with(|| addresses.clone()));
        assert!(
            addresses
                .iter()
                .all(|address| address.starts_with("127.0.0.1:") && TcpStream::connect(address).is_ok())
        );

        let client = Client::new(supervisor.cluster.clone());
        if round == 0 {
            create_table(&client, 1000).await;
        }
        append_batches(&client, round * 10..round * 10 + 10).await;
        assert_eq!(client.get_table_snapshot(TABLE).await.unwrap().get_row_count(), round as u64 * 10 + 10);

        assert_eq!(supervisor.stop(signal).await, (signal != Signal::KILL).then_some(0));
        wait_until("the nodes have exited", async || {
            nodes.iter().all(|node| read_command_line(node).is_empty())
        })
        .await;
    }
    let arguments = ["cluster", "up", "--nodes", "2", "--data-dir", "data"];
    assert_failure(
        &run_command(std::process::Command::new(BINARY), directory.path(), &arguments).await,
        2,
        "--nodes 3",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_restarts_from_its_command_with_an_emptied_data_directory() {
    let directory = tempfile::tempdir().unwrap();
    let mut supervisor = Supervisor::start(directory.path()).await;
    let client = Client::new(supervisor.cluster.clone());
    create_table(&client, 1000).await;
    append_batches(&client, 0..10).await;

    let node = &supervisor.cluster.nodes[0];
    send_signal(node.pid, Signal::KILL);
    wait_until("the node has exited", async || read_command_line(node).is_empty()).await;
    std::fs::remove_dir_all(node.data_dir.as_ref().unwrap()).unwrap();
    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]).current_dir("/").stdin(Stdio::null()).stderr(Stdio::null());
    let restarted = command.kill_on_drop(true).spawn().unwrap();
    wait_until("the node is ready", async || {
        client.get_status().await[0]
            .status
            .as_ref()
            .is_ok_and(|status| status.is_ready() && Some(status.pid) == restarted.id())
    })
    .await;

    send_signal(supervisor.cluster.nodes[1].pid, Signal::KILL);
    append_batches(&client, 10..20).await;
    assert_eq!(client.get_table_snapshot(TABLE).await.unwrap().get_row_count(), 20);
    assert_eq!(supervisor.process.try_wait().unwrap(), None);
    assert_eq!(supervisor.stop(Signal::TERM).await, Some(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn secrets_stay_in_private_files() {
    let cluster = start_cluster().await;
    let config_file = cluster.get_directory().join("nodes.json");
    for path in [&cluster.get_cluster_file(), &config_file] {
        assert_eq!(std::fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
    }
    let config = ClusterConfig::read(&config_file).unwrap();
    assert!(!std::fs::read_to_string(cluster.get_cluster_file()).unwrap().contains(&config.node_token.0));
    for (index, node) in cluster.get_nodes().iter().enumerate() {
        let visible =
            read_command_line(node) + &std::fs::read_to_string(cluster.get_log_file(index)).unwrap();
        assert!(visible.contains("--config") && visible.contains("listening"), "{visible}");
        assert!(!visible.contains(&config.node_token.0) && !visible.contains(&config.cluster.token.0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_directory_that_is_in_use_or_of_another_node_is_rejected() {
    let mut cluster = start_cluster().await;
    assert_failure(&run_restow(&cluster, &["cluster", "up", "--data-dir", "."]).await, 2, "already running");
    let start_node = |name, data_directory| {
        ["node", "--config", "nodes.json", "--name", name, "--data-dir", data_directory]
    };
    assert_failure(&run_restow(&cluster, &start_node("node1", "node1")).await, 2, "another node process");
    assert_failure(&run_restow(&cluster, &start_node("node1", "empty")).await, 2, "cannot listen");
    assert_failure(&run_restow(&cluster, &start_node("node9", "node9")).await, 2, "node1, node2, node3");
    cluster.kill_all_nodes();
    assert_failure(
        &run_restow(&cluster, &start_node("node1", "node2")).await,
        2,
        "belongs to the node with id 2",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_joins_add_every_node() {
    let directory = tempfile::TempDir::new().unwrap();
    let run_cluster_command = async |arguments: &[&str]| {
        let arguments = [&["cluster"], arguments].concat();
        assert_exit_code(
            &run_command(std::process::Command::new(BINARY), directory.path(), &arguments).await,
            0,
        );
    };
    run_cluster_command(&["init", "a.invalid", "b.invalid", "c.invalid"]).await;
    let config = "restow-config/nodes.json";
    let joins = (0..16).map(async |index| {
        let (name, address) = (format!("n{index}"), format!("n{index}.invalid:7100"));
        run_cluster_command(&["join", &name, "--address", &address, "--config", config]).await;
    });
    futures::future::join_all(joins).await;
    assert_eq!(ClusterConfig::read(&directory.path().join(config)).unwrap().cluster.nodes.len(), 19);
}
