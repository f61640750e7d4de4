//! Changes to a table's global indexes, and the rule that decides their conflicts (promise P4).
//!
//! A change commits exactly when each partition that it touches has not changed since its base version. Cells arise
//! only by splitting and joining, so the readable partitions of an index always tile key space (invariant I12).

use std::collections::BTreeMap;
use std::sync::Arc;

use restow_types::{
    ColumnId, ContainerId, Error, GlobalIndex, GlobalIndexDefinition, GlobalIndexId, GlobalIndexes,
    IndexChangeRecord, KeyCell, KeyInterval, MAX_KD_TREE_COLUMNS, MAX_LAYOUT_BYTES, NodeId, Partition,
    PartitionId, PartitionState, PrimaryOnlyRows, Result, RowIdSet, SplitPoint, Statistics, TableSchema,
    TableVersion, serialize,
};

use super::{
    ContainerEntry, GlobalIndexChange, MAX_GLOBAL_INDEX_CHANGES, MAX_GLOBAL_INDEX_COUNT, PartitionTreeNode,
    TableSnapshot, TableState,
};

/// Every client that queries the table receives the list of copies.
pub const MAX_PARTITION_COPY_COUNT: usize = 1 << 15;
const RECENT_REQUEST_COUNT: usize = 128;

impl TableState {
    /// Returns whether a change with this base version may have committed, although its record is gone.
    pub(super) fn may_have_forgotten_request(&self, request_id: u64, base_version: TableVersion) -> bool {
        let records = &self.snapshot.global_indexes.recent_requests;
        records.get(RECENT_REQUEST_COUNT - 1).is_some_and(|oldest| oldest.version > base_version)
            && records.iter().all(|record| record.request_id != request_id)
    }

    /// Commits all of `changes` or none.
    pub(super) fn change_global_indexes(
        &mut self,
        request_id: u64,
        base_version: TableVersion,
        changes: Vec<GlobalIndexChange>,
        sample_version: TableVersion,
    ) -> Result<TableVersion> {
        let snapshot = &mut self.snapshot;
        let mut records = snapshot.global_indexes.recent_requests.iter();
        if let Some(record) = records.find(|record| record.request_id == request_id) {
            return Ok(record.version);
        }
        if base_version > snapshot.version || changes.len() > MAX_GLOBAL_INDEX_CHANGES {
            return Err(Error::invalid_input(format!(
                "the request has base version {base_version} and {} changes; the limits are {} and \
                 {MAX_GLOBAL_INDEX_CHANGES}",
                changes.len(),
                snapshot.version
            )));
        }
        let has_sampled_keys = |change: &GlobalIndexChange| {
            matches!(change, GlobalIndexChange::Create { .. } | GlobalIndexChange::Split { .. })
        };
        if snapshot.is_purged_since(sample_version) && changes.iter().any(has_sampled_keys) {
            return Err(Error::conflict(format!(
                "a purge has begun since version {sample_version}, so a new split point can be a purged value; plan \
                 the change again"
            )));
        }
        let version = TableVersion(snapshot.version.0 + 1);
        let mut counts = BTreeMap::new();
        changes.iter().for_each(|change| *counts.entry(change.get_kind()).or_default() += 1);
        let mut editor =
            Editor { indexes: GlobalIndexes::clone(&snapshot.global_indexes), base_version, version };
        changes.into_iter().try_for_each(|change| editor.apply_change(change, snapshot))?;
        let mut indexes = editor.indexes;
        let copy_count: usize = indexes.iter_partitions().map(|(_, partition)| partition.nodes.len()).sum();
        if copy_count > MAX_PARTITION_COPY_COUNT {
            return Err(Error::invalid_input(format!(
                "the table's partitions would have {copy_count} copies; the limit is {MAX_PARTITION_COPY_COUNT}"
            )));
        }
        indexes.changed_at = version;
        indexes.recent_requests.insert(0, IndexChangeRecord { request_id, version, counts });
        indexes.recent_requests.truncate(RECENT_REQUEST_COUNT);
        snapshot.global_indexes = Arc::new(indexes);
        snapshot.version = version;
        Ok(version)
    }

