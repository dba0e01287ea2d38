//! What callers and admins learn from a failed call or deploy.

use std::time::Duration;

use curlew_types::limits::MAX_ERROR_MESSAGE_BYTES;
use curlew_types::{CallError, Payload, SystemCode};

use crate::check_cases;
use crate::fixture::Fixture;

#[test]
fn an_app_error_reaches_the_caller() {
    let mut fixture = Fixture::from_source(
        "class Taken extends AppError { constructor() { super('taken', 'é'.repeat(9000), { id: 7 }); this.name = 'Taken' } }
         export const fail = query({ handler() { throw new Taken() } });",
    );
    let data = Payload::from_json(r#"{"id":7}"#).ok();
    assert_eq!(
        fixture.call("fail", "{}"),
        Err(CallError::app("taken", "é".repeat(MAX_ERROR_MESSAGE_BYTES / 2), data))
    );
}

#[test]
fn only_admins_see_other_errors_and_their_line() {
    let mut fixture = Fixture::from_source(
        "
        interface Erased { field: number }
        function parse(text: string): Erased {
          throw new RangeError(`secret ${text}`);
        }
        export const items = table({ id: t.int() }, { primaryKey: 'id' });
        export const fail = query({ handler: () => [parse('value')] });
        export const insert = mutation({ handler: (ctx) => [ctx.db.insert(items, { id: 'secret' })] });
        export const spin = query({ handler() { for (;;); } });",
    );
    fixture.host.clock_step.set(Duration::from_millis(100));
    let cases: [(_, &[_]); _] = [
        ("fail", &["RangeError: secret value\n    at parse (app.ts:4:", "app.ts:7:"]),
        ("insert", &["secret", "app.ts:8:"]),
        ("spin", &["1000 ms"]),
    ];
    for (name, expected_parts) in cases {
        let error = fixture.call(name, "{}").unwrap_err();
        assert!(!error.message.contains("secret") && !error.message.contains("app.ts"), "{error:?}");
        assert!(
            expected_parts.iter().all(|part| error.admin_message.as_ref().unwrap().contains(part)),
            "{error:?}"
        );
    }
}

#[test]
fn any_thrown_value_fails_the_call() {
    check_cases(
        "",
        &[
            ("{ throw 'text' }", "!procedure_failed: text"),
            ("{ throw null }", "!procedure_failed: null"),
            ("{ throw { code: 'unavailable' } }", r#"!procedure_failed: {"code":"unavailable"}"#),
            (
                "{ throw { toJSON() { throw 1 } } }",
                "!procedure_failed: a value was thrown that cannot be converted",
            ),
            ("{ throw new AppError('', 'empty') }", "!procedure_failed: the code of an AppError"),
            ("{ throw new AppError(404, 'number') }", "!procedure_failed: AppError: number"),
            ("{ throw new AppError('bad', 'data', new Map()) }", "!invalid_value: the data of AppError"),
            ("Promise.resolve(1)", "!procedure_failed: case7 returned a promise"),
        ],
    );
}

#[test]
fn a_bad_top_level_refuses_the_deploy() {
    let cases = [
        ("\n\nthrow new Error('broken');", "broken", "app.ts:3:"),
        (
            "\nexport const a = query({ handler() {}, acess: 'public' });",
            r#"option "acess" of a query is unknown"#,
            "app.ts:2:",
        ),
        (
            "\nexport const a = query({ handler() {}, access: 'driver' });",
            "the access of a query",
            "app.ts:2:",
        ),
        (
            "\nexport const a = query({ args: { id: t.int }, handler() {} });",
            r#""id" in the args"#,
            "app.ts:2:",
        ),
        ("\nexport const a = table({ id: t.int() }, { primaryKey: 'key' });", "not a field", "app.ts:2:"),
        (
            "\nexport const a = table({ id: t.int() }, { primaryKey: 'id', publish: 'zone' });",
            "must be a function",
            "app.ts:2:",
        ),
        ("\nexport const a = task({ cron: 5, handler() {} });", "must be a string", "app.ts:2:"),
        ("\nexport const a = t.ref({}, { onDelete: 1 });", "onDelete of t.ref", "app.ts:2:"),
        ("\nexport const loadedAt = Date.now();", "only inside a call", "app.ts:2:"),
        ("\nexport const secret = crypto.randomUUID();", "only inside a call", "app.ts:2:"),
        ("\ntry { Date.now(); } catch {}", "only inside a call", "app.ts:2:"),
        (
            "\n(async () => { await 1; crypto.randomUUID(); })().catch(() => {});",
            "only inside a call",
            "app.ts:2:",
        ),
        (
            "enum A {\nB = 1,\n} namespace A {\nexport const c = 1; throw new Error('broken'); }",
            "broken",
            "app.ts:4:31",
        ),
        ("export const a = query({ handler() {} }); export const b = a;", "exported as a and b", ""),
        ("export const a = query({ args: { b: t.float().default(NaN) }, handler() {} });", "NaN", ""),
        (
            "export const a = query({ args: { b: t.json().default({ c: [5n] }) }, handler() {} });",
            "type bigint, expected json",
            "",
        ),
        (
            "export const a = query({ args: { b: t.nullable(t.string()).default(5n) }, handler() {} });",
            "type bigint, expected string",
            "",
        ),
        (
            "export const a = query({ args: { b: t.array(t.object({ c: t.bytes() })).default([{ c: 1234n }]) }, handler() {} });",
            "type bigint, expected bytes",
            "",
        ),
        (
            "export const a = query({ args: { b: t.json().default(new Uint8Array(1)) }, handler() {} });",
            "type bytes, expected json",
            "",
        ),
        ("\nPromise.reject(new Error('broken'));", "broken", "app.ts:2:"),
        (
            "Promise.reject(new Error('handled')).catch(() => {});\n(async () => { await 1; throw new Error('broken'); })();",
            "broken",
            "app.ts:2:",
        ),
        ("for (;;);", "limit of 1000 ms", ""),
        ("(function recurse() { recurse() })();", "bytes of stack", "app.ts:1:"),
    ];
    let mut fixture = Fixture::create_empty();
    fixture.host.clock_step.set(Duration::from_millis(10));
    for (source, expected_message, expected_location) in cases {
        let error = fixture.deploy_source(source).unwrap_err();
        assert_eq!(error.system_code(), Some(SystemCode::InvalidDeploy), "{error}");
        assert!(
            error.message.contains(expected_message) && error.message.contains(expected_location),
            "{error}"
        );
    }
}

#[test]
fn code_that_is_not_a_current_bundle_is_refused() {
    let cases = [
        ("", "not an application bundle"),
        ("(", "SyntaxError"),
        ("curlewRegisterApplication({ formatVersion: 2 })", "bundle format version 2 is not supported"),
        (
            "curlewRegisterApplication({ formatVersion: 1, describe: () => ({ tables: 1 }) })",
            "expected a sequence",
        ),
    ];
    let mut fixture = Fixture::create_empty();
    for (code, expected_message) in cases {
        let error = fixture.interpreter.describe_bundle(code, "not a source map").unwrap_err();
        assert_eq!(error.system_code(), Some(SystemCode::InvalidDeploy), "{error}");
        assert!(error.message.contains(expected_message), "{error}");
    }
}

#[test]
fn a_call_that_leaves_asynchronous_work_behind_fails() {
    check_cases(
        "let isReady = false; Promise.resolve().then(() => { isReady = true; });",
        &[
            ("[1].forEach(async () => { await 0; })", "!procedure_failed: case0 left a promise"),
            (
                "[1].forEach(async () => { throw new AppError('no', 'no'); })",
                "!procedure_failed: case1 left a promise",
            ),
            ("[1].forEach(async () => {})", "null"),
            ("isReady", "true"),
        ],
    );
    let endless_chain = "const run = () => { Promise.resolve().then(run); }; run();";
    let mut fixture = Fixture::create_empty();
    fixture.host.clock_step.set(std::time::Duration::from_millis(50));
    assert!(fixture.deploy_source(endless_chain).unwrap_err().message.contains("limit of 1000 ms"));
}

#[test]
fn publish_rejects_the_call_even_if_it_catches_the_error_for_reading_the_time() {
    let declarations = "export const day = room({ key: t.string() });
        function findDay({ id }) { try { return String(id === 1 ? 0 : Date.now()); } catch { return 'invalid'; } }
        export const jobs = table({ id: t.int() }, { primaryKey: 'id', publish: (row) => publishTo(day, findDay(row)) });";
    crate::check_cases(
        declarations,
        &[
            (
                "ctx.db.insert(jobs, { id: 2 }).id",
                "!procedure_failed: the time, crypto and ctx are available only inside",
            ),
            ("ctx.db.insert(jobs, { id: 1 }).id", "1"),
            ("ctx.db.count(jobs)", "1"),
        ],
    );
}
