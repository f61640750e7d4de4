//! A table log over simulated months, with its segments in memory.

use std::collections::BTreeMap;

use restow_state::container::{AppendRecord, CommitId, CommitReceipt};
use restow_state::table::{
    HistoryPage, Publication, RecordedAppend, RestoreStep, RestoredContainer, RunInput, Segment,
    SegmentContents, TableCommand, TableCut, TableOptions, TableState,
};
use restow_types::{
    ContainerId, ContainerVersion, ContentHash, ErrorKind, Lineage, LogPosition, Result, Statistics,
    StoredSize, TableId, TableVersion, deserialize_record, serialize, serialize_record,
};

use crate::fixtures::create_schema;

const MINUTE_MS: u64 = 60_000;
const DAY_MINUTES: u64 = 24 * 60;
const ROW_BYTES: u64 = 21;

struct Simulation {
    table: TableState,
    /// By generation.
    pages: BTreeMap<u64, HistoryPage>,
    runs: BTreeMap<u64, Vec<RecordedAppend>>,
    append_count: u64,
}

fn get_append_id(index: u64) -> CommitId {
    CommitId(u128::from(index).to_be_bytes())
}

impl Simulation {
    fn new(options: TableOptions) -> Self {
        let table = TableState::new(TableId(0), create_schema(), options);
        Self { table, pages: BTreeMap::new(), runs: BTreeMap::new(), append_count: 0 }
    }

    /// Publishes one append to the last container, and returns its table version.
    fn append_rows(&mut self, row_count: u64) -> TableVersion {
        let entry = self.table.get_snapshot().containers.iter().next_back().unwrap();
        let container = entry.definition.id;
        let version = ContainerVersion(entry.publication.version.0 + 1);
        let total_row_count = entry.publication.statistics.row_count + row_count;
        let publication = Publication {
            version,
            manifest_hash: ContentHash([1; 32]),
            statistics: Statistics { row_count: total_row_count, columns: Default::default() },
            is_sealed: total_row_count >= entry.definition.row_limit,
            size: StoredSize { data_bytes: total_row_count * ROW_BYTES, index_bytes: 0 },
            ..Publication::default()
        };
        let receipt = CommitReceipt { container, version, row_count, byte_count: 0 };
        let appends =
            vec![AppendRecord { id: get_append_id(self.append_count), content_digest: [0; 16], receipt }];
        self.append_count += 1;
        let position = LogPosition {
            term: self.table.get_witness_record(container).unwrap().fence_term,
            index: self.append_count,
        };
        self.table.apply(TableCommand::Publish { container, publication, position, appends }).unwrap()
    }

    /// Also does what the leader does meanwhile.
    fn advance_clock(&mut self, minute_count: u64) {
        if let Some(start_ms) = self.table.get_running_clock_ms() {
            self.table
                .apply(TableCommand::AdvanceClock { start_ms, elapsed_ms: minute_count * MINUTE_MS })
                .unwrap();
        }
        while let Some(&container) = self.table.get_unreleased_containers().first() {
            self.table.apply(TableCommand::ConfirmRelease { container }).unwrap();
        }
        loop {
            let generation = self.table.get_segment_generation();
            let contents = if let Some((contents, input)) = self.table.get_append_ids().plan_run() {
                let appends = match input {
                    RunInput::Recent(appends) => appends,
                    RunInput::Runs(inputs) => {
                        inputs.iter().flat_map(|it| self.runs[&it.generation].clone()).collect()
                    }
                };
                self.runs.insert(generation, appends);
                contents
            } else if let Some(page) = self.table.get_history().plan_segment() {
                let last_version = page.get_last_version();
                self.pages.insert(generation, page);
                SegmentContents::History { last_version }
            } else {
                break;
            };
            let segment = Segment { generation, ..Segment::default() };
            self.table.apply(TableCommand::AddSegment { segment, contents }).unwrap();
        }
        let is_live = |generation: &u64| {
            !self.table.is_segment_garbage(&Segment { generation: *generation, ..Segment::default() })
        };
        self.pages.retain(|generation, _| is_live(generation));
        self.runs.retain(|generation, _| is_live(generation));
    }

    fn load_page(&self, segment: &Segment) -> Result<HistoryPage> {
        Ok(self.pages[&segment.generation].clone())
    }