    /// Replaces each index that stores a dropped column with one on the same cells and nodes, in the current version.
    pub(super) fn remove_dropped_columns_from_indexes(&mut self) {
        let TableSnapshot { schema, global_indexes, version, .. } = &mut self.snapshot;
        let is_affected =
            |index: &GlobalIndex| index.definition.columns.iter().any(|id| schema.is_dropped(*id));
        if !global_indexes.indexes.iter().any(is_affected) {
            return;
        }
        let indexes = GlobalIndexes { changed_at: *version, ..GlobalIndexes::clone(global_indexes) };
        let mut editor = Editor { indexes, base_version: *version, version: *version };
        for index in Vec::from_iter(editor.indexes.indexes.extract_if(.., |index| is_affected(index))) {
            editor.add_narrower_index(index, schema);
        }
        *global_indexes = Arc::new(editor.indexes);
    }
}

struct Editor {
    indexes: GlobalIndexes,
    base_version: TableVersion,
    /// The version that the changes make.
    version: TableVersion,
}

impl Editor {
    fn apply_change(&mut self, change: GlobalIndexChange, table: &TableSnapshot) -> Result<()> {
        match change {
            GlobalIndexChange::Create { definition, tree } => {
                self.create_index(definition, tree, &table.schema)
            }
            GlobalIndexChange::Split { partition, point } => {
                let (index, parent) = self.find_serving_partition(partition)?;
                let halves = parent.cell.split_at(point).ok_or_else(|| {
                    Error::invalid_input(format!("{point:?} is not inside the cell of partition {partition}"))
                })?;
                self.replace_partitions(
                    index,
                    &[partition],
                    halves.into(),
                    &parent,
                    self.get_next_partition_id(),
                );
                Ok(())
            }
            GlobalIndexChange::Merge { lower, upper } => {
                let (index, lower_half) = self.find_serving_partition(lower)?;
                let (upper_index, upper_half) = self.find_serving_partition(upper)?;
                let cell =
                    (index == upper_index).then(|| lower_half.cell.join_with(&upper_half.cell)).flatten();
                let cell = cell.ok_or_else(|| {
                    Error::invalid_input(format!(
                        "partitions {lower} and {upper} are not the halves of one cell"
                    ))
                })?;
                self.replace_partitions(
                    index,
                    &[lower, upper],
                    vec![cell],
                    &lower_half,
                    self.get_next_partition_id(),
                );
                Ok(())
            }
            GlobalIndexChange::SetNodes { partition, nodes } => {
                let (index, position) = self.find_partition(partition)?;
                let partition = &mut self.indexes.indexes[index].partitions[position];
                partition.set_nodes(check_nodes(nodes)?);
                partition.changed_at = self.version;
                Ok(())
            }
            GlobalIndexChange::Activate { partition } => self.activate_partitions(partition),
            GlobalIndexChange::Drop { index } => {
                let position = self.indexes.indexes.iter().position(|candidate| candidate.id == index);
                let position =
                    position.ok_or_else(|| Error::conflict(format!("global index {index} is dropped")))?;
                let index = self.indexes.indexes.remove(position);
                index.partitions.iter().try_for_each(|partition| self.check_unchanged(partition))
            }
            GlobalIndexChange::SetCoverage { index, first_container } => {
                let ids = iter_sealed_containers(table, first_container).map(|entry| entry.definition.id);
                self.start_coverage_change(index)?.excluded_row_ids = RowIdSet::for_containers(ids);
                Ok(())
            }
            GlobalIndexChange::SetSecondaryCoverage { index, first_container } => {
                let index = self.start_coverage_change(index)?;
                index.primary_only_rows = describe_old_rows(table, first_container, &index.definition);
                Ok(())
            }
            GlobalIndexChange::ReplaceConstants { index: id, moved_points, predicates } => {
                let index = self.indexes.indexes.iter().position(|index| index.id == id);
                let index =
                    index.ok_or_else(|| Error::conflict(format!("global index {id} does not exist")))?;
                let definition = Arc::make_mut(&mut self.indexes.indexes[index].definition);
                if let Some(order) = &mut definition.order {
                    order.predicates = predicates;
                }
                check_definition(definition, &table.schema)?;
                self.move_split_points(index, &moved_points)
            }
        }
    }

