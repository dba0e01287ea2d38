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

#[test]
fn comments_and_an_indented_accept_change_no_key() {
    let [current, next] = [1, 2].map(|byte| ClusterSecret::generate([byte; 32]));
    let (current_text, next_text) = (current.expose_text(), next.expose_text());
    for text in [
        format!("{current_text}\n# the next secret\naccept {next_text}\n"),
        format!("\u{feff}# production\r\n{current_text}\r\naccept {next_text}\r\n  # until May\r\n"),
        format!("{current_text}\n\taccept {next_text}"),
    ] {
        let secret = ClusterSecret::parse(&text).unwrap();
        let keys = secret.derive_accepted_keys("test");
        assert_eq!(keys[..2], [current.derive_key("test"), next.derive_key("test")], "{text:?}");
        assert_eq!(
            ClusterSecret::parse(&secret.expose_text()).unwrap().derive_accepted_keys("test")[..2],
            keys[..2]
        );
    }
}

#[test]
fn a_secret_of_several_lines_or_with_a_comment_sign_stays_accepted() {
    let line = "a".repeat(32);
    for text in [format!("{line}\r\n{line}"), format!("#{line}")] {
        assert_eq!(ClusterSecret::parse(&text).unwrap().expose_text(), text);
    }
    let text = format!("# production\n{line}");
    assert_eq!(ClusterSecret::parse(&text).unwrap().expose_text(), format!("{line}\naccept {text}"));
}

#[test]
fn a_secret_in_a_comment_does_not_prevent_its_replacement() {
    let current = ClusterSecret::generate([1; 32]);
    let [old, new, other] = [1, 2, 3].map(|byte| ClusterSecret::generate([byte; 32]).expose_text());
    for (text, is_extended) in [
        (format!("# {old}\n{new}\n"), false),
        (format!("{new}\n  #accept {old}\n"), false),
        (format!("{new}\naccept {other}\n# until May: {old}"), false),
        (format!("# {old}\n"), true),
        (format!("{old} # production\n"), true),
        (format!("# production\n{new}\n{old}\n"), true),
        (format!("{new}\naccept {other}\n{old}\n"), true),
    ] {
        let secret = ClusterSecret::parse(&text).unwrap();
        assert_eq!(current.is_extended_by(&secret), is_extended, "{text:?}");
        assert!(!secret.derive_accepted_keys("test").contains(&current.derive_key("test")), "{text:?}");
    }
}
