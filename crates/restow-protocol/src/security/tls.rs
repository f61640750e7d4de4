//! The cluster's certificate authority, and the TLS 1.3 configurations that derive from it.
//!
//! Each node signs its own certificate when it starts, so there is nothing to distribute or renew. Certificates
//! do not expire, so a wrong clock cannot stop a cluster.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use restow_types::{Error, NodeId, Result};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The first byte of a TLS handshake.
const HANDSHAKE_RECORD_TYPE: u8 = 22;

/// What a caller needs for TLS. It is part of the cluster file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TlsSettings {
    /// The certificates of one or more authorities, in PEM. Without them, only loopback addresses are reachable.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<String>,
    /// Uses TLS on loopback too, which a tunnel or a port mapping needs. It is off by default because loopback
    /// traffic never leaves the machine and TLS costs CPU time; see journal/security.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub tls_on_loopback: bool,
}

/// The authority's private key, in PEM. `Debug` does not print it.
#[derive(Clone, Serialize, Deserialize)]
pub struct AuthorityKey(pub String);

impl fmt::Debug for AuthorityKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("AuthorityKey(..)")
    }
}

impl AuthorityKey {
    /// Generates an authority, and returns its key and its settings for callers.
    pub fn generate() -> Result<(Self, TlsSettings)> {
        let key = generate_key_pair().map_err(Error::internal)?;
        let certificate = create_authority_parameters().self_signed(&key).map_err(Error::internal)?;
        let settings = TlsSettings { ca_certificate: Some(certificate.pem()), tls_on_loopback: false };
        Ok((Self(key.serialize_pem()), settings))
    }
}

/// rcgen's default is P-384, which ring computes without assembly; see journal/security.md.
fn generate_key_pair() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// A machine without a real-time clock boots in 1970, before rcgen's default.
fn start_validity_at_epoch(parameters: &mut CertificateParams) {
    parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
}

fn create_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    start_validity_at_epoch(&mut parameters);
    parameters.distinguished_name.push(DnType::CommonName, "Restow cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

/// A caller verifies this name, not the address, so a node can be reached through any address.
fn get_server_name(node: NodeId) -> String {
    format!("node-{node}.restow.invalid")
}

/// The fastest algorithms come first. The defaults begin with AES-256 and P-384.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with only a C compiler")]
pub fn create_crypto_provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
        ring::cipher_suite::TLS13_AES_256_GCM_SHA384,
        ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

fn is_tls_required(local: SocketAddr, peer: SocketAddr, tls_on_loopback: bool) -> bool {
    tls_on_loopback || [local, peer].iter().any(|address| !address.ip().to_canonical().is_loopback())
}

#[derive(Clone)]
pub(crate) struct ClientTls {
    /// The error is reported by the first connection that needs TLS.
    connector: Result<TlsConnector>,
    tls_on_loopback: bool,
}

impl ClientTls {
    pub fn new(settings: &TlsSettings) -> Self {
        let create_connector = || -> Result<_, Box<dyn std::error::Error>> {
            let pem = settings.ca_certificate.as_ref().ok_or("it is missing")?;
            let mut roots = RootCertStore::empty();
            for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
                roots.add(certificate?)?;
            }
            if roots.is_empty() {
                return Err("it holds no certificate in PEM".into());
            }
            let builder = ClientConfig::builder_with_provider(create_crypto_provider())
                .with_safe_default_protocol_versions()?;
            Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into())
        };
        let connector = create_connector().map_err(|error| {
            Error::invalid_input(format!(
                "TLS needs \"ca_certificate\" in the cluster file, but {error}; use a file that restow wrote"
            ))
        });
        Self { connector, tls_on_loopback: settings.tls_on_loopback }
    }

    pub fn is_required(&self, stream: &TcpStream) -> std::io::Result<bool> {
        Ok(is_tls_required(stream.local_addr()?, stream.peer_addr()?, self.tls_on_loopback))
    }

    /// Succeeds only if the peer has a certificate of the cluster's authority for `node`.
    pub async fn connect(&self, stream: TcpStream, node: NodeId) -> Result<TlsStream<TcpStream>> {
        let name = ServerName::try_from(get_server_name(node)).map_err(Error::internal)?;
        self.connector.clone()?.connect(name, stream).await.map_err(|error| {
            match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(rustls::CertificateError::NotValidForNameContext { .. })) => {
                    Error::unavailable(format!("the node at this address does not have id {node}"))
                }
                Some(rustls::Error::InvalidCertificate(cause)) => Error::permission_denied(format!(
                    "the peer's certificate is not from \"ca_certificate\" ({cause:?}); use this cluster's file"
                )),
                _ => Error::unavailable(format!("the TLS handshake failed: {error}")),
            }
        })
    }
}

#[derive(Clone)]
pub struct ServerTls {
    acceptor: TlsAcceptor,
    tls_on_loopback: bool,
}

/// An accepted connection, after its TLS handshake if it began with one.
pub enum AcceptedStream {
    Tls(Box<tokio_rustls::server::TlsStream<TcpStream>>),
    Loopback(TcpStream),
    /// Plain TCP where TLS is required. It may only be told so.
    Rejected(TcpStream),
}

