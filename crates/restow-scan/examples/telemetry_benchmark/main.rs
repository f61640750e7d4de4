//! Times the queries of the main job in the scan engine alone, on one core. See journal/query-speed.md.
//!
//! ```sh
//! restow generate --rows 23333184 --devices 23148 --format arrow --output week.arrow
//! cargo run --release -p restow-scan --example telemetry_benchmark week.arrow [ZONE_ROWS] [NAME_FILTER]
//! ```

mod table;

use std::hint::black_box;
use std::io::BufReader;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::{Int64Type, TimestampMicrosecondType};
use arrow::ipc::reader::StreamReader;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_format::BlockCache;
use restow_sandbox::{Program, convert_to_binary};
use restow_scan::ArithmeticOperator::{Add, Multiply, Subtract};
use restow_scan::ComparisonOperator::*;
use restow_scan::*;
use restow_scheduler::read_thread_cpu_time;
use restow_types::*;
use table::{Container, get_floats};

#[global_allocator]
static ALLOCATOR: restow_allocator::Allocator = restow_allocator::Allocator;

const DAY_COUNT: usize = 7;
const DAY_MICROSECONDS: i64 = 86_400_000_000;
const REGION_ROWS: usize = 3000;
const SAMPLE_STRIDE: usize = 100;
/// The first rounds fill the chunk cache.
const WARM_UP_ROUNDS: usize = 3;
const ROUND_COUNT: usize = WARM_UP_ROUNDS + 6;
const ROW_COLUMNS: [&str; 5] = ["ts", "shipment_id", "lat", "lon", "temperature_c"];

fn find_column<'a>(schema: &'a TableSchema, name: &str) -> &'a Column {
    schema.columns.iter().find(|column| column.name == name).expect("the input is sample telemetry")
}

struct Benchmark {
    schema: TableSchema,
    days: Vec<RecordBatch>,
    containers: Vec<Container>,
    random: ChaCha8Rng,
}

impl Benchmark {
    fn refer_to_column(&self, name: &str) -> Expression {
        Expression::Column(find_column(&self.schema, name).id)
    }

    fn select_rows(&self, names: &[&str]) -> ScanOutput {
        let projection = names.iter().map(|name| find_column(&self.schema, name).id).collect();
        ScanOutput::Rows { projection, top_k: None }
    }

    /// Half of the queries read the newest day.
    fn draw_day(&mut self) -> usize {
        if self.random.random() { DAY_COUNT - 1 } else { self.random.random_range(0..DAY_COUNT) }
    }

    /// Returns the tests of a square with about [`REGION_ROWS`] a day, and of a period that ends with `day`.
    fn draw_window(&mut self, day: usize, day_count: i64) -> Vec<Expression> {
        let rows = &self.days[day];
        let (lat, lon) = (get_floats(rows, "lat"), get_floats(rows, "lon"));
        let (center, radius) = loop {
            let center = self.random.random_range(0..lat.len());
            let get_distance =
                |row: usize| (lat[row] - lat[center]).abs().max((lon[row] - lon[center]).abs());
            let mut distances: Vec<_> = (0..lat.len()).step_by(SAMPLE_STRIDE).map(get_distance).collect();
            let (_, &mut radius, farther) =
                distances.select_nth_unstable_by(REGION_ROWS / SAMPLE_STRIDE, f64::total_cmp);
            // A square with a depot on its edge has many more rows.
            if radius > 0.0 && !farther.contains(&radius) {
                break (center, radius);
            }
        };
        let times = rows["ts"].as_primitive::<TimestampMicrosecondType>();
        let end = times.value(times.len() - 1) + self.random.random_range(0..DAY_MICROSECONDS / 24);
        let compare = |name, operator, value| {
            Expression::compare_column(find_column(&self.schema, name), operator, value)
        };
        vec![
            compare("lat", GreaterOrEqual, Value::Float(lat[center] - radius)),
            compare("lat", LessOrEqual, Value::Float(lat[center] + radius)),
            compare("lon", GreaterOrEqual, Value::Float(lon[center] - radius)),
            compare("lon", LessOrEqual, Value::Float(lon[center] + radius)),
            compare("ts", GreaterOrEqual, Value::Int(end - day_count * DAY_MICROSECONDS)),
            compare("ts", Less, Value::Int(end)),
        ]
    }

