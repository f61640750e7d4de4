//! Arbitrary bytes as either side of the handshake, which must never succeed, and as a client's frames, which
//! must never reach a handler for nodes.
#![no_main]

use std::sync::{Arc, LazyLock};

use libfuzzer_sys::fuzz_target;
use restow_protocol::fuzzing::{is_caller_accepted, is_server_accepted, serve_frames};
use restow_protocol::messages::directory::ReleaseTable;
use restow_protocol::messages::node::Ping;
use restow_protocol::{AccessSnapshot, Caller, ClusterConfig, Credentials, Right, Router, ServerIdentity};
use restow_types::{NodeId, Result, TokenId};

static PEERS: LazyLock<(ServerIdentity, Credentials, Arc<Router>)> = LazyLock::new(|| {
    let config = ClusterConfig::generate(Vec::new()).unwrap();
    let mut router = Router::default();
    router.register(&Arc::new(()), async |_, _: Ping| Result::<_>::Ok(()));
    // The server catches a handler's panic.
    router.register(&Arc::new(()), async |_, _: ReleaseTable| -> Result<()> { std::process::abort() });
    router.set_consensus_handler(|_, _| std::process::abort());
    let identity = ServerIdentity::new(&config, NodeId(1), AccessSnapshot::default()).unwrap();
    (identity, Credentials::for_client(&config.cluster), Arc::new(router))
});

fuzz_target!(|input: &[u8]| {
    let (identity, credentials, router) = &*PEERS;
    // With a paused clock, the wait for an unknown token takes no time.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(async {
        assert!(!is_caller_accepted(input, identity).await);
        assert!(!is_server_accepted(input, credentials).await);
        let caller = Caller::for_user("root", TokenId::ROOT, Right::Admin);
        serve_frames(input, caller, identity, Arc::clone(router)).await;
        // The handlers that the frames started run now.
        tokio::task::yield_now().await;
    });
});
