//! The calls and bundles that compiled code leaves to QuickJS.

use curlew_script::RunCounts;

use super::generator::compare_call;
use super::list_obstacles;
use crate::fixture::Fixture;
use crate::{check_result, deploy_cases, run_cases};

fn count_runs(fixture: &Fixture) -> RunCounts {
    fixture.interpreter.get_compiler().count_runs()
}

const BAILING_SOURCE: &str = r#"
export const notes = table({ id: t.serial(), text: t.string() }, { primaryKey: "id" });
export const feed = room({ key: null, events: { added: t.int() } });
const shared = { count: 0 };
const increment = (object) => ++object.count;
export const add = mutation({
  args: { bailsOut: t.bool() },
  handler(ctx, { bailsOut }) {
    const { id, text } = ctx.db.insert(notes, { text: crypto.randomUUID() });
    ctx.emit(feed, null, "added", id);
    console.log("added", id);
    return [id, text, increment(bailsOut ? shared : { count: 0 }), ctx.db.count(notes)];
  },
});
"#;

#[test]
fn a_bail_out_undoes_the_writes_events_log_lines_and_random_numbers() {
    let [compiled, bailed_out] = [false, true].map(|bails_out| {
        let mut fixture = Fixture::from_source(BAILING_SOURCE);
        let results =
            [(); 2].map(|()| fixture.call("add", &format!(r#"{{"bailsOut":{bails_out}}}"#)).unwrap());
        let expected_counts = if bails_out { (0, 2) } else { (2, 0) };
        assert_eq!((count_runs(&fixture).compiled, count_runs(&fixture).bailed_out), expected_counts);
        assert_eq!(*fixture.host.log.borrow(), ["Info add: added 1", "Info add: added 2"]);
        assert_eq!(fixture.events.iter().filter(|event| &*event.name == "added").count(), 2);
        (results, fixture.overlay.base().compute_hash())
    });
    assert_eq!(compiled, bailed_out);
}

#[test]
fn a_handler_that_often_bails_out_stays_in_quickjs_until_it_stops_doing_so() {
    let mut fixture = Fixture::from_source(BAILING_SOURCE);
    (0..100).for_each(|_| drop(fixture.call("add", r#"{"bailsOut":true}"#).unwrap()));
    assert_eq!(count_runs(&fixture), RunCounts { compiled: 0, bailed_out: 8, quickjs: 92 });
    (0..1000).for_each(|_| drop(fixture.call("add", r#"{"bailsOut":false}"#).unwrap()));
    assert_eq!(count_runs(&fixture), RunCounts { compiled: 68, bailed_out: 8, quickjs: 1024 });
    fixture.interpreter.get_compiler().disable();
    fixture.call("add", r#"{"bailsOut":false}"#).unwrap();
    assert_eq!(count_runs(&fixture).quickjs, 1025);
}

#[test]
fn a_panic_in_compiled_code_selects_quickjs() {
    let mut fixture = Fixture::from_source(BAILING_SOURCE);
    let log = fixture.host.log.clone();
    // The host panics when the handler logs, after its writes.
    let borrowed_log = log.borrow();
    assert!(fixture.call("add", r#"{"bailsOut":false}"#).unwrap().to_json().unwrap().ends_with(",1,1]"));
    drop(borrowed_log);
    fixture.call("add", r#"{"bailsOut":false}"#).unwrap();
    assert_eq!(count_runs(&fixture), RunCounts { compiled: 0, bailed_out: 1, quickjs: 1 });
}

#[test]
fn an_obstacle_has_its_file_line_and_reason() {
    let mut fixture = Fixture::from_source(
        r#"const cache = new Map(), totals = { count: 0 };
const wrap = (object) => new Proxy(object, {});
export const a = query({ handler: () => wrap({ x: 1 }).x });
export const b = query({ handler: () => cache.set(1, 2).size });
export const c = query({ handler: () => (totals.count = 1) });
export const d = query({ handler: (ctx) => ctx.now.toExponential() });
export const e = query({ handler: () => new URL("http://a/b").pathname });
export const f = query({ handler: () => cache.size + totals.count });
export const g = query({ handler: (ctx) => ctx.env.NAME });
export const h = query({ handler: ({ crypto }) => crypto.hash("sha256", "") });"#,
    );
    let expected_obstacles = [
        ("a: app.ts:2:", "the builtin `new Proxy`"),
        ("b: app.ts:4:", "a write to an object that the top level created"),
        ("c: app.ts:5:", "a write to an object that the top level created"),
        ("d: app.ts:6:", "the builtin method `toExponential`"),
        ("e: app.ts:7:", "the builtin `updateUrl`"),
        ("g: app.ts:9:", "`ctx.env`"),
        ("h: app.ts:10:", "`ctx.crypto`"),
    ];
    let obstacles = list_obstacles(&mut fixture);
    assert_eq!(obstacles.len(), expected_obstacles.len(), "{obstacles:?}");
    for (obstacle, (location, reason)) in obstacles.iter().zip(expected_obstacles) {
        assert!(obstacle.starts_with(location) && obstacle.ends_with(reason), "{obstacle}");
    }
    "abcdef".chars().for_each(|name| drop(fixture.call(&name.to_string(), "{}").unwrap()));
    assert_eq!(count_runs(&fixture), RunCounts { compiled: 1, bailed_out: 0, quickjs: 5 });
}

#[test]
fn a_top_level_that_changes_a_builtin_gets_its_own_behavior() {
    for (top_level, body, expected) in [
        ("Math.floor = Math.ceil;", "Math.floor(ctx.auth.roles.length + 0.5)", "2"),
        ("Array.prototype.findLast = () => 7;", "[1].findLast(String)", "7"),
        ("globalThis.Number = String;", "Number(ctx.auth.roles.length)", r#""1""#),
        (
            "Array.prototype[Symbol.iterator] = function* () { yield* Array.prototype.values.call(this.length === 3 ? [9] : this); };",
            "[...[1, 2, 3].slice()]",
            "[9]",
        ),
        ("Array.prototype[5] = 1;", "[].concat()[5]", "1"),
        ("Object.prototype[5] = 1;", "[[].concat()[5], String()[5]]", "[1,1]"),
        (
            "Object.defineProperty(Object.prototype, 'x', { set(value) { this.y = value; } });",
            "Object.assign({}, { x: 1 })",
            r#"{"y":1}"#,
        ),
        (
            "let count = 0; Iterator.prototype.return = () => ({ count: ++count });",
            "{ for (const _ of [1]) break; return count > 0; }",
            "true",
        ),
        ("Set.prototype.add = () => {};", "new Set([1]).size", "0"),
        ("RegExp.prototype.exec = () => null;", "/a/.test('a')", "false"),
        ("Object.prototype[Symbol.search] = () => 7;", "'a'.search({})", "7"),
        (
            "let count = 0; Object.defineProperty(Array, Symbol.species, { get: () => void count++ });",
            "{ const before = count; [1].slice(); return count === before; }",
            "false",
        ),
        (
            "Object.defineProperty(Array.prototype, Symbol.isConcatSpreadable, { value: false });",
            "[1].concat(2)",
            "[[1],2]",
        ),
        ("const list = Object.assign([1], { [Symbol.iterator]: () => [2].values() });", "[...list]", "[2]"),
        ("class Anything { static [Symbol.hasInstance] = () => true; }", "1 instanceof Anything", "true"),
        (
            "function* count() { yield 1; } count.prototype.next = () => ({ done: true });",
            "[...count()]",
            "[]",
        ),
    ] {
        let mut fixture = deploy_cases(top_level, &[(body, expected)]);
        compare_call(&mut fixture, "case0", "{}").unwrap();
        check_result(fixture.call("case0", "{}"), expected, top_level);
    }
}

#[test]
fn a_byte_order_mark_and_the_length_of_the_array_prototype_are_as_in_quickjs() {
    crate::check_cases(
        "",
        &[
            ("JSON.parse('\\ufeff' + ctx.auth.roles.length)", "!procedure_failed: SyntaxError"),
            ("[Array.prototype.length, Object.getPrototypeOf([]).length]", "[0,0]"),
        ],
    );
}

#[test]
fn splitting_and_replacing_text_that_is_not_ascii_take_linear_work() {
    let cases = [
        ("TEXT.split('\\n').at(-2)", r#""ö😀""#),
        ("TEXT.split(/(\\n)/).length", "10001"),
        ("TEXT.replace(/(ö)(😀)/g, '$2$1').slice(-4)", r#""😀ö\n""#),
    ];
    let mut fixture = deploy_cases("const TEXT = 'ö😀\\n'.repeat(5000);", &cases);
    run_cases(&mut fixture, &cases);
    // Quadratic work would spend the budget, and bail out.
    assert_eq!(count_runs(&fixture).compiled, cases.len() as u64);
}

#[test]
fn a_split_and_a_cron_search_notice_the_deadline() {
    let cases = [
        ("'a,'.repeat(5000).split(',').length", ""),
        ("{ for (const key of 'abcde') ctx.tasks.schedule(tick, {}, { key, cron: '0 0 * 2 MON#5' }); }", ""),
    ];
    let mut fixture = deploy_cases("export const tick = task({ handler() {} });", &cases);
    fixture.host.clock_step.set(std::time::Duration::from_millis(600));
    for name in ["case0", "case1"] {
        drop(fixture.call(name, "{}"));
    }
    assert_eq!(count_runs(&fixture).compiled, 0);
}

#[test]
fn a_spent_budget_bails_out() {
    let cases = [
        ("{ const count = (depth) => depth && 1 + count(depth - 1); return count(500); }", "500"),
        (
            "{ let list = []; for (let index = 0; index < 400; index++) list = [list]; return JSON.stringify(list).length; }",
            "802",
        ),
        (
            "{ let values = [1].values(); for (let index = 0; index < 200; index++) values = values.map(Number); return [...values]; }",
            "[1]",
        ),
        (
            "{ let total = 0; for (let index = 0; index < 4e6; index++) total += index & 1; return total; }",
            "2000000",
        ),
        ("'x'.repeat(9e6).length", "9000000"),
        ("new Array(3e6).fill(0).length", "3000000"),
        ("Array.from({ length: 3e5 }, () => ({})).length", "300000"),
    ];
    let mut fixture = deploy_cases("", &cases);
    run_cases(&mut fixture, &cases);
    assert_eq!(count_runs(&fixture).bailed_out, cases.len() as u64);
}

#[test]
fn a_large_or_deep_top_level_loads_and_gives_the_right_results() {
    for (top_level, body, expected) in [
        (
            "let list = null; for (let index = 0; index < 2e5; index++) list = { list };",
            "{ let count = 0; for (let node = list; node; node = node.list) count++; return count; }",
            "200000",
        ),
        (
            "const squares = Array.from({ length: 1e5 }, (_, index) => index * index);",
            "squares[300]",
            "90000",
        ),
        (
            "const readers = Array.from({ length: 3e4 }, (_, index) => () => [index].map((value) => value + index));",
            "readers[29999]()",
            "[59998]",
        ),
        (
            "let object = { x: 1 }; for (let index = 0; index < 2e4; index++) object = Object.create(object);",
            "object.x",
            "1",
        ),
        ("const texts = new Array(3e4).fill('é'.repeat(3e4));", "texts[29999].length", "30000"),
    ] {
        let cases = [(body, expected), ("ctx.auth.subject", r#""ann""#)];
        run_cases(&mut deploy_cases(top_level, &cases), &cases);
    }
}
