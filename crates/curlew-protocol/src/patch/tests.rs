//! Checks the format's examples, the size of common patches, and that any patch rebuilds its value exactly.

use curlew_types::Payload;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use super::{apply_patch, create_patch};

/// Makes each value that holds it larger than the steps that copy it.
const PADDING: &str = r#""0123456789012345678901234567890123456789012345678901234567890123456789""#;

/// Parses JSON in which `#` stands for [`PADDING`].
fn parse_value(text: &str) -> Payload {
    Payload::from_json(text.replace('#', PADDING)).unwrap()
}

fn create_checked_patch(old: &Payload, new: &Payload) -> Option<Payload> {
    create_patch(old, new).inspect(|patch| {
        assert_eq!(apply_patch(old, patch).as_ref(), Ok(new));
        assert!(patch.0.len() < new.0.len());
    })
}

#[test]
fn patches_have_the_specified_form() {
    for (old, new, expected) in [
        ("[[1,#],[2,#]]", "[[1,#],7,[2,#]]", r#"{"items":[[0,1],{"set":7},[1,1]]}"#),
        ("[[1,#],[2,#],[3,#]]", "[[3,#],[1,#],[2,#]]", r#"{"items":[[2,1],[0,2]]}"#),
        ("[#,#,#]", "[#,#]", r#"{"items":[[0,2]]}"#),
        (
            r#"[{"a":#,"id":1},{"a":#,"id":2,"b":1}]"#,
            r#"[{"a":#,"id":2,"b":2}]"#,
            r#"{"items":[{"from":1,"fields":{"b":{"set":2}}}]}"#,
        ),
        (r#"{"a":#,"b":1}"#, r#"{"a":#,"c":null}"#, r#"{"fields":{"c":{"set":null}},"remove":["b"]}"#),
        (r#"{"a":#,"b":1,"c":2}"#, r#"{"b":1,"a":#}"#, r#"{"fields":{},"keys":["b","a"]}"#),
        (r#"{"set":[#]}"#, r#"{"set":[#,1]}"#, r#"{"fields":{"set":{"items":[[0,1],{"set":1}]}}}"#),
    ] {
        let patch = create_checked_patch(&parse_value(old), &parse_value(new)).unwrap();
        assert_eq!(patch.to_json().unwrap(), expected);
    }
}

#[test]
fn no_patch_is_created_for_unrelated_ambiguous_or_too_deep_values() {
    let nest_value = |inner: &str| format!("{}{inner}{}", "[#,".repeat(40), "]".repeat(40));
    for (old, new) in [
        ("1", "2"),
        ("[#]", r#"{"a":#}"#),
        ("[1]", "[2]"),
        (r#"{"a":#,"a":1}"#, r#"{"a":#,"a":2}"#),
        (&*nest_value("1"), &*nest_value("2")),
    ] {
        assert_eq!(create_patch(&parse_value(old), &parse_value(new)), None, "{old}");
    }
}

#[test]
fn patches_that_do_not_fit_are_refused() {
    for (old, patch) in [
        ("[1]", "{}"),
        ("[1]", r#"{"items":[[0,2]]}"#),
        ("[1]", r#"{"items":[[0,1],[0,1]]}"#),
        ("[1]", r#"{"items":[[-1,1]]}"#),
        ("[[1]]", r#"{"items":[{"items":[]}]}"#),
        ("[1]", r#"{"fields":{}}"#),
        (r#"{"a":1}"#, r#"{"fields":{},"keys":["a","a"]}"#),
        (r#"{"a":1}"#, r#"{"fields":{},"remove":["b"]}"#),
        (r#"{"a":1}"#, r#"{"fields":{"b":{"fields":{}}}}"#),
    ] {
        assert!(apply_patch(&parse_value(old), &parse_value(patch)).is_err(), "{patch}");
    }
}

#[test]
fn few_changes_of_a_long_list_give_a_short_patch() {
    let format_row = |id: usize, state: &str| format!(r#"{{"id":{id},"state":"{state}","note":#}}"#);
    let mut rows: Vec<_> = (0..10_000).map(|id| format_row(id, "open")).collect();
    let old = parse_value(&format!("[{}]", rows.join(",")));
    rows[17] = format_row(17, "assigned");
    rows.swap(17, 9_000);
    rows.remove(5_000);
    let patch = create_checked_patch(&old, &parse_value(&format!("[{}]", rows.join(",")))).unwrap();
    assert!(patch.0.len() < 100, "{:?}", patch.to_json());
}

/// Generates JSON from few scalars and keys, so that two values share parts and have duplicates.
fn generate_json() -> impl Strategy<Value = String> {
    let scalar = prop::sample::select(&["null", "1", "2", "-0.0", "#", "[#,1]", r#"{"id":1,"a":#}"#][..]);
    scalar.prop_map(String::from).prop_recursive(4, 200, 8, |inner| {
        let fields = vec((prop::sample::select(&["id", "a", "set", "from", ""][..]), inner.clone()), 0..4);
        let format_field = |(key, value): &(&str, String)| format!(r#""{key}":{value}"#);
        prop_oneof![
            vec(inner, 0..20).prop_map(|items| format!("[{}]", items.join(","))),
            fields.prop_map(move |fields| {
                format!("{{{}}}", fields.iter().map(format_field).collect::<Vec<_>>().join(","))
            }),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 3_000, ..ProptestConfig::default() })]

    #[test]
    fn a_patch_rebuilds_the_new_value_and_a_mutated_one_stays_bounded(
        old in generate_json(), new in generate_json(), mutation in any::<(Index, u8)>(),
    ) {
        let (old, new) = (parse_value(&old), parse_value(&new));
        if let Some(patch) = create_checked_patch(&old, &new) {
            let mut bytes = patch.0.to_vec();
            *mutation.0.get_mut(&mut bytes) = mutation.1;
            if let Ok(value) = apply_patch(&old, &Payload::copy_from_slice(&bytes)) {
                prop_assert!(value.0.len() <= old.0.len() + bytes.len() && value.to_json().is_ok());
            }
        }
    }
}
