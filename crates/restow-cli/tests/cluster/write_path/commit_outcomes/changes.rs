//! The operations that change a cluster: how to prepare and apply each, and how to count its effects.

use std::path::PathBuf;

use restow_client::{
    BoundingBox, ContainerOutcome, Error, GlobalIndexChange, NodeState, OrganizeOptions, Permissions, Right,
    SchemaChange, SqlOptions, StatementCommit,
};
use restow_protocol::messages::workload::SetTableLayout;
use restow_types::{GlobalIndexDefinition, IndexDefinition, KeyAxis, NodeId, TableLayout};

use super::*;

/// The rows of each append to a table of points.
const POINT_COUNT: u64 = 2000;
/// The advisor leaves a much smaller table as it is.
const ORGANIZED_POINT_COUNT: u64 = 100_000;
const DRAINED_NODE: NodeId = NodeId(4);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Append,
    Insert,
    Replace,
    Recluster,
    Create,
    Alter,
    Rename,
    Drop,
    CreatingAppend,
    CreateAs,
    CreateAsIfMissing,
    ReplaceWithoutQuery,
    CreateIfMissing,
    AddColumnIfMissing,
    DropIfExists,
    RenameColumn,
    SetRetention,
    ReclusterTwoContainers,
    Split,
    Absorb,
    Merge,
    AddIndex,
    DropIndex,
    Organize,
    DiscardLayout,
    Import,
    Restore,
    CreateGlobalIndex,
    DropGlobalIndex,
    CreateToken,
    RevokeToken,
    DrainNode,
}

/// What one trial changes.
pub struct Target {
    /// Also the user of a token.
    pub table: String,
    /// The name of the table that a change creates.
    pub other_table: String,
    /// An exported file or a backup.
    pub path: PathBuf,
}

async fn run_statement(client: &Client, statement: String, id: &str) -> Result<()> {
    let commit = StatementCommit::new(Some(id.to_owned()));
    client.sql_with_commit(&statement, &SqlOptions::default(), &commit).await.map(drop)
}

/// Returns the sorted values of `table`.
async fn read_values(client: &Client, table: &str) -> Vec<i64> {
    let result =
        client.sql(&format!("SELECT value FROM {table} ORDER BY value"), &SqlOptions::default()).await;
    let batches = result.unwrap().collect_batches().await.unwrap();
    batches.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values().to_vec()).collect()
}

fn create_points(indexes: Range<u64>) -> RecordBatch {
    let values = generate_values(indexes.start as i64..indexes.end as i64);
    let create_axis = |divisor: i64| -> ArrayRef {
        Arc::new(Float64Array::from_iter_values(values.iter().map(|value| (value / divisor % 80) as f64)))
    };
    let [x, y] = [1, 80].map(create_axis);
    RecordBatch::try_from_iter([
        ("value", Arc::new(Int64Array::from(values)) as ArrayRef),
        ("x", x),
        ("y", y),
    ])
    .unwrap()
}

/// Returns the container that has taken the rows.
async fn append_points(client: &Client, table: &str, indexes: Range<u64>) -> ContainerId {
    let batch = create_points(indexes);
    client.append(table, stream::iter([Ok(batch)]), &AppendOptions::default()).await.unwrap().container
}

async fn find_tokens(client: &Client, user: &str) -> Result<Vec<restow_types::TokenId>> {
    Ok(client.list_tokens().await?.iter().filter(|token| token.user == user).map(|token| token.id).collect())
}

/// Counts the commits of a container whose description starts with `prefix`.
async fn count_commits(client: &Client, table: &str, container: u32, prefix: &str) -> u64 {
    let snapshot = client.get_table_snapshot(table).await.unwrap();
    let commits = client.get_container_history(&snapshot, ContainerId(container)).await.unwrap();
    commits.iter().filter(|commit| commit.annotation.description.starts_with(prefix)).count() as u64
}

impl Change {
    /// Whether a retry with the id of a commit succeeds, and has no further effect.
    pub fn has_id(self) -> bool {
        use Change::*;
        self.get_operation().is_some()
            || matches!(
                self,
                Append
                    | Insert
                    | Replace
                    | CreatingAppend
                    | CreateAs
                    | CreateAsIfMissing
                    | ReplaceWithoutQuery
                    | Import
            )
    }

    /// Whether the retry of the change is `InvalidInput` once it has taken effect.
    pub fn rejects_repetition(self) -> bool {
        use Change::*;
        matches!(self, Create | Alter | Rename | Drop | RenameColumn | DropGlobalIndex | RevokeToken)
    }

    /// Returns the number of commits that succeed or fail independently.
    fn count_parts(self) -> usize {
        if matches!(self, Self::ReclusterTwoContainers | Self::Import) { 2 } else { 1 }
    }

