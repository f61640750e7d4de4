//! Accepts a bounded number of connections, with TLS unless the address is a loopback address.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use restow_client::{Error, Result};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

const MAX_CONNECTION_COUNT: usize = 8192;
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The paths of a certificate chain and of its private key, both in PEM.
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

pub(crate) struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    acceptor: Option<TlsAcceptor>,
}

impl Listener {
    /// `protocol` is the name that TLS negotiates with ALPN.
    pub fn bind(address: SocketAddr, tls: Option<&TlsFiles>, protocol: &[u8]) -> Result<Self> {
        if tls.is_none() && !address.ip().to_canonical().is_loopback() {
            return Err(Error::invalid_input(format!(
                "{} is not a loopback address, and callers send their tokens; add --tls-certificate and --tls-key",
                address.ip()
            )));
        }
        let acceptor = tls.map(|files| create_acceptor(files, protocol)).transpose()?;
        let describe_error = |error| {
            Error::invalid_input(format!(
                "cannot listen on {address}: {error}; choose another address or port"
            ))
        };
        let open_socket = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.set_keepalive(true)?;
            socket.bind(address)?;
            socket.listen(MAX_CONNECTION_COUNT as u32)
        };
        let socket = open_socket().map_err(describe_error)?;
        Ok(Self { address: socket.local_addr().map_err(describe_error)?, socket, acceptor })
    }

    /// Leaves the TLS handshake to the protocol, which negotiates it.
    pub fn take_acceptor(&mut self) -> Option<TlsAcceptor> {
        self.acceptor.take()
    }

    pub fn format_url(&self, plain_scheme: &str, tls_scheme: &str) -> String {
        format!("{}://{}", if self.acceptor.is_some() { tls_scheme } else { plain_scheme }, self.address)
    }

    pub async fn serve<F: Future<Output = io::Result<()>> + Send + 'static>(
        &self,
        serve_connection: impl FnOnce(Box<dyn ByteStream>) -> F + Clone + Send + 'static,
    ) {
        let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        loop {
            let (stream, peer) = match self.socket.accept().await {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
            let acceptor = self.acceptor.clone();
            let serve_connection = serve_connection.clone();
            tokio::spawn(async move {
                let result = match prepare_stream(stream, acceptor).await {
                    Ok(stream) => serve_connection(stream).await,
                    Err(error) => Err(error),
                };
                if let Err(error) = result {
                    tracing::debug!(%peer, %error, "a connection failed");
                }
                drop(permit);
            });
        }
    }
}

async fn prepare_stream(stream: TcpStream, acceptor: Option<TlsAcceptor>) -> io::Result<Box<dyn ByteStream>> {
    stream.set_nodelay(true)?;
    let Some(acceptor) = acceptor else { return Ok(Box::new(stream)) };
    Ok(Box::new(tokio::time::timeout(TLS_HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??))
}

fn create_acceptor(files: &TlsFiles, protocol: &[u8]) -> Result<TlsAcceptor> {
    let create_config = || -> Result<_, Box<dyn std::error::Error>> {
        let chain = CertificateDer::pem_file_iter(&files.certificate)?.collect::<Result<_, _>>()?;
        // The parser's error could quote the key.
        let key =
            PrivateKeyDer::from_pem_file(&files.key).map_err(|_| "the key is unreadable or not in PEM")?;
        let builder = ServerConfig::builder_with_provider(restow_protocol::create_crypto_provider());
        Ok(builder
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?)
    };
    let mut config = create_config().map_err(|error| {
        let certificate = files.certificate.display();
        let key = files.key.display();
        Error::invalid_input(format!("cannot use the certificate {certificate} with the key {key}: {error}"))
    })?;
    config.alpn_protocols = vec![protocol.to_vec()];
    Ok(Arc::new(config).into())
}
