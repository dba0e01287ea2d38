//! The certificate of a local run over TLS, and the clients' trust in it.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::{ClientConfig, RootCertStore};

/// A self-signed certificate for the loopback address.
pub(crate) struct Certificate {
    pub der: Vec<u8>,
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

impl Certificate {
    /// Creates a key and a certificate, and writes both into `directory` as PEM.
    pub fn generate(directory: &Path) -> io::Result<Self> {
        let generated =
            rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).map_err(io::Error::other)?;
        let (certificate_file, key_file) = (directory.join("tls-cert.pem"), directory.join("tls-key.pem"));
        std::fs::write(&certificate_file, generated.cert.pem())?;
        std::fs::write(&key_file, generated.signing_key.serialize_pem())?;
        Ok(Self { der: generated.cert.der().to_vec(), certificate_file, key_file })
    }
}

/// Returns the roots that hold only `certificate_der`, or without it the system's.
pub(crate) fn build_roots(certificate_der: Option<&[u8]>) -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(
        certificate_der
            .map_or_else(|| rustls_native_certs::load_native_certs().certs, |der| vec![der.into()]),
    );
    roots
}

pub(crate) fn build_client_config(certificate_der: Option<&[u8]>) -> io::Result<ClientConfig> {
    let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()));
    let builder = builder.with_safe_default_protocol_versions().map_err(io::Error::other)?;
    Ok(builder.with_root_certificates(build_roots(certificate_der)).with_no_client_auth())
}