    fn draw_query(&mut self, name: &str) -> (Expression, ScanOutput) {
        let day = self.draw_day();
        let create_float = |value| Expression::Literal {
            value: Some(Value::Float(value)),
            column_type: ColumnType::Float64,
        };
        let count = Aggregate { function: AggregateFunction::Count, argument: None };
        match name {
            "region" => (Expression::And(self.draw_window(day, 1)), self.select_rows(&ROW_COLUMNS)),
            "program" => {
                let mut tests = self.draw_window(day, 1);
                let mut arguments =
                    ["temperature_c", "humidity_pct"].map(|name| self.refer_to_column(name)).to_vec();
                arguments.push(create_float(self.random.random_range(1.0..4.0)));
                tests.push(Expression::Program { program_index: 0, arguments });
                (Expression::And(tests), self.select_rows(&ROW_COLUMNS))
            }
            "aggregate" => {
                let argument = Some(self.refer_to_column("temperature_c"));
                let [sum, max] = [AggregateFunction::Sum, AggregateFunction::Max]
                    .map(|function| Aggregate { function, argument: argument.clone() });
                let group_keys = vec![self.refer_to_column("carrier")];
                let output = ScanOutput::Aggregates {
                    unnest: None,
                    group_keys,
                    aggregates: vec![count, sum, max],
                    limit: None,
                };
                (Expression::And(self.draw_window(DAY_COUNT - 1, DAY_COUNT as i64)), output)
            }
            "lookup" | "absent key" => {
                let keys = self.days[day]["shipment_id"].as_primitive::<Int64Type>();
                let key = keys.value(self.random.random_range(0..keys.len())) + i64::from(name != "lookup");
                let column = find_column(&self.schema, "shipment_id");
                let output = self.select_rows(&[&ROW_COLUMNS[..], &["status"]].concat());
                (Expression::compare_column(column, Equal, Value::Int(key)), output)
            }
            _ => {
                let weight = self.random.random_range(0.1..0.5);
                let threshold = self.random.random_range(-40.0..-10.0);
                let cast_column = |name| Expression::Cast {
                    input: self.refer_to_column(name).into(),
                    column_type: ColumnType::Float64,
                };
                let combine = |left: Expression, operator, right: Expression| Expression::Arithmetic {
                    operator,
                    left: left.into(),
                    right: right.into(),
                };
                let product = combine(cast_column("humidity_pct"), Multiply, create_float(weight));
                let sum = combine(self.refer_to_column("temperature_c"), Add, product);
                let left = combine(sum, Subtract, cast_column("battery_pct")).into();
                let filter =
                    Expression::Compare { operator: Greater, left, right: create_float(threshold).into() };
                (
                    filter,
                    ScanOutput::Aggregates {
                        unnest: None,
                        group_keys: Vec::new(),
                        aggregates: vec![count],
                        limit: None,
                    },
                )
            }
        }
    }

