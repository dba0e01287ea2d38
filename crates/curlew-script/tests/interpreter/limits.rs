//! A call that passes a limit fails alone, whatever it catches.

use std::time::Duration;

use curlew_script::CallContext;
use curlew_types::Payload;

use crate::{check_result, deploy_cases};

const DECLARATIONS: &str = r#"
export const items = table({ id: t.int() }, { primaryKey: "id" });
let callCount = 0;
export const countCalls = query({ handler: () => ++callCount });
function recurse() { return recurse() + 1 }
function ignoreErrors(run) { try { run() } catch {} }
function expire() { console.log('expire') }
function hang() { expire(); Array.prototype.reverse.call({ length: 1e15 }) }
function createPrototypeChain() {
  let object = {};
  for (let index = 0; index < 3e5; index++) object = Object.create(object);
  return object;
}
function createWeakChain() {
  const map = new WeakMap();
  let head = Symbol();
  for (let index = 0; index < 3e5; index++) { const key = Symbol(); map.set(key, head); head = key }
  return { map, head };
}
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
            "{ let number = 3n; for (;;) number = (number * number) % (1n << 200000n) }",
            "({ get slow() { for (;;); } })",
            "{ throw { toJSON() { for (;;); } } }",
        ],
    );
}

/// Each of these would run for minutes or more between two of the engine's polls for an interrupt.
#[test]
fn time_limit_stops_code_that_the_engine_cannot_interrupt() {
    let methods = ["sort()", "join('')", "reverse()", "copyWithin(0, 1)", "concat()", "slice()", "shift()"];
    let sparse_bodies =
        methods.map(|method| format!("{{ expire(); for (;;) ignoreErrors(() => Array(4e9).{method}) }}"));
    let mut bodies = vec![
        "{ const object = createPrototypeChain(); expire(); for (;;) object.missing }",
        "{ const object = createPrototypeChain(); object.length = 1e9; expire(); [].indexOf.call(object, 1) }",
        "{ const texts = ['a', 'b'].map((last) => last.padStart(1e7));
           const list = Array.from({ length: 1e5 }, (_, index) => texts[index % 2]); expire(); list.sort() }",
        "{ const text = 'a' + '\\u0301'.repeat(1e6) + '\\u0316'.repeat(1e6); expire(); text.normalize() }",
        "{ const [left, right] = ['a', 'b'].map((last) => last.padStart(3e7)); expire(); while (left < right); }",
        "{ const text = 'a'.repeat(2e6), sought = 'a'.repeat(1e6) + 'b'; expire(); text.indexOf(sought) }",
        "{ const list = [Array(4e9)]; expire(); list.flat() }",
        "{ expire(); for (;;) ignoreErrors(() => [].concat(1, Array(4e9))) }",
        "hang()",
        // These are inside a function of `ctx`, the conversion of the result, and that of an error.
        "ctx.db.insert(items, { get id() { return ignoreErrors(() => ctx.db.get(items, { get id() { hang() } })) } })",
        "({ get slow() { hang() } })",
        "{ throw { get stack() { hang() } } }",
    ];
    bodies.extend(sparse_bodies.iter().map(String::as_str));
    check_limit(Duration::ZERO, "!time_limit_exceeded", &bodies);
}

#[test]
fn stack_limit_stops_recursion_that_the_engine_does_not_check() {
    check_limit(
        Duration::ZERO,
        "!stack_limit_exceeded",
        &[
            "{ const chain = createWeakChain(); chain.head = null }",
            "ignoreErrors(() => { const chain = createWeakChain(); chain.head = null })",
            // The cycle collector, a function of `ctx` and the release of the result free the chain.
            "{ let chain = createWeakChain(); const { map } = chain; chain.self = chain; chain = null;
               for (const list = [map]; ; ) list.push({}) }",
            "{ const chain = createWeakChain(); ctx.db.insert(items, { get id() { chain.head = null; return 1 } }) }",
            "{ const { map, head } = createWeakChain(); globalThis.map = map;
               return Object.defineProperty({}, 'head', { value: head }) }",
        ],
    );
}

#[test]
fn an_abandoned_call_keeps_none_of_its_writes() {
    let cases = [
        (
            "{ ctx.db.insert(items, { id: 1 }); const chain = createWeakChain(); chain.head = null }",
            "!stack_limit",
        ),
        ("ctx.db.scan(items)", "[]"),
    ];
    crate::check_cases(DECLARATIONS, &cases);
}