    /// Returns the number of appends of points that `prepare` makes, or 0 for a table with one row.
    fn count_point_appends(self) -> u64 {
        use Change::*;
        match self {
            ReclusterTwoContainers | Absorb | Merge | Restore => 2,
            Split | AddIndex | DropIndex | Organize | Import | CreateGlobalIndex | DropGlobalIndex => 1,
            _ => 0,
        }
    }

    fn get_point_count(self) -> u64 {
        if self == Self::Organize { ORGANIZED_POINT_COUNT } else { POINT_COUNT }
    }

    fn get_operation(self) -> Option<Operation> {
        let [value, x, y] = ["value", "x", "y"].map(str::to_owned);
        Some(match self {
            Self::Recluster | Self::ReclusterTwoContainers => {
                Operation::Recluster { columns: vec![value], use_curve: false }
            }
            Self::Split => {
                let region = BoundingBox { x_min: -80.0, y_min: -80.0, x_max: 80.0, y_max: 80.0 };
                Operation::Split { x, y, region }
            }
            Self::Absorb => Operation::Absorb { x, y },
            Self::Merge => Operation::Merge,
            Self::AddIndex => Operation::AddIndex { column: value, included: Vec::new() },
            Self::DropIndex => Operation::DropIndex { column: value, included: Vec::new() },
            _ => return None,
        })
    }

    fn get_statement(self, Target { table, other_table, .. }: &Target) -> Option<String> {
        Some(match self {
            Self::Insert => format!("INSERT INTO {table} SELECT * FROM {table}"),
            Self::Replace => {
                format!("CREATE OR REPLACE TABLE {table} AS SELECT value FROM {table} UNION ALL SELECT 1")
            }
            Self::CreateAs => format!("CREATE TABLE {other_table} AS SELECT * FROM {table}"),
            Self::CreateAsIfMissing => {
                format!("CREATE TABLE IF NOT EXISTS {other_table} AS SELECT * FROM {table}")
            }
            Self::ReplaceWithoutQuery => format!("CREATE OR REPLACE TABLE {table} (value BIGINT, b BIGINT)"),
            Self::CreateIfMissing => format!("CREATE TABLE IF NOT EXISTS {other_table} (value BIGINT)"),
            Self::AddColumnIfMissing => format!("ALTER TABLE {table} ADD COLUMN IF NOT EXISTS b BIGINT"),
            Self::DropIfExists => format!("DROP TABLE IF EXISTS {table}"),
            Self::RenameColumn => format!("ALTER TABLE {table} RENAME COLUMN value TO renamed"),
            Self::SetRetention => format!("ALTER TABLE {table} SET (retention = '45d')"),
            _ => return None,
        })
    }

    /// Creates the target's table, and whatever else the change needs. Returns false if the rows are in other containers
    /// than the change expects, because an overloaded node has sealed one early.
    pub async fn prepare(self, client: &Client, target: &Target) -> bool {
        let Target { table, other_table, path } = target;
        let apply = async |change: Self| {
            for result in Box::pin(change.apply(client, target, "preparation")).await {
                result.unwrap();
            }
        };
        let schema = TableSchema::from_arrow(&create_points(0..0).schema()).unwrap();
        let has_two_containers = matches!(self, Self::ReclusterTwoContainers | Self::Restore);
        let container = if self == Self::DrainNode {
            return true;
        } else if self.count_point_appends() == 0 {
            create_table_with_row(client, table).await
        } else {
            let mut options = TableOptions::default();
            if has_two_containers {
                options.container_rows = POINT_COUNT;
            }
            client.create_table(table, schema.clone(), options).await.unwrap();
            append_points(client, table, 0..self.get_point_count()).await
        };
        if container != ContainerId(0) {
            return false;
        }
        match self {
            Self::Absorb => apply(Self::Split).await,
            Self::DropIndex | Self::Import => apply(Self::AddIndex).await,
            Self::DropGlobalIndex => apply(Self::CreateGlobalIndex).await,
            Self::RevokeToken => apply(Self::CreateToken).await,
            _ => {}
        }
        if self.count_point_appends() == 2
            && append_points(client, table, POINT_COUNT..2 * POINT_COUNT).await
                != ContainerId(has_two_containers.into())
        {
            return false;
        }
        let snapshot = client.get_table_snapshot(table).await.unwrap();
        match self {
            Self::Import => {
                client.export_container(&snapshot, ContainerId(0), path.clone()).await.unwrap();
                client.create_table(other_table, schema, TableOptions::default()).await.unwrap();
            }
            Self::Restore => _ = client.back_up_table(table, path).await.unwrap(),
            Self::Organize => {
                for min in (0..70).step_by(7) {
                    let range = format!("BETWEEN {min} AND {min} + 2");
                    let query = format!("SELECT sum(value % 7) FROM {table} WHERE x {range} AND y {range}");
                    client
                        .sql(&query, &SqlOptions::default())
                        .await
                        .unwrap()
                        .collect_batches()
                        .await
                        .unwrap();
                }
            }
            Self::DiscardLayout => {
                let indexes = vec![IndexDefinition::Secondary { key: ColumnId(1) }];
                let layout = TableLayout { indexes, ..TableLayout::default() };
                let request = SetTableLayout { table: snapshot.id, layout, base_version: snapshot.version };
                let deadline = std::time::Instant::now() + Duration::from_secs(120);
                let group = GroupId::Table(snapshot.id);
                client.get_pool().call_leader(group, &[NodeId(1)], &request, deadline).await.unwrap();
            }
            _ => {}
        }
        true
    }