    /// Prints the mean CPU time of `query_count` plans, in the fastest and the slowest round after the warm-up.
    fn time_queries(&mut self, name: &str, query_count: usize, cache: &ScanCache) -> Result<()> {
        let source = include_bytes!("../../../../examples/programs/cold_chain.wat");
        let program = Program::load(&convert_to_binary(source)?)?;
        let create_plan = |_| {
            let (filter, output) = self.draw_query(name);
            ScanPlan { columns: self.schema.columns.clone(), filter: Some(filter), output, use_pruning: true }
        };
        let plans: Vec<_> = (0..query_count).map(create_plan).collect();
        let targets: Vec<_> = (self.containers.iter().zip(0..))
            .map(|(container, id)| {
                ScanTarget::new(
                    ContainerId(id),
                    &container.manifest,
                    &container.store,
                    restow_scan::DeletedRows::NONE,
                )
            })
            .collect();
        let options =
            PageOptions { max_duration: Duration::MAX, use_filter_cache: false, ..Default::default() };
        let mut times = Vec::new();
        let mut statistics = ScanStatistics::default();
        for _ in 0..ROUND_COUNT {
            let start_time = read_thread_cpu_time();
            statistics = ScanStatistics::default();
            for plan in &plans {
                let scan = CompiledScan::new(plan, vec![program.clone()])?;
                statistics += black_box(scan.scan_page(&targets, cache, &options)?).statistics;
            }
            times.push((read_thread_cpu_time() - start_time) / query_count as u32);
        }
        times[WARM_UP_ROUNDS..].sort();
        let [blocks, zones, scanned, matched] =
            [statistics.blocks_read, statistics.zones_read, statistics.rows_scanned, statistics.rows_matched]
                .map(|count| count / query_count as u64);
        println!(
            "{name:<20} {:>8.1?} to {:>8.1?} {blocks:>4} blocks {zones:>6} zones {scanned:>9} rows scanned {matched:>9} matched",
            times[WARM_UP_ROUNDS],
            times[ROUND_COUNT - 1]
        );
        Ok(())
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let file = std::fs::File::open(arguments.next().ok_or("pass an Arrow stream of sample telemetry")?)?;
    let zone_rows = arguments.next().map_or(Ok(1024), |text| text.parse())?;
    let name_filter = arguments.next().unwrap_or_default();
    let batches = StreamReader::try_new(BufReader::new(file), None)?.collect::<Result<Vec<_>, _>>()?;
    let batches_per_day = batches.len().div_ceil(DAY_COUNT);
    let build_day = |(day, batches): (usize, &[RecordBatch])| {
        let rows = concat_batches(batches[0].schema_ref(), batches)?;
        Ok((Container::build(&rows, zone_rows, day + 1 == DAY_COUNT)?, rows))
    };
    let (containers, days): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
        let days = batches.chunks(batches_per_day).enumerate();
        let threads: Vec<_> = days.map(|day| scope.spawn(move || build_day(day))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a thread panicked")).collect::<Result<_>>()
    })?;
    let row_count: usize = days.iter().map(RecordBatch::num_rows).sum();
    let blocks = || containers.iter().flat_map(|container| &container.manifest.blocks);
    let [data_bytes, index_bytes] = [true, false].map(|is_data| {
        let blocks = blocks().filter(|block| block.as_data().is_some() == is_data);
        blocks.map(|block| block.fingerprint.length).sum::<u64>() as f64 / row_count as f64
    });
    println!("zones of {zone_rows} rows: {data_bytes:.2} bytes per row, and {index_bytes:.2} for the index");

    let schema = TableSchema::from_arrow(days[0].schema_ref())?;
    let mut benchmark = Benchmark { schema, days, containers, random: ChaCha8Rng::seed_from_u64(1) };
    let cache = ScanCache::new(Arc::new(BlockCache::new(1 << 30).with_chunk_cache(4 << 30)));
    let uncached = ScanCache::new(Arc::new(BlockCache::new(1 << 30)));
    for (name, query_count, cache) in [
        ("region", 2000, &cache),
        ("program", 2000, &cache),
        ("aggregate", 500, &cache),
        ("lookup", 4000, &cache),
        ("absent key", 4000, &cache),
        ("table scan", 4, &cache),
        ("uncached table scan", 4, &uncached),
    ] {
        if name.contains(&name_filter) {
            benchmark.time_queries(name, query_count, cache)?;
        }
    }
    Ok(())
}