#[test]
fn the_top_level_runs_again_after_a_crash_but_not_after_a_timeout() {
    let cases = [
        ("hang()", "!time_limit"),
        ("{ const chain = createWeakChain(); chain.head = null }", "!stack_limit"),
    ];
    let mut fixture = deploy_cases(&format!("{DECLARATIONS} console.log('loaded');"), &cases);
    for (index, expected_load_count) in [(0, 0), (0, 0), (1, 1)] {
        check_result(fixture.call("countCalls", "{}"), "1", "before");
        fixture.host.log.borrow_mut().clear();
        check_result(fixture.call(&format!("case{index}"), "{}"), cases[index].1, cases[index].0);
        check_result(fixture.call("countCalls", "{}"), "1", "after");
        let load_count = fixture.host.log.borrow().iter().filter(|line| line.ends_with("loaded")).count();
        assert_eq!(load_count, expected_load_count, "{}", cases[index].0);
    }
}

#[test]
fn a_top_level_that_crashes_or_hangs_is_refused() {
    let cases = [
        ("const chain = createWeakChain(); chain.head = null;", "bytes of stack"),
        (
            "{ const chain = createWeakChain(); globalThis.map = chain.map; chain.self = chain }",
            "bytes of stack",
        ),
        ("hang();", "limit of 1000 ms"),
    ];
    let mut fixture = deploy_cases(DECLARATIONS, &[]);
    for (statements, expected) in cases {
        let error = fixture.deploy_source(&format!("{DECLARATIONS}{statements}")).unwrap_err();
        assert!(
            &*error.code == "invalid_deploy" && error.message.contains(expected),
            "{statements}: {error}"
        );
        check_result(fixture.call("countCalls", "{}"), "1", statements);
    }
}

#[test]
fn the_limits_do_not_depend_on_the_stack_of_the_thread() {
    let cases =
        [("recurse()", "!stack_limit_exceeded"), ("(function f(n) { return n && f(n - 1) })(500)", "0")];
    let run_cases = move || crate::check_cases(DECLARATIONS, &cases);
    std::thread::Builder::new().stack_size(512 << 10).spawn(run_cases).unwrap().join().unwrap();
}

#[test]
fn memory_limit_stops_allocation() {
    let bodies = [
        "ignoreErrors(() => new Uint8Array(1e9))",
        "ignoreErrors(() => 'a'.repeat(5e8))",
        "{ let list; for (;;) try { for (;;) list = [list, new Uint8Array(3000)] } catch {} }",
        "{ let list; for (;;) try { for (;;) list = { list } } catch {} }",
        "ignoreErrors(() => Array(1e9).fill(0))",
        "{ ignoreErrors(() => new Uint8Array(1e9)); hang() }",
    ];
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
fn calls_with_a_shared_limit_stop_together() {
    let mut fixture = deploy_cases(DECLARATIONS, &[("{ console.log('start'); for (;;); }", "")]);
    fixture.host.clock_step.set(Duration::from_millis(100));
    let version = fixture.overlay.base().clone();
    let procedure = version.catalog().get_procedure("case0").unwrap();
    let context = CallContext { auth: &fixture.auth, random_seed: [0; 32] };
    let result = fixture.interpreter.run_with_shared_limit(|interpreter| {
        for _ in 0..100 {
            let result =
                interpreter.run_procedure(&mut version.begin(0), procedure, &Payload::EMPTY_OBJECT, &context);
            check_result(result, "!time_limit_exceeded", "one call");
        }
        Payload::NULL
    });
    check_result(result, "!time_limit_exceeded", "all calls");
    assert!((1..=2).contains(&fixture.host.log.borrow().len()));
    check_result(fixture.call("countCalls", "{}"), "1", "a later call");
}

#[test]
fn loading_the_bundle_does_not_count_against_a_request() {
    /// Its clock advances by 2 s when the top level logs.
    struct SlowHost(std::cell::Cell<Duration>);
    impl curlew_script::Host for SlowHost {
        fn read_clock(&self) -> Duration {
            self.0.get()
        }

        fn write_log(&self, _level: curlew_script::LogLevel, _source: &str, _message: &str) {
            self.0.set(self.0.get() + Duration::from_secs(2));
        }
    }
    let fixture = deploy_cases("console.log('loaded');", &[("1", "")]);
    let (version, context) =
        (fixture.overlay.base(), CallContext { auth: &fixture.auth, random_seed: [0; 32] });
    let procedure = version.catalog().get_procedure("case0").unwrap();
    let result =
        curlew_script::Interpreter::new(SlowHost(Default::default())).run_with_shared_limit(|interpreter| {
            interpreter.run_procedure(&mut version.begin(0), procedure, &Payload::EMPTY_OBJECT, &context)
        });
    check_result(result.flatten(), "1", "the first request");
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
