//! Forms a simulated cluster, fills it, and repairs it after the loss of nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use restow_format::{BlockOrigin, BlockStreamWriter, StoredColumn, StreamOptions, validate_data_block};
use restow_protocol::ClusterConfig;
use restow_state::directory::{
    BackgroundIntervals, ChangeStep, DirectoryCommand, NodeHealth, NodeInfo, Placement, compute_weight,
    find_placement_group,
};
use restow_state::table::{Publication, TableCommand, TableOptions};
use restow_testkit::{TelemetryGenerator, TelemetryOptions};
use restow_types::{
    ContainerId, ContainerKey, ContainerVersion, Error, GroupId, LogPosition, NodeId, Result, Statistics,
    StoredSize, TableSchema, deserialize, serialize,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::format_spread;
use super::process::read_heap_bytes;
use super::simulated_cluster::{SimulatedCluster, TABLE};

const CONTAINER_BYTES: u64 = 22_000_000_000;
const WRITE_STREAM_COUNT: u32 = 16;
/// The nodes of a new cluster start evenly within this time.
const FORMATION_TIME: Duration = Duration::from_secs(60);
/// The heap of a state is measured over this many copies, since the first ones reuse freed memory.
const MEASURED_COPY_COUNT: u64 = 8;

#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u16).range(5..))]
    nodes: u16,
    #[arg(long, value_name = "N", default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(16..))]
    containers: u32,
    /// With 0, the nodes have no racks
    #[arg(long, value_name = "N", default_value_t = 25)]
    racks: u32,
    /// The numbers of random nodes that are lost at once, each from the full cluster
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "1,10,50")]
    losses: Vec<usize>,
    /// Also lose all nodes of one rack
    #[arg(long)]
    lose_rack: bool,
}

pub fn run_simulation(options: &Options) -> Result<Vec<String>> {
    let describe_node = |index: u32| NodeInfo {
        id: NodeId(index + 1),
        name: format!("node{}", index + 1),
        address: format!("10.0.{}.{}:7100", index / 250, index % 250 + 1),
        rack: index.checked_rem(options.racks).map(|rack| format!("rack{rack}")),
    };
    let founders: Vec<_> = (0..options.nodes.into()).map(describe_node).collect();
    let schema = TableSchema::from_arrow(&TelemetryGenerator::get_schema())?;
    let table_options = TableOptions { write_streams: WRITE_STREAM_COUNT, ..TableOptions::default() };
    let mut cluster = SimulatedCluster::new(&founders, schema.clone(), table_options);
    let intervals = BackgroundIntervals::new(founders.len());
    let registrations_per_broadcast =
        intervals.round.div_duration_f64(FORMATION_TIME) * founders.len() as f64;
    for nodes in founders.chunks(registrations_per_broadcast.ceil() as usize) {
        for info in nodes.iter().cloned() {
            cluster
                .apply_to_directory(DirectoryCommand::RegisterNode { info, boot_nonce: rand::random() })?;
        }
        cluster.announce_changes();
    }
    let mut lines = vec![format!("{} nodes register within {FORMATION_TIME:?}", founders.len())];
    lines.extend(cluster.take_report());

    fill_table(&mut cluster, schema, table_options, options.containers)?;
    lines.push(format!("{} containers are placed, one at a time", options.containers));
    lines.extend(cluster.take_report());
    lines.push(format!("directory: {}", describe_state(&cluster.directory)?));
    lines.push(format!("table log, with one publication per container: {}", describe_state(&cluster.table)?));
    lines.push(describe_peers(&cluster));
    let probe_rate = 1.0 / intervals.probe.as_secs_f64().max(1.0);
    let poll_rate = 2.0 / intervals.poll.as_secs_f64();
    let node_count = founders.len() as f64;
    lines.push(format!(
        "idle, per second: a node gets {probe_rate:.2} probes and sends {poll_rate:.2} polls; the directory's leader \
         sends {:.0} probes, and each replica gets {:.0} polls",
        probe_rate * node_count,
        poll_rate * node_count / 5.0
    ));

    for id in founders.iter().map(|info| info.id) {
        cluster
            .nodes
            .entry(id)
            .and_modify(|node| (node.cursor.group_count, node.cursor.dropped_table_count) = (0, 0));
        cluster.read_assignments(id);
    }
    lines.push("every node restarts".to_owned());
    lines.extend(cluster.take_report());

    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for &count in &options.losses {
        let lost_nodes = founders.choose_multiple(&mut random, count).map(|info| info.id).collect();
        lines.extend(repair_cluster(cluster.fork_cluster(), lost_nodes)?);
    }
    if options.lose_rack {
        let lost_nodes = founders.iter().filter(|info| info.rack == founders[0].rack).map(|info| info.id);
        lines.extend(repair_cluster(cluster, lost_nodes.collect())?);
    }
    Ok(lines)
}