impl ServerTls {
    /// Signs a new certificate for `node`. It also names `hosts`, for HTTPS clients, which verify the address.
    pub fn new(key: &AuthorityKey, node: NodeId, hosts: &[&str], tls_on_loopback: bool) -> Result<Self> {
        let create_config = || -> Result<_, Box<dyn std::error::Error>> {
            // The parser's error could quote the key.
            let authority_key =
                KeyPair::from_pem(&key.0).map_err(|_| "\"ca_key\" is not a private key in PEM")?;
            let names = hosts.iter().map(|host| host.to_string()).chain([get_server_name(node)]);
            let mut parameters = CertificateParams::new(names.collect::<Vec<_>>())?;
            start_validity_at_epoch(&mut parameters);
            parameters.distinguished_name.push(DnType::CommonName, get_server_name(node));
            parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
            parameters.use_authority_key_identifier_extension = true;
            let node_key = generate_key_pair()?;
            let certificate = parameters
                .signed_by(&node_key, &Issuer::new(create_authority_parameters(), authority_key))?;
            let builder = ServerConfig::builder_with_provider(create_crypto_provider())
                .with_safe_default_protocol_versions()?;
            let mut config =
                builder.with_no_client_auth().with_single_cert(vec![certificate.into()], node_key.into())?;
            // Connections are long-lived, so tickets would only add a packet to each handshake.
            config.send_tls13_tickets = 0;
            Ok(config)
        };
        let config = create_config().map_err(|error| {
            Error::invalid_input(format!("cannot create this node's certificate: {error}"))
        })?;
        Ok(Self { acceptor: Arc::new(config).into(), tls_on_loopback })
    }

    /// Decides by the addresses of the socket, which the peer cannot choose, whether plain TCP is acceptable.
    pub async fn accept(&self, stream: TcpStream) -> std::io::Result<AcceptedStream> {
        stream.set_nodelay(true)?;
        let mut first_byte = [0];
        stream.peek(&mut first_byte).await?;
        Ok(if first_byte == [HANDSHAKE_RECORD_TYPE] {
            AcceptedStream::Tls(Box::new(self.acceptor.accept(stream).await?))
        } else if is_tls_required(stream.local_addr()?, stream.peer_addr()?, self.tls_on_loopback) {
            AcceptedStream::Rejected(stream)
        } else {
            AcceptedStream::Loopback(stream)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn connect_with_certificates(key: &AuthorityKey, certificates: &[&TlsSettings]) -> Result<()> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let server = ServerTls::new(key, NodeId(1), &[], true)?;
        let pem = certificates.iter().filter_map(|settings| settings.ca_certificate.as_deref()).collect();
        let client = ClientTls::new(&TlsSettings { ca_certificate: Some(pem), tls_on_loopback: true });
        let accept = server.accept(listener.accept().await.unwrap().0);
        tokio::join!(client.connect(stream, NodeId(1)), accept).0.map(drop)
    }

    #[tokio::test]
    async fn every_certificate_of_a_bundle_is_trusted() {
        let (key, own) = AuthorityKey::generate().unwrap();
        let (_, other) = AuthorityKey::generate().unwrap();
        connect_with_certificates(&key, &[&other, &own]).await.unwrap();
        connect_with_certificates(&key, &[&own, &other]).await.unwrap();
        connect_with_certificates(&key, &[&other]).await.unwrap_err();
        connect_with_certificates(&key, &[]).await.unwrap_err();
    }

    #[derive(Debug)]
    struct EpochClock;

    impl rustls::time_provider::TimeProvider for EpochClock {
        fn current_time(&self) -> Option<rustls::pki_types::UnixTime> {
            Some(rustls::pki_types::UnixTime::since_unix_epoch(std::time::Duration::ZERO))
        }
    }

    #[tokio::test]
    async fn a_client_whose_clock_is_at_the_epoch_connects() {
        let (key, settings) = AuthorityKey::generate().unwrap();
        let mut client = ClientTls::new(&TlsSettings { tls_on_loopback: true, ..settings });
        let mut config = ClientConfig::clone(client.connector.as_ref().unwrap().config());
        config.time_provider = Arc::new(EpochClock);
        client.connector = Ok(Arc::new(config).into());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let server = ServerTls::new(&key, NodeId(1), &[], true).unwrap();
        let accept = server.accept(listener.accept().await.unwrap().0);
        tokio::join!(client.connect(stream, NodeId(1)), accept).0.map(drop).unwrap();
    }

    #[test]
    fn plain_tcp_needs_two_loopback_addresses() {
        let loopback = ["127.0.0.1:1", "127.0.1.1:1", "[::1]:1", "[::ffff:127.0.0.1]:1"];
        let others = ["192.0.2.1:1", "[2001:db8::1]:1", "[::ffff:192.0.2.1]:1", "0.0.0.0:1"];
        for local in loopback.iter().chain(&others) {
            for peer in loopback.iter().chain(&others) {
                let expected = others.contains(local) || others.contains(peer);
                let local = local.parse().unwrap();
                let peer = peer.parse().unwrap();
                assert_eq!(is_tls_required(local, peer, false), expected, "{local} and {peer}");
                assert!(is_tls_required(local, peer, true));
            }
        }
    }
}
