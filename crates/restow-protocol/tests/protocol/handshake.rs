use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use restow_protocol::{CallError, ClusterConfig, Credentials, Router, Token};
use restow_types::{ErrorKind, GroupId, NodeId, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::fixtures::{CONFIG, TestServer, create_pool, define_request};

define_request!(Echo(()) -> (), read_only: true);

async fn start_server(config: &ClusterConfig) -> TestServer {
    let mut router = Router::default();
    router.register_with_payload(&Arc::new(()), async |_, _: Echo, payload| Result::<_>::Ok(((), payload)));
    TestServer::start_with_config(1, router, config).await
}

fn enable_tls(mut config: ClusterConfig) -> ClusterConfig {
    config.cluster.tls.tls_on_loopback = true;
    config
}

#[tokio::test]
async fn tls_carries_payloads_larger_than_the_socket_buffers() {
    let config = enable_tls(CONFIG.clone());
    let server = start_server(&config).await;
    let pool = create_pool(Credentials::for_node(&config, NodeId(2)), &[&server]);
    for length in [0, 1, 16_384, 16_385, 40 << 20] {
        let payload = Bytes::from_iter((0..length).map(|index: u32| (index % 251) as u8));
        assert!(pool.call_with_payload(NodeId(1), &Echo(()), payload.clone()).await.unwrap().1 == payload);
    }
}

#[tokio::test]
async fn a_caller_rejects_a_server_with_another_authority_id_or_token() {
    let config = enable_tls(CONFIG.clone());
    let other_key = ClusterConfig::generate(Vec::new()).unwrap().ca_key;
    let server = start_server(&ClusterConfig { ca_key: other_key, ..config.clone() }).await;
    let result =
        create_pool(Credentials::for_client(&config.cluster), &[&server]).call(NodeId(1), &Echo(())).await;
    assert!(
        matches!(&result, Err(CallError::Failed(error)) if error.message.contains("certificate")),
        "{result:?}"
    );

    let mut server = start_server(&config).await;
    server.entry.id = NodeId(2);
    let result =
        create_pool(Credentials::for_client(&config.cluster), &[&server]).call(NodeId(2), &Echo(())).await;
    assert!(
        matches!(&result, Err(CallError::Unreachable(error)) if error.message.contains("id 2")),
        "{result:?}"
    );

    let other_cluster = CONFIG.cluster.with_token(Token::generate());
    let server = start_server(&ClusterConfig { cluster: other_cluster, ..CONFIG.clone() }).await;
    let result =
        create_pool(Credentials::for_client(&CONFIG.cluster), &[&server]).call(NodeId(1), &Echo(())).await;
    assert!(matches!(&result, Err(CallError::Failed(error)) if error.kind == ErrorKind::PermissionDenied));
}

/// An honest caller with a wrong token stops at the server's proof, so this one is written by hand.
#[tokio::test]
async fn a_stolen_verifier_does_not_authenticate() {
    let server = start_server(&CONFIG).await;
    let token = &CONFIG.cluster.token;
    let verifier = token.compute_verifier();
    let client_key = blake3::derive_key("restow token client key", token.0.as_bytes());
    for (key, is_accepted) in [(client_key, true), (verifier.stored_key, false), (verifier.server_key, false)]
    {
        let mut stream = TcpStream::connect(&server.entry.address).await.unwrap();
        let hello = [&b"RESTOW\x00\x05"[..], &0_u32.to_le_bytes(), &1_u32.to_le_bytes(), &[0; 24]].concat();
        stream.write_all(&hello).await.unwrap();
        let mut challenge = [0; 49];
        stream.read_exact(&mut challenge).await.unwrap();
        let mask = blake3::keyed_hash(&verifier.stored_key, &[&hello, &challenge[1..17]].concat());
        let proof: Vec<_> = key.iter().zip(mask.as_bytes()).map(|(key, mask)| key ^ mask).collect();
        let empty_request = [0; 21];
        stream.write_all(&[&proof[..], &empty_request].concat()).await.unwrap();
        assert_eq!(stream.read_u8().await.is_ok(), is_accepted);
    }
}

#[tokio::test]
async fn a_server_tells_a_caller_of_another_protocol_version_its_own() {
    let server = start_server(&CONFIG).await;
    let mut stream = TcpStream::connect(&server.entry.address).await.unwrap();
    stream.write_all(&[&b"RESTOW\x00\x02"[..], &[0; 32]].concat()).await.unwrap();
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).await.unwrap();
    assert_eq!(reply, [5, 5]);
}

#[tokio::test]
async fn a_caller_names_both_protocol_versions_at_once() {
    // Version 2 answers only its own hellos.
    for (version, reply_to_own_version, reply_to_others) in [(2, &[3][..], &[][..]), (6, &[], &[5, 6])] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut server = start_server(&CONFIG).await;
        server.entry.address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let mut hello = [0; 40];
                stream.read_exact(&mut hello).await.unwrap();
                stream
                    .write_all(if hello[7] == version { reply_to_own_version } else { reply_to_others })
                    .await
                    .unwrap();
            }
        });
        let pool = create_pool(Credentials::for_client(&CONFIG.cluster), &[&server]);
        let deadline = Instant::now() + Duration::from_secs(600);
        let error =
            pool.call_leader(GroupId::Directory, &[NodeId(1)], &Echo(()), deadline).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        let expected = format!("protocol version {version}, and this program speaks version 5");
        assert!(error.message.contains(&expected), "{error}");
    }
}
