//! A self-signed certificate for a local cluster.

use std::path::{Path, PathBuf};

use crate::LaunchError;
use crate::directory::write_private_file;

/// The PEM files of a self-signed certificate for `localhost` and `127.0.0.1`.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The certificate, which is also what clients trust.
    pub certificate_file: PathBuf,
    /// Its private key.
    pub key_file: PathBuf,
}

impl TlsFiles {
    /// Writes a new certificate and key to `directory`, in place of any earlier ones.
    pub fn generate(directory: &Path) -> Result<Self, LaunchError> {
        Self::generate_with_names(directory, std::iter::empty())
    }

    /// As [`Self::generate`], but the certificate is also valid for `extra_names`.
    pub(crate) fn generate_with_names(
        directory: &Path,
        extra_names: impl Iterator<Item = String>,
    ) -> Result<Self, LaunchError> {
        let names = ["localhost", "127.0.0.1"].map(String::from).into_iter().chain(extra_names);
        let pair = rcgen::generate_simple_self_signed(Vec::from_iter(names)).expect("the names are valid");
        let files = Self {
            certificate_file: directory.join("tls-cert.pem"),
            key_file: directory.join("tls-key.pem"),
        };
        write_private_file(&files.certificate_file, pair.cert.pem().as_bytes())?;
        write_private_file(&files.key_file, pair.signing_key.serialize_pem().as_bytes())?;
        Ok(files)
    }
}
