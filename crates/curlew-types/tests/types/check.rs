//! Checking values against declared types.

use curlew_types::msgpack::Token;
use curlew_types::{Catalog, Dialect, Payload, Type, check_payload, check_value};
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::support::*;

fn create_order_type() -> Type {
    let stop = declare_object(json!({ "zone": "int", "note": { "nullable": "string" } }));
    let args = declare_object(json!({
        "id": "bigint",
        "state": declare_default(json!({ "enum": ["open", "done"] }), json!("open")),
        "photo": declare_default(json!("bytes"), json!("AQI=")),
        "stops": { "array": stop },
        "extra": { "nullable": "json" },
    }));
    let manifest = json!({ "procedures": [{ "name": "order", "kind": "query", "args": args }] });
    plan_manifest(&Catalog::default(), manifest, &[])
        .unwrap()
        .catalog
        .get_procedure("order")
        .unwrap()
        .args
        .clone()
}

fn check_json(value_type: &Type, text: &str) -> Result<String, String> {
    let result = check_payload(value_type, &Payload::from_json(text).unwrap().0, Dialect::Json);
    result.map(|payload| payload.to_json().unwrap()).map_err(|error| error.in_field("args").to_string())
}

#[test]
fn fields_are_ordered_and_defaults_are_filled() {
    let expected =
        r#"{"id":"1","state":"open","photo":"AQI=","stops":[{"zone":3,"note":null}],"extra":null}"#;
    for text in
        [expected, r#"{"stops":[{"zone":3.0}],"id":"1"}"#, r#"{"id":"1","stops":[{"note":null,"zone":3}]}"#]
    {
        assert_eq!(check_json(&create_order_type(), text).as_deref(), Ok(expected));
    }
}

#[test]
fn a_json_value_may_repeat_a_key_only_if_it_is_stored() {
    for (text, path) in
        [(r#"{"a":1,"b":2,"a":3}"#, "args.a"), (r#"[{"a":{"b":1,"\u0062":1}}]"#, "args[0].a.b")]
    {
        let payload = Payload::from_json(text).unwrap();
        for dialect in [Dialect::Json, Dialect::MessagePack] {
            let error = check_payload(&Type::Json, &payload.0, dialect).unwrap_err().in_field("args");
            assert_eq!(error.to_string(), format!("{path}: expected the field once, got a duplicate field"));
        }
        assert_eq!(check_payload(&Type::Json, &payload.0, Dialect::Native).as_ref(), Ok(&payload));
    }
    let text = r#"{"b":{"b":1,"a":2},"a":[{"a":3},{"a":4}]}"#;
    assert_eq!(check_json(&Type::Json, text).as_deref(), Ok(text));
}

#[test]
fn errors_name_the_path_the_expected_type_and_the_value() {
    for (text, expected) in [
        (
            r#"{"id":"1","stops":[{"zone":1},{"zone":"7"}]}"#,
            r#"args.stops[1].zone: expected int, got string "7""#,
        ),
        (
            r#"{"id":"1"}"#,
            "args.stops: expected array of object {zone, note}, got nothing (the field is missing)",
        ),
        (r#"{"id":1}"#, "args.id: expected bigint (a decimal string within 64 bits), got number 1"),
        (r#"{"id":"1","state":"x"}"#, r#"args.state: expected enum ["open", "done"], got string "x""#),
        (r#"{"id":"1","id":"1"}"#, "args.id: expected the field once, got a duplicate field"),
        (r#"{"stops":[],"stops":[]}"#, "args.stops: expected the field once, got a duplicate field"),
        (
            r#"{"zone":1}"#,
            "args.zone: expected only the fields {id, state, photo, stops, extra}, got an unknown field",
        ),
        ("[]", "args: expected object {id, state, photo, stops, extra}, got array of length 0"),
    ] {
        assert_eq!(check_json(&create_order_type(), text), Err(expected.into()));
    }
}

#[test]
fn nothing_is_rounded_or_coerced() {
    for (value_type, accepted, refused) in [
        (
            Type::Int,
            &["9007199254740991", "-9007199254740991"][..],
            &["9007199254740992", "1.5", "1e300", "true", "null"][..],
        ),
        (Type::Serial, &["1"], &["0", "-1"]),
        (
            Type::BigInt,
            &[r#""9223372036854775807""#],
            &[r#""9223372036854775808""#, r#""+1""#, r#""1.0""#, r#""""#],
        ),
        (Type::Float, &["1", "0.1"], &["9007199254740993", r#""1""#]),
        (Type::Json, &[r#"{"a":[1,null,0.5]}"#], &[r#"{"a":[9007199254740993]}"#]),
        (Type::Bytes, &[r#""""#, r#""AQI=""#], &[r#""AQI""#, r#""*""#, "[1]"]),
        (Type::Bool, &["false"], &["0"]),
        (Type::String, &[r#""a\u0000""#], &["1"]),
    ] {
        for text in accepted {
            assert_eq!(check_json(&value_type, text).as_deref(), Ok(*text));
        }
        for text in refused {
            assert!(check_json(&value_type, text).is_err(), "{value_type} accepted {text}");
        }
    }
}

#[test]
fn the_dialect_decides_how_bigint_and_bytes_are_spelled() {
    for (value_type, token, expected) in [
        (Type::BigInt, Token::Str("5"), [true, false, false]),
        (Type::BigInt, Token::Int(5), [false, true, false]),
        (Type::BigInt, Token::BigInt(5), [true, true, true]),
        (Type::Bytes, Token::Str("AQI="), [true, false, false]),
        (Type::Int, Token::BigInt(5), [false, false, false]),
        (Type::Json, Token::Bin(&[1]), [false, false, false]),
    ] {
        let is_accepted = |dialect| check_payload(&value_type, &encode_tokens(&[token]), dialect).is_ok();
        assert_eq!(
            [Dialect::Json, Dialect::MessagePack, Dialect::Native].map(is_accepted),
            expected,
            "{token:?}"
        );
    }
}

#[test]
fn defaults_cannot_inflate_a_value_without_bound() {
    let element =
        declare_object(json!({ "text": declare_default(json!("string"), json!("x".repeat(100_000))) }));
    let value_type: Type = serde_json::from_value(json!({ "array": element })).unwrap();
    let error = check_payload(&value_type, &encode_json(&json!(vec![json!({}); 100_000])).0, Dialect::Json)
        .unwrap_err();
    assert!(error.to_string().starts_with("expected at most"), "{error}");
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn mutated_input_is_refused_without_output_or_normalizes_idempotently(
        bytes in generate_mutated(generate_json().prop_map(|extra| -> Value {
            json!({ "extra": extra, "id": "12", "stops": [{ "zone": 1 }, { "note": "a", "zone": 2 }] })
        }))
    ) {
        let value_type = create_order_type();
        let mut output = vec![0xc1];
        match check_value(&value_type, &bytes, Dialect::Json, &mut output) {
            Ok(()) => prop_assert_eq!(&check_payload(&value_type, &output[1..], Dialect::Native).unwrap().0, &output[1..]),
            Err(_) => prop_assert_eq!(output, [0xc1]),
        }
    }
}

/// A linear search for each element would take four billion comparisons.
#[test]
fn a_long_array_of_a_large_enum_is_checked_against_that_enum() {
    let create_enum =
        |prefix| Type::Enum((1000..5096).map(|number| format!("{prefix}{number}").into()).collect());
    let fields =
        ["a", "b"].map(|name| curlew_types::Field::new(name, Type::Array(Box::new(create_enum(name)))));
    let value_type = Type::Object(fields.into());
    let create_text = |last| format!(r#"{{"a":[{}"a1000"],"b":["{last}"]}}"#, r#""a5095","#.repeat(1 << 20));
    assert!(check_json(&value_type, &create_text("b5095")) == Ok(create_text("b5095")));
    assert!(
        check_json(&value_type, &create_text("a5095")).unwrap_err().starts_with("args.b[0]: expected enum")
    );
}