    fn get_cut(&self, version: TableVersion) -> Result<TableCut> {
        self.table
            .get_history()
            .get_cut(self.table.get_snapshot(), version, &|segment| self.load_page(segment))
    }

    fn count_rows(&self, version: TableVersion) -> Result<u64, ErrorKind> {
        let cut = self.get_cut(version).map_err(|error| error.kind)?;
        Ok(cut.containers.values().map(|position| position.row_count).sum())
    }

    /// Returns the table version that a retry of the append gets.
    fn find_append(&self, index: u64) -> Option<TableVersion> {
        let id = get_append_id(index);
        let stored = self.runs.values().flatten().filter(|recorded| recorded.append.id == id).copied();
        let mut matches = stored.chain(self.table.get_append_ids().find_recent_append(id));
        let receipt = matches.find(|recorded| self.table.is_append_current(recorded))?.append.receipt;
        let load = |segment: &Segment| self.load_page(segment);
        Some(
            self.table
                .get_history()
                .find_table_version(receipt.container, receipt.version, &load)
                .unwrap()
                .unwrap(),
        )
    }
}

/// The reference load of 96 billion rows a day, in fewer appends.
#[test]
fn a_year_leaves_the_state_and_the_snapshot_no_larger_than_the_retention_does() {
    const APPENDS_PER_STEP: u64 = 30;
    const STEP_MINUTES: u64 = 10;
    const APPEND_ROWS: u64 = 96_000_000_000 / (DAY_MINUTES / STEP_MINUTES * APPENDS_PER_STEP);
    let retention_ms = Some(45 * DAY_MINUTES * MINUTE_MS);
    let mut simulation = Simulation::new(TableOptions { retention_ms, ..TableOptions::default() });
    let first_version = simulation.append_rows(APPEND_ROWS);
    let mut client_snapshot = simulation.table.get_snapshot().clone();
    let mut sizes = Vec::new();
    for day in 0..365 {
        let first_index = simulation.append_count;
        let early_version = simulation.append_rows(1);
        for _ in 0..DAY_MINUTES / STEP_MINUTES {
            (0..APPENDS_PER_STEP).for_each(|_| _ = simulation.append_rows(APPEND_ROWS));
            simulation.advance_clock(STEP_MINUTES);
        }
        assert_eq!(simulation.find_append(first_index), Some(early_version), "day {day}");
        let snapshot = simulation.table.get_snapshot();
        assert_eq!(simulation.count_rows(snapshot.version), Ok(snapshot.get_row_count()));
        let expected = if day < 45 { Ok(APPEND_ROWS) } else { Err(ErrorKind::VersionExpired) };
        assert_eq!(simulation.count_rows(first_version), expected, "day {day}");
        client_snapshot.apply_delta(snapshot.get_delta(client_snapshot.version));
        assert_eq!(&client_snapshot, snapshot);
        sizes.push((serialize_record(&simulation.table).len(), serialize(snapshot).len()));
    }
    assert_eq!(simulation.find_append(simulation.append_count - 5000), None);
    assert_eq!(simulation.count_rows(TableVersion(0)), Ok(0));
    let container_count = simulation.table.get_snapshot().containers.count_entries();
    assert!((45 * 85..45 * 95).contains(&container_count), "{container_count} containers");
    let find_max =
        |sizes: &[(usize, usize)]| sizes.iter().fold((0, 0), |max, it| (max.0.max(it.0), max.1.max(it.1)));
    let early = find_max(&sizes[40..100]);
    let late = find_max(&sizes[300..]);
    println!("bytes of the state and the snapshot: {early:?} at first, {late:?} after a year");
    // Ids and versions are variable-length integers, which have gained a byte.
    assert!(late.0 <= early.0 * 5 / 4 && late.1 <= early.1 * 5 / 4, "{early:?}, then {late:?}");
    assert!(simulation.pages.len() + simulation.runs.len() <= 4);
    assert_eq!(deserialize_record(&serialize_record(&simulation.table)).as_ref(), Ok(&simulation.table));
}