fn fill_table(
    cluster: &mut SimulatedCluster,
    schema: TableSchema,
    options: TableOptions,
    count: u32,
) -> Result<()> {
    let statistics = generate_statistics(&schema)?;
    let name = "telemetry".to_owned();
    let command = DirectoryCommand::CreateTable {
        absent_nodes: Vec::new(),
        is_staged: false,
        lineage: Default::default(),
        name,
        schema,
        options,
        request_id: 0,
        unavailable_nodes: Vec::new(),
    };
    cluster.apply_to_directory(command)?;
    for container in (0..count).map(ContainerId) {
        let key = ContainerKey { table: TABLE, container };
        let placement_group = find_placement_group(&cluster.table, container);
        cluster.apply_to_directory(DirectoryCommand::PlaceContainer {
            key,
            placement_group,
            unavailable_nodes: Vec::new(),
            slow_nodes: Vec::new(),
            spreads_appends: true,
        })?;
        cluster.announce_changes();
        cluster.plan_changes(&NodeHealth::default());
        let replicas = cluster.directory.get_placement(GroupId::Container(key)).map(Placement::list_holders);
        let replicas = replicas.unwrap_or_default();
        cluster.apply_to_table(TableCommand::SetReplicas { container, replicas, placement_version: 0 })?;
        let publication = Publication {
            version: ContainerVersion(1),
            statistics: statistics.clone(),
            is_sealed: container.0 + WRITE_STREAM_COUNT < count,
            size: StoredSize { data_bytes: CONTAINER_BYTES, index_bytes: 0 },
            ..Publication::default()
        };
        let position = LogPosition { term: 2, index: 3 };
        cluster.apply_to_table(TableCommand::Publish {
            container,
            publication,
            position,
            appends: Vec::new(),
        })?;
        let weights = vec![(container, compute_weight(CONTAINER_BYTES))];
        cluster.apply_to_directory(DirectoryCommand::SetContainerWeights { table: TABLE, weights })?;
    }
    Ok(())
}

fn generate_statistics(schema: &TableSchema) -> Result<Statistics> {
    let batch = TelemetryGenerator::new(TelemetryOptions::for_row_count(1, 10_000)).generate_batch(0..10_000);
    let mut writer = BlockStreamWriter::new(StoredColumn::list_from_schema(schema), StreamOptions::default());
    writer.write_batch(batch.columns())?;
    let block = writer.flush_blocks()?.pop().ok_or_else(|| Error::internal("the rows made no block"))?;
    Ok(validate_data_block(&block, schema, BlockOrigin::Append, |_| Ok(()))?.statistics)
}

fn describe_state<S: Serialize + DeserializeOwned>(state: &S) -> Result<String> {
    let start_time = Instant::now();
    let bytes = serialize(state);
    let write_time = start_time.elapsed();
    let start_time = Instant::now();
    let heap_before = read_heap_bytes(std::process::id())?;
    let copies = (0..MEASURED_COPY_COUNT).map(|_| deserialize::<S>(&bytes)).collect::<Result<Vec<_>>>()?;
    let read_time = start_time.elapsed() / copies.len() as u32;
    let heap_bytes = read_heap_bytes(std::process::id())?.saturating_sub(heap_before) / MEASURED_COPY_COUNT;
    // Their memory must not serve the next measurement.
    std::mem::forget(copies);
    Ok(format!(
        "heap {:.1} MB; a checkpoint has {:.2} MB, and takes {write_time:.1?} to encode and {read_time:.1?} to decode",
        heap_bytes as f64 / 1e6,
        bytes.len() as f64 / 1e6
    ))
}

