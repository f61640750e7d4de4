//! Who sent a request, and whether they may.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use restow_messages::Access;
use restow_messages::table::TableUpdate;
use restow_types::directory::{Permissions, RenameList, Right, TableIdList};
use restow_types::table::TableSnapshot;
use restow_types::{Error, ErrorKind, NodeId, Result, TableId, TableLayout, TableVersion, TokenId};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

/// How long a denial waits for the directory to confirm the name that it depends on.
const NAME_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// Compares the node's copy of the tokens and names with the directory, on demand.
#[derive(Debug, Default)]
pub(crate) struct DirectoryCheck {
    /// Notified when a caller's token, or a denial, needs a read of the directory.
    pub demand: Notify,
    /// The copy has every rename that the directory committed before this time.
    pub rename_time: watch::Sender<Option<Instant>>,
}

/// The name of every table that was ever created.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TableNames {
    /// In the order of `ids`.
    pub first_names: Vec<String>,
    pub renames: RenameList,
    /// Absent from a file of a version whose ids were all consecutive.
    #[serde(default, skip_serializing_if = "TableIdList::is_empty")]
    pub ids: TableIdList,
    /// A node reads the dropped tables again at every start.
    #[serde(skip)]
    pub drop_token_versions: HashMap<TableId, u64>,
}

impl TableNames {
    pub fn get_name(&self, table: TableId) -> Option<&String> {
        self.renames.get_name(table).or_else(|| self.first_names.get(self.ids.find_index(table)?))
    }
}

/// The authenticated peer of a connection.
#[derive(Debug)]
pub struct Caller {
    /// The unit of fairness and of quotas. Several tokens can have the same user.
    pub user: Arc<str>,
    /// `None` for a node.
    pub token_id: Option<TokenId>,
    /// `None` for a client.
    pub node: Option<NodeId>,
    /// Unique in this process.
    pub connection_id: u64,
    pub permissions: Permissions,
    pub(crate) table_names: Arc<RwLock<TableNames>>,
    pub(crate) directory_check: Arc<DirectoryCheck>,
}

impl Caller {
    pub const NODE_USER: &str = "(node)";

