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
fn try_closures() {
    let create_script = |body| format!("const fs = []; for (const x of [1, 2]) {body}; fs.map((f) => f())");
    for body in [
        "try { const y = x; fs.push(() => y); throw 0 } catch {}",
        "try { for (const y of [x]) { fs.push(() => y); throw 0 } } catch {}",
        "try { const y = x; eval('fs.push(() => y)'); throw 0 } catch {}",
        "try { throw x } catch (y) { fs.push(() => y); throw 0 } finally { continue }",
        "if (x === 1) (() => { for (const z of [1, 2]) try { const y = z; fs.push(() => y); return } finally { continue } })()",
    ] {
        check_scripts(&[(&create_script(body), "[1,2]")]);
    }
}

#[test]
fn nested_new() {
    const CLASSES: &str =
        "class B { constructor(x = 0) { this.x = x } } class A { B = B } function C() { return B }";
    for (expression, expected) in [
        ("new new A().B(1).x", "1"),
        ("new new C()(2).x", "2"),
        ("(new new C).x", "0"),
        ("new A().B.name", r#""B""#),
    ] {
        check_scripts(&[(&format!("{CLASSES} {expression}"), expected)]);
    }
}

#[test]
fn date_second_year() {
    check_scripts(&[
        (
            "['0000-00-00', '2031-04-00', '2031-00-10 08:00', '2031-04-32', '04/00/2031', 'April 45 2031', '2031-04-00T08:00Z']
             .filter((text) => !Number.isNaN(Date.parse(text)))",
            "[]",
        ),
        ("['Jan 2 1970 GMT+0100', 'Jan 2 1970 UTC-0100', '1970-01-02 - 01:00'].map((text) => Date.parse(text) / 36e5)", "[23,25,25]"),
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

#[test]
fn parameter_scope() {
    check_scripts(&[
        ("(function (a, read = () => a) { a = 2; return read() })(1)", "2"),
        ("(function (a, add = () => a++) { add(); return [a, (() => a)()] })(1)", "[2,2]"),
        ("(function (a, b = (a = 5)) { return a })(1)", "5"),
        ("(({ a }, read = () => a) => { a = 2; return read() })({ a: 1 })", "2"),
        ("(function (a, b = (a = 5), read = () => a) { var a; return [a++, a, read()] })(1)", "[5,6,5]"),
        (
            "(function (a, read = () => a) { function a() {} return [typeof a, read()] })(1)",
            r#"["function",1]"#,
        ),
        ("(function (a, read = () => a) { eval('a = 2'); (() => eval('a++'))(); return read() })(1)", "3"),
        ("(function* (a, read = () => a) { a = 2; yield read() })(1).next().value", "2"),
        ("(function (a = b, b) {})()", "!procedure_failed: ReferenceError"),
        ("Function('{ a }', 'b = 1', 'let a')", "!procedure_failed: SyntaxError"),
    ]);
}

#[test]
fn parameter_shadowing() {
    check_scripts(&[
        (r#"Function("a, b = 1", "eval('var a'); return typeof a")(1)"#, r#""undefined""#),
        (
            r#"Function("a, read = () => a", "eval('var a = 2'); return [a, (() => a)(), eval('a'), (() => eval('a'))(), read()]")(1)"#,
            "[2,2,2,2,1]",
        ),
        (
            r#"Function("a, read = () => a", "eval('var a = 2'); a++; return [a, eval('delete a'), a]")(1)"#,
            "[3,true,1]",
        ),
        (
            r#"Function("{ a }, read = () => a", "eval('function a() {}'); return [typeof a, read()]")({ a: 1 })"#,
            r#"["function",1]"#,
        ),
        (
            r#"Function("a, read = () => a", "eval('a = 2'); a++; (() => eval('a++'))(); return read()")(1)"#,
            "4",
        ),
        (r#"Function("a", "eval('var a = 2'); return arguments[0]")(1)"#, "2"),
    ]);
}

#[test]
fn with_optional_call() {
    check_scripts(&[
        (r#"Function("o", "with (o) return [typeof f?.(), 1]")({ f: null })"#, r#"["undefined",1]"#),
        (r#"Function("f", "with ({}) return typeof f?.()")()"#, r#""undefined""#),
        (r#"Function("o", "with (o) return f?.()")({ a: 3, f() { return this.a } })"#, "3"),
    ]);
}

/// Only the top level runs promise callbacks.
#[test]
fn for_await_close() {
    let mut fixture = Fixture::from_source(
        r#"
        const fail = (error) => { throw error };
        const nextFunctions = [
          () => Promise.reject("rejected"),
          () => fail("thrown"),
          () => ({ get value() { fail("getter") } }),
          async () => ({ value: "body" }),
        ];
        const logs = nextFunctions.map((next) => {
          const log = [];
          const iterator = { next, return: () => (log.push("closed"), {}) };
          (async () => {
            try {
              for await (const value of { [Symbol.asyncIterator]: () => iterator }) fail(value);
            } catch (error) {
              log.push(error);
            }
          })();
          return log;
        });
        export const readLogs = query({ handler: () => logs });
        "#,
    );
    check_result(
        fixture.call("readLogs", "{}"),
        r#"[["rejected"],["thrown"],["getter"],["closed","body"]]"#,
        "logs",
    );
}

#[test]
fn loop_labels() {
    check_scripts(&[
        (
            "const log = []; a: b: c: for (const i of [1, 2]) { d: e: for (;;) { log.push(i); continue a } } log",
            "[1,2]",
        ),
        ("Function('a: b: { for (;;) continue a }')", "!procedure_failed: SyntaxError"),
    ]);
}

#[test]
fn object_reflection() {
    check_scripts(&[
        (
            "const o = {}; try { Object.defineProperties(o, { a: { value: 1 }, b: 2 }) } catch {} 'a' in o",
            "false",
        ),
        (
            "Reflect.ownKeys(Object.defineProperties({}, { get a() { delete this.b; return {} }, b: {}, c: {} }))",
            r#"["a","c"]"#,
        ),
        (
            "[Object.isFrozen(new Proxy({}, { ownKeys() { throw 1 } })), Object.isSealed(Object.seal([1]))]",
            "[false,true]",
        ),
    ]);
}

#[test]
fn group_by() {
    check_scripts(&[
        ("Object.groupBy([1, 2], function () { return typeof this })", r#"{"undefined":[1,2]}"#),
        ("let count = 0; Object.groupBy([1], () => ({ toString: () => count++ })); count", "1"),
        (
            "let isClosed = false; function* generate() { try { yield 1 } finally { isClosed = true } }
             try { Map.groupBy(generate(), () => { throw 1 }) } catch {} isClosed",
            "true",
        ),
    ]);
}

#[test]
fn array_from() {
    check_scripts(&[
        (
            "let count = 0; Array.from({ get [Symbol.iterator]() { count++; return () => [].values() } }); count",
            "1",
        ),
        ("Array.from({ [Symbol.iterator]: null, length: 1, 0: 7 })", "[7]"),
    ]);
}

#[test]
fn array_sort() {
    check_scripts(&[
        ("Object.freeze([1, 2]).sort()", "!procedure_failed: TypeError"),
        ("const items = [1, 2]; items.sort((a, b) => { items[0] = 9; return a - b })", "[1,2]"),
    ]);
}

#[test]
fn set_difference() {
    check_scripts(&[
        (
            "const set = new Set([1, 2]); [...set.difference({ size: 9, has: (item) => set.delete(2) && item == 1, keys() {} })]",
            "[2]",
        ),
        (
            "const set = new Set([1, 2]); set[Symbol.iterator] = null; [...set.difference(new Set([1]))]",
            "[2]",
        ),
    ]);
}

#[test]
fn typed_array_constructor() {
    check_scripts(&[
        (
            "new Int16Array(new ArrayBuffer(2), 4, { valueOf() { throw new EvalError() } })",
            "!procedure_failed: EvalError",
        ),
        (
            "[new Int16Array(new ArrayBuffer(8), 2), new Int16Array(new ArrayBuffer(8), 2, 1)].map((a) => a.length)",
            "[3,1]",
        ),
        ("new Int16Array(new ArrayBuffer(8), 2, 4)", "!procedure_failed: RangeError"),
    ]);
}

#[test]
fn typed_array_elements() {
    check_scripts(&[
        (
            "const bytes = Uint8Array.of(1, 2, 3, 0, 0, 0); new Uint16Array(bytes.buffer).set(bytes.subarray(0, 3)); [...bytes]",
            "[1,0,2,0,3,0]",
        ),
        ("new BigInt64Array(1).set(new Int8Array(0))", "!procedure_failed: TypeError"),
        (
            "const buffer = new ArrayBuffer(4, { maxByteLength: 8 });
             new Int8Array(buffer).indexOf(0, { valueOf: () => buffer.resize(2) })",
            "0",
        ),
        (
            "const buffer = new ArrayBuffer(8, { maxByteLength: 8 });
             new Float32Array(buffer).with(0, { valueOf: () => buffer.resize(4) ?? 9 }).join()",
            r#""9,NaN""#,
        ),
        ("Reflect.defineProperty(new BigInt64Array(1), 0, { value: 1 })", "!procedure_failed: TypeError"),
        ("const bytes = new Int8Array(1); bytes.NaN = 1; 'NaN' in bytes", "false"),
    ]);
}

#[test]
fn evaluation_order() {
    check_scripts(&[
        ("let value = 1; ({ [{ toString: () => (value = 2) }]: value })", r#"{"2":2}"#),
        ("let count = 0; [...{ get [Symbol.iterator]() { count++; return () => [].values() } }]; count", "1"),
        (
            "({}).propertyIsEnumerable.call(null, { toString() { throw new EvalError() } })",
            "!procedure_failed: EvalError",
        ),
        (
            "const log = []; 'a'.matchAll(new Proxy({}, { get(_, key) { log.push(key.description);
             if (key == Symbol.toPrimitive) return () => 'a' } })); log",
            r#"["Symbol.match","Symbol.matchAll","Symbol.toPrimitive"]"#,
        ),
    ]);
}

#[test]
fn length_conversion() {
    check_scripts(&[
        ("Array.of.apply(null, { length: -1 })", "[]"),
        ("Array.of.apply(null, { length: 2 ** 32 + 1 })", "!procedure_failed: RangeError"),
        ("new Set().isSubsetOf({ size: -0.5, has() {}, keys() {} })", "true"),
    ]);
}

#[test]
fn proxy_invariants() {
    check_scripts(&[
        (
            "const proxy = new Proxy([1, 2], { defineProperty: Reflect.defineProperty }); proxy.length = 1; proxy.length",
            "1",
        ),
        (
            "const getOwnPropertyDescriptor = () => ({ value: 2, enumerable: true });
             Object.keys(new Proxy(Object.freeze({ x: 1 }), { getOwnPropertyDescriptor }))",
            "!procedure_failed: TypeError",
        ),
    ]);
}

#[test]
fn sloppy_directive() {
    check_scripts(&[(
        "const sloppy = (() => { 'curlew sloppy mode'; return function () { return typeof this } })();
         [sloppy(), (function () { return typeof this })()]",
        r#"["object","undefined"]"#,
    )]);
}

#[test]
fn source_text() {
    check_scripts(&[
        (r"[new RegExp('\u2028').source, new RegExp('\\\n').source]", r#"["\\u2028","\\n"]"#),
        (
            "Function.prototype.toString.call(new Proxy(() => {}, { get() { throw 1 } })).includes('native code')",
            "true",
        ),
        (
            "Object.keys(new (class { get
 *generate() {} })())",
            r#"["get"]"#,
        ),
    ]);
}
