//! What a gateway reads before any frame: WebSocket framing, query strings and tokens.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use curlew_gateway::token::{TokenKey, TokenParts};
use curlew_node::public_keys::parse_key_set;
use curlew_types::ClusterSecret;
use ring::hmac;
use serde_json::Value;

use crate::{bound_allocation, convert_texts};

const NOW_S: u64 = 1_700_000_000;
const SIGNED_TOKENS: &str = include_str!("../../curlew-node/tests/public_keys.jsonl");

pub(crate) fn create_websocket_seeds() -> Vec<Vec<u8>> {
    let encode_frame = |first_byte: u8, payload: &[u8]| {
        let header = [first_byte, 0x80 | payload.len() as u8, 1, 1, 1, 1];
        header.into_iter().chain(payload.iter().map(|byte| byte ^ 1)).collect::<Vec<_>>()
    };
    vec![
        [encode_frame(0x01, b"caf\xc3"), encode_frame(0x89, b"ping"), encode_frame(0x80, b"\xa9")].concat(),
        [encode_frame(0x82, &[0xff]), encode_frame(0x8a, b""), encode_frame(0x88, b"\x03\xe8done")].concat(),
        [&[0x82, 0xfe, 0, 126][..], &[0; 130]].concat(),
    ]
}

pub(crate) fn check_query_string(bytes: &[u8]) -> bool {
    let text = String::from_utf8_lossy(bytes);
    bound_allocation(text.as_bytes(), 64, || curlew_gateway::oracles::check_query_string(&text))
}

pub(crate) fn create_query_string_seeds() -> Vec<Vec<u8>> {
    convert_texts(&["room=zone:42&room=a%26b+c&after=a-3&access_token=x.y.z", "room=%C3%A9"])
}

/// Signs `claims`, and checks that the identity is the one that they state. Unsigned bytes give none.
pub(crate) fn check_token(claims: &[u8]) -> bool {
    let secret = ClusterSecret::generate([1; 32]);
    let verify = |token: &str| TokenKey::new(&secret).verify(token, NOW_S * 1000);
    assert!(verify(&String::from_utf8_lossy(claims)).is_err());
    let signed = [br#"{"alg":"HS256"}"#, claims].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".");
    assert!(verify(&format!("{signed}.")).is_err());
    let key = hmac::Key::new(hmac::HMAC_SHA256, &secret.derive_key("token"));
    let token = format!("{signed}.{}", BASE64_URL_SAFE_NO_PAD.encode(hmac::sign(&key, signed.as_bytes())));
    let Ok(identity) = verify(&token) else { return false };

    let expected: Value = serde_json::from_slice(claims).unwrap();
    assert_eq!(identity.auth.subject.as_deref(), expected["sub"].as_str());
    let expected_roles = match &expected["roles"] {
        Value::Null => &[],
        Value::Array(roles) => &roles[..],
        role => std::slice::from_ref(role),
    };
    assert_eq!(identity.auth.roles, expected_roles);
    let read_time_ms = |name: &str| expected[name].as_f64().map(|time_s| (time_s * 1000.0) as u64);
    assert!(read_time_ms("exp") > Some(NOW_S * 1000) && read_time_ms("nbf") <= Some(NOW_S * 1000));
    let actual: Value = serde_json::from_str(&identity.auth.claims.to_json().unwrap()).unwrap();
    assert!(crate::values::is_same_json(&expected, &actual), "read {actual}, expected {expected}");
    // That comparison cannot see a number that became the object which `serde_json` takes for one.
    let count_markers = |bytes: &[u8]| String::from_utf8_lossy(bytes).matches("::private::").count();
    assert!(count_markers(&identity.auth.claims.0) <= count_markers(claims));
    true
}

pub(crate) fn create_claims_seeds() -> Vec<Vec<u8>> {
    convert_texts(&[
        r#"{"sub":"ann","roles":["admin"],"exp":1700000001,"nbf":1700000000,"team":{"rate":1.5}}"#,
    ])
}

/// Each is a token, a line break and the key set that verifies it.
pub(crate) fn create_key_set_seeds() -> Vec<Vec<u8>> {
    let create_seed = |line| {
        let (_, key, token): (String, Value, String) = serde_json::from_str(line).unwrap();
        format!("{token}\n{}", serde_json::json!({ "keys": [key] })).into_bytes()
    };
    SIGNED_TOKENS.lines().map(create_seed).collect()
}

/// Checks that no change to a seed makes another text pass for signed.
pub(crate) fn check_key_set(input: &[u8]) -> bool {
    let input = String::from_utf8_lossy(input);
    let (token, document) = input.split_once('\n').unwrap_or_default();
    let (Some(token), Ok(keys)) = (TokenParts::parse(token), parse_key_set(document.as_bytes())) else {
        return false;
    };
    let is_accepted = keys.iter().any(|key| key.check_signature(&token) == Some(true));
    assert!(!is_accepted || SIGNED_TOKENS.contains(&format!("\"{}.", token.signed_text)));
    is_accepted
}
