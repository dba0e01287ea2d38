//! Key sets and tokens as providers write them. PyJWT 2.16 signed those in `public_keys.jsonl`, with discarded keys.

use curlew_gateway::token::TokenParts;
use curlew_node::public_keys::parse_key_set;
use serde_json::{Value, json};

/// Returns each case's description, key and token.
fn list_cases() -> impl Iterator<Item = (String, Value, String)> {
    include_str!("public_keys.jsonl").lines().map(|line| serde_json::from_str(line).unwrap())
}

fn is_accepted(key: &Value, token: &str) -> bool {
    let other_keys = [json!({"kty": "oct", "k": "AA"}), json!({"kty": "RSA", "n": 1}), json!(null)];
    let document = format!("\u{feff}{}", json!({ "keys": Vec::from_iter(other_keys.iter().chain([key])) }));
    let keys = parse_key_set(document.as_bytes()).unwrap();
    TokenParts::parse(token)
        .is_some_and(|token| keys.iter().any(|key| key.check_signature(&token) == Some(true)))
}

#[test]
fn every_algorithm_and_encoding_verifies_its_token_and_no_altered_one() {
    for (description, key, token) in list_cases() {
        assert!(is_accepted(&key, &token), "{description}");
        let [header, claims, signature] = Vec::from_iter(token.split('.'))[..] else { panic!("{token}") };
        for altered in
            [format!("{header}.e30.{signature}"), format!("{header}.{claims}."), format!("{token}.")]
        {
            assert!(!is_accepted(&key, &altered), "{description}: {altered}");
        }
    }
}

#[test]
fn a_key_with_another_id_algorithm_or_purpose_verifies_nothing() {
    for (description, key, token) in list_cases() {
        for (name, value) in [
            ("kid", json!("other")),
            ("alg", json!("RSA-OAEP")),
            ("use", json!("enc")),
            ("key_ops", json!(["encrypt"])),
        ] {
            let mut key = key.clone();
            key[name] = value;
            assert!(!is_accepted(&key, &token), "{description}: {key}");
        }
    }
}
