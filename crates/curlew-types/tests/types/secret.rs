//! The cluster secret.

use curlew_types::ClusterSecret;

#[test]
fn keys_depend_on_the_secret_and_the_purpose_but_not_on_whitespace_or_a_byte_order_mark() {
    let secret = ClusterSecret::generate([1; 32]);
    let parsed = ClusterSecret::parse(&format!("\u{feff} {}\r\n", secret.expose_text())).unwrap();
    assert_eq!(parsed.derive_key("token"), secret.derive_key("token"));
    assert_ne!(secret.derive_key("peer"), secret.derive_key("token"));
    assert_ne!(ClusterSecret::generate([2; 32]).derive_key("token"), secret.derive_key("token"));
}

#[test]
fn a_short_secret_is_refused_and_none_is_printed() {
    assert!(
        ClusterSecret::parse(&format!("short{}", " ".repeat(40)))
            .unwrap_err()
            .to_string()
            .contains("has 5 bytes")
    );
    assert_eq!(format!("{:?}", ClusterSecret::generate([1; 32])), "ClusterSecret(<redacted>)");
}
