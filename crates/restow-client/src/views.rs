//! Stores and finds views. `CREATE VIEW` checks a definition first.

use restow_protocol::messages::view::{CreateView, DropView, FindView, ListViews};
use restow_types::Result;
use restow_types::directory::ViewDefinition;

use crate::Client;

impl Client {
    pub async fn find_view(&self, name: &str) -> Result<Option<ViewDefinition>> {
        self.call_directory(&FindView { name: name.to_owned() }).await
    }

    /// Returns the names of the views that the token can read, sorted.
    pub async fn list_views(&self) -> Result<Vec<String>> {
        self.call_directory(&ListViews).await
    }

    pub(crate) async fn create_view(&self, view: ViewDefinition, replaces: bool) -> Result<()> {
        self.call_directory(&CreateView { view, replaces, request_id: self.create_request_id().await? }).await
    }

    pub(crate) async fn drop_view(&self, name: &str) -> Result<()> {
        self.call_directory(&DropView { name: name.to_owned(), request_id: self.create_request_id().await? })
            .await
    }
}
