//! Values cross the interpreter's boundary exactly, or are refused.

use std::cell::RefCell;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::{Value, json};

use crate::fixture::Fixture;
use crate::{check_cases, check_result};

#[test]
fn representable_values_are_exact() {
    check_cases(
        "",
        &[
            ("undefined", "null"),
            ("({ a: undefined, b: null })", r#"{"b":null}"#),
            ("[2 ** 53 - 1, -(2 ** 31) - 1, 0.1]", "[9007199254740991,-2147483649,0.1]"),
            ("[2n ** 63n - 1n, -(2n ** 63n), 0n]", r#"["9223372036854775807","-9223372036854775808","0"]"#),
            ("new Uint8Array([0, 1, 2, 3]).subarray(1)", r#""AQID""#),
            ("new Uint8Array(0)", r#""""#),
            (r"'a\0é😀' + 'x'.repeat(2)", r#""a\u0000é😀xx""#),
            ("Object.assign(Object.create(null), { 1: 'a', b: 2 })", r#"{"1":"a","b":2}"#),
            ("{ const shared = [1]; return [shared, shared] }", "[[1],[1]]"),
        ],
    );
}

#[test]
fn other_values_are_refused_with_their_path() {
    check_cases(
        "class Point {} class List extends Array {}",
        &[
            ("({ a: [1, undefined] })", "!invalid_value: result.a[1]: undefined"),
            ("[1, , 2]", "!invalid_value: result[1]: undefined"),
            ("Array(2 ** 32 - 1)", "!invalid_value: result[0]: undefined"),
            ("NaN", "!invalid_value: result: NaN"),
            ("[-1 / 0]", "!invalid_value: result[0]: NaN or an infinite"),
            ("2n ** 63n", "!invalid_value: result: a bigint of more than 64 bits"),
            (r"'a\ud800'", "!invalid_value: result: a string with a lone surrogate"),
            (r"({ ['\udc00']: 1 })", "!invalid_value: result: a property name with a lone surrogate"),
            ("Symbol()", "!invalid_value: result: a symbol"),
            ("({ f() {} })", "!invalid_value: result.f: a function or class instance"),
            ("new Point()", "!invalid_value: result: a function or class instance"),
            ("new List()", "!invalid_value"),
            ("new Date()", "!invalid_value"),
            ("new Map()", "!invalid_value"),
            ("new Int8Array(1)", "!invalid_value"),
            ("new Proxy({}, {})", "!invalid_value"),
            ("{ const a = {}; a.a = a; return a }", "!invalid_value: result has a cycle"),
            ("{ const a = []; a.push(a); return a }", "!invalid_value: result has a cycle"),
            ("({ get a() { throw new AppError('getter', 'threw') } })", "!getter: threw"),
        ],
    );
}

#[test]
fn arguments_are_data_and_results_match_returns() {
    let mut fixture = Fixture::from_source(
        r#"export const inspect = query({
             args: { value: t.json() },
             handler: (ctx, { value }) => [Object.keys(value), "polluted" in value, value["Ã©"] ?? null],
           });
           export const typed = query({
             args: { big: t.bigint(), bytes: t.bytes().default(new Uint8Array([9])), half: t.float() },
             returns: t.object({ text: t.string(), half: t.int(), extra: t.bool().default(true) }),
             handler: (ctx, { big, bytes, half }) => ({ text: `${typeof big} ${big} ${bytes[0]}`, half: half / 2 }),
           });"#,
    );
    let result = fixture.call("inspect", r#"{"value":{"__proto__":{"polluted":1},"é":1}}"#);
    check_result(result, r#"[["__proto__","é"],false,null]"#, "keys");
    let result = fixture.call("typed", r#"{"big":"9007199254740993","half":4}"#);
    check_result(result, r#"{"text":"bigint 9007199254740993 9","half":2,"extra":true}"#, "valid");
    check_result(fixture.call("typed", r#"{"big":"1","half":3}"#), "!invalid_value: result.half", "invalid");
}

#[test]
fn rows_and_arguments_are_ordinary_objects() {
    const ROW: &str = "const row = ctx.db.upsert(items, { id: 1, name: 'é', 7: true, tags: ['a'] });";
    let cases = [
        ("return row", r#"{"7":true,"id":1,"name":"é","tags":["a"]}"#),
        ("return [Object.getPrototypeOf(row) === Object.prototype, { ...row }.name]", r#"[true,"é"]"#),
        ("row.extra = 2; return [row.extra, 'extra' in ctx.db.get(items, 1)]", "[2,false]"),
        ("delete row[7]; delete row.name; row.name = 3; return row", r#"{"id":1,"tags":["a"],"name":3}"#),
        ("Object.freeze(row); const next = ctx.db.get(items, 1); next.id = 2; return next.id", "2"),
        ("Object.setPrototypeOf(row, null); return 'toString' in ctx.db.get(items, 1)", "true"),
        ("return Object.defineProperty({ id: 1, name: 2 }, 'id', { enumerable: false })", r#"{"name":2}"#),
        ("return { id: 1, get name() { return this.id + 1 }, tags: undefined }", r#"{"id":1,"name":2}"#),
        ("return { id: 1, [Symbol('name')]: 2 }", r#"{"id":1}"#),
        // The getter frees the properties of the object that is being encoded.
        (
            "const outer = { tags: { get id() { delete outer.name; return 1 } }, name: `${row.id}x` }; return outer",
            r#"{"tags":{"id":1},"name":"1x"}"#,
        ),
        (
            "return ['x'.repeat(5000).slice(1, 4000) + 'y'.repeat(2000), 'z'.repeat(5000).slice(1)].map((name) => ctx.db.update(items, 1, { name }).name === name)",
            "[true,true]",
        ),
    ];
    let bodies = cases.map(|(body, _)| format!("{{ {ROW} {body} }}"));
    let cases: Vec<_> = bodies.iter().zip(cases).map(|(body, (_, expected))| (&**body, expected)).collect();
    check_cases(
        r#"export const items = table(
             { id: t.int(), name: t.string(), 7: t.bool(), tags: t.array(t.string()) }, { primaryKey: "id" });"#,
        &cases,
    );
}

#[test]
fn stored_objects_in_an_older_field_order_keep_their_values() {
    let create_source = |fields: &str| {
        format!(
            r#"export const routes = table({{ id: t.int(), stops: t.array(t.nullable(t.object({{ {fields} }}))) }}, {{ primaryKey: "id" }});
               export const add = mutation({{ handler(ctx) {{ ctx.db.insert(routes, {{ id: 1, stops: [{{ a: 1, b: "b", c: 3 }}, null] }}) }} }});
               export const read = query({{ handler: (ctx) => ctx.db.get(routes, 1).stops.map((stop) => stop && [stop.a, stop.b, stop.c]) }});"#
        )
    };
    let mut fixture = Fixture::from_source(&create_source("a: t.int(), b: t.string(), c: t.int()"));
    fixture.call("add", "{}").unwrap();
    check_result(fixture.call("read", "{}"), r#"[[1,"b",3],null]"#, "declared order");
    fixture.deploy_source(&create_source("a: t.int(), c: t.int(), b: t.string()")).unwrap();
    check_result(fixture.call("read", "{}"), r#"[[1,"b",3],null]"#, "older order");
}

fn generate_json() -> impl Strategy<Value = Value> {
    let scalar = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        (1 - (1_i64 << 53)..1 << 53).prop_map(Value::from),
        (-1e9..1e9_f64).prop_filter("has a fraction", |number| number.fract() != 0.0).prop_map(Value::from),
        any::<String>().prop_map(Value::from),
    ];
    scalar.prop_recursive(4, 200, 20, |item| {
        let key = prop_oneof![any::<String>(), "[0-9]{1,11}", Just("value".to_owned())];
        prop_oneof![
            prop::collection::vec(item.clone(), 0..20).prop_map(Value::from),
            prop::collection::btree_map(key, item, 0..20)
                .prop_map(|map| Value::Object(map.into_iter().collect())),
        ]
    })
}

#[test]
fn arbitrary_json_round_trips() {
    let source = "export const echo = query({ args: { value: t.json() }, handler: (ctx, args) => args });";
    let fixture = RefCell::new(Fixture::from_source(source));
    let config = ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() };
    proptest!(config, |(value in generate_json())| {
        let arguments = json!({ "value": value });
        let result = fixture.borrow_mut().call("echo", &arguments.to_string()).unwrap();
        prop_assert_eq!(serde_json::from_str::<Value>(&result.to_json().unwrap()).unwrap(), arguments);
    });
}