    /// The split points of each axis keep their order, so the cells still form the same k-d tree.
    fn move_split_points(&mut self, index: usize, moved_points: &[(SplitPoint, i64)]) -> Result<()> {
        let new_keys = BTreeMap::from_iter(moved_points.iter().map(|(it, key)| ((it.axis, it.key), *key)));
        let move_key =
            |axis, key| new_keys.get(&(axis, key)).copied().filter(|_| key != i64::MIN).unwrap_or(key);
        let earlier = self.indexes.indexes[index].clone();
        for axis in 0..earlier.definition.axes.len() {
            let keys = [i64::MIN].into_iter().chain(earlier.list_split_keys(axis));
            if !keys.map(|key| move_key(axis, key)).is_sorted_by(|lower, upper| lower < upper) {
                return Err(Error::conflict(format!(
                    "moved_points would reorder the split points of axis {axis} of global index {}",
                    earlier.id
                )));
            }
        }
        let change = self.get_next_partition_id();
        for partition in &earlier.partitions {
            let move_side = |(axis, side): (usize, &KeyInterval)| KeyInterval {
                min: move_key(axis, side.min),
                max: side.max.checked_add(1).map_or(side.max, |end| move_key(axis, end) - 1),
            };
            let cell = KeyCell(partition.cell.0.iter().enumerate().map(move_side).collect());
            if cell != partition.cell {
                self.find_serving_partition(partition.id)?;
                self.replace_partitions(index, &[partition.id], vec![cell], partition, change);
            }
        }
        Ok(())
    }

    /// Starts to build `index` again without the dropped columns of `schema`, unless one of them is a key.
    fn add_narrower_index(&mut self, index: GlobalIndex, schema: &TableSchema) {
        let GlobalIndexDefinition { axes, mut columns, order } =
            Arc::unwrap_or_clone(index.definition.clone());
        if axes.iter().any(|axis| schema.is_dropped(axis.column)) {
            return;
        }
        columns.retain(|id| !schema.is_dropped(*id));
        let order = order.and_then(|order| order.without_dropped_columns(schema));
        let id = GlobalIndexId(self.allocate_id());
        let state = PartitionState::Building(self.get_next_partition_id());
        // In a first build, no partition is readable and all of them tile key space.
        let cells = index.partitions.iter().filter(|it| it.is_readable() || !index.is_readable());
        let partitions = Vec::from_iter(cells.map(|partition| Partition {
            primary_node: partition.primary_node,
            ..self.create_partition(partition.cell.clone(), partition.nodes.clone(), state)
        }));
        let primary_only_rows = index.primary_only_rows.map(|rows| {
            let mut rows = Arc::unwrap_or_clone(rows);
            retain_columns(&mut rows.statistics, &columns);
            Arc::new(rows)
        });
        let definition = Arc::new(GlobalIndexDefinition { axes, columns, order });
        self.indexes.indexes.push(GlobalIndex {
            excluded_row_ids: index.excluded_row_ids,
            primary_only_rows,
            ..GlobalIndex::new(id, definition, self.version, partitions)
        });
    }

    fn get_next_partition_id(&self) -> PartitionId {
        PartitionId(self.indexes.id_count)
    }

    fn start_coverage_change(&mut self, id: GlobalIndexId) -> Result<&mut GlobalIndex> {
        let index = self.indexes.indexes.iter_mut().find(|index| index.id == id);
        let index = index.ok_or_else(|| Error::conflict(format!("global index {id} does not exist")))?;
        let changed_at = index.created_at.max(index.coverage_changed_at);
        if changed_at > self.base_version && changed_at != self.version {
            return Err(Error::conflict(format!(
                "version {changed_at} changed the coverage of global index {id}, after base version {}",
                self.base_version
            )));
        }
        index.coverage_changed_at = self.version;
        Ok(index)
    }

