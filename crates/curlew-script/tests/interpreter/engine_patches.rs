//! The wrong results that the patches of `curlew-quickjs` correct. Each test is named after its patch.

use crate::check_result;
use crate::fixture::Fixture;

/// Evaluates each script in a procedure, where the bundler cannot fold it, and checks its value.
#[track_caller]
fn check_scripts(cases: &[(&str, &str)]) {
    let mut fixture = Fixture::from_source(
        "export const evaluate = query({ args: { code: t.string() }, handler: (_, { code }) => (0, eval)(code) });",
    );
    for (code, expected) in cases {
        let arguments = serde_json::json!({ "code": format!("'use strict'; {code}") });
        check_result(fixture.call("evaluate", &arguments.to_string()), expected, code);
    }
}

#[test]
fn loose_string_equality() {
    check_scripts(&[(
        "const padding = 'y'.repeat(513), rope = 'id:' + padding, flat = ['id:', padding].join('');
         [rope == flat, flat == rope, rope == Object(flat), [flat] == rope, rope != flat, rope == flat + 'y']",
        "[true,true,true,true,false,false]",
    )]);
}

#[test]
fn for_continue_closures() {
    check_scripts(&[
        ("const fs = []; for (let i = 0; i < 2; i++) { fs.push(() => i); continue } fs.map((f) => f())", "[0,1]"),
        ("const fs = []; for (let i = 0; i++ < 2; ) { fs.push(() => i); continue } fs.map((f) => f())", "[1,2]"),
        (
            "const fs = []; outer: for (let i = 0; i < 2; i++) for (const j of [5]) { fs.push(() => i + j); continue outer }
             fs.map((f) => f())",
            "[5,6]",
        ),
    ]);
}

#[test]
fn bigint_comparison() {
    check_scripts(&[
        ("[-14n < -7.25, -1n > -7.25, -(2n ** 70n) < -1, 14n < 7.25]", "[true,true,true,false]"),
        (
            "const rope = ' ' + '9007199254740993'.padStart(600); [rope > 9007199254740992n, 9007199254740993n <= rope]",
            "[true,true]",
        ),
        ("'9'.repeat(400000) > 1n", "!procedure_failed: RangeError"),
        ("1n == '9'.repeat(400000)", "!procedure_failed: RangeError"),
    ]);
}

#[test]
fn object_spread() {
    check_scripts(&[
        ("({ ...'ab', ...1, ...null })", r#"{"0":"a","1":"b"}"#),
        ("Object.keys({ ...{ get a() { delete this.b }, b: 1, c: 2 } })", r#"["a","c"]"#),
    ]);
}

#[test]
fn date_parse() {
    check_scripts(&[
        ("new Date('2000-01-01 10:00:00-05:00').toJSON()", r#""2000-01-01T15:00:00.000Z""#),
        ("new Date('2000-01-01T10:00:00.123456789123Z').toJSON()", r#""2000-01-01T10:00:00.123Z""#),
    ]);
}

#[test]
fn array_length() {
    check_scripts(&[
        (
            "const a = []; a.push(1); a.push(2); a.pop(); Object.defineProperty(a, 'length', { writable: false }); a[1] = 2",
            "!procedure_failed: TypeError",
        ),
        (
            "const a = Object.preventExtensions([1, , 3]); Reflect.defineProperty(a, 9, { value: 1 }); a.length",
            "3",
        ),
    ]);
}

#[test]
fn proxy_accessor_descriptor() {
    check_scripts(&[(
        "const proxy = new Proxy({ get x() { return 4 } }, { getOwnPropertyDescriptor: Reflect.getOwnPropertyDescriptor });
         Object.getOwnPropertyDescriptor(proxy, 'x').get()",
        "4",
    )]);
}

#[test]
fn jump_chain() {
    check_scripts(&[(
        "[1, 2, 3, 4, 5, 6].every((depth) => Function('for (;;) '.repeat(depth) + 'for (;; i++) break'))",
        "true",
    )]);
}

#[test]
fn division_lookahead() {
    check_scripts(&[
        ("((a = `8` / 2) => a / 1)()", "4"),
        ("const totals = { in: 8 }; ((a = totals.in / 2) => a / 1)()", "4"),
    ]);
}

#[test]
fn regexp_source() {
    check_scripts(&[("new RegExp('[]/').source", r#""[]\\/""#)]);
}

#[test]
fn array_buffer() {
    check_scripts(&[
        ("new ArrayBuffer(1, { maxByteLength: 2 }).transfer(3)", "!procedure_failed: RangeError"),
        ("new ArrayBuffer(1, { maxByteLength: 2 }).resize(Infinity)", "!procedure_failed: RangeError"),
    ]);
}

#[test]
fn dom_exception() {
    check_scripts(&[("[new DOMException(), DOMException.prototype].map(Error.isError)", "[true,false]")]);
}

#[test]
fn json_source_text() {
    check_scripts(&[(
        r#"JSON.parse('{"x":1.0,"x":1}', (key, value, { source }) => key ? source : value).x"#,
        r#""1""#,
    )]);
}