    /// Returns the result of each part.
    pub async fn apply(self, client: &Client, target: &Target, id: &str) -> Vec<Result<()>> {
        let results = if let Some(operation) = self.get_operation() {
            let options = ReorganizeOptions { id: Some(id.to_owned()), ..ReorganizeOptions::default() };
            let report = client.reorganize(&target.table, &operation, &options).await;
            report.map(|report| Vec::from_iter(report.outcomes.into_iter().map(|it| it.result.map(drop))))
        } else if self == Self::Import {
            let options = AppendOptions::with_id(id);
            match client.import_container(&target.other_table, target.path.clone(), &options).await {
                Ok(outcome) => Ok(vec![Ok(()), outcome.layout.expect("the file has an index").map(drop)]),
                Err(error) => Err(error),
            }
        } else {
            Ok(vec![Box::pin(self.apply_single_part(client, target, id)).await])
        };
        let results = results.unwrap_or_else(|error| self.repeat_error(error));
        assert_eq!(results.len(), self.count_parts(), "{self:?} gave {results:?}");
        results
    }

    pub fn repeat_error(self, error: Error) -> Vec<Result<()>> {
        vec![Err(error); self.count_parts()]
    }

    async fn apply_single_part(self, client: &Client, target: &Target, id: &str) -> Result<()> {
        let Target { table, other_table, path } = target;
        if let Some(statement) = self.get_statement(target) {
            return run_statement(client, statement, id).await;
        }
        let batches = stream::iter([Ok(create_batch(1..2))]);
        match self {
            Self::Append => client.append(table, batches, &AppendOptions::with_id(id)).await.map(drop),
            Self::CreatingAppend => {
                let schema = create_batch(0..0).schema();
                client.create_table_for_append(other_table, &schema, TableOptions::default()).await?;
                client.append(other_table, batches, &AppendOptions::with_id(id)).await.map(drop)
            }
            Self::Create => {
                client.create_table(other_table, get_schema(), TableOptions::default()).await.map(drop)
            }
            Self::Alter => {
                let column_type = get_schema().columns[0].column_type.clone();
                client
                    .alter_table(
                        table,
                        SchemaChange::AddColumn { name: "b".to_owned(), column_type, logical_type: None },
                    )
                    .await
                    .map(drop)
            }
            Self::Rename => client.rename_table(table, other_table).await,
            Self::Drop => client.drop_table(table).await,
            Self::Organize => {
                let mut options = OrganizeOptions { job_count: 1, ..OrganizeOptions::for_one_shot() };
                options.advisor.recurrence = 1e15;
                let steps = client.organize(table, &options).await?.steps;
                let explanations = Vec::from_iter(steps.iter().map(|step| step.explanation.clone()));
                let outcomes = steps.into_iter().filter_map(|step| step.outcome);
                let results = outcomes.map(|ContainerOutcome { result, .. }| result.map(drop));
                // The result is the step that says most about a commit.
                results
                    .min_by_key(|result| {
                        result.as_ref().err().map(|error| error.kind != ErrorKind::OutcomeUnknown)
                    })
                    .unwrap_or_else(|| {
                        Err(Error::conflict(format!("no change was attempted: {explanations:?}")))
                    })
            }
            Self::DiscardLayout => client.discard_layout(table).await,
            Self::Restore => client.restore_table(other_table, path).await.map(drop),
            Self::CreateGlobalIndex | Self::DropGlobalIndex => {
                let view = client.get_table_view(table, None).await?;
                let snapshot = view.get_snapshot();
                let change = match (self, snapshot.global_indexes.indexes.first()) {
                    (Self::DropGlobalIndex, Some(index)) => GlobalIndexChange::Drop { index: index.id },
                    (Self::DropGlobalIndex, None) => {
                        return Err(Error::invalid_input("the table has no index"));
                    }
                    _ => {
                        let axes = vec![KeyAxis { column: ColumnId(1), is_hashed: false }];
                        let definition =
                            GlobalIndexDefinition { axes, columns: vec![ColumnId(1)], order: None };
                        client.plan_global_index(&view, definition).await?
                    }
                };
                client.change_global_indexes(snapshot.id, snapshot.version, vec![change]).await.map(drop)
            }
            Self::CreateToken => {
                client.create_token(table, Permissions::for_all_tables(Right::Reader)).await.map(drop)
            }
            Self::RevokeToken => match find_tokens(client, table).await?.first() {
                Some(id) => client.revoke_token(*id).await,
                None => Err(Error::invalid_input("the user has no token")),
            },
            Self::DrainNode => client.set_node_state(DRAINED_NODE, NodeState::Draining).await,
            _ => unreachable!("{self:?} is a statement or has several parts"),
        }
    }

