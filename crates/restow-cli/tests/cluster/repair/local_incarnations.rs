//! The machines of a table's log reboot while the directory is unavailable.

use std::time::Instant;

use restow_client::SqlOptions;
use restow_types::INCARNATION_CRASH_VARIABLE;

use super::lost_history::wait_for_quarantine;
use super::old_disks::{
    append_until_observed, copy_disks, list_log_nodes, restart_from_copies, start_with_container,
};
use super::*;

const NODE_COUNT: usize = 12;

/// A cluster whose table holds the values `0..10`.
struct Fixture {
    cluster: ProcessCluster,
    client: Client,
    log_nodes: Vec<usize>,
    container_nodes: Vec<usize>,
    /// A majority of the directory's replicas. None has the table's log, and at most one has its container.
    directory_nodes: Vec<usize>,
}

impl Fixture {
    async fn start(repair_delay: Option<Duration>) -> Self {
        // Placement is random.
        loop {
            let (cluster, client, container_nodes) =
                start_with_container(NODE_COUNT, repair_delay, 100_000).await;
            let log_nodes = list_log_nodes(&client).await;
            let replicas =
                client.get_pool().get_directory_replicas().into_iter().map(|node| node.0 as usize - 1);
            let mut directory_nodes = Vec::from_iter(replicas.filter(|index| !log_nodes.contains(index)));
            directory_nodes.sort_by_key(|index| container_nodes.contains(index));
            directory_nodes.truncate(3);
            if directory_nodes.len() == 3 && !container_nodes.contains(&directory_nodes[1]) {
                return Self { cluster, client, log_nodes, container_nodes, directory_nodes };
            }
        }
    }

    fn kill_machines(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|index| self.cluster.kill_machine(*index));
    }

    fn spawn_nodes(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|index| self.cluster.spawn_node(*index).unwrap());
    }

    async fn count_rows(&self, timeout: Duration) -> restow_client::Result<usize> {
        let client = self.client.with_timeout(timeout);
        let mut result = client.sql(&format!("SELECT value FROM {TABLE}"), &SqlOptions::default()).await?;
        Ok(result.collect_batches().await?.iter().map(|batch| batch.num_rows()).sum())
    }

    fn has_quarantine(&self) -> bool {
        (0..NODE_COUNT).any(|index| self.cluster.get_data_directory(index).join("quarantine").exists())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebooted_table_log_continues_without_the_directory() {
    let mut fixture = Fixture::start(None).await;
    let log_nodes = fixture.log_nodes.clone();
    fixture.kill_machines(&fixture.directory_nodes.clone());
    for row_count in [10, 20] {
        fixture.kill_machines(&log_nodes);
        fixture.spawn_nodes(&log_nodes);
        assert_eq!(fixture.count_rows(Duration::from_secs(60)).await, Ok(row_count as usize));
        append_batches(&fixture.client, row_count..row_count + 10).await;
    }
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    assert_values(&fixture.cluster, 0..30).await;

    // The directory's next incarnation follows the local ones.
    fixture.cluster.kill_all_nodes();
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    append_batches(&fixture.client, 30..40).await;
    assert_values(&fixture.cluster, 0..40).await;
    assert!(!fixture.has_quarantine());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_log_on_old_disks_stays_unavailable_without_the_directory_if_a_node_knows_more() {
    let mut fixture = Fixture::start(None).await;
    let log_nodes = fixture.log_nodes.clone();
    copy_disks(&fixture.cluster, &log_nodes);
    let is_observer = |index: &usize| !log_nodes.contains(index) && !fixture.directory_nodes.contains(index);
    let observers = Vec::from_iter((0..NODE_COUNT).filter(is_observer));
    let observer =
        fixture.container_nodes.iter().find(|index| observers.contains(index)).unwrap_or(&observers[0]);
    append_until_observed(&fixture.cluster, &fixture.client, *observer).await;
    fixture.kill_machines(&[&log_nodes[..], &fixture.directory_nodes].concat());
    restart_from_copies(&mut fixture.cluster, &log_nodes);
    let end_time = Instant::now() + Duration::from_secs(20);
    while Instant::now() < end_time {
        assert!(fixture.count_rows(Duration::from_secs(4)).await.is_err());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_returns_to_a_log_which_has_continued_without_the_directory_quarantines_its_lost_commits()
{
    let mut fixture = Fixture::start(Some(Duration::from_secs(8))).await;
    let returning = fixture.log_nodes[0];
    let others = Vec::from_iter((0..NODE_COUNT).filter(|index| *index != returning));
    copy_disks(&fixture.cluster, &others);
    append_batches(&fixture.client, 100..200).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    fixture.cluster.kill_all_nodes();
    restart_from_copies(&mut fixture.cluster, &others);
    fixture.kill_machines(&fixture.directory_nodes.clone());
    assert_eq!(fixture.count_rows(Duration::from_secs(60)).await, Ok(10));

    fixture.spawn_nodes(&[returning]);
    wait_for_quarantine(&fixture.cluster, returning).await;
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    append_batches(&fixture.client, 10..20).await;
    assert_values(&fixture.cluster, 0..20).await;
}

/// Two replicas reboot while a third is paused, and one of them exits with a local incarnation that no peer has. The
/// paused nodes then resume, and four replicas are again enough to prove every commit.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_returns_with_an_incarnation_which_no_peer_has_makes_no_node_quarantine_later_commits()
{
    let mut fixture = Fixture::start(Some(Duration::from_secs(5))).await;
    let mut log_nodes = fixture.log_nodes.clone();
    log_nodes.sort_by_key(|index| (fixture.container_nodes.contains(index), *index));
    let rebooted = [log_nodes[0], log_nodes[1]];
    let is_bystander =
        |index: &&usize| !log_nodes.contains(index) && !fixture.directory_nodes.contains(index);
    let paused =
        Vec::from_iter(fixture.container_nodes.iter().filter(is_bystander).chain(&log_nodes[4..]).copied());
    fixture.kill_machines(&fixture.directory_nodes.clone());
    paused.iter().for_each(|index| fixture.cluster.pause_node(*index).unwrap());
    fixture.kill_machines(&rebooted);
    for index in rebooted {
        fixture.cluster.extend_command(
            index,
            Vec::new(),
            vec![(INCARNATION_CRASH_VARIABLE.into(), "1".into())],
        );
    }
    fixture.spawn_nodes(&rebooted);
    let mut exits = Vec::new();
    wait_until("a replica stores a local incarnation", async || {
        exits = fixture.cluster.reap_exited_nodes();
        !exits.is_empty()
    })
    .await;
    fixture.kill_machines(&rebooted);
    rebooted.into_iter().for_each(|index| fixture.cluster.extend_command(index, Vec::new(), Vec::new()));
    let [crashed, other] = if exits[0].0 == rebooted[0] { rebooted } else { [rebooted[1], rebooted[0]] };

    paused.iter().for_each(|index| fixture.cluster.resume_node(*index).unwrap());
    fixture.spawn_nodes(&[other]);
    assert_eq!(fixture.count_rows(Duration::from_secs(60)).await, Ok(10));
    append_batches(&fixture.client, 10..20).await;
    fixture.spawn_nodes(&[crashed]);
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    assert!(!fixture.has_quarantine());
    assert_values(&fixture.cluster, 0..20).await;
    assert!(!fixture.has_quarantine());
}
