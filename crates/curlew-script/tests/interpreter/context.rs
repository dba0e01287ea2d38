//! `ctx`: the database, events, tasks, the caller and access functions.

use curlew_script::CallContext;
use curlew_state::{Batch, BatchId, Effect};
use curlew_types::{ADMIN_ROLE, ClusterVersion, ErrorOutcome, Payload};

use crate::fixture::Fixture;
use crate::{check_cases, check_result};

const SCHEMA: &str = r#"
export const jobs = table(
  { id: t.serial(), zone: t.int(), state: t.enum(["open", "done"]).default("open"), code: t.nullable(t.string()) },
  { primaryKey: "id", indexes: { byZone: { fields: ["zone"] }, byCode: { fields: ["code"], unique: true } } },
);
export const pairs = table({ a: t.string(), b: t.bigint() }, { primaryKey: ["a", "b"] });
export const zone = room({ events: { moved: t.object({ id: t.int() }) } });
export const everyone = room({ name: "all", key: null, events: { hello: t.string() } });
export const remind = task({
  args: { id: t.int() },
  handler(ctx, { id }) {
    console.log(id, ctx.task, ctx.auth.subject);
    ctx.db.insert(jobs, { zone: id });
  },
});
const hidden = table({ id: t.int() }, { primaryKey: "id" });
const listIds = (rows) => rows.map((row) => row.id);
"#;