    /// Returns how often each part of the change has taken effect.
    pub async fn count_effects(
        self,
        client: &Client,
        Target { table, other_table, .. }: &Target,
    ) -> Vec<u64> {
        let find_snapshot = async |table| client.find_table_snapshot(table).await.unwrap();
        let get_snapshot = async || find_snapshot(table).await.unwrap();
        let count_other_rows = async || find_snapshot(other_table).await.map_or(0, |it| it.get_row_count());
        vec![match self {
            Self::Append | Self::Insert | Self::Replace => get_snapshot().await.get_row_count() - 1,
            Self::CreatingAppend | Self::CreateAs | Self::CreateAsIfMissing => count_other_rows().await,
            Self::Recluster => get_snapshot().await.containers[0].publication.version.0 - 1,
            Self::Create | Self::CreateIfMissing | Self::Restore => {
                find_snapshot(other_table).await.is_some().into()
            }
            Self::Alter | Self::AddColumnIfMissing | Self::ReplaceWithoutQuery => {
                get_snapshot().await.schema.columns.len() as u64 - 1
            }
            Self::Rename | Self::Drop | Self::DropIfExists => find_snapshot(table).await.is_none().into(),
            Self::RenameColumn => (get_snapshot().await.schema.columns[0].name == "renamed").into(),
            Self::SetRetention => get_snapshot().await.options.retention_ms.is_some().into(),
            Self::ReclusterTwoContainers
            | Self::Split
            | Self::Absorb
            | Self::Merge
            | Self::AddIndex
            | Self::DropIndex => {
                let description = self.get_operation().unwrap().to_string();
                let containers = 0..self.count_parts() as u32;
                return join_all(containers.map(|index| count_commits(client, table, index, &description)))
                    .await;
            }
            // One call may make several commits.
            Self::Organize => count_commits(client, table, 0, "organize: ").await.min(1),
            Self::DiscardLayout => get_snapshot().await.layout.indexes.is_empty().into(),
            Self::Import => {
                let containers =
                    0..find_snapshot(other_table).await.unwrap().containers.iter().count() as u32;
                let counts =
                    containers.map(|index| count_commits(client, other_table, index, "restore the layout"));
                let layout_count = join_all(counts).await.into_iter().sum();
                return vec![count_other_rows().await.div_ceil(POINT_COUNT), layout_count];
            }
            Self::CreateGlobalIndex => get_snapshot().await.global_indexes.indexes.len() as u64,
            Self::DropGlobalIndex => get_snapshot().await.global_indexes.indexes.is_empty().into(),
            Self::CreateToken => find_tokens(client, table).await.unwrap().len() as u64,
            Self::RevokeToken => find_tokens(client, table).await.unwrap().is_empty().into(),
            Self::DrainNode => {
                let nodes = client.describe_cluster().await.unwrap().nodes;
                nodes.iter().filter(|node| node.state != NodeState::Active).count() as u64
            }
        }]
    }

    /// Checks the rows that the change has copied or rewritten.
    pub async fn assert_rows(self, client: &Client, target: &Target, trial: &str) {
        let point_indexes = 0..(self.count_point_appends() * self.get_point_count()) as i64;
        let (table, indexes) = match self {
            Self::CreatingAppend => (&target.other_table, 1..2),
            Self::CreateAs | Self::CreateAsIfMissing => (&target.other_table, 0..1),
            Self::ReplaceWithoutQuery => (&target.table, 0..0),
            Self::Import | Self::Restore => (&target.other_table, point_indexes),
            _ if !point_indexes.is_empty() => (&target.table, point_indexes),
            _ => return,
        };
        let mut expected = generate_values(indexes);
        expected.sort_unstable();
        assert!(read_values(client, table).await == expected, "{table} has other rows after {trial}");
    }
}
