use std::collections::BTreeMap;
use std::time::Instant;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use rand::Rng;

use super::windows::MIN_SEGMENT_ROWS;
use super::*;
use crate::TelemetryOptions;
use crate::digest::convert_to_tenths;
use crate::oracle::AppendRecord;
use crate::workload::{DEFAULT_MIX, QueryKind, Routing, RoutingKind, Window, Workload};

const LOADED_ROWS: u64 = MIN_SEGMENT_ROWS + 1000;
const TOTAL_ROWS: u64 = LOADED_ROWS + 20_000;
const ROW_COLUMNS: [usize; 5] = [0, 1, 6, 7, 9];

struct Fixture {
    generator: TelemetryGenerator,
    window: Window,
    /// Every row, with the columns of a region query.
    table: RecordBatch,
}

impl Fixture {
    fn new() -> Self {
        let generator = TelemetryGenerator::new(TelemetryOptions::for_row_count(3, TOTAL_ROWS));
        let start_time = generator.get_arrival_time(MIN_SEGMENT_ROWS - 20_000);
        // The depot of the busiest hub is on a corner.
        let window = Window {
            min_lat: 45.0,
            max_lat: 51.9496,
            min_lon: 4.1453,
            max_lon: 12.0,
            start_time,
            end_time: i64::MAX,
        };
        let table = generator.generate_batch(0..TOTAL_ROWS).project(&ROW_COLUMNS).unwrap();
        Self { generator, window, table }
    }

    fn find_matches(&self, row_count: u64) -> Vec<u32> {
        let is_match = |index: &u32| {
            let reading = self.generator.generate_reading(u64::from(*index));
            let is_inside = |(lat, lon)| (45.0..=51.9496).contains(&lat) && (4.1453..=12.0).contains(&lon);
            reading.ts >= self.window.start_time && reading.position.is_some_and(is_inside)
        };
        (0..row_count as u32).filter(is_match).collect()
    }

    fn create_answer(&self, row_indexes: &[u32], min_version: u64, version: u64) -> AnswerRecord {
        let rows = take_record_batch(&self.table, &UInt32Array::from(row_indexes.to_vec())).unwrap();
        let digest = Digest::from_batches(QueryKind::Region, &[rows]).unwrap();
        AnswerRecord {
            query: Query::Region(self.window),
            min_version,
            version,
            later_version_count: 0,
            digest,
        }
    }

    fn count_wrong_answers(&self, answers: Vec<AnswerRecord>) -> usize {
        let appends =
            vec![AppendRecord::new(LOADED_ROWS..TOTAL_ROWS, 7), AppendRecord::new(0..LOADED_ROWS, 2)];
        verify_history(&self.generator, &History { appends, answers, ..History::default() })
            .unwrap()
            .wrong_count
    }
}

#[test]
fn exact_answers_of_each_version_pass_in_any_order() {
    let fixture = Fixture::new();
    let old_rows = fixture.find_matches(LOADED_ROWS);
    let mut new_rows = fixture.find_matches(TOTAL_ROWS);
    assert!(!old_rows.is_empty() && old_rows.len() < new_rows.len());
    new_rows.reverse();
    let answers = vec![fixture.create_answer(&old_rows, 2, 6), fixture.create_answer(&new_rows, 2, 7)];
    assert_eq!(fixture.count_wrong_answers(answers), 0);
}

#[test]
fn wrong_and_stale_answers_are_reported() {
    let fixture = Fixture::new();
    let rows = fixture.find_matches(LOADED_ROWS);
    let answers = vec![
        fixture.create_answer(&rows[1..], 2, 2),
        fixture.create_answer(&[&rows[..], &rows[..1]].concat(), 2, 2),
        fixture.create_answer(&[&rows[1..], &rows[1..2]].concat(), 2, 2),
        fixture.create_answer(&fixture.find_matches(TOTAL_ROWS), 2, 6),
        fixture.create_answer(&rows, 2, 7),
        fixture.create_answer(&rows, 7, 6),
    ];
    assert_eq!(fixture.count_wrong_answers(answers), 6);
}

