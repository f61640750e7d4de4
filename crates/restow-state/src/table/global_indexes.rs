//! Changes to a table's global indexes, and the rule that decides their conflicts (promise P4).
//!
//! A change commits exactly when each partition that it touches has not changed since its base version. Cells arise
//! only by splitting and joining, so the readable partitions of an index always tile key space (invariant I12).

use std::collections::BTreeMap;
use std::sync::Arc;

use restow_types::{
    ContainerId, Error, GlobalIndex, GlobalIndexDefinition, GlobalIndexId, GlobalIndexes, IndexChangeRecord,
    KeyCell, MAX_KD_TREE_COLUMNS, MAX_LAYOUT_BYTES, NodeId, Partition, PartitionId, PartitionState,
    PrimaryOnlyRows, Result, RowIdSet, Statistics, TableSchema, TableVersion, serialize,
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
                self.replace_partitions(index, &[partition], halves.into(), &parent);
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
                self.replace_partitions(index, &[lower, upper], vec![cell], &lower_half);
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
        }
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
        let state = PartitionState::Building(PartitionId(self.indexes.id_count));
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

    /// Starts to build `cells`, which together equal the cells of `retired`, on the nodes of `parent`.
    fn replace_partitions(
        &mut self,
        index: usize,
        retired: &[PartitionId],
        cells: Vec<KeyCell>,
        parent: &Partition,
    ) {
        let change = PartitionId(self.indexes.id_count);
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
    let columns = statistics.columns.into_vec().into_iter();
    statistics.columns = columns.filter(|(id, _)| definition.columns.contains(id)).collect();
    (!row_ids.is_empty()).then(|| Arc::new(PrimaryOnlyRows { row_ids, statistics, lineage: table.lineage }))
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