    /// Creates a caller that has `right` on all tables.
    pub fn for_user(user: &str, token_id: TokenId, right: Right) -> Self {
        static NEXT_CONNECTION_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            connection_id: NEXT_CONNECTION_ID.fetch_add(1, Ordering::Relaxed),
            user: user.into(),
            token_id: Some(token_id),
            node: None,
            permissions: Permissions::for_all_tables(right),
            table_names: Arc::default(),
            directory_check: Arc::default(),
        }
    }

    /// All nodes are one user, whose name no token can have.
    pub fn for_node(id: NodeId) -> Self {
        Self {
            token_id: None,
            node: Some(id),
            ..Self::for_user(Self::NODE_USER, TokenId::ROOT, Right::Admin)
        }
    }

    /// Returns whether a response may hold values that were taken from other users' queries of `table`.
    pub fn can_read_query_constants(&self, table: TableId) -> bool {
        self.check_access(Access::Table(table, Right::Organizer)).is_ok()
    }

    /// Creates a response without what this caller has no right to read.
    pub fn create_table_update(
        &self,
        snapshot: &TableSnapshot,
        known_version: Option<TableVersion>,
    ) -> TableUpdate {
        let redact_layout = |layout: &mut Arc<TableLayout>| {
            if !self.can_read_query_constants(snapshot.id) {
                *layout = Arc::new(layout.without_query_constants());
            }
        };
        match known_version {
            Some(known_version) => {
                let mut delta = snapshot.get_delta(known_version);
                delta.layout.iter_mut().for_each(|(_, layout)| redact_layout(layout));
                delta.appends.retain(|_| self.node.is_some());
                TableUpdate::Delta(delta)
            }
            None => {
                let mut snapshot = snapshot.clone();
                redact_layout(&mut snapshot.layout);
                TableUpdate::Snapshot(snapshot)
            }
        }
    }

    /// Like [`Self::check_access`], but a denial that a rename could lift needs the directory's confirmation. Without
    /// it the error is `Unavailable`, so the client asks another node.
    pub(crate) async fn confirm_access(&self, access: Access<'_>) -> Result<()> {
        let result = self.check_access(access);
        let (table, rights) = match access {
            _ if result.as_ref().err().is_none_or(|error| error.kind != ErrorKind::PermissionDenied) => {
                return result;
            }
            Access::Table(table, right) => (table, [right; 2]),
            Access::Upload(table) => (table, [Right::Appender, Right::Organizer]),
            _ => return result,
        };
        if !rights.into_iter().any(|right| self.has_right_on_any_name(right)) {
            return result;
        }
        let denial_time = Some(Instant::now());
        let mut rename_time = self.directory_check.rename_time.subscribe();
        self.directory_check.demand.notify_one();
        let confirmation = rename_time.wait_for(|time| *time > denial_time);
        let is_confirmed = tokio::time::timeout(NAME_CONFIRMATION_TIMEOUT, confirmation).await.is_ok();
        self.check_access(access).map_err(|error| match is_confirmed {
            true => error,
            false => Error::unavailable(format!("this node cannot confirm the name of table {table}")),
        })
    }

    fn has_right_on_any_name(&self, right: Right) -> bool {
        self.permissions.tables.values().any(|granted| granted.includes(right))
    }

    /// Fails with `PermissionDenied`, or with `Unavailable` if the answer depends on the name of a table that
    /// this node has yet to learn.
    pub fn check_access(&self, access: Access<'_>) -> Result<()> {
        let permissions = &self.permissions;
        let requirement = match access {
            Access::AnyToken => return Ok(()),
            Access::Table(_, right)
                if permissions.all_tables.is_some_and(|granted| granted.includes(right)) =>
            {
                return Ok(());
            }
            Access::Table(table, right) => {
                let names = self.table_names.read();
                let drop_version = names.drop_token_versions.get(&table);
                let is_later_token =
                    drop_version.zip(self.token_id).is_some_and(|(version, id)| id.0 > *version);
                match names.get_name(table) {
                    _ if is_later_token => {
                        format!("a right on table {table}, which was dropped before it was created")
                    }
                    Some(name) if permissions.has_right(name, right) => return Ok(()),
                    Some(name) if permissions.get_right(name).is_some() => describe_right(name, right),
                    None if self.has_right_on_any_name(right) => {
                        return Err(Error::unavailable(format!("this node does not know table {table} yet")));
                    }
                    // The name is not revealed to a caller that cannot read the table.
                    _ => format!("the {right} right on the table with id {table}"),
                }
            }
            Access::TableName(name, right) if permissions.has_right(name, right) => return Ok(()),
            Access::TableName(name, right) => describe_right(name, right),
            Access::Upload(table) => {
                return match self.check_access(Access::Table(table, Right::Appender)) {
                    Err(error) if error.kind == ErrorKind::PermissionDenied => {
                        self.check_access(Access::Table(table, Right::Organizer))
                    }
                    result => result,
                };
            }
            Access::Monitor if permissions.can_monitor || permissions.is_cluster_admin() => return Ok(()),
            Access::Monitor => "the permission to read metrics".to_owned(),
            Access::ClusterAdmin if permissions.is_cluster_admin() => return Ok(()),
            Access::ClusterAdmin => "the admin right on all tables".to_owned(),
            Access::Node if self.node.is_some() => return Ok(()),
            Access::Node => return Err(Error::permission_denied("only a node may send this request")),
        };
        Err(Error::permission_denied(format!(
            "the token of user {:?} lacks {requirement}; ask an admin for a token that has it",
            self.user
        )))
    }
}

fn describe_right(table: &str, right: Right) -> String {
    format!("the {right} right on table {table:?}")
}
