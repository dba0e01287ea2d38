//! Nothing that one call does to the interpreter is visible to the next.

use crate::{check_cases, check_result, deploy_cases, run_cases};

const MODULE_STATE: &str = r#"
let counter = 0;
let keptContext;
const cache = new Map([["initial", 1]]);
const list = [1];
const bytes = new Uint8Array(100_000);
const pattern = /a/g;
const lookup = Object.fromEntries(Array.from({ length: 50_000 }, (_, index) => [`key${index}`, { index }]));
const nextId = (() => { let id = 0; return () => ++id })();
const numbers = (function* () { for (let number = 1; ; number++) yield number })();
const tally = new (class { #count = 0; add() { return ++this.#count } })();
"#;

#[test]
fn every_kind_of_state_is_reset() {
    let cases = [
        ("++counter", "1"),
        ("[nextId(), nextId()]", "[1,2]"),
        ("numbers.next().value", "1"),
        ("tally.add()", "1"),
        ("[cache.delete('initial'), cache.set(Math.random(), 1).size]", "[true,1]"),
        ("{ for (let index = 0; index < 1e5; index++) list.push(index); return list.length }", "100001"),
        ("[++bytes[0], ++bytes[99_999]]", "[1,1]"),
        ("[pattern.test('a'), pattern.lastIndex]", "[true,1]"),
        ("Object.values(lookup).reduce((sum, entry) => sum + entry.index++, 0)", "1249975000"),
        ("globalThis.leaked = (globalThis.leaked ?? 0) + 1", "1"),
        ("Object.prototype.leaked = (({}).leaked ?? 0) + 1", "1"),
        ("{ const sum = [1, 2].reduce((a, b) => a + b); Array.prototype.reduce = null; return sum }", "3"),
        ("{ const wasKept = keptContext !== undefined; keptContext = ctx; return wasKept }", "false"),
        (
            "{ ctx.auth.roles.push('admin'); const type = typeof ctx.db; ctx.db = 1; return [type, ctx.auth.roles] }",
            r#"["object",["driver","admin"]]"#,
        ),
        ("{ Promise.resolve().then(() => console.log(++counter)); return counter }", "!procedure_failed"),
        ("{ counter++; throw new AppError('failed', `${counter}`) }", "!failed: 1"),
    ];
    let mut fixture = deploy_cases(MODULE_STATE, &cases);
    for _ in 0..3 {
        run_cases(&mut fixture, &cases);
    }
    assert_eq!(*fixture.host.log.borrow(), [""; 0]);
}

#[test]
fn state_stays_reset_while_pages_are_protected_again() {
    let cases = [("[++counter, ++bytes[Math.floor(Math.random() * bytes.length)]]", "[1,1]")];
    let mut fixture = deploy_cases(MODULE_STATE, &cases);
    for _ in 0..30_000 {
        check_result(fixture.call("case0", "{}"), cases[0].1, cases[0].0);
    }
}

#[test]
fn objects_that_a_call_leaves_behind_do_not_corrupt_later_calls() {
    let cases = [
        (
            "{ const count = Math.floor(Math.random() * 600);
               const createText = (index) => `${index}`.padEnd(index % 520, 'x');
               for (let index = 0; index < count; index++) kept.push({ index, text: createText(index), kept });
               if (count % 2) kept.splice(0, count / 2);
               return [preset.pop().index, kept.every(({ index, text }) => text === createText(index)), kept.length <= count] }",
            "[2,true,true]",
        ),
        ("[kept.length, preset]", r#"[0,[{"index":1},{"index":2}]]"#),
    ];
    let mut fixture = deploy_cases("const kept = []; const preset = [{ index: 1 }, { index: 2 }];", &cases);
    for _ in 0..200 {
        run_cases(&mut fixture, &cases);
    }
}

#[test]
fn ordinary_stateful_code_works_within_a_call() {
    check_cases(
        r#"
        class ValidationError extends Error { constructor() { super("bad"); this.name = "ValidationError" } }
        const memo = {};
        const fibonacci = (n) => (memo[n] ??= n < 2 ? n : fibonacci(n - 1) + fibonacci(n - 2));
        Array.prototype.last = function () { return this[this.length - 1] };
        Error.stackTraceLimit = 0;
        enum Color { Red, Green }"#,
        &[
            ("`${new ValidationError()}`", r#""ValidationError: bad""#),
            ("fibonacci(70)", "190392490709135"),
            ("[1, 2].last()", "2"),
            ("Color[Color.Green]", r#""Green""#),
            ("new Function('a', 'return a + 1')(1)", "2"),
            (
                "{ for (let i = 0; i < 200_000; i++) { const a = { pad: new Uint8Array(1000) }; a.a = a } }",
                "null",
            ),
        ],
    );
}
