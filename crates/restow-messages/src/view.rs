//! Requests about views, which go to the directory's leader.

use restow_types::directory::{RequestId, ViewDefinition};
use serde::{Deserialize, Serialize};

use crate::{Access, Request, Right};

/// With `replaces`, a view that has the name is replaced.
#[derive(Debug, Serialize, Deserialize)]
pub struct CreateView {
    pub view: ViewDefinition,
    pub replaces: bool,
    pub request_id: RequestId,
}

impl Request for CreateView {
    const METHOD: &'static str = "directory.create_view";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::TableName(&self.view.name, Right::Admin)
    }
}

/// Fails if no view has the name.
#[derive(Debug, Serialize, Deserialize)]
pub struct DropView {
    pub name: String,
    pub request_id: RequestId,
}

impl Request for DropView {
    const METHOD: &'static str = "directory.drop_view";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::TableName(&self.name, Right::Admin)
    }
}

/// Also needs the right to read the relations that the view names.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindView {
    pub name: String,
}

impl Request for FindView {
    const METHOD: &'static str = "directory.find_view";
    const IS_READ_ONLY: bool = true;
    type Response = Option<ViewDefinition>;

    fn get_required_access(&self) -> Access<'_> {
        Access::TableName(&self.name, Right::Reader)
    }
}

/// Lists the names of the views that the caller can find.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListViews;

impl Request for ListViews {
    const METHOD: &'static str = "directory.list_views";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<String>;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}