#[test]
fn reads_and_writes_rows() {
    check_cases(
        SCHEMA,
        &[
            (
                "ctx.db.insert(jobs, { zone: 7, code: undefined })",
                r#"{"id":1,"zone":7,"state":"open","code":null}"#,
            ),
            ("[8, 7, 9].map((zone) => ctx.db.insert(jobs, { zone }).id)", "[2,3,4]"),
            ("ctx.db.update(jobs, 2, { code: 'x' })", r#"{"id":2,"zone":8,"state":"open","code":"x"}"#),
            ("ctx.db.upsert(jobs, { id: 4, zone: 9, state: 'done' }).state", r#""done""#),
            (
                "{ ctx.db.get(jobs, 1).zone = 0; return [ctx.db.get(jobs, 1).zone, ctx.db.get(jobs, 99)] }",
                "[7,null]",
            ),
            ("Object.getPrototypeOf(ctx.db.get(jobs, 1)) === Object.prototype", "true"),
            ("listIds(ctx.db.scan(jobs))", "[1,2,3,4]"),
            ("listIds(ctx.db.scan(jobs, { index: 'byZone', prefix: [7], after: null }))", "[1,3]"),
            (
                "listIds(ctx.db.scan(jobs, { index: 'byZone', from: 7, to: 9, order: 'desc', limit: 2 }))",
                "[2,3]",
            ),
            ("listIds(ctx.db.scan(jobs, { index: 'byZone', after: ctx.db.get(jobs, 3) }))", "[2,4]"),
            ("[ctx.db.count(jobs), ctx.db.count(jobs, { index: 'byZone', from: 8 })]", "[4,2]"),
            ("[ctx.db.delete(jobs, 4), ctx.db.delete(jobs, 4), ctx.db.count(jobs)]", "[true,false,3]"),
            (
                "{ ctx.db.insert(pairs, { a: 'k', b: 2n ** 62n }); return ctx.db.get(pairs, ['k', 2n ** 62n]).b === 2n ** 62n }",
                "true",
            ),
            ("ctx.db.insert(jobs, { get zone() { return ctx.db.get(jobs, 2).zone } }).zone", "8"),
            ("{ ctx.db.delete(jobs, 1); throw new AppError('no', 'undone') }", "!no: undone"),
            ("ctx.db.get(jobs, 1).id", "1"),
        ],
    );
}

#[test]
fn refused_operations_keep_their_code_and_can_be_caught() {
    check_cases(
        SCHEMA,
        &[
            ("ctx.db.insert(jobs, { zone: 1, code: 'x' }).id", "1"),
            ("ctx.db.insert(jobs, { zone: 1, code: 'x' })", "!duplicate_key"),
            (
                "{ try { ctx.db.insert(jobs, { id: 1, zone: 1 }) } catch (error) { return [error instanceof Error, error.code] } }",
                r#"[true,"duplicate_key"]"#,
            ),
            (
                "{ try { ctx.db.update(jobs, 5, {}) } catch (error) { error.code = 'unavailable'; throw error } }",
                "!row_not_found",
            ),
            ("ctx.db.insert(jobs, { zone: 1.5 })", "!invalid_value: jobs.zone"),
            ("ctx.db.insert(jobs, { zone: 2 ** 53 })", "!invalid_value: jobs.zone"),
            ("ctx.db.get(jobs)", "!invalid_value: key: undefined"),
            (
                "ctx.db.get(hidden, 1)",
                "!invalid_value: the first argument must be a table that app.ts exports",
            ),
            ("ctx.db.get(zone, 1)", "!invalid_value: the first argument must be a table"),
            ("ctx.db.scan(jobs, { limt: 1 })", "!invalid_value: the option limt is unknown"),
            ("ctx.db.scan(jobs, { limit: -1 })", "!invalid_value: the option limit must not be negative"),
            ("ctx.db.scan(jobs, { order: 'up' })", "!invalid_value: the option order"),
            ("ctx.db.scan(jobs, 'byZone')", "!invalid_value: options must be an object"),
            ("ctx.emit(zone, 1, 'moved', { id: 'x' })", "!invalid_value"),
            ("ctx.emit(zone, 1, 5, {})", "!invalid_value: eventName must be a string"),
            (
                "ctx.tasks.schedule(remind, { id: 1 }, { delayMs: 0.5 })",
                "!invalid_value: the option delayMs must be an integer",
            ),
            (
                "ctx.tasks.schedule(remind, { id: 1 }, { cron: 5 })",
                "!invalid_value: the option cron must be a string",
            ),
            ("ctx.revoke('')", "!invalid_value: the subject must have 1 to"),
        ],
    );
}

#[test]
fn schedules_and_runs_tasks() {
    let cases = [
        ("ctx.tasks.schedule(remind, { id: 5 }, { key: 'a', delayMs: 10 })", "null"),
        ("ctx.tasks.schedule(remind, { id: 6 }, { key: 'b', everyMs: 5 })", "null"),
        (
            "ctx.tasks.get('b')",
            r#"{"key":"b","name":"remind","args":{"id":6},"dueMs":1700000000005,"everyMs":5,"cron":null,"timeZone":null,"attempt":1,"failed":false}"#,
        ),
        (
            "[ctx.tasks.cancel('b'), ctx.tasks.cancel('b'), ctx.tasks.get('b'), ctx.task === undefined]",
            "[true,false,null,true]",
        ),
    ];
    let mut fixture = crate::deploy_cases(SCHEMA, &cases);
    crate::run_cases(&mut fixture, &cases);

    let time_ms = fixture.time_ms + 10;
    let task = fixture.overlay.get_due_task(time_ms).unwrap();
    let mut transaction = fixture.overlay.begin_task(time_ms, &task);
    let result = fixture.interpreter.run_task(&mut transaction, &task, [1; 32]);
    assert_eq!(result, Ok(Payload::NULL));
    transaction.commit_task(result);
    assert_eq!(
        *fixture.host.log.borrow(),
        [r#"Info remind: 5 {"key":"a","dueMs":1700000000010,"attempt":1} null"#]
    );
    let batch = fixture.overlay.take_batch(BatchId::default()).unwrap();
    let records = Batch::decode(&batch.bytes).unwrap().records;
    assert!(records[0].effects.iter().any(|effect| matches!(effect, Effect::WriteRow { .. })));
}

#[test]
fn emits_events_to_room_addresses() {
    let handler = "{ ctx.emit(zone, 42, 'moved', { id: 1 }); ctx.emit(everyone, null, 'hello', 'hi') }";
    let mut fixture = Fixture::from_source(&format!(
        "{SCHEMA} export const announce = task({{ handler(ctx) {handler} }});
        export const start = mutation({{ handler: (ctx) => ctx.tasks.schedule(announce) }});"
    ));
    fixture.call("start", "{}").unwrap();
    let task = fixture.overlay.get_due_task(fixture.time_ms).unwrap();
    let mut transaction = fixture.overlay.begin_task(fixture.time_ms, &task);
    let result = fixture.interpreter.run_task(&mut transaction, &task, [1; 32]);
    transaction.commit_task(result);

    let batch = fixture.overlay.take_batch(BatchId::default()).unwrap();
    let format_event = |effect: &Effect<'_>| match effect {
        Effect::Emit { room, name, data } => {
            Some(format!("{room} {name} {}", Payload::copy_from_slice(data).to_json().unwrap()))
        }
        _ => None,
    };
    let events: Vec<_> =
        Batch::decode(&batch.bytes).unwrap().records[0].effects.iter().filter_map(format_event).collect();
    assert_eq!(events, [r#"zone:42 moved {"id":1}"#, r#"all hello "hi""#]);
}

#[test]
fn exposes_the_caller() {
    let mut fixture = Fixture::from_source("export const whoAmI = query({ handler: ({ auth }) => auth });");
    fixture.auth.claims = Payload::from_json(r#"{"city":3}"#).unwrap();
    check_result(
        fixture.call("whoAmI", "{}"),
        r#"{"subject":"ann","roles":["driver"],"claims":{"city":3}}"#,
        "ann",
    );
    fixture.auth = curlew_types::Auth::ANONYMOUS;
    check_result(fixture.call("whoAmI", "{}"), r#"{"subject":null,"roles":[],"claims":{}}"#, "anonymous");
}

#[test]
fn access_functions_only_read_and_only_true_allows() {
    let mut fixture = Fixture::from_source(&format!(
        r#"{SCHEMA}
        const verdicts = {{
          allow: (ctx) => ctx.db.count(jobs) === 0,
          truthy: () => 1,
          promise: async () => true,
          write: (ctx) => ctx.db.insert(jobs, {{ zone: 1 }}) !== null,
          throws: () => {{ throw new AppError("suspended", "no") }},
          tamper: (ctx, args) => {{ args.rule = "changed"; return true }},
        }};
        export const guarded = mutation({{
          args: {{ rule: t.string() }},
          access: (ctx, args) => verdicts[args.rule](ctx, args),
          handler: (ctx, {{ rule }}) => rule,
        }});
        export const sneaky = query({{ handler: (ctx) => ctx.emit(everyone, null, "hello", "hi") }});"#
    ));
    let cases = [
        ("allow", r#""allow""#),
        ("truthy", "!access_denied"),
        ("promise", "!procedure_failed: guarded returned a promise"),
        ("write", "!procedure_failed: a query or an access function cannot write"),
        ("throws", "!suspended"),
        ("tamper", r#""tamper""#),
    ];
    for (rule, expected) in cases {
        check_result(fixture.call("guarded", &format!(r#"{{"rule":"{rule}"}}"#)), expected, rule);
    }
    check_result(fixture.call("sneaky", "{}"), "!procedure_failed: a query or an access function", "query");
    fixture.auth.roles = vec![ADMIN_ROLE.into()];
    check_result(fixture.call("guarded", r#"{"rule":"throws"}"#), r#""throws""#, "admin");
}

#[test]
fn an_access_function_that_throws_refuses_its_call_without_a_record() {
    let source = r#"
        export const users = table({ id: t.string(), isActive: t.bool() }, { primaryKey: "id" });
        const suspend = () => { throw new AppError("suspended", "the user is suspended") };
        export const denies = mutation({ access: () => false, handler() {} });
        export const throws = mutation({ access: () => { throw new Error("no such user") }, handler() {} });
        export const readsNull = mutation({ access: (ctx) => ctx.db.get(users, "eve").isActive, handler() {} });
        export const readsInvalidKey = mutation({ access: (ctx) => ctx.db.get(users, 7) !== null, handler() {} });
        export const suspends = mutation({ access: suspend, handler() {} });
        export const hasRateLimit = mutation({ access: suspend, rateLimit: { count: 9, windowMs: 60000 }, handler() {} });
        export const failsInHandler = mutation({ access: () => true, handler: suspend });
        export const isQuery = query({ access: suspend, handler() {} });"#;
    let cases = [
        ("denies", "access_denied", ErrorOutcome::NotExecuted),
        ("throws", "procedure_failed", ErrorOutcome::NotExecuted),
        ("readsNull", "procedure_failed", ErrorOutcome::NotExecuted),
        ("readsInvalidKey", "invalid_value", ErrorOutcome::NotExecuted),
        ("suspends", "suspended", ErrorOutcome::NotExecuted),
        ("hasRateLimit", "suspended", ErrorOutcome::Rejected),
        ("failsInHandler", "suspended", ErrorOutcome::Rejected),
        ("isQuery", "suspended", ErrorOutcome::Rejected),
    ];
    for mut fixture in [Fixture::from_source(source), Fixture::from_source(source).disable_compiler()] {
        for (name, code, outcome) in cases {
            let error = fixture.call(name, "{}").unwrap_err();
            assert_eq!((&*error.code, error.outcome), (code, outcome), "{name}");
        }
    }
}

#[test]
fn an_access_function_that_throws_rejects_its_call_until_the_upgrade_is_finalized() {
    let mut fixture = Fixture::create_empty();
    fixture.overlay.commit_time(fixture.time_ms);
    let batch = fixture.overlay.take_batch(BatchId { number: 1, ..BatchId::default() }).unwrap();
    let mut bytes = batch.bytes.to_vec();
    // A cluster whose first batch has the format of release 0.4.0 is at the first version.
    bytes[0] = 6;
    fixture.state.apply_batch(&bytes).unwrap();
    fixture.apply_batches();
    let source = r#"
        export const denies = mutation({ access: () => false, handler() {} });
        export const throws = mutation({ access() { throw new AppError("suspended", "no") }, handler() {} });"#;
    fixture.deploy_source(source).unwrap();
    for (version, expected) in
        [(ClusterVersion::FIRST, ErrorOutcome::Rejected), (ClusterVersion::SECOND, ErrorOutcome::NotExecuted)]
    {
        fixture.overlay.commit_cluster_version(fixture.time_ms, version);
        fixture.apply_batches();
        assert_eq!(fixture.overlay.get_cluster_version(), version);
        let outcomes = ["denies", "throws"].map(|name| fixture.call(name, "{}").unwrap_err().outcome);
        assert_eq!(outcomes, [ErrorOutcome::NotExecuted, expected], "{version:?}");
    }
}

#[test]
fn room_access_functions_get_the_typed_key() {
    let mut fixture = Fixture::from_source(
        "export const zone = room({ key: t.int(), access: (ctx, key) => key === 42 });
         export const inbox = room({ access: (ctx, key) => key === ctx.auth.subject });",
    );
    let version = fixture.overlay.base().clone();
    for (address, is_allowed) in
        [("zone:42", true), ("zone:43", false), ("inbox:ann", true), ("inbox:bob", false)]
    {
        let (room, key) = version.catalog().parse_room_address(address).unwrap();
        let context = CallContext { auth: &fixture.auth, random_seed: [0; 32] };
        let result = fixture.interpreter.check_room_access(&mut version.begin(0), room, &key, &context);
        check_result(
            result.map(|()| Payload::NULL),
            if is_allowed { "null" } else { "!access_denied" },
            address,
        );
    }
}

#[test]
fn each_version_runs_its_own_bundle_across_renames() {
    let mut fixture = Fixture::from_source(
        r#"export const old = table({ id: t.int(), a: t.string() }, { primaryKey: "id" });
           export const add = mutation({ handler: (ctx) => ctx.db.insert(old, { id: 1, a: "x" }) });
           export const read = query({ handler: (ctx) => ctx.db.get(old, 1) });"#,
    );
    fixture.call("add", "{}").unwrap();
    let old_version = fixture.overlay.base().clone();
    for default in 1..=3 {
        let source = format!(
            r#"export const items = table(
                 {{ id: t.int(), b: t.string().renamedFrom("a"), c: t.bigint().default({default}n) }},
                 {{ primaryKey: "id", renamedFrom: "old" }});
               export const read = query({{ handler: (ctx) => ctx.db.get(items, 1) }});"#
        );
        fixture.deploy_source(&source).unwrap();
        check_result(fixture.call("read", "{}"), r#"{"id":1,"b":"x","c":"1"}"#, "new version");
    }
    let procedure = old_version.catalog().get_procedure("read").unwrap();
    let context = CallContext { auth: &fixture.auth, random_seed: [0; 32] };
    let result = fixture.interpreter.run_procedure(
        &mut old_version.begin(0),
        procedure,
        &Payload::EMPTY_OBJECT,
        &context,
    );
    check_result(result, r#"{"id":1,"a":"x"}"#, "old version");
}

#[test]
fn the_dispatch_example_deploys() {
    let mut fixture = Fixture::create_empty();
    let directory = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/dispatch");
    fixture.deploy_directory(&directory).unwrap();
    check_result(fixture.call("listZones", "{}"), "[]", "listZones");
}

#[test]
fn a_deploy_runs_its_top_level_once_and_a_refused_one_is_never_loaded() {
    let create_source = |label: &str| {
        format!(r#"console.log("{label}"); export const read = query({{ handler: () => "{label}" }});"#)
    };
    let table = r#"export const items = table({ id: t.int() }, { primaryKey: "id" });"#;
    let mut fixture = Fixture::from_source(&(create_source("first") + table));
    check_result(fixture.call("read", "{}"), r#""first""#, "after the deploy");
    assert_eq!(*fixture.host.log.borrow(), ["Info (top level): first"]);

    // This interpreter has described only a bundle that drops the table.
    fixture.interpreter = curlew_script::Interpreter::new(fixture.host.clone());
    fixture.deploy_source(&create_source("second")).unwrap_err();
    check_result(fixture.call("read", "{}"), r#""first""#, "after the refused deploy");
}
