//! The views in the backup of a table.

use std::path::Path;

use futures::{StreamExt, TryStreamExt, stream};
use restow_types::directory::ViewDefinition;
use restow_types::{Error, Result};
use serde::{Deserialize, Serialize};

use super::backup::Backup;
use crate::Client;

const CONCURRENT_READ_COUNT: usize = 32;

#[derive(Serialize, Deserialize)]
pub(super) struct BackupViews {
    /// The name by which the definitions read the table.
    table: String,
    definitions: Vec<ViewDefinition>,
}

impl Client {
    /// Returns the views that the token can read and that read `table`, also through other views.
    pub(super) async fn back_up_views(&self, table: &str) -> Result<Option<BackupViews>> {
        let reads =
            stream::iter(self.list_views().await?).map(|name| async move { self.find_view(&name).await });
        let mut others: Vec<_> =
            reads.buffered(CONCURRENT_READ_COUNT).try_filter_map(async |it| Ok(it)).try_collect().await?;
        let mut definitions = Vec::new();
        let mut pending_names = vec![table.to_owned()];
        while let Some(name) = pending_names.pop() {
            let reads_name =
                |view: &mut ViewDefinition| view.relations.iter().any(|it| it.eq_ignore_ascii_case(&name));
            for view in others.extract_if(.., reads_name) {
                pending_names.push(view.name.clone());
                definitions.push(view);
            }
        }
        Ok((!definitions.is_empty()).then(|| BackupViews { table: table.to_owned(), definitions }))
    }

    /// Creates the views of the backup in `directory`, which has been restored as `table`. Returns the name and the
    /// outcome of each. A view that exists with the same definition counts as created, and any other is kept.
    pub async fn restore_views(&self, table: &str, directory: &Path) -> Result<Vec<(String, Result<()>)>> {
        let Some(views) = Backup::read(directory)?.views else { return Ok(Vec::new()) };
        let mut outcomes = Vec::new();
        for view in views.definitions {
            let outcome = match views.table.eq_ignore_ascii_case(table) {
                true => self.restore_view(&view).await,
                false => Err(Error::invalid_input(format!(
                    "it reads the table by the name {:?}; its statement is in backup.json",
                    views.table
                ))),
            };
            outcomes.push((view.name, outcome));
        }
        Ok(outcomes)
    }

    async fn restore_view(&self, view: &ViewDefinition) -> Result<()> {
        match self.find_view(&view.name).await {
            Ok(Some(existing)) if existing == *view => Ok(()),
            _ => self.create_view(view.clone(), false).await,
        }
    }
}
