//! A row that a handler returns at once, or drops, never becomes an object. The application must not be able to tell.

use crate::{check_cases, check_result, deploy_cases};

const TABLES: &str = r#"
export const items = table(
  { id: t.int(), size: t.float(), state: t.enum(["open", "done"]), owner: t.nullable(t.string()), big: t.bigint(),
    bytes: t.bytes(), isNew: t.bool(), data: t.json(), point: t.object({ x: t.float() }), list: t.array(t.float()),
    aNameThatIsLongerThanThirtyTwoBytes: t.string() },
  { primaryKey: "id" },
);
export const numbered = table({ id: t.int(), 2: t.int(), 1: t.int() }, { primaryKey: "id" });
export const notes = table({ id: t.int(), text: t.string() }, { primaryKey: "id" });
const sizes = [3, -0, 0.5, -40, 2 ** 53 - 1, 2 ** 53, 1e300];
const createItem = (id) => ({
  id, size: sizes[id], state: id % 2 ? "open" : "done", owner: id % 2 ? null : "é😀".repeat(id * 5), big: BigInt(id) << 60n,
  bytes: new Uint8Array(id), isNew: id > 2, data: id % 2 ? sizes[id] : { b: [sizes[id]], 7: null },
  point: { x: sizes[id] }, list: sizes.slice(id), aNameThatIsLongerThanThirtyTwoBytes: "",
});
"#;

#[test]
fn a_row_that_is_returned_at_once_has_the_same_bytes_as_its_object() {
    let calls = [
        "ctx.db.upsert(items, createItem(6))",
        "ctx.db.update(items, 1, { size: 7 })",
        "ctx.db.get(items, 0)",
        "ctx.db.get(items, 99)",
        "ctx.db.scan(items)",
        "ctx.db.scan(items, { from: 99 })",
        "ctx.db.upsert(numbered, { id: 1, 1: 1, 2: 2 })",
    ];
    let mut bodies = vec!["sizes.forEach((_, id) => { ctx.db.insert(items, createItem(id)) })".to_owned()];
    bodies.extend(calls.iter().flat_map(|call| [call.to_string(), format!("[{call}].at(0)")]));
    let cases: Vec<_> = bodies.iter().map(|body| (body.as_str(), "")).collect();
    let mut fixture = deploy_cases(TABLES, &cases);
    check_result(fixture.call("case0", "{}"), "null", "the inserts");
    for (index, call) in calls.iter().enumerate() {
        let [direct, through_object] =
            [1, 2].map(|offset| fixture.call(&format!("case{}", 2 * index + offset), "{}").unwrap());
        assert_eq!(direct, through_object, "{call}");
    }
}

#[test]
fn code_that_can_see_a_row_gets_it() {
    let row = r#"{"id":1,"text":"a"}"#;
    let declarations = format!("{TABLES} const read = (ctx) => ctx.db.get(notes, 1);");
    check_cases(
        &declarations,
        &[
            ("{ ctx.db.insert(notes, { id: 1, text: 'a' }); }", "null"),
            ("read(ctx)", row),
            ("read(ctx).text", r#""a""#),
            ("{ read(ctx); return 5; }", "5"),
            ("{ try { return read(ctx); } finally { return 5; } }", "5"),
            ("{ try { return read(ctx); } catch { return 5; } }", row),
            ("[1].map((id) => ctx.db.get(notes, id))[0]", row),
            ("Array.from([1], (id) => ctx.db.get(notes, id))", &format!("[{row}]")),
            ("({ get note() { return read(ctx); } })", &format!(r#"{{"note":{row}}}"#)),
            ("new (function () { return read(ctx); })()", row),
            ("(function* () { return read(ctx); })().next()", &format!(r#"{{"value":{row},"done":true}}"#)),
            ("new Proxy(() => 5, { get apply() { return read(ctx); } })()", "!procedure_failed: TypeError"),
            ("read.bind(null, ctx)()", row),
        ],
    );
}

#[test]
fn returned_rows_are_checked_like_any_result() {
    let declarations = format!(
        "{TABLES} export const typed = query({{ returns: t.int(), handler: (ctx) => ctx.db.get(notes, 0) }});"
    );
    let insert = "{ const start = ctx.db.count(notes); for (let id = start; id < start + 4; id++) ctx.db.insert(notes, { id, text: 'x'.repeat(900_000) }); }";
    let scan = "{ try { return ctx.db.scan(notes); } catch { return 5; } }";
    let mut fixture = deploy_cases(&declarations, &[(insert, ""), (scan, "")]);
    (0..3).for_each(|_| check_result(fixture.call("case0", "{}"), "null", insert));
    check_result(fixture.call("case1", "{}"), "!limit_exceeded: result is larger", scan);
    check_result(fixture.call("typed", "{}"), "!invalid_value: result", "a row for an integer");
}
