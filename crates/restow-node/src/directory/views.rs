//! Serves the views from the directory. A node stores their text, and only clients read it.

use std::sync::Arc;

use restow_protocol::messages::view::{CreateView, DropView, FindView, ListViews};
use restow_protocol::{Authenticated, HandlerError, Router};
use restow_state::directory::{DirectoryCommand, DirectoryState, ViewCommand, ViewDefinition};
use restow_types::Error;

use super::DirectoryService;

impl DirectoryService {
    pub(crate) fn register_view_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::create_view);
        router.register(self, Self::drop_view);
        router.register(self, Self::find_view);
        router.register(self, Self::list_views);
    }

    async fn create_view(self: Arc<Self>, request: CreateView) -> Result<(), HandlerError> {
        let CreateView { view, replaces, request_id } = request;
        view.validate()?;
        self.propose_once(request_id, DirectoryCommand::ChangeView(ViewCommand::Create { view, replaces }))
            .await
    }

    async fn drop_view(self: Arc<Self>, DropView { name, request_id }: DropView) -> Result<(), HandlerError> {
        restow_state::directory::validate_table_name(&name)?;
        self.propose_once(request_id, DirectoryCommand::ChangeView(ViewCommand::Drop { name })).await
    }

    async fn find_view(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<FindView>,
    ) -> Result<Option<ViewDefinition>, HandlerError> {
        let view =
            self.get_replica()?.read_linearizable(|state| state.find_view(&request.name).cloned()).await?;
        if view.as_ref().is_some_and(|view| !view.is_readable(&caller.permissions)) {
            return Err(Error::permission_denied(format!(
                "the token of user {:?} lacks the reader right on a table of view {:?}; ask an admin for a token that has it",
                caller.user, request.name
            ))
            .into());
        }
        Ok(view)
    }

    async fn list_views(
        self: Arc<Self>,
        call: Authenticated<ListViews>,
    ) -> Result<Vec<String>, HandlerError> {
        let list_names = |state: &DirectoryState| {
            let views = state.iter_views().filter(|view| view.is_readable(&call.caller.permissions));
            views.map(|view| view.name.clone()).collect()
        };
        self.get_replica()?.read_linearizable(list_names).await
    }
}
