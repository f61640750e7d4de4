//! Views, which share their names with tables.

use restow_types::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{
    DirectoryState, NameChange, ViewDefinition, create_duplicate_name_error, create_missing_view_error,
};

const MAX_VIEW_COUNT: usize = 10_000;
/// Every snapshot of the directory has all definitions.
const MAX_TOTAL_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ViewCommand {
    Create { view: ViewDefinition, replaces: bool },
    Drop { name: String },
}

impl DirectoryState {
    pub fn find_view(&self, name: &str) -> Option<&ViewDefinition> {
        self.views.get(&name.to_ascii_lowercase())
    }

    /// Iterates by name.
    pub fn iter_views(&self) -> impl Iterator<Item = &ViewDefinition> {
        self.views.values()
    }

    /// The error has no code, since a caller that is told of an existing table goes on to open it.
    pub(super) fn check_no_view(&self, name: &str) -> Result<()> {
        match self.find_view(name) {
            Some(_) => Err(Error::invalid_input(format!(
                "view {name:?} already exists; drop it or use another name"
            ))),
            None => Ok(()),
        }
    }

    pub(super) fn apply_view_command(&mut self, command: ViewCommand) -> Result<()> {
        match command {
            ViewCommand::Create { view, replaces } => self.create_view(view, replaces),
            ViewCommand::Drop { name } => self
                .views
                .remove(&name.to_ascii_lowercase())
                .map(drop)
                .ok_or_else(|| create_missing_view_error(&name)),
        }
    }

    fn create_view(&mut self, view: ViewDefinition, replaces: bool) -> Result<()> {
        view.validate()?;
        self.check_name_settled(&view.name)?;
        let takes_name = |change: &NameChange| matches!(change, NameChange::Rename { new_name, .. } if new_name.eq_ignore_ascii_case(&view.name));
        if self.names.pending_changes.values().any(takes_name) {
            return Err(Error::unavailable(format!("a table is being renamed to {:?}", view.name)));
        }
        if self.find_table(&view.name).is_some() {
            return Err(create_duplicate_name_error(&view.name));
        }
        if !replaces {
            self.check_no_view(&view.name)?;
        }
        let others = || self.iter_views().filter(|other| !other.name.eq_ignore_ascii_case(&view.name));
        let byte_count: usize = others().chain([&view]).map(ViewDefinition::count_bytes).sum();
        if others().count() >= MAX_VIEW_COUNT || byte_count > MAX_TOTAL_BYTES {
            return Err(Error::invalid_input(format!(
                "the cluster has no room for the view; the limit is {MAX_VIEW_COUNT} views with {MAX_TOTAL_BYTES} bytes"
            )));
        }
        self.views.insert(view.name.to_ascii_lowercase(), view);
        Ok(())
    }
}
