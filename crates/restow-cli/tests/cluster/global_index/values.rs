//! Edge values on each type of axis.

use arrow::array::{BooleanArray, Float32Array, Float64Array, StringArray, UInt64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, TimeUnit};
use restow_types::KdTreeLayout;

use super::*;

const ROW_COUNT: usize = 20_000;
const PREFIX: &str = "a common prefix that is much longer than the eight bytes of an ordered key/";

/// Most rows have the first value of each column, one in 20 is null, and the others take the values in turn.
fn spread_values<T: Clone>(values: &[T]) -> impl Iterator<Item = Option<T>> {
    (0..ROW_COUNT).map(move |row| match row % 20 {
        0 => None,
        1..12 => Some(values[0].clone()),
        _ => Some(values[(row + row / 20) % values.len()].clone()),
    })
}

/// Returns each column with the literals to compare it with.
fn create_columns() -> Vec<(&'static str, ArrayRef, Vec<String>)> {
    let floats =
        [1.5, 0.0, -0.0, f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 5e-324, -2.0, 0.1, 1e300];
    let float_literals =
        ["1.5", "0.0", "-0.0", "'NaN'::DOUBLE", "'inf'::DOUBLE", "'-inf'::DOUBLE", "0.1", "-2"];
    let texts = ["m", "", "\u{10ffff}", "é"].map(str::to_owned);
    let texts =
        [&texts[..], &["", "a", "b", &"z".repeat(5000)].map(|suffix| format!("{PREFIX}{suffix}"))].concat();
    let integers: ArrayRef =
        Arc::new(Int64Array::from_iter(spread_values(&[7, i64::MIN, i64::MAX, 0, -1, 8])));
    let small: ArrayRef = Arc::new(Int64Array::from_iter(spread_values(&[7, -128, 127, 0, -1, 8])));
    let convert_small = |data_type| cast(&small, &data_type).unwrap();
    let list = |literals: &[&str]| Vec::from_iter(literals.iter().map(|literal| (*literal).to_owned()));
    vec![
        ("f64", Arc::new(Float64Array::from_iter(spread_values(&floats))), list(&float_literals)),
        (
            "f32",
            Arc::new(Float32Array::from_iter(spread_values(&floats.map(|it| it as f32)))),
            list(&float_literals),
        ),
        (
            "label",
            Arc::new(StringArray::from_iter(spread_values(&texts))),
            texts.iter().map(|text| format!("'{text}'")).collect(),
        ),
        ("i64", integers, list(&["7", "-9223372036854775808", "9223372036854775807", "0", "7.5", "8.0"])),
        ("i8", convert_small(DataType::Int8), list(&["7", "-128", "127", "300", "-0.5"])),
        (
            "u64",
            Arc::new(UInt64Array::from_iter(spread_values(&[7, 0, u64::MAX, 1 << 63, (1 << 63) - 1]))),
            list(&["7", "0", "18446744073709551615", "9223372036854775808", "-1"]),
        ),
        ("flag", Arc::new(BooleanArray::from_iter(spread_values(&[true, false]))), list(&["true", "false"])),
        ("amount", convert_small(DataType::Decimal128(38, 20)), list(&["7", "-128", "0", "7.5", "8.00"])),
        (
            "moment",
            convert_small(DataType::Timestamp(TimeUnit::Second, None)),
            list(&["'1970-01-01 00:00:07'", "'1969-12-31 23:59:59'", "'1970-01-01 00:00:07.5'"]),
        ),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_values_on_hashed_and_ordered_axes_give_the_containers_answers() {
    let fixture = Fixture::start_with_fixed_layout(ClusterOptions::default()).await;
    let columns = create_columns();
    let arrays = columns.iter().map(|(name, array, _)| (*name, array.clone(), true));
    let ids = ("id", create_rows(0..ROW_COUNT as i64)["id"].clone(), true);
    let rows = RecordBatch::try_from_iter_with_nullable(arrays.chain([ids])).unwrap();
    let schema = TableSchema::from_arrow(&rows.schema()).unwrap();
    fixture.client.create_table(TABLE, schema, TableOptions::default()).await.unwrap();
    append_batch(&fixture.client, rows.clone()).await;

    for (name, _, literals) in &columns {
        for (is_hashed, has_order) in [(true, false), (false, true), (false, false)] {
            let snapshot = fixture.get_snapshot().await;
            let [column, id] = [name, "id"].map(|name| snapshot.schema.find_column(name).unwrap().id);
            let axes = vec![KeyAxis { column, is_hashed }];
            let order = has_order.then(|| KdTreeLayout {
                columns: vec![column, id],
                zone_rows: 1024,
                predicates: Vec::new(),
            });
            let definition = GlobalIndexDefinition { axes, columns: vec![column, id], order };
            let creation =
                fixture.client.plan_global_index(&snapshot.clone().into(), definition).await.unwrap();
            let drops =
                snapshot.global_indexes.indexes.iter().map(|it| GlobalIndexChange::Drop { index: it.id });
            fixture.apply_changes(drops.chain([creation]).collect()).await;
            assert!(fixture.list_partitions().await.len() > 1, "{name}");
            // These reach the partitions as new rows, and not by a fill.
            append_batch(&fixture.client, rows.slice(0, 200)).await;

            let select = |filter: &str| format!("SELECT count(*), sum(id) FROM events WHERE {filter}");
            let first = &literals[0];
            check_indexed_query(&fixture.client, &select(&format!("{name} = {first}"))).await;
            let mut filters = vec![
                format!("{name} IS NULL"),
                format!("{name} IS NOT NULL"),
                format!("{name} IS NULL OR {name} = {first}"),
                format!("{name} IS DISTINCT FROM {first}"),
                format!("{name} IN ({}, NULL)", literals.join(", ")),
            ];
            let operators: &[&str] = if is_hashed { &["="] } else { &["=", "<", ">=", "<>"] };
            for literal in literals {
                filters.extend(operators.iter().map(|operator| format!("{name} {operator} {literal}")));
            }
            filters.extend((*name == "label").then(|| format!("label LIKE '{PREFIX}%'")));
            let statements = Vec::from_iter(filters.iter().map(|filter| select(filter)));
            futures::future::join_all(statements.iter().map(|it| check_query(&fixture.client, it))).await;
            fixture.assert_copies_are_exact().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_selects_exactly_its_rows_of_a_tail_after_each_append() {
    let fixture = Fixture::start_with_fixed_layout(ClusterOptions::default()).await;
    fixture.create_table(1_000_000).await;
    fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    // Half of the rows share the key 5, some have none, and the others have any key.
    let get_key = |id: i64| {
        (id % 7 != 0)
            .then(|| if id % 2 == 0 { 5 } else { restow_testkit::history::hash_cells([id as u64]) as i64 })
    };
    let mut end = 0;
    // The tails stay too small for a flush, and hold single slices as well as joined ones.
    for row_count in [300, 300, 300, 1, 2, 3, 5, 8, 13, 21] {
        let rows = create_rows(end..end + row_count);
        let mut columns = rows.columns().to_vec();
        columns[1] = Arc::new(Int64Array::from_iter((end..end + row_count).map(get_key)));
        append_batch(&fixture.client, RecordBatch::try_new(rows.schema(), columns).unwrap()).await;
        end += row_count;
        let last_key = get_key(end - 1).unwrap_or(0);
        for (min, max) in [(6, 6), (6, i64::MAX), (5, 5), (i64::MIN + 1, 5), (last_key, last_key)] {
            let statement = format!("SELECT id FROM events WHERE key BETWEEN {min} AND {max}");
            let ids = (0..end).filter(|id| get_key(*id).is_some_and(|key| (min..=max).contains(&key)));
            let mut expected = Vec::from_iter(ids.map(|id| id.to_string()));
            expected.sort();
            assert_eq!(expected.is_empty(), max == 6 || (min == 0 && max == 0));
            assert_eq!(check_indexed_query(&fixture.client, &statement).await.rows, expected);
        }
    }
}