#[test]
fn without_a_retention_every_version_stays_readable_and_ids_expire_after_25_hours() {
    let mut simulation = Simulation::new(TableOptions { container_rows: 7001, ..TableOptions::default() });
    let versions: Vec<_> = (0..100_000)
        .map(|index| {
            if index % 1000 == 0 {
                simulation.advance_clock(1);
            }
            simulation.append_rows(1)
        })
        .collect();
    simulation.advance_clock(10);
    simulation.advance_clock(24 * 60 - 110);
    assert_eq!(simulation.pages.len(), 6);
    for index in (0..100_000).step_by(1999).chain([16_383, 16_384, 99_999]) {
        assert_eq!(simulation.count_rows(versions[index]), Ok(index as u64 + 1));
        assert_eq!(simulation.find_append(index as u64), Some(versions[index]));
    }
    let listed =
        simulation.table.get_history().list_publications(20_000, &|it| simulation.load_page(it)).unwrap();
    assert!(
        listed.iter().map(|publication| publication.table_version).eq(versions[80_000..].iter().copied())
    );
    assert!(
        listed.iter().all(|publication| publication.position.row_count == publication.previous.row_count + 1)
    );

    simulation.advance_clock(3 * 60);
    assert_eq!((simulation.find_append(99_999), simulation.runs.len()), (None, 0));
    assert_eq!(simulation.count_rows(versions[5]), Ok(6));
}

#[test]
fn an_id_outlives_the_expiry_of_its_container() {
    let options =
        TableOptions { container_rows: 1, retention_ms: Some(MINUTE_MS), ..TableOptions::default() };
    let mut simulation = Simulation::new(options);
    let version = simulation.append_rows(1);
    (0..24 * 6).for_each(|_| simulation.advance_clock(10));
    assert!(simulation.table.get_snapshot().get_container(ContainerId(0)).is_none());
    assert_eq!(simulation.find_append(0), Some(version));
    (0..12).for_each(|_| simulation.advance_clock(10));
    assert_eq!((simulation.find_append(0), simulation.table.get_running_clock_ms()), (None, None));
}

#[test]
fn a_forced_recovery_withdraws_the_rows_and_the_ids_that_are_in_segments() {
    let mut simulation = Simulation::new(TableOptions::default());
    let versions: Vec<_> = (0..20_000).map(|_| simulation.append_rows(1)).collect();
    simulation.advance_clock(1);
    let statistics = Statistics { row_count: 100, columns: Default::default() };
    let publication = Publication { version: ContainerVersion(100), statistics, ..Publication::default() };
    let rewind =
        TableCommand::Rewind { container: ContainerId(0), publication, fence_term: 0, lineage: Lineage(1) };
    let rewind_version = simulation.table.apply(rewind).unwrap();
    let later_version = simulation.append_rows(7);
    for (version, expected) in
        [(versions[49], 50), (versions[9000], 100), (rewind_version, 100), (later_version, 107)]
    {
        assert_eq!(simulation.count_rows(version), Ok(expected));
    }
    assert_eq!(
        [99, 100, 20_000].map(|it| simulation.find_append(it)),
        [Some(versions[99]), None, Some(later_version)]
    );
}

#[test]
fn only_a_sustained_ingest_rate_enlarges_containers_and_never_past_an_explicit_size() {
    let list_row_limits = |container_rows, append_count| {
        let mut simulation = Simulation::new(TableOptions { container_rows, ..TableOptions::default() });
        (0..append_count).for_each(|_| _ = simulation.append_rows(50_000_000));
        Vec::from_iter(
            simulation.table.get_snapshot().containers.iter().map(|entry| entry.definition.row_limit),
        )
    };
    assert_eq!(list_row_limits(TableOptions::AUTOMATIC_CONTAINER_ROWS, 80), [50_000_000; 81]);
    assert_eq!(list_row_limits(50_000_000, 2000), [50_000_000; 2001]);
    let row_limits = list_row_limits(TableOptions::AUTOMATIC_CONTAINER_ROWS, 20_000);
    assert_eq!(row_limits.last(), Some(&((32 << 30) / ROW_BYTES)));
}

#[test]
fn a_restore_continues_a_stream_whose_open_container_was_enlarged() {
    let mut simulation = Simulation::new(TableOptions { is_restoring: true, ..TableOptions::default() });
    let containers = [true, false].map(|is_expired| RestoredContainer { stream: 0, is_expired }).into();
    simulation.table.apply(TableCommand::Restore(RestoreStep::AddContainers(containers))).unwrap();
    simulation.append_rows(70_000_000);
    simulation.table.apply(TableCommand::Restore(RestoreStep::Finish)).unwrap();
    let open_container = simulation.table.get_snapshot().route_append("key").unwrap();
    assert_eq!(open_container.definition.predecessor, Some(ContainerId(1)));
}
