//! Reads a JSON Web Key Set (RFC 7517), and checks signatures with its keys.
//!
//! Providers deviate from the RFC in ways that `jose` and PyJWT tolerate. `journal/key-sets.md` lists them.

use curlew_gateway::token::{KeyFingerprint, TokenParts, decode_base64url};
use p521::ecdsa::signature::Verifier;
use ring::signature::{self, RsaParameters, RsaPublicKeyComponents, UnparsedPublicKey};
use serde_json::Value;

/// A published key for signatures.
#[derive(Clone, PartialEq, Eq)]
pub struct PublicKey {
    id: Option<String>,
    algorithm: Option<String>,
    material: KeyMaterial,
}

/// A point of an elliptic curve has the uncompressed encoding of SEC 1.
#[derive(Clone, PartialEq, Eq, Hash)]
enum KeyMaterial {
    Rsa { modulus: Vec<u8>, exponent: Vec<u8> },
    P256(Vec<u8>),
    P384(Vec<u8>),
    P521(Vec<u8>),
    Secp256k1(Vec<u8>),
    Ed25519(Vec<u8>),
}

/// Returns the keys in `document`, without symmetric keys, keys for encryption and those of an unknown type.
pub fn parse_key_set(document: &[u8]) -> Result<Vec<PublicKey>, String> {
    let document = document.strip_prefix("\u{feff}".as_bytes()).unwrap_or(document);
    let document: Value = serde_json::from_slice(document).map_err(|error| error.to_string())?;
    let keys = document["keys"].as_array().ok_or("the key set has no array `keys`")?;
    Ok(keys.iter().filter_map(PublicKey::parse).collect())
}

impl PublicKey {
    fn parse(source: &Value) -> Option<Self> {
        let get_text = |name: &str| source[name].as_str().filter(|text| !text.is_empty());
        let decode_bytes = |name| decode_base64url(&get_text(name)?.replace('+', "-").replace('/', "_"));
        // An encoder of signed integers adds a leading zero, and one of minimal integers shortens a coordinate.
        let decode_integer =
            |name| Some(Vec::from_iter(decode_bytes(name)?.into_iter().skip_while(|byte| *byte == 0)));
        let decode_point = |coordinate_bytes: usize| {
            ["x", "y"].into_iter().try_fold(vec![4], |point, name| {
                let coordinate = decode_integer(name)?;
                Some([point, vec![0; coordinate_bytes.checked_sub(coordinate.len())?], coordinate].concat())
            })
        };
        let material = match (get_text("kty")?, get_text("crv")) {
            ("RSA", _) => KeyMaterial::Rsa { modulus: decode_integer("n")?, exponent: decode_integer("e")? },
            ("EC", Some("P-256")) => KeyMaterial::P256(decode_point(32)?),
            ("EC", Some("P-384")) => KeyMaterial::P384(decode_point(48)?),
            ("EC", Some("P-521")) => KeyMaterial::P521(decode_point(66)?),
            ("EC", Some("secp256k1")) => KeyMaterial::Secp256k1(decode_point(32)?),
            ("OKP", Some("Ed25519")) => KeyMaterial::Ed25519(decode_bytes("x")?),
            _ => return None,
        };
        let is_for_signatures = get_text("use").is_none_or(|purpose| purpose == "sig")
            && (source["key_ops"].as_array())
                .is_none_or(|operations| operations.iter().any(|name| name == "verify" || name == "sign"));
        let (id, algorithm) = (source["kid"].as_str().map(String::from), get_text("alg").map(String::from));
        is_for_signatures.then_some(Self { id, algorithm, material })
    }

    /// Identifies the key as one of `issuer`, whatever its id and its encoding are. Issuers may share a key.
    pub(crate) fn compute_fingerprint(&self, issuer: &str) -> KeyFingerprint {
        KeyFingerprint::compute((issuer, &self.material))
    }

    /// Returns whether the key has signed `token`, or `None` without a check if the token names another `kid` or `alg`.
    pub fn check_signature(&self, token: &TokenParts<'_>) -> Option<bool> {
        let algorithm = normalize_algorithm(&token.algorithm);
        if (token.key_id.is_some() && token.key_id != self.id)
            || self.algorithm.as_deref().is_some_and(|name| normalize_algorithm(name) != algorithm)
        {
            return None;
        }
        let (message, signature) = (token.signed_text.as_bytes(), &token.signature[..]);
        let verify_with =
            |algorithm, key| UnparsedPublicKey::new(algorithm, key).verify(message, signature).is_ok();
        Some(match (&self.material, algorithm) {
            (KeyMaterial::Rsa { modulus, exponent }, _) => {
                let key = RsaPublicKeyComponents { n: modulus, e: exponent };
                key.verify(find_rsa_parameters(algorithm)?, message, signature).is_ok()
            }
            (KeyMaterial::P256(point), "ES256") => verify_with(&signature::ECDSA_P256_SHA256_FIXED, point),
            (KeyMaterial::P384(point), "ES384") => verify_with(&signature::ECDSA_P384_SHA384_FIXED, point),
            (KeyMaterial::Ed25519(key), "EdDSA") => verify_with(&signature::ED25519, key),
            (KeyMaterial::P521(point), "ES512") => p521::ecdsa::VerifyingKey::from_sec1_bytes(point)
                .and_then(|key| key.verify(message, &p521::ecdsa::Signature::from_slice(signature)?))
                .is_ok(),
            // `k256` accepts only the lower of the two valid values of `s`, which RFC 8812 does not require.
            (KeyMaterial::Secp256k1(point), "ES256K") => k256::ecdsa::VerifyingKey::from_sec1_bytes(point)
                .and_then(|key| {
                    key.verify(message, &k256::ecdsa::Signature::from_slice(signature)?.normalize_s())
                })
                .is_ok(),
            _ => return None,
        })
    }
}

/// Returns whether some key could verify a token with the `alg` `name`.
pub(crate) fn is_algorithm_supported(name: &str) -> bool {
    find_rsa_parameters(name).is_some()
        || ["ES256", "ES384", "ES512", "ES256K", "EdDSA"].contains(&normalize_algorithm(name))
}

fn normalize_algorithm(name: &str) -> &str {
    match name {
        "Ed25519" => "EdDSA",
        "ES521" => "ES512",
        _ => name,
    }
}

fn find_rsa_parameters(algorithm: &str) -> Option<&'static RsaParameters> {
    Some(match algorithm {
        "RS256" => &signature::RSA_PKCS1_2048_8192_SHA256,
        "RS384" => &signature::RSA_PKCS1_2048_8192_SHA384,
        "RS512" => &signature::RSA_PKCS1_2048_8192_SHA512,
        "PS256" => &signature::RSA_PSS_2048_8192_SHA256,
        "PS384" => &signature::RSA_PSS_2048_8192_SHA384,
        "PS512" => &signature::RSA_PSS_2048_8192_SHA512,
        _ => return None,
    })
}