#[test]
fn an_answer_with_an_uncertain_version_must_equal_one_of_its_candidates() {
    let fixture = Fixture::new();
    let old_rows = fixture.find_matches(LOADED_ROWS);
    let new_rows = fixture.find_matches(TOTAL_ROWS);
    let count_wrong = |rows: &[u32], later_version_count| {
        fixture.count_wrong_answers(vec![AnswerRecord {
            later_version_count,
            ..fixture.create_answer(rows, 2, 5)
        }])
    };
    assert_eq!([count_wrong(&old_rows, 3), count_wrong(&new_rows, 3)], [0, 0]);
    assert_eq!([count_wrong(&new_rows, 1), count_wrong(&new_rows[..new_rows.len() - 1], 3)], [1, 1]);
}

/// Evaluates `query` by its definition, one row at a time.
fn compute_reference_digest<'a>(query: Query, readings: impl Iterator<Item = &'a Reading>) -> Digest {
    let is_inside = |window: Window, reading: &Reading| {
        (window.start_time..window.end_time).contains(&reading.ts)
            && reading.position.is_some_and(|(lat, lon)| {
                (window.min_lat..=window.max_lat).contains(&lat)
                    && (window.min_lon..=window.max_lon).contains(&lon)
            })
    };
    let matches = readings.filter(|reading| {
        let values = reading.temperature_c.zip(reading.humidity_pct.map(f64::from));
        match query {
            Query::Region(window) | Query::Aggregate(window) => is_inside(window, reading),
            Query::Lookup { shipment_id } => reading.shipment_id == shipment_id,
            Query::Program { window, tolerance_c } => {
                is_inside(window, reading)
                    && values.is_some_and(|(temperature, humidity)| {
                        (temperature - 5.0).abs() > tolerance_c || humidity > 90.0
                    })
            }
            Query::TableScan { humidity_weight, threshold } => {
                values.is_some_and(|(temperature, humidity)| {
                    temperature + humidity * humidity_weight - f64::from(reading.battery_pct) > threshold
                })
            }
        }
    });
    let mut digest = Digest::default();
    match query {
        Query::Region(_) | Query::Program { .. } => matches.for_each(|row| digest.add_row(hash_reading(row))),
        Query::Lookup { .. } => {
            matches.for_each(|row| digest.add_row(hash_reading(row).add_string(Some(row.status))));
        }
        Query::TableScan { .. } => {
            digest.add_row(RowHash::default().add_integer(Some(matches.count() as i64)))
        }
        Query::Aggregate(_) => {
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            matches.for_each(|row| {
                groups.entry(row.carrier).or_default().push(row.temperature_c.map(convert_to_tenths))
            });
            for (carrier, values) in groups {
                let present = values.iter().flatten().copied();
                let hash =
                    RowHash::default().add_string(Some(carrier)).add_integer(Some(values.len() as i64));
                digest.add_row(
                    hash.add_integer(present.clone().reduce(|sum, it| sum + it)).add_integer(present.max()),
                );
            }
        }
    }
    digest
}