    fn create_index(
        &mut self,
        definition: GlobalIndexDefinition,
        tree: Vec<PartitionTreeNode>,
        schema: &TableSchema,
    ) -> Result<()> {
        if let Some(id) = definition.columns.iter().find(|id| schema.is_dropped(**id)) {
            return Err(Error::conflict(format!("the index has column {id}, which has been dropped")));
        }
        check_definition(&definition, schema)?;
        let is_conflicting = |index: &&GlobalIndex| {
            index.definition.axes == definition.axes
                && (index.created_at > self.base_version || index.definition.columns == definition.columns)
        };
        if let Some(GlobalIndex { id, created_at, .. }) = self.indexes.indexes.iter().find(is_conflicting) {
            return Err(Error::conflict(format!(
                "version {created_at} created global index {id} on these keys"
            )));
        }
        if self.indexes.indexes.len() >= MAX_GLOBAL_INDEX_COUNT {
            return Err(Error::invalid_input(format!(
                "the table has {MAX_GLOBAL_INDEX_COUNT} global indexes, which is the limit; drop one"
            )));
        }
        let create_tree_error = || Error::invalid_input("the partition tree does not divide key space");
        let id = GlobalIndexId(self.allocate_id());
        let state = PartitionState::Building(self.get_next_partition_id());
        let mut cells = vec![KeyCell::for_whole_space(definition.axes.len())];
        let mut partitions = Vec::new();
        for node in tree {
            let cell = cells.pop().ok_or_else(create_tree_error)?;
            match node {
                PartitionTreeNode::Split(point) => {
                    cells.extend(cell.split_at(point).ok_or_else(create_tree_error)?.into_iter().rev());
                }
                PartitionTreeNode::Leaf(nodes) => {
                    partitions.push(self.create_partition(cell, check_nodes(nodes)?, state));
                }
            }
        }
        if !cells.is_empty() {
            return Err(create_tree_error());
        }
        let definition = Arc::new(definition);
        self.indexes.indexes.push(GlobalIndex::new(id, definition, self.version, partitions));
        Ok(())
    }

    /// Starts to build `cells` on the nodes of `parent`. Together, the cells of `change` equal those that it retires.
    fn replace_partitions(
        &mut self,
        index: usize,
        retired: &[PartitionId],
        cells: Vec<KeyCell>,
        parent: &Partition,
        change: PartitionId,
    ) {
        let state = PartitionState::Building(change);
        let added = Vec::from_iter(cells.into_iter().map(|cell| Partition {
            primary_node: parent.primary_node,
            ..self.create_partition(cell, parent.nodes.clone(), state)
        }));
        let partitions = &mut self.indexes.indexes[index].partitions;
        let mut end = 0;
        for (position, partition) in
            partitions.iter_mut().enumerate().filter(|(_, it)| retired.contains(&it.id))
        {
            partition.state = PartitionState::Retiring(change);
            partition.changed_at = self.version;
            end = position + 1;
        }
        partitions.splice(end..end, added);
    }

    fn activate_partitions(&mut self, id: PartitionId) -> Result<()> {
        let (index, position) = self.find_partition(id)?;
        let mut partitions = std::mem::take(&mut self.indexes.indexes[index].partitions);
        let PartitionState::Building(change) = partitions[position].state else {
            return Err(Error::conflict(format!("partition {id} is not being built")));
        };
        for partition in &mut partitions {
            if matches!(partition.state, PartitionState::Building(it) | PartitionState::Retiring(it) if it == change)
            {
                self.check_unchanged(partition)?;
            }
            if partition.state == PartitionState::Building(change) {
                partition.state = PartitionState::Serving;
                partition.changed_at = self.version;
            }
        }
        partitions.retain(|partition| partition.state != PartitionState::Retiring(change));
        self.indexes.indexes[index].partitions = partitions;
        Ok(())
    }

    /// Returns the positions of the index and of the partition, which has not changed since the base version.
    fn find_partition(&self, id: PartitionId) -> Result<(usize, usize)> {
        for (index, GlobalIndex { partitions, .. }) in self.indexes.indexes.iter().enumerate() {
            if let Some(position) = partitions.iter().position(|partition| partition.id == id) {
                return self.check_unchanged(&partitions[position]).map(|()| (index, position));
            }
        }
        Err(Error::conflict(format!("partition {id} does not exist, or has been replaced")))
    }