fn describe_peers(cluster: &SimulatedCluster) -> String {
    let mut peers: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
    for (_, Placement { replicas, .. }) in cluster.directory.iter_placements() {
        replicas.iter().for_each(|node| peers.entry(*node).or_default().extend(replicas));
    }
    format!(
        "per node: replicas {}; peers {}",
        format_spread(cluster.directory.iter_nodes().map(|node| node.replica_count.into()), 0),
        format_spread(peers.values().map(|peers| peers.len() as f64 - 1.0), 0)
    )
}

/// Advances in steps of a second, in which each target divides the default repair rate between its copies.
fn repair_cluster(mut cluster: SimulatedCluster, lost_nodes: BTreeSet<NodeId>) -> Result<Vec<String>> {
    for &node in &lost_nodes {
        cluster.nodes.remove(&node);
        cluster.apply_to_directory(DirectoryCommand::SetNodeLiveness { node, is_dead: true })?;
    }
    let health = NodeHealth { unavailable: lost_nodes, ..NodeHealth::default() };
    let count_lost =
        |replicas: &[NodeId]| replicas.iter().filter(|node| health.unavailable.contains(node)).count();
    let bytes_per_second = u64::from(ClusterConfig::DEFAULT_REPAIR_RATE.get()) * 1_000_000;
    let mut copied_bytes: BTreeMap<GroupId, u64> = BTreeMap::new();
    let mut repair_count = 0;
    let mut balancing_count = 0;
    let mut max_running_count = 0;
    let mut repair_seconds = 0;
    let mut has_changed = true;
    for second in 1.. {
        while std::mem::take(&mut has_changed) {
            for command in cluster.plan_changes(&health) {
                has_changed = true;
                cluster.apply_to_directory(command)?;
            }
            cluster.announce_changes();
        }
        let mut copies: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (group, placement) in cluster.directory.iter_changing_placements() {
            copies.entry(placement.iter_added_nodes().next()).or_default().push((group, placement.clone()));
        }
        if copies.is_empty() {
            break;
        }
        max_running_count = max_running_count.max(copies.values().map(Vec::len).sum());
        for copies in copies.into_values() {
            let share = bytes_per_second / copies.len() as u64;
            for (group, Placement { version, replicas: old_replicas, change, .. }) in copies {
                let copied = copied_bytes.entry(group).and_modify(|bytes| *bytes += share).or_insert(share);
                if group.is_container() && *copied < CONTAINER_BYTES {
                    continue;
                }
                copied_bytes.remove(&group);
                match count_lost(&old_replicas) {
                    0 => balancing_count += 1,
                    _ => (repair_count, repair_seconds) = (repair_count + 1, second),
                }
                let replicas = change.map_or(old_replicas, |change| change.target);
                if let GroupId::Container(ContainerKey { container, .. }) = group {
                    let replicas = replicas.clone();
                    let placement_version = version + 1;
                    cluster.apply_to_table(TableCommand::SetReplicas {
                        container,
                        replicas,
                        placement_version,
                    })?;
                }
                let step = ChangeStep::Finish { replicas };
                cluster.apply_to_directory(DirectoryCommand::ChangePlacement { group, version, step })?;
                has_changed = true;
            }
        }
    }
    let lost_counts: Vec<_> =
        cluster.directory.iter_placements().map(|(_, it)| count_lost(&it.replicas)).collect();
    if lost_counts.contains(&1) {
        return Err(Error::internal("a group with a majority was not repaired"));
    }
    let [two_count, three_count] =
        [2, 3].map(|lost| lost_counts.iter().filter(|count| **count == lost).count());
    let summary = format!(
        "{} nodes are lost: {repair_count} replicas are rebuilt in {repair_seconds} s, at most {max_running_count} at \
         once, and balancing moves {balancing_count}; {two_count} groups need a forced recovery and {three_count} are gone",
        health.unavailable.len()
    );
    Ok([vec![summary], cluster.take_report()].concat())
}
