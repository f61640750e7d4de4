//! Some blocks that could be reorganized together, with a sample of their rows on which to try a layout.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::take;
use arrow::row::{RowConverter, SortField};
use restow_format::get_index_key;
use restow_rewrite::cuts::{CutPoints, PointBounds, ZONE_GROUP_LENGTH};
use restow_rewrite::{ContainerView, read_cut_column};
use restow_types::{
    BlockId, ColumnId, CutLayout, Error, IndexDefinition, MAX_CUT_COLUMNS, MAX_LAYOUT_BYTES, Result,
    TableSchema, WeightedPredicate, serialize,
};

use crate::cost::{BLOCK_NS, Work};
use crate::index_size::measure_entry_bytes;
use crate::indexes::{IndexOption, estimate_secondary_bytes};
use crate::replay::{ReplayedBlock, Visit};
use crate::workload::Query;

pub(crate) const SMALL_ZONE_ROWS: usize = 1024;
/// One row in this many is sampled, which leaves enough in a zone to estimate its bounds.
const SAMPLE_STRIDE: usize = 32;
/// The expected number of zones of a rewritten block that one query reads, for pricing the opening of blocks.
const ZONES_PER_OPENED_BLOCK: f64 = 64.0;
const INDEX_BLOCK_ROWS: f64 = 2e6;
/// A test that keeps more than this share of the rows is not selective.
const MAX_SELECTIVE_SHARE: f64 = 0.25;
/// An equality that keeps at most this share is a lookup, whatever else the query tests.
const MAX_KEY_SHARE: f64 = 1.0 / 256.0;
/// A column is a key if an index could serve this share of the queries that test it.
const MIN_KEY_USE_SHARE: f64 = 0.25;
const MAX_PREDICATE_WEIGHT: f64 = 1e9;

pub(crate) struct SelectedQuery<'a> {
    pub query: &'a Query,
    pub scan: Work,
    pub best: Work,
    pub matched_rows: f64,
    /// The columns on which an index could serve the query, each with the rows that it would find.
    pub key_rows: Vec<(ColumnId, f64)>,
}

pub(crate) struct Selection<'a> {
    schema: &'a TableSchema,
    blocks: &'a [&'a ReplayedBlock],
    pub block_ids: BTreeSet<BlockId>,
    pub row_count: f64,
    pub byte_count: f64,
    pub zone_rows: f64,
    /// Those that read any of the blocks.
    pub queries: Vec<SelectedQuery<'a>>,
    /// The share of the queries' cost that was really paid, on blocks that existed at the time.
    pub paid_share: f64,
    pub existing_indexes: Vec<IndexOption>,
    /// The space for the indexes of these blocks, including their existing ones.
    pub index_budget_bytes: f64,
    /// The encoded bytes of one value of each column that the queries read.
    pub value_bytes: BTreeMap<ColumnId, f64>,
    /// The most expensive tested columns.
    samples: Vec<(ColumnId, ArrayRef)>,
}

