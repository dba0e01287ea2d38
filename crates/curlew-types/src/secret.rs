//! The cluster secret, from which the keys of peer links and tokens are derived.

use std::fmt;
use std::str::FromStr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, RwLock};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::hkdf;

const MIN_SECRET_BYTES: usize = 32;
const HKDF_SALT: &[u8] = b"curlew cluster secret v1";
/// Starts a line with a secret that is accepted from others, but signs nothing.
const ACCEPT_PREFIX: &str = "accept ";
const GATEWAY_CREDENTIAL_PREFIX: &str = "curlew-gateway-1.";

/// The text that all nodes of one cluster share, or the gateway credential that is derived from it.
/// During a rotation it also holds further accepted secrets. Clones see each other's [`Self::replace`].
#[derive(Clone)]
pub struct ClusterSecret(Arc<SharedTexts>);

struct SharedTexts {
    /// The first is the primary one.
    texts: RwLock<Arc<[String]>>,
    generation: AtomicU64,
}

/// Why a text is not a cluster secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SecretError {
    /// One of its secrets has only this many bytes.
    #[error(
        "the cluster secret has {0} bytes, expected at least {MIN_SECRET_BYTES}; create one with `curlew secret`"
    )]
    TooShort(usize),
    /// It is a gateway credential.
    #[error("it is a gateway credential, which only `curlew gateway` can use")]
    GatewayCredential,
}

impl ClusterSecret {
    fn from_texts(texts: Arc<[String]>) -> Self {
        Self(Arc::new(SharedTexts { texts: RwLock::new(texts), generation: AtomicU64::new(0) }))
    }

    fn get_texts(&self) -> Arc<[String]> {
        self.0.texts.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Creates a secret from bytes of a cryptographically secure random generator.
    pub fn generate(random_bytes: [u8; 32]) -> Self {
        Self::from_texts([BASE64_URL_SAFE_NO_PAD.encode(random_bytes)].into())
    }

    /// Parses the contents of a secret file: the primary secret, then any lines `accept SECRET`.
    /// A byte-order mark, surrounding whitespace and lines that start with `#` are ignored.
    pub fn parse(text: &str) -> Result<Self, SecretError> {
        let secret = Self::parse_for_gateway(text)?;
        if secret.is_gateway_credential() { Err(SecretError::GatewayCredential) } else { Ok(secret) }
    }

    /// Like [`Self::parse`], but also takes a gateway credential.
    pub fn parse_for_gateway(text: &str) -> Result<Self, SecretError> {
        let text = text.trim_start_matches('\u{feff}');
        let literal_texts = split_texts(text);
        let Ok(mut texts) = split_texts(&remove_comments(text)) else {
            return literal_texts.map(|texts| Self::from_texts(texts.into()));
        };
        // Release 0.4.0 read a comment as a part of the secret. Its tokens and its peers stay valid.
        for text in literal_texts.unwrap_or_default() {
            if !texts.contains(&text) {
                texts.push(text);
            }
        }
        Ok(Self::from_texts(texts.into()))
    }

    /// Returns whether this secret's primary text is no secret of `other`, but a part of one. That is the result of a
    /// forgotten `accept`, or of other text beside the secret. A comment beside another secret may hold it.
    pub fn is_extended_by(&self, other: &Self) -> bool {
        let (primary, other_texts) = (&self.get_texts()[0], other.get_texts());
        // The primary text has a comment only if the file has no secret outside its comments.
        let mut uncommented_texts = other_texts[1..].iter().map(|text| remove_comments(text));
        !other_texts.contains(primary)
            && (other_texts[0].contains(primary) || uncommented_texts.any(|text| text.contains(primary)))
    }

    /// Returns the text to store in a secret file.
    pub fn expose_text(&self) -> String {
        self.get_texts().join(&format!("\n{ACCEPT_PREFIX}"))
    }

    /// Gives this secret and its clones the contents of `other`, and returns whether they differed.
    pub fn replace(&self, other: &Self) -> bool {
        let new_texts = other.get_texts();
        let mut texts = self.0.texts.write().unwrap_or_else(PoisonError::into_inner);
        let has_changed = std::mem::replace(&mut *texts, new_texts) != *texts;
        self.0.generation.fetch_add(has_changed.into(), Ordering::Release);
        has_changed
    }

    /// Returns the number of changes so far. Keys that are derived afterwards are at least that new.
    pub fn get_generation(&self) -> u64 {
        self.0.generation.load(Ordering::Acquire)
    }

    /// Returns whether this is a gateway credential, from which no key of the cluster can be derived.
    pub fn is_gateway_credential(&self) -> bool {
        self.get_texts()[0].starts_with(GATEWAY_CREDENTIAL_PREFIX)
    }

    /// Returns the gateway credential of this secret. That of a credential is the credential itself.
    pub fn to_gateway_credential(&self) -> Self {
        let convert_text = |text: &String| {
            if text.starts_with(GATEWAY_CREDENTIAL_PREFIX) {
                return text.clone();
            }
            let key = BASE64_URL_SAFE_NO_PAD.encode(derive_key(text, "gateway credential"));
            format!("{GATEWAY_CREDENTIAL_PREFIX}{key}")
        };
        Self::from_texts(self.get_texts().iter().map(convert_text).collect())
    }

    /// Derives the primary key for `purpose` with HKDF-SHA256. Keys of different purposes are independent.
    pub fn derive_key(&self, purpose: &str) -> [u8; 32] {
        derive_key(&self.get_texts()[0], purpose)
    }

    /// Derives every key that is accepted for `purpose`. The primary one is first.
    pub fn derive_accepted_keys(&self, purpose: &str) -> Vec<[u8; 32]> {
        self.get_texts().iter().map(|text| derive_key(text, purpose)).collect()
    }
}

/// Removes the comment lines of a secret file, and the indentation of its `accept` lines.
fn remove_comments(text: &str) -> String {
    let lines = text.split_inclusive('\n').filter(|line| !line.trim_start().starts_with('#'));
    lines
        .map(|line| if line.trim_start().starts_with(ACCEPT_PREFIX) { line.trim_start() } else { line })
        .collect()
}

/// Splits a secret file at its `accept` lines. A secret may have several lines.
fn split_texts(text: &str) -> Result<Vec<String>, SecretError> {
    let check_length = |text: &str| match text.len() {
        length @ ..MIN_SECRET_BYTES => Err(SecretError::TooShort(length)),
        _ => Ok(text.to_owned()),
    };
    text.split(&format!("\n{ACCEPT_PREFIX}")).map(str::trim).map(check_length).collect()
}

fn derive_key(text: &str, purpose: &str) -> [u8; 32] {
    let mut key = [0; 32];
    hkdf::Salt::new(hkdf::HKDF_SHA256, HKDF_SALT)
        .extract(text.as_bytes())
        .expand(&[purpose.as_bytes()], hkdf::HKDF_SHA256)
        .and_then(|material| material.fill(&mut key))
        .expect("32 bytes is the output length of HKDF-SHA256");
    key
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
