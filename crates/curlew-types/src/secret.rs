//! The cluster secret, from which the keys of peer links and tokens are derived.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::hkdf;

const MIN_SECRET_BYTES: usize = 32;
const HKDF_SALT: &[u8] = b"curlew cluster secret v1";

/// The text that all nodes and gateways of one cluster share.
#[derive(Clone)]
pub struct ClusterSecret(Box<str>);

/// The text is too short to be a cluster secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster secret has {0} bytes, expected at least {MIN_SECRET_BYTES}; create one with `curlew secret`"
)]
pub struct SecretError(usize);

impl ClusterSecret {
    /// Creates a secret from bytes of a cryptographically secure random generator.
    pub fn generate(random_bytes: [u8; 32]) -> Self {
        Self(BASE64_URL_SAFE_NO_PAD.encode(random_bytes).into())
    }

    /// Parses the contents of a secret file. A byte-order mark and surrounding whitespace are ignored.
    pub fn parse(text: &str) -> Result<Self, SecretError> {
        let text = text.trim_start_matches('\u{feff}').trim();
        if text.len() < MIN_SECRET_BYTES { Err(SecretError(text.len())) } else { Ok(Self(text.into())) }
    }

    /// Returns the text to store in a secret file.
    pub fn expose_text(&self) -> &str {
        &self.0
    }

    /// Derives the key for `purpose` with HKDF-SHA256. Keys of different purposes are independent.
    pub fn derive_key(&self, purpose: &str) -> [u8; 32] {
        let mut key = [0; 32];
        hkdf::Salt::new(hkdf::HKDF_SHA256, HKDF_SALT)
            .extract(self.0.as_bytes())
            .expand(&[purpose.as_bytes()], hkdf::HKDF_SHA256)
            .and_then(|material| material.fill(&mut key))
            .expect("32 bytes is the output length of HKDF-SHA256");
        key
    }
}

impl FromStr for ClusterSecret {
    type Err = SecretError;

    fn from_str(text: &str) -> Result<Self, SecretError> {
        Self::parse(text)
    }
}

impl fmt::Debug for ClusterSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClusterSecret(<redacted>)")
    }
}