    fn find_serving_partition(&self, id: PartitionId) -> Result<(usize, Partition)> {
        let (index, position) = self.find_partition(id)?;
        let partition = &self.indexes.indexes[index].partitions[position];
        if partition.state != PartitionState::Serving {
            let version = partition.changed_at;
            return Err(Error::conflict(format!(
                "the change of partition {id} in version {version} has not ended"
            )));
        }
        Ok((index, partition.clone()))
    }

    fn check_unchanged(&self, Partition { id, changed_at, .. }: &Partition) -> Result<()> {
        if *changed_at > self.base_version {
            return Err(Error::conflict(format!(
                "version {changed_at} changed partition {id}, after base version {}",
                self.base_version
            )));
        }
        Ok(())
    }

    fn create_partition(&mut self, cell: KeyCell, nodes: Vec<NodeId>, state: PartitionState) -> Partition {
        let id = PartitionId(self.allocate_id());
        Partition { id, cell, nodes, state, changed_at: self.version, primary_node: None }
    }

    fn allocate_id(&mut self) -> u64 {
        self.indexes.id_count += 1;
        self.indexes.id_count - 1
    }
}

fn iter_sealed_containers(
    table: &TableSnapshot,
    end: ContainerId,
) -> impl Iterator<Item = &Arc<ContainerEntry>> {
    let older = table.containers.iter().take_while(move |entry| entry.definition.id < end);
    older.filter(|entry| entry.publication.is_sealed)
}

/// Returns `None` if no sealed container precedes `end`.
fn describe_old_rows(
    table: &TableSnapshot,
    end: ContainerId,
    definition: &GlobalIndexDefinition,
) -> Option<Arc<PrimaryOnlyRows>> {
    let row_ids = RowIdSet::for_containers(iter_sealed_containers(table, end).map(|it| it.definition.id));
    let mut statistics = Statistics::default();
    iter_sealed_containers(table, end).for_each(|entry| statistics.merge(&entry.publication.statistics));
    retain_columns(&mut statistics, &definition.columns);
    (!row_ids.is_empty()).then(|| Arc::new(PrimaryOnlyRows { row_ids, statistics, lineage: table.lineage }))
}

fn retain_columns(statistics: &mut Statistics, ids: &[ColumnId]) {
    let columns = std::mem::take(&mut statistics.columns).into_vec().into_iter();
    statistics.columns = columns.filter(|(id, _)| ids.contains(id)).collect();
}

fn check_nodes(mut nodes: Vec<NodeId>) -> Result<Vec<NodeId>> {
    nodes.sort_unstable();
    nodes.dedup();
    if nodes.is_empty() {
        return Err(Error::invalid_input("a partition has no node; it needs at least one"));
    }
    Ok(nodes)
}

fn check_definition(definition: &GlobalIndexDefinition, schema: &TableSchema) -> Result<()> {
    let GlobalIndexDefinition { axes, columns, order } = definition;
    order.iter().try_for_each(|order| order.validate(schema))?;
    let mut key_columns =
        axes.iter().map(|axis| &axis.column).chain(order.iter().flat_map(|order| &order.columns));
    let is_valid = (1..=MAX_KD_TREE_COLUMNS).contains(&axes.len())
        && columns.is_sorted_by(|left, right| left < right)
        && columns.iter().all(|id| schema.get_column(*id).is_some())
        && key_columns.all(|id| columns.contains(id))
        && serialize(definition).len() <= MAX_LAYOUT_BYTES;
    is_valid.then_some(()).ok_or_else(|| {
        Error::invalid_input(format!(
            "the global index has the axes {axes:?} and the columns {columns:?}; it needs 1 to {MAX_KD_TREE_COLUMNS} axes, \
             distinct and sorted columns of the table that include its keys, and at most {MAX_LAYOUT_BYTES} bytes"
        ))
    })
}
