//! A call that passes a limit fails alone, whatever it catches.

use std::time::Duration;

use crate::{check_result, deploy_cases};

const DECLARATIONS: &str = r#"
export const items = table({ id: t.int() }, { primaryKey: "id" });
let callCount = 0;
export const countCalls = query({ handler: () => ++callCount });
function recurse() { return recurse() + 1 }
function ignoreErrors(run) { try { run() } catch {} }
"#;

/// Checks that each of `bodies` fails with `expected`, and that the interpreter works after each.
#[track_caller]
fn check_limit(clock_step: Duration, expected: &str, bodies: &[&str]) {
    let cases: Vec<_> = bodies.iter().map(|&body| (body, expected)).collect();
    let mut fixture = deploy_cases(DECLARATIONS, &cases);
    fixture.host.clock_step.set(clock_step);
    for (index, body) in bodies.iter().enumerate() {
        check_result(fixture.call(&format!("case{index}"), "{}"), expected, body);
        check_result(fixture.call("countCalls", "{}"), "1", body);
    }
}

#[test]
fn time_limit_stops_loops_and_slow_builtins() {
    check_limit(
        Duration::from_millis(260),
        "!time_limit_exceeded",
        &[
            "{ for (;;); }",
            "{ for (;;) ignoreErrors(() => { for (;;); }) }",
            "{ try { for (;;); } finally { return 1 } }",
            "{ for (;;) new Promise(() => { for (;;); }) }",
            "{ for (;;) (async () => { for (;;); })() }",
            "{ new Promise(() => { for (;;); }); return 1 }",
            "/(a+)+b/.test('a'.repeat(100))",
            "{ const list = Array(2e5); for (;;) list.reverse() }",
            "{ const list = new Float64Array(2e5); for (;;) list.sort() }",
            "{ const text = 'a'.repeat(2e7); for (;;) text.indexOf('b') }",
            "'a'.repeat(2e6).indexOf('a'.repeat(1e6) + 'b')",
            "[Array(1e9)].flat()",
            "{ let number = 3n; for (;;) number = (number * number) % (1n << 200000n) }",
            "({ get slow() { for (;;); } })",
            "{ throw { toJSON() { for (;;); } } }",
        ],
    );
}

#[test]
fn memory_limit_stops_allocation_and_huge_sparse_arrays() {
    let methods =
        ["sort()", "join('')", "reverse()", "copyWithin(0, 1)", "concat()", "slice()", "shift()", "fill(0)"];
    let sparse_bodies = methods.map(|method| format!("ignoreErrors(() => Array(1e9).{method})"));
    let mut bodies = vec![
        "ignoreErrors(() => new Uint8Array(1e9))",
        "ignoreErrors(() => 'a'.repeat(5e8))",
        "{ let list; for (;;) try { for (;;) list = [list, new Uint8Array(3000)] } catch {} }",
        "{ let list; for (;;) try { for (;;) list = { list } } catch {} }",
        "[].concat(1, Array(1e9))",
        "Array.prototype.reverse.call({ length: 1e15 })",
    ];
    bodies.extend(sparse_bodies.iter().map(String::as_str));
    check_limit(Duration::ZERO, "!memory_limit_exceeded", &bodies);
}

#[test]
fn stack_limit_stops_recursion() {
    check_limit(
        Duration::ZERO,
        "!stack_limit_exceeded",
        &[
            "recurse()",
            "ignoreErrors(recurse)",
            "{ Error.stackTraceLimit = 0; ignoreErrors(recurse) }",
            "(function retry() { try { retry() } catch { retry() } })()",
            "ignoreErrors(() => JSON.parse('['.repeat(1e6)))",
            "{ const row = { get id() { return ctx.db.insert(items, row) } }; return row }",
            "{ let items = [1].values(); for (let i = 0; i < 1e5; i++) items = items.drop(0); items.next() }",
            "{ let items = [1].values(); for (let i = 0; i < 1e5; i++) items = Iterator.concat(items); items.next() }",
            "{ let items = [1].values(); for (let i = 0; i < 1e5; i++) {
               items = Iterator.from(Object.setPrototypeOf(items, { next: items.next })); } items.next() }",
            // Each level holds the encoding of `text`, outside the interpreter's memory.
            "{ let depth = 0; const text = 'a'.repeat(7e6);
               const read = () => ++depth < 10 && ctx.db.get(items, { text, get id() { return read() } });
               ignoreErrors(read) }",
        ],
    );
}

#[test]
fn output_limits_cannot_be_caught() {
    check_limit(
        Duration::ZERO,
        "!limit_exceeded",
        &[
            "{ for (let id = 0; ; id++) ignoreErrors(() => ctx.db.insert(items, { id })) }",
            "{ for (;;) ignoreErrors(() => ctx.db.get(items, 1)) }",
            "'a'.repeat(9e6)",
            "{ let value = 'a'.repeat(1000); for (let i = 0; i < 60; i++) value = [value, value]; return value }",
        ],
    );
}

#[test]
fn work_within_the_limits_succeeds() {
    let cases = [
        ("(function count(n) { return n === 0 ? 0 : 1 + count(n - 1) })(500)", "500"),
        ("Array.from({ length: 3e5 }, (_, index) => -index).sort((a, b) => a - b)[0]", "-299999"),
        ("{ for (let i = 0; i < 300; i++) new Uint8Array(1e6) }", "null"),
        (
            "{ for (let id = 0; id < 1000; id++) ctx.db.insert(items, { id }); return ctx.db.scan(items).length }",
            "1000",
        ),
    ];
    crate::check_cases(DECLARATIONS, &cases);
}

#[test]
fn the_host_can_interrupt_a_call() {
    let mut fixture = deploy_cases(DECLARATIONS, &[("{ for (;;); }", "")]);
    fixture.host.is_interrupted.set(true);
    check_result(fixture.call("case0", "{}"), "!time_limit_exceeded", "interrupted");
}

#[test]
fn log_output_is_bounded() {
    let body = "{ console.error('a', 1n, { b: [2n] }, new Error('c')); for (let i = 0; i < 999; i++) console.log('x'.repeat(1e4)) }";
    let mut fixture = deploy_cases("", &[(body, "")]);
    fixture.call("case0", "{}").unwrap();
    let log = fixture.host.log.borrow();
    assert_eq!(log[0], r#"Error case0: a 1 {"b":["2n"]} Error: c"#);
    assert_eq!(log[100..], ["Warn case0: the call logged more than 100 lines; the rest are dropped"]);
    assert!(log.iter().all(|line| line.len() < 5000));
}