impl<'a> Selection<'a> {
    /// Reads the tested columns of `blocks`.
    ///
    /// `allot_index_share` returns the index bytes per data byte that the container may have, given the share that
    /// secondary indexes on its keys take.
    pub fn read(
        view: &ContainerView<'a>,
        blocks: &'a [&'a ReplayedBlock],
        queries: &'a [Query],
        allot_index_share: impl Fn(f64) -> f64,
    ) -> Result<Self> {
        let row_count: f64 = blocks.iter().map(|block| block.get_row_count()).sum();
        let mut selection = Self {
            schema: view.schema,
            blocks,
            block_ids: blocks.iter().map(|block| block.descriptor.id).collect(),
            row_count,
            byte_count: blocks.iter().map(|block| block.get_byte_count()).sum(),
            zone_rows: row_count
                / blocks.iter().map(|block| block.reader.get_zone_count() as f64).sum::<f64>(),
            queries: Vec::new(),
            paid_share: 0.0,
            existing_indexes: Vec::new(),
            index_budget_bytes: 0.0,
            value_bytes: BTreeMap::new(),
            samples: Vec::new(),
        };
        selection.add_queries(blocks, queries);
        selection.read_samples(view, blocks)?;
        selection.find_keys()?;
        selection.measure_values(blocks)?;
        let secondary_bytes: f64 =
            selection.list_keys().into_iter().map(|key| estimate_secondary_bytes(&selection, key)).sum();
        selection.add_existing_indexes(
            view,
            allot_index_share(secondary_bytes * row_count / selection.byte_count),
        );
        Ok(selection)
    }

    fn add_queries(&mut self, blocks: &[&ReplayedBlock], queries: &'a [Query]) {
        let (mut paid_ns, mut total_ns) = (0.0, f64::MIN_POSITIVE);
        for (index, query) in queries.iter().enumerate() {
            let visits = || blocks.iter().filter_map(|block| block.visits[index]);
            let sum_work = |get_work: fn(Visit) -> Work| visits().map(get_work).sum();
            for visit in visits().filter(|_| !query.sets.is_empty()) {
                total_ns += query.weight * visit.best.nanoseconds;
                paid_ns += query.weight * visit.best.nanoseconds * f64::from(visit.is_paid);
            }
            self.queries.extend(visits().next().map(|_| SelectedQuery {
                query,
                scan: sum_work(|visit| visit.scan),
                best: sum_work(|visit| visit.best),
                matched_rows: visits().map(|visit| visit.matched_rows).sum(),
                key_rows: Vec::new(),
            }));
        }
        self.paid_share = paid_ns / total_ns;
    }

    fn add_existing_indexes(&mut self, view: &ContainerView, max_index_share: f64) {
        let get_row_count =
            |id: &BlockId| Some(view.manifest.find_block(*id)?.as_data()?.statistics.row_count as f64);
        let data_bytes: u64 =
            view.manifest.iter_data_blocks().map(|(block, _)| block.fingerprint.length).sum();
        let mut free_bytes = max_index_share * data_bytes as f64;
        // The selected rows that each index covers, and their bytes in it.
        let mut sizes: BTreeMap<_, (f64, f64)> = BTreeMap::new();
        for (block, index) in view.manifest.iter_index_blocks() {
            let live_rows: f64 = index.covered_blocks.iter().filter_map(get_row_count).sum();
            let selected = index.covered_blocks.iter().filter(|id| self.block_ids.contains(id));
            let selected_rows: f64 = selected.filter_map(get_row_count).sum();
            let share = selected_rows / live_rows.max(1.0);
            free_bytes -= block.fingerprint.length as f64 * (1.0 - share);
            if selected_rows > 0.0 && get_index_key(&index.definition).is_some() {
                let size = sizes.entry(&index.definition).or_default();
                *size = (size.0 + selected_rows, size.1 + block.fingerprint.length as f64 * share);
            }
        }
        self.existing_indexes.extend(sizes.into_iter().map(|(definition, (row_count, byte_count))| {
            IndexOption {
                definition: definition.clone(),
                byte_count: byte_count * self.row_count / row_count,
                covered_share: (row_count / self.row_count).min(1.0),
            }
        }));
        // Indexes that exceed the budget already, as those added by hand may, keep their space.
        let existing_bytes =
            self.existing_indexes.iter().map(|index| index.byte_count * index.covered_share).sum();
        self.index_budget_bytes = free_bytes.min(max_index_share * self.byte_count).max(existing_bytes) + 1.0;
    }

    fn read_samples(&mut self, view: &ContainerView, blocks: &[&ReplayedBlock]) -> Result<()> {
        let mut costs: BTreeMap<ColumnId, f64> = BTreeMap::new();
        for query in &self.queries {
            for (column, _) in &query.query.sets {
                // A column that prunes well now must go on doing so, however little its queries cost.
                *costs.entry(*column).or_default() +=
                    query.query.weight * (query.scan.nanoseconds + self.row_count);
            }
        }
        let mut costs: Vec<_> = costs.into_iter().collect();
        costs.sort_by(|left, right| right.1.total_cmp(&left.1));
        let readers: Vec<_> = blocks.iter().map(|block| &block.reader).collect();
        for column in costs.iter().take(MAX_CUT_COLUMNS).filter_map(|(id, _)| view.schema.get_column(*id)) {
            self.samples.push((column.id, read_cut_column(&readers, column, SAMPLE_STRIDE)?));
        }
        Ok(())
    }

    /// A query that needs two selective tests, such as a box on a map, is left to cuts, which serve both.
    fn find_keys(&mut self) -> Result<()> {
        let stride = self.samples.first().map_or(1, |(_, sample)| sample.len() / 4096 + 1);
        let thin_sample = |(column, sample): &(ColumnId, ArrayRef)| {
            let rows = UInt32Array::from_iter_values((0..sample.len() as u32).step_by(stride));
            Ok((*column, take(sample, &rows, None)?))
        };
        let samples = self.samples.iter().map(thin_sample).collect::<Result<Vec<_>>>()?;
        for query in &mut self.queries {
            let mut shares = Vec::new();
            for (column, sample) in &samples {
                if let Some(set) = query.query.find_set(*column) {
                    shares.push((
                        *column,
                        set.filter_array(sample)?.count_set_bits() as f64 / sample.len().max(1) as f64,
                    ));
                }
            }
            shares.retain(|(_, share)| *share <= MAX_SELECTIVE_SHARE);
            for &(column, share) in &shares {
                if shares.len() == 1 || (share <= MAX_KEY_SHARE && query.query.is_equality_on(column)) {
                    let is_only_test = query.query.sets.len() == 1;
                    let sampled_rows =
                        if is_only_test && share <= MAX_KEY_SHARE { 0.0 } else { share * self.row_count };
                    query.key_rows.push((column, sampled_rows.max(query.matched_rows)));
                }
            }
        }
        Ok(())
    }

    fn measure_values(&mut self, blocks: &[&ReplayedBlock]) -> Result<()> {
        let lookups = self.queries.iter().filter(|query| !query.key_rows.is_empty());
        let columns: BTreeSet<_> =
            lookups.flat_map(|query| query.query.shape.columns.iter().copied()).collect();
        let Some(reader) =
            blocks.iter().map(|block| &block.reader).max_by_key(|reader| reader.get_row_count())
        else {
            return Ok(());
        };
        let zones: Vec<_> =
            (0..reader.get_zone_count()).step_by(reader.get_zone_count().div_ceil(8)).collect();
        let row_count: usize = zones.iter().map(|zone| reader.get_zone_rows(*zone).len()).sum();
        for column in columns {
            let chunks = reader.read_chunks(&Vec::from_iter(zones.iter().map(|zone| (*zone, column))))?;
            let byte_count: usize = chunks.iter().flatten().map(|chunk| chunk.get_encoded_size()).sum();
            self.value_bytes.insert(column, byte_count as f64 / row_count as f64);
        }
        Ok(())
    }

    /// Estimates the distinct values of `column` per row, from those that the sample has once or twice (Chao1).
    pub fn estimate_distinct_share(&self, column: ColumnId) -> f64 {
        let count_distinct = |sample: &ArrayRef| {
            let converter = RowConverter::new(vec![SortField::new(sample.data_type().clone())])?;
            let (rows, mut counts) =
                (converter.convert_columns(std::slice::from_ref(sample))?, HashMap::new());
            rows.iter().for_each(|row| *counts.entry(row).or_insert(0) += 1);
            let [once, twice] =
                [1, 2].map(|count| counts.values().filter(|other| **other == count).count() as f64);
            Ok::<_, Error>(counts.len() as f64 + once * (once - 1.0) / (2.0 * twice + 2.0))
        };
        let sample = self.samples.iter().find(|(id, _)| *id == column);
        let distinct_count = sample.and_then(|(_, sample)| count_distinct(sample).ok());
        distinct_count.map_or(1.0, |count| (count / self.row_count).min(1.0))
    }

    /// Returns the columns that are worth an index, the most used first.
    pub fn list_keys(&self) -> Vec<ColumnId> {
        let mut weights: BTreeMap<ColumnId, f64> = BTreeMap::new();
        for query in &self.queries {
            query
                .key_rows
                .iter()
                .for_each(|(key, _)| *weights.entry(*key).or_default() += query.query.weight);
        }
        // A column that most queries test together with another selective one belongs in the cuts.
        let sum_tests = |key: ColumnId| -> f64 {
            let queries = self.queries.iter().map(|query| query.query);
            queries.filter(|query| query.find_set(key).is_some()).map(|query| query.weight).sum()
        };
        let mut keys: Vec<_> = weights
            .into_iter()
            .filter(|(key, weight)| *weight >= MIN_KEY_USE_SHARE * sum_tests(*key))
            .collect();
        keys.sort_by(|left, right| right.1.total_cmp(&left.1));
        keys.into_iter().map(|(key, _)| key).collect()
    }

    pub fn measure_entry_bytes(&self, key: ColumnId, definition: &IndexDefinition) -> Result<Option<f64>> {
        let sample = self.samples.iter().find(|(id, _)| *id == key).map(|(_, sample)| sample);
        let key = self.schema.get_column(key).zip(sample);
        key.map_or(Ok(None), |key| measure_entry_bytes(self.schema, self.blocks, definition, key))
    }

    pub fn get_index_block_count(&self) -> f64 {
        (self.row_count / INDEX_BLOCK_ROWS).ceil()
    }

    /// Returns the weighted total of `work`, which has one item for each query.
    pub fn sum_work(&self, work: &[Work]) -> Work {
        self.queries.iter().zip(work).map(|(query, work)| *work * query.query.weight).sum()
    }

    /// Returns the recipe for cutting by the queries at the positions `positions`, unless they test nothing.
    pub fn create_cuts(&self, positions: impl Iterator<Item = usize>, zone_rows: usize) -> Option<CutLayout> {
        let queries: Vec<_> = positions.map(|position| self.queries[position].query).collect();
        let is_tested = |column: &ColumnId| queries.iter().any(|query| query.find_set(*column).is_some());
        let columns: Vec<_> = self.samples.iter().map(|(column, _)| *column).filter(is_tested).collect();
        let max_weight = queries.iter().map(|query| query.weight).fold(0.0, f64::max);
        let create_predicate = |query: &&Query| WeightedPredicate {
            weight: (query.weight / max_weight * MAX_PREDICATE_WEIGHT).ceil() as u32,
            tests: query.shape.tests.iter().filter(|test| columns.contains(&test.column)).cloned().collect(),
        };
        let mut predicates: Vec<_> = queries.iter().map(create_predicate).collect();
        predicates.retain(|predicate| !predicate.tests.is_empty());
        while serialize(&predicates).len() > MAX_LAYOUT_BYTES * 3 / 4 && predicates.len() > 1 {
            predicates = predicates.into_iter().step_by(2).collect();
        }
        (!columns.is_empty()).then_some(CutLayout { columns, zone_rows: zone_rows as u32, predicates })
    }

    /// Predicts each query's scan after cutting by the queries at `positions`, with small zones and with large.
    ///
    /// Each half of the queries is replayed on cuts made for the other half, as future queries will be.
    pub fn simulate_cuts(&self, positions: &[usize]) -> Result<[Vec<Work>; 2]> {
        let mut scans = [(); 2].map(|()| vec![Work::default(); self.queries.len()]);
        let Some(all_cuts) = self.create_cuts(positions.iter().copied(), SMALL_ZONE_ROWS) else {
            return Ok(scans);
        };
        let read_column = |column| {
            let sample = self.samples.iter().find(|(id, _)| *id == column).map(|(_, sample)| sample.clone());
            sample.ok_or_else(|| Error::internal(format!("column {column} has no sample")))
        };
        // Every sampled column gets an axis, since the new zones may prune on one that no cut uses.
        let columns = self.samples.iter().map(|(column, _)| *column).collect();
        let unordered = CutPoints::new(&CutLayout { columns, ..all_cuts.clone() }, read_column)?;
        let zone_length = SMALL_ZONE_ROWS / SAMPLE_STRIDE;
        for half in 0..2 {
            let training = positions.iter().copied().filter(|position| position % 2 != half);
            let cuts = self.create_cuts(training, SMALL_ZONE_ROWS).unwrap_or_else(|| all_cuts.clone());
            let mut points = unordered.clone();
            points.cut_points(&cuts, zone_length, usize::MAX / 2);
            let small_zones = points.compute_zone_bounds(zone_length);
            let groups: Vec<_> = (small_zones.chunks(ZONE_GROUP_LENGTH))
                .filter_map(|zones| Some((zones.iter().copied().reduce(PointBounds::to_union)?, zones)))
                .collect();
            for (position, query) in self.queries.iter().enumerate().skip(half).step_by(2) {
                let query_box = points.convert_predicate(&query.query.shape.tests);
                let (mut small_count, mut large_count) = (0, 0);
                for (_, zones) in groups.iter().filter(|(bounds, _)| query_box.overlaps_bounds(bounds)) {
                    small_count += zones.iter().filter(|bounds| query_box.overlaps_bounds(bounds)).count();
                    large_count += 1;
                }
                scans[0][position] = self.price_scan(query, small_count, small_zones.len());
                scans[1][position] = self.price_scan(query, large_count, groups.len());
            }
        }
        Ok(scans)
    }

    /// The bounds of a sample leave gaps between zones, so a query that falls into one is charged one zone.
    fn price_scan(&self, query: &SelectedQuery, read_count: usize, zone_count: usize) -> Work {
        let zone_rows = self.row_count / zone_count as f64;
        let read_count = (read_count as f64).max(query.matched_rows / zone_rows).max(1.0);
        Work::from_nanoseconds(BLOCK_NS * (1.0 + read_count / ZONES_PER_OPENED_BLOCK))
            + Work::for_zones(
                read_count,
                read_count * zone_rows,
                query.matched_rows,
                query.query.count_columns(),
            )
    }
}