#[test]
fn every_kind_of_query_agrees_with_a_scan_of_all_rows() {
    const APPEND_ROWS: u64 = 7001;
    let row_count = APPEND_ROWS * 90;
    let workload = Workload::new(TelemetryOptions::for_period(5, row_count, 9), &DEFAULT_MIX, 1000).unwrap();
    let generator = &workload.generator;
    let routing = Routing::new(RoutingKind::Region, 2, generator);
    let mut random = workload.create_random_stream(0);
    // The appends have versions in any order, some are routed, and some are missing.
    let appends = Vec::from_iter((0..90).filter(|index| index % 13 != 0).map(|index| AppendRecord {
        row_indexes: index * APPEND_ROWS..(index + 1) * APPEND_ROWS,
        version: random.random_range(0..10),
        partition_versions: (0..index % 2 * 2).map(|_| random.random_range(0..10)).collect(),
    }));
    let rows = Vec::from_iter(appends.iter().flat_map(|append| {
        append.row_indexes.clone().map(|index| generator.generate_reading(index)).map(|reading| {
            let partition = routing.route_row(reading.position, reading.shipment_id);
            (*append.partition_versions.get(partition).unwrap_or(&append.version), reading)
        })
    }));
    let mut queries = Vec::from_iter((0..400).map(|_| workload.draw_query(&mut random, row_count)));
    queries.extend([0, -1, i64::MAX].map(|shipment_id| Query::Lookup { shipment_id }));
    // Each of these windows is the one point and microsecond of a row.
    queries.extend(rows.iter().step_by(9973).filter_map(|(_, reading)| {
        let (lat, lon) = reading.position?;
        let start_time = reading.ts;
        Some(Query::Region(Window {
            min_lat: lat,
            max_lat: lat,
            min_lon: lon,
            max_lon: lon,
            start_time,
            end_time: start_time + 1,
        }))
    }));
    let deletions = BTreeMap::from_iter(
        rows.iter().step_by(2503).map(|(_, reading)| (reading.shipment_id, random.random_range(0..14))),
    );
    let is_visible = |(first_version, reading): &(u64, Reading), version: u64| {
        *first_version <= version && deletions.get(&reading.shipment_id).is_none_or(|end| version < *end)
    };
    let first_scan = queries.len();
    queries.extend((0..3).map(|_| Workload::draw_table_scan(&mut random)));
    let middle_time = rows[rows.len() / 2].1.ts;
    queries.extend(
        [(0, middle_time), (middle_time, i64::MAX)].map(|it| Query::Region(Window::for_period(it.0, it.1))),
    );
    let answers = Vec::from_iter(queries.into_iter().map(|query| {
        let version = random.random_range(5..12);
        let digest = compute_reference_digest(
            query,
            rows.iter().filter(|row| is_visible(row, version)).map(|row| &row.1),
        );
        AnswerRecord { query, min_version: 0, version, later_version_count: 0, digest }
    }));
    assert!(answers.iter().filter(|answer| answer.digest.row_count > 0).count() > 400);
    let mut history = History { appends, answers, deletions, routing: Some(routing) };
    verify_history(generator, &history).unwrap().check_answers().unwrap();

    history.answers.drain(..first_scan);
    let shares = [0..100, 100..generator.get_device_count()]
        .map(|it| digest_scan_matches(generator, &history, it).unwrap());
    assert_eq!(verify_full_scans(&history.answers, &shares).wrong_count, 0);
    assert_eq!(verify_full_scans(&history.answers, &shares[1..]).wrong_count, 5);
}

/// One of 24 generators' share of 60,000 queries a second for 5 minutes, at full size.
#[test]
#[ignore = "a measurement, for a release build"]
fn measure_check_of_full_size_trial() {
    let row_count = 1_000_000_000;
    let workload = Workload::new(TelemetryOptions::for_period(1, row_count, 45), &DEFAULT_MIX, 3000).unwrap();
    let mut appends = vec![AppendRecord::new(0..row_count, 0)];
    let starts = (0..17_400).map(|index| (row_count + index * 4560, index + 1));
    appends.extend(starts.map(|(start, version)| AppendRecord::new(start..start + 4560, version)));
    let mut random = workload.create_random_stream(0);
    let answers = Vec::from_iter((0..750_000).map(|index| {
        let version = index * 17_400 / 750_000;
        let query = workload.draw_query(&mut random, row_count + version * 4560);
        AnswerRecord { query, min_version: 0, version, later_version_count: 0, digest: Digest::default() }
    }));
    let start = Instant::now();
    let verification =
        verify_history(&workload.generator, &History { appends, answers, ..History::default() }).unwrap();
    println!("checked {} answers in {:.1?}", verification.checked_count, start.elapsed());
    assert!(verification.wrong_count > 740_000, "the answers are empty");
}
