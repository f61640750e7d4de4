//! Clients of tokens that have equal rights, which share connections, caches, version reads and an organizer.
//!
//! Whatever one of them may read, all may, so nothing that is shared needs a check of its own. Scans are delegated to
//! each client's token, and each client has its own admission queue, so one user's load counts only against that user.

use std::sync::Arc;

use futures::future::Either;
use futures::{StreamExt, stream};
use restow_protocol::messages::token::DescribeCaller;
use restow_protocol::{CallError, ClusterFile, Credentials, Delegate, Permissions, Token};
use restow_sql::BatchStream;
use restow_types::NodeId;

use crate::scan::Throttle;
use crate::{Client, ClientOptions};

pub struct ClientGroup {
    client: Client,
    credentials: Credentials,
}

pub(crate) struct GroupMember {
    delegate: Delegate,
    pub throttle: Arc<Throttle>,
}

impl ClientGroup {
    /// The token of `cluster` is the first member. Must be called within a tokio runtime.
    pub fn new(cluster: ClusterFile, options: ClientOptions) -> Self {
        let credentials = Credentials::for_client(&cluster);
        Self { client: Client::with_credentials(credentials.clone(), cluster, options), credentials }
    }

    /// Returns a client for the reads of `token`. The caller has verified that its rights equal those of the members.
    ///
    /// A request that is not a scan can be sent with any member's token. So the caller uses another client for
    /// changes, which have an author, and stops using this one once [`Client::describe_token`] fails.
    pub fn add_member(&self, token: Token) -> Client {
        let throttle = Throttle::for_pool(self.client.get_pool());
        let mut client = self.client.clone();
        client.member = Some(Arc::new(GroupMember { delegate: Delegate::new(&token), throttle }));
        self.credentials.add_token(token);
        client
    }
}

impl Client {
    /// Asks `node` for the user and the permissions of this client's token.
    pub async fn describe_token(&self, node: NodeId) -> Result<(String, Permissions), CallError> {
        self.delegate_future(self.get_pool().call(node, &DescribeCaller)).await
    }

    pub(crate) fn delegate_future<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        match &self.member {
            Some(member) => Either::Left(member.delegate.poll_future(future)),
            None => Either::Right(future),
        }
    }

    /// A scan can be polled by any task of its statement.
    pub(crate) fn delegate_stream(&self, mut batches: BatchStream) -> BatchStream {
        let Some(delegate) = self.member.as_ref().map(|member| member.delegate) else { return batches };
        stream::poll_fn(move |context| delegate.call_function(|| batches.poll_next_unpin(context))).boxed()
    }
}
