//! Seeded random tables, layouts and plans.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_scan::*;
use restow_types::*;

use crate::fixture::{Container, Row, RunOptions, create_schema};
use crate::model::{create_integer, get_integer_range, infer_type};

const NUMERIC_TYPES: [ColumnType; 10] = {
    use ColumnType::*;
    [Int8, Int16, Int32, Int64, UInt8, UInt16, UInt32, UInt64, Float32, Float64]
};

pub struct Generator {
    random: ChaCha8Rng,
    schema: TableSchema,
    /// Most values are among this many.
    cardinality: i128,
    /// The keys of the indexes, which filters prefer.
    indexed_columns: Vec<ColumnId>,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let timestamp =
            ColumnType::Timestamp { unit: TimeUnit::Microsecond, time_zone: Some("Asia/Tokyo".into()) };
        let mut types = NUMERIC_TYPES.to_vec();
        types.extend([ColumnType::Boolean, ColumnType::String, ColumnType::String, ColumnType::Binary]);
        types.extend([
            ColumnType::Date,
            ColumnType::Decimal { precision: 30, scale: 2 },
            ColumnType::Float64,
            timestamp,
        ]);
        types.shuffle(&mut random);
        let schema = create_schema(&types[..random.random_range(2..6)]);
        Self {
            cardinality: *[3, 20, 1000].choose(&mut random).unwrap(),
            random,
            schema,
            indexed_columns: Vec::new(),
        }
    }

    fn choose<T: Clone>(&mut self, options: &[T]) -> T {
        options.choose(&mut self.random).unwrap().clone()
    }

    fn generate_list<T>(
        &mut self,
        lengths: std::ops::Range<usize>,
        mut generate: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        (0..self.random.random_range(lengths)).map(|_| generate(self)).collect()
    }

    fn generate_string(&mut self) -> String {
        let long_prefix = "é".repeat(40);
        let prefix = self.choose(&["", "a", "A", "a%", "ab", "b_", "\u{10ffff}", &long_prefix]).to_owned();
        if self.random.random_bool(0.2) {
            prefix
        } else {
            format!("{prefix}{}", self.random.random_range(0..self.cardinality))
        }
    }

    fn generate_value(&mut self, column_type: &ColumnType) -> Value {
        let number = self.random.random_range(0..self.cardinality) - 1;
        let is_extreme = self.random.random_bool(0.03);
        match column_type {
            ColumnType::Boolean => Value::Boolean(self.random.random()),
            ColumnType::Float32 | ColumnType::Float64 => {
                let extremes =
                    [f64::NAN, -f64::NAN, -0.0, f64::INFINITY, f64::NEG_INFINITY, 1e30, -1e30, 1e-30];
                let extremes = if self.cardinality == 20 { &extremes[..] } else { &extremes[5..] };
                let value = if is_extreme { self.choose(extremes) } else { number as f64 / 10.0 };
                Value::Float(if *column_type == ColumnType::Float32 {
                    f64::from(value as f32)
                } else {
                    value
                })
            }
            ColumnType::Decimal { .. } => Value::Decimal(if is_extreme { number << 80 } else { number }),
            ColumnType::String => Value::Bytes(self.generate_string().into()),
            ColumnType::Binary if is_extreme => {
                Value::Bytes(vec![self.choose(&[0, 255]); self.choose(&[1, 2, 100])])
            }
            ColumnType::Binary => Value::Bytes(self.generate_string().into()),
            ColumnType::Date | ColumnType::Timestamp { .. } => Value::Int(number as i64 * 7),
            _ => {
                let (min, max) = get_integer_range(column_type).unwrap();
                create_integer(if is_extreme { self.choose(&[min, max]) } else { number }, column_type)
            }
        }
    }

    fn generate_nullable(&mut self, column_type: &ColumnType, null_fraction: f64) -> Option<Value> {
        (!self.random.random_bool(null_fraction)).then(|| self.generate_value(column_type))
    }

    fn generate_rows(&mut self, column_count: usize) -> Vec<Row> {
        let row_count = self.choose(&[1, 7, 60, 300, 1500]);
        let mut rows = vec![Row::new(); row_count];
        for column in self.schema.columns.clone().iter().take(column_count) {
            let null_fraction = self.choose(&[0.0, 0.0, 0.0, 0.05, 0.05, 0.6, 1.0]);
            rows.iter_mut()
                .for_each(|row| row.push(self.generate_nullable(&column.column_type, null_fraction)));
        }
        if self.random.random() {
            rows.sort();
        }
        rows
    }

    fn choose_stored_column(&mut self) -> ColumnId {
        self.schema.columns.choose(&mut self.random).unwrap().id
    }

    fn choose_column(&mut self) -> ColumnId {
        match self.random.random_range(0..10) {
            0 => ColumnId::ROW_ID,
            1..4 if !self.indexed_columns.is_empty() => {
                *self.indexed_columns.choose(&mut self.random).unwrap()
            }
            _ => self.choose_stored_column(),
        }
    }

    fn generate_index(&mut self) -> IndexDefinition {
        let key = self.choose_stored_column();
        self.indexed_columns.push(key);
        let has_bytes = self.schema.get_column(key).unwrap().column_type.has_bytes();
        match self.random.random_range(0..3) {
            0 if has_bytes && self.random.random() => IndexDefinition::Hash { key },
            0 => IndexDefinition::Secondary { key },
            1 => IndexDefinition::Covering {
                key,
                included: self.generate_list(0..3, Self::choose_stored_column),
            },
            _ => IndexDefinition::Covering {
                key,
                included: self.schema.columns.iter().map(|column| column.id).collect(),
            },
        }
    }

    /// Applies random appends, reclusters and index builds to each container.
    pub fn generate_containers(&mut self) -> Vec<Container> {
        let generate_container = |id| {
            let mut container = Container::new(id, &self.schema);
            let old_rows = self.generate_rows(self.schema.columns.len() - 1);
            container.append_rows(old_rows, 100);
            for _ in 0..self.random.random_range(0..8) {
                let zone_rows = self.choose(&[17, 64, 200, 4096]);
                let selection: u64 = self.random.random::<u64>() | self.random.random::<u64>();
                let is_selected = |position: usize| selection >> position & 1 == 1;
                match self.random.random_range(0..5) {
                    0 => container.append_rows(self.generate_rows(usize::MAX), zone_rows),
                    1 => container.append_sorted_rows(
                        self.generate_rows(usize::MAX),
                        self.choose_column(),
                        zone_rows,
                    ),
                    2 => container.recluster_blocks(
                        |position| !is_selected(position),
                        self.choose_column(),
                        zone_rows,
                    ),
                    _ => container.add_index(&self.generate_index(), is_selected),
                }
            }
            container
        };
        [0, ContainerId::MAX.0].into_iter().map(generate_container).collect()
    }

    fn generate_literal(&mut self, column_type: &ColumnType) -> Expression {
        Expression::Literal {
            value: self.generate_nullable(column_type, 0.03),
            column_type: column_type.clone(),
        }
    }

    /// Returns a literal, or if possible sometimes a column, of `column_type`.
    fn generate_operand(&mut self, column_type: &ColumnType) -> Expression {
        let column = Expression::Column(self.choose_column());
        let actual_type = infer_type(&column, &self.schema);
        match self.random.random_bool(0.3) {
            true if actual_type == *column_type => column,
            true if NUMERIC_TYPES.contains(&actual_type) && *column_type == ColumnType::Float64 => {
                Expression::Cast { input: column.into(), column_type: ColumnType::Float64 }
            }
            _ => self.generate_literal(column_type),
        }
    }

    fn generate_scalar(&mut self, depth: usize) -> Expression {
        use {ArithmeticOperator::*, NumericFunction::*};
        if depth == 0 || self.random.random_bool(0.65) {
            return Expression::Column(self.choose_column());
        }
        let input = Box::new(self.generate_scalar(depth - 1));
        let column_type = infer_type(&input, &self.schema);
        let data_type = column_type.to_arrow();
        match self.random.random_range(0..6) {
            4 => {
                let mut branches = vec![(self.generate_condition(0), *input)];
                if self.random.random() {
                    branches.push((self.generate_condition(0), self.generate_literal(&column_type)));
                }
                let null = Expression::Literal { value: None, column_type: column_type.clone() };
                let otherwise = if self.random.random() { null } else { self.generate_literal(&column_type) };
                Expression::Case { branches, otherwise: otherwise.into() }
            }
            5 => {
                let inputs = [*input, Expression::Column(self.choose_column())];
                let types: Vec<_> = inputs[..self.random.random_range(1..3)]
                    .iter()
                    .map(|input| infer_type(input, &self.schema))
                    .collect();
                let generate_row = |generator: &mut Self| {
                    types.iter().map(|key_type| generator.generate_nullable(key_type, 0.2)).collect::<Row>()
                };
                let mut rows = self.generate_list(0..30, generate_row);
                rows.sort();
                rows.dedup();
                let build_key = |(key, key_type)| {
                    restow_format::build_array(
                        key_type,
                        rows.iter().map(|row: &Row| Option::as_ref(&row[key])),
                    )
                    .unwrap()
                };
                let keys = Vec::from_iter((0_usize..).zip(&types).map(build_key));
                let values = Vec::from_iter(rows.iter().map(|_| self.generate_nullable(&column_type, 0.1)));
                let values =
                    restow_format::build_array(&column_type, values.iter().map(Option::as_ref)).unwrap();
                Expression::Lookup {
                    inputs: inputs[..types.len()].to_vec(),
                    keys: LookupKeys::new(&keys).unwrap().into(),
                    values: LookupColumn::new(&values).unwrap().into(),
                }
            }
            _ if matches!(column_type, ColumnType::Timestamp { .. }) => Expression::TimeBucket {
                input,
                width: self.choose(&[1, 10, 500]),
                origin: self.choose(&[0, -3, 1234]),
            },
            _ if !NUMERIC_TYPES.contains(&column_type) => *input,
            0 => Expression::Cast { input, column_type: self.choose(&NUMERIC_TYPES) },
            1 if data_type.is_floating() => {
                Expression::Function { function: self.choose(&[Negate, Abs, Floor, Ceil]), input }
            }
            1 if data_type.is_signed_integer() => {
                Expression::Function { function: self.choose(&[Negate, Abs]), input }
            }
            _ => {
                let operator = self.choose(&[Add, Subtract, Multiply, Divide, Remainder]);
                Expression::Arithmetic {
                    operator,
                    left: input,
                    right: self.generate_operand(&column_type).into(),
                }
            }
        }
    }

    fn generate_condition(&mut self, depth: usize) -> Expression {
        use ComparisonOperator::*;
        let input = Box::new(self.generate_scalar(2));
        let column_type = infer_type(&input, &self.schema);
        let generate_operand = |generator: &mut Self| generator.generate_condition(depth - 1);
        match self.random.random_range(if depth == 0 { 6 } else { 0 }..20) {
            0..3 => Expression::And(self.generate_list(0..4, generate_operand)),
            3..5 => Expression::Or(self.generate_list(0..4, generate_operand)),
            5 => !generate_operand(self),
            6 => Expression::IsNull(input),
            7..9 => Expression::InList {
                input,
                values: self.generate_list(0..7, |generator| generator.generate_nullable(&column_type, 0.1)),
            },
            9..12 if column_type == ColumnType::Boolean => *input,
            9..11 if matches!(column_type, ColumnType::String | ColumnType::Binary) => {
                Expression::StartsWith { input, prefix: self.generate_string().into() }
            }
            12..15 if column_type == ColumnType::String => {
                let pattern = self.generate_string() + self.choose(&["", "%", "%", "_", "%1", "\\%%"]);
                Expression::Like { input, pattern, ignore_case: self.random.random_bool(0.2) }
            }
            9..12 if column_type == ColumnType::Int64 => {
                Expression::Program { program_index: 0, arguments: vec![*input] }
            }
            _ => {
                let operator =
                    self.choose(&[Equal, Equal, Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual]);
                let mut operands = [input, self.generate_operand(&column_type).into()];
                operands.shuffle(&mut self.random);
                let [left, right] = operands;
                Expression::Compare { operator, left, right }
            }
        }
    }

    fn generate_aggregate(&mut self) -> Aggregate {
        use AggregateFunction::*;
        let argument = self.generate_scalar(2);
        let is_numeric = infer_type(&argument, &self.schema).to_arrow().is_numeric();
        let function = self.choose(if is_numeric {
            &[Count, CountDistinct, Min, Max, Sum, Sum, Avg]
        } else {
            &[Count, CountDistinct, Min, Max]
        });
        Aggregate { function, argument: (function != Count || self.random.random()).then_some(argument) }
    }

    pub fn generate_plan(&mut self) -> ScanPlan {
        let output = if self.random.random_bool(0.6) {
            let mut projection = self.generate_list(0..4, Self::choose_column);
            projection.sort();
            projection.dedup();
            projection.shuffle(&mut self.random);
            let sort_keys = self.generate_list(0..3, |generator| SortKey {
                expression: generator.generate_scalar(1),
                descending: generator.random.random(),
                nulls_first: generator.random.random(),
            });
            let top_k = TopK { sort_keys, row_count: self.choose(&[1, 5, 100, 5000]) };
            ScanOutput::Rows { projection, top_k: self.random.random_bool(0.4).then_some(top_k) }
        } else {
            let group_keys = self.generate_list(0..4, |generator| generator.generate_scalar(1));
            let aggregates = self.generate_list(1..4, Self::generate_aggregate);
            let sort_fields = (0..=group_keys.len()).rev().map(|index| SortField {
                index,
                descending: self.random.random(),
                nulls_first: self.random.random(),
            });
            let limit =
                GroupLimit { sort_fields: sort_fields.collect(), row_count: self.choose(&[1, 5, 5000]) };
            ScanOutput::Aggregates {
                unnest: None,
                group_keys,
                aggregates,
                limit: self.random.random_bool(0.3).then_some(limit.into()),
            }
        };
        let filter = Expression::And(self.generate_list(1..3, |generator| generator.generate_condition(2)));
        let filter = self.random.random_bool(0.9).then_some(filter);
        ScanPlan { columns: self.schema.columns.clone(), filter, output, use_pruning: true }
    }

    pub fn generate_run_options(&mut self) -> RunOptions {
        let page = PageOptions {
            use_filter_cache: true,
            allows_organizing: false,
            max_bytes: self.choose(&[0, 3000, u64::MAX, u64::MAX]),
            max_group_count: self.choose(&[0, 10, u64::MAX]),
            max_duration: self.choose(&[Duration::ZERO, Duration::MAX, Duration::MAX]),
            top_k_bound: None,
        };
        let row_count_limit = self.choose(&[None, None, None, None, Some(0), Some(61), Some(1000)]);
        RunOptions { page, split_count: self.choose(&[0, 1, 5]), row_count_limit, ..RunOptions::default() }
    }
}
