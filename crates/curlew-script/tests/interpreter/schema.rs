//! References, live tables and cron schedules, as an application declares and uses them.

use curlew_types::{Payload, RETRY_TASK_PROCEDURE};

use crate::fixture::{Fixture, START_TIME_MS};
use crate::{check_cases, check_result, deploy_cases};

const SHOPS: &str = "
    export const shops = table({ code: t.string() }, { primaryKey: 'code' });
    export const orders = table({
        id: t.int(),
        shop: t.ref(shops, { onDelete: 'cascade' }),
        parent: t.nullable(t.ref(() => orders, { onDelete: 'cascade' })),
    }, { primaryKey: 'id' });
    export const lines = table({ order: t.ref(orders, { onDelete: 'cascade' }), item: t.int() }, { primaryKey: ['order', 'item'] });
    export const reviews = table({ id: t.int(), order: t.nullable(t.ref(orders, { onDelete: 'setNull' })) }, { primaryKey: 'id' });
    export const invoices = table({ order: t.ref(orders) }, { primaryKey: 'order' });
    const addOrder = (ctx, id, parent = null) => { ctx.db.upsert(shops, { code: 'a' }); ctx.db.insert(orders, { id, shop: 'a', parent }); };";

#[test]
fn a_reference_is_checked_when_the_call_commits() {
    let missing = "!broken_reference: the call would break the reference orders.shop to shops: \
                   the row with key 1 refers to \"b\", which does not exist";
    check_cases(
        SHOPS,
        &[
            ("ctx.db.insert(orders, { id: 1, shop: 'b' })", missing),
            ("ctx.db.insert(orders, { id: 1, shop: 7 })", "!invalid_value"),
            ("{ ctx.db.insert(invoices, { order: 1 }); addOrder(ctx, 1, 1); }", "null"),
            ("ctx.db.update(orders, 1, { shop: 'b' })", missing),
            (
                "ctx.db.delete(shops, 'a')",
                "!broken_reference: the call would break the reference invoices.order",
            ),
            ("{ ctx.db.delete(orders, 1); addOrder(ctx, 1); }", "null"),
            (
                "{ addOrder(ctx, 2); ctx.db.delete(orders, 2); ctx.db.insert(reviews, { id: 1, order: 2 }); }",
                "!broken_reference",
            ),
            ("{ ctx.db.delete(orders, 1); ctx.db.delete(invoices, 1); return ctx.db.count(orders); }", "0"),
        ],
    );
}

#[test]
fn a_delete_cascades_and_sets_null_at_once() {
    let list_rows = "[ctx.db.scan(orders).map((row) => row.id), ctx.db.scan(lines), ctx.db.scan(reviews)]";
    let remaining = r#"[[10],[{"order":10,"item":1}],[{"id":1,"order":null},{"id":2,"order":10}]]"#;
    check_cases(
        SHOPS,
        &[
            (
                "{ addOrder(ctx, 1, 3); addOrder(ctx, 2, 1); addOrder(ctx, 3, 2); addOrder(ctx, 10);
                   for (const [id, order] of [[1, 3], [2, 10]]) { ctx.db.insert(lines, { order, item: 1 }); ctx.db.insert(reviews, { id, order }); } }",
                "null",
            ),
            (&format!("{{ ctx.db.delete(orders, 1); return {list_rows}; }}"), remaining),
            (list_rows, remaining),
        ],
    );
}

#[test]
fn a_cascade_needs_no_stack_and_stops_at_the_limit_on_writes() {
    let add_chain = |start| {
        format!(
            "{{ ctx.db.upsert(shops, {{ code: 'a' }}); for (let id = {start}; id < {start} + 3000; id++) ctx.db.insert(orders, {{ id, shop: 'a', parent: id ? id - 1 : null }}); }}"
        )
    };
    check_cases(
        SHOPS,
        &[
            (&add_chain(0), "null"),
            (&add_chain(3000), "null"),
            ("{ try { ctx.db.delete(shops, 'a'); } catch {} }", "!limit_exceeded"),
            ("ctx.db.delete(orders, 0)", "!limit_exceeded"),
            ("{ ctx.db.delete(orders, 2100); return ctx.db.count(orders); }", "2100"),
        ],
    );
}

#[test]
fn an_invalid_reference_or_schedule_refuses_the_deploy() {
    let declare_field = |field: &str| {
        format!(
            "export const a = table({{ id: t.int() }}, {{ primaryKey: 'id' }});
             export const pairs = table({{ x: t.int() }}, {{ primaryKey: ['x'] }});
             const hidden = table({{ id: t.int() }}, {{ primaryKey: 'id' }});
             export const b = table({{ id: t.int(), {field} }}, {{ primaryKey: 'id' }});"
        )
    };
    let declare_task = |options: &str| format!("export const a = task({{ {options}, handler() {{}} }});");
    for (source, expected) in [
        (
            declare_field("a: t.ref(a, { onDelete: 'setNull' })"),
            "b.a: onDelete \"setNull\" requires t.nullable",
        ),
        (declare_field("a: t.ref(a, { onDelete: 'drop' })"), "onDelete of t.ref must be one of"),
        (declare_field("a: t.array(t.ref(a))"), "b.a: t.ref cannot be checked inside"),
        (declare_field("a: t.ref(pairs)"), "primaryKey is one field"),
        (declare_field("a: t.ref(hidden)"), "b.a refers to a table that is not exported"),
        (declare_field("a: t.ref(7)"), "for a later table a function"),
        ("export const a = table({ id: t.ref(() => a) }, { primaryKey: 'id' });".into(), "from itself"),
        (declare_task("cron: '* * *'"), "a: the cron expression \"* * *\" is invalid"),
        (declare_task("cron: '* * * * *', timeZone: 'Paris'"), "Paris is not an IANA time zone"),
        (declare_task("timeZone: 'UTC'"), "requires cron"),
        (declare_task("cron: '* * * * *', args: { id: t.int() }"), "runs without arguments"),
    ] {
        let error = Fixture::create_empty().deploy_source(&source).unwrap_err();
        assert!(error.message.contains(expected), "expected {expected:?} in: {error}");
    }
}

#[test]
fn rooms_get_each_published_row_once_and_a_removal_when_it_leaves() {
    let declarations = "
        export const zone = room({ key: t.int(), events: { said: t.int() } });
        export const board = room({ key: null });
        export const zones = table({ id: t.int() }, { primaryKey: 'id' });
        export const jobs = table({ id: t.int(), zone: t.nullable(t.ref(zones, { onDelete: 'setNull' })), tip: t.int().default(0) }, {
            primaryKey: ['id'],
            publish(row) {
                if (row.tip === -1) return publishTo(zone, Date.now());
                if (row.tip === -2) return publishTo(zone, 'x');
                if (row.tip === -3) return 'zone:1';
                return row.zone === null ? null : [publishTo(zone, row.zone), publishTo(zone, row.zone), publishTo(board, null, { id: row.id })];
            },
        });";
    let format_event =
        |room: &str, row: &str| format!(r#"{room} $change {{"table":"jobs","key":[7],"row":{row}}}"#);
    let format_row = |zone, tip| {
        format_event(&format!("zone:{zone}"), &format!(r#"{{"id":7,"zone":{zone},"tip":{tip}}}"#))
    };
    let steps = [
        ("{ for (const id of [1, 2]) ctx.db.insert(zones, { id }); }", "null", vec![]),
        (
            "{ ctx.db.insert(jobs, { id: 7, zone: 2 }); ctx.db.update(jobs, [7], { zone: 1 }); ctx.emit(zone, 1, 'said', 5); }",
            "null",
            vec!["zone:1 said 5".into(), format_event("board", r#"{"id":7}"#), format_row(1, 0)],
        ),
        ("{ ctx.db.update(jobs, [7], { tip: 3 }); }", "null", vec![format_row(1, 3)]),
        (
            "{ ctx.db.update(jobs, [7], { tip: 3 }); ctx.db.insert(jobs, { id: 8, zone: 1 }); ctx.db.delete(jobs, [8]); }",
            "null",
            vec![],
        ),
        (
            "{ ctx.db.update(jobs, [7], { zone: 2 }); }",
            "null",
            vec![format_event("zone:1", "null"), format_event("board", r#"{"id":7}"#), format_row(2, 3)],
        ),
        ("{ ctx.db.delete(jobs, [7]); throw new AppError('no', 'undone'); }", "!no", vec![]),
        ("ctx.db.update(jobs, [7], { tip: -1 })", "!procedure_failed", vec![]),
        ("ctx.db.update(jobs, [7], { tip: -2 })", "!invalid_value: jobs.publish.key", vec![]),
        (
            "ctx.db.update(jobs, [7], { tip: -3 })",
            "!procedure_failed: TypeError: publish of jobs must return",
            vec![],
        ),
        (
            "ctx.db.delete(zones, 2)",
            "true",
            vec![format_event("board", "null"), format_event("zone:2", "null")],
        ),
    ];
    let cases = steps.each_ref().map(|(body, expected, _)| (*body, *expected));
    let mut fixture = deploy_cases(declarations, &cases);
    assert_eq!(&*fixture.events.remove(0).room, "$deploys");
    for (index, (body, expected, expected_events)) in steps.iter().enumerate() {
        check_result(fixture.call(&format!("case{index}"), "{}"), expected, body);
        let events = fixture.events.drain(..);
        let events =
            events.map(|event| format!("{} {} {}", event.room, event.name, event.data.to_json().unwrap()));
        assert_eq!(events.collect::<Vec<_>>(), *expected_events, "{body}");
    }
}

#[test]
fn a_change_of_a_stored_row_without_valid_targets_reloads_the_lists_of_its_table() {
    let create_source = |publish: &str| {
        format!(
            "export const zone = room({{ key: t.int(), events: {{}} }});
            export const jobs = table({{ id: t.int(), zone: t.nullable(t.int()) }}, {{ primaryKey: 'id', publish: {publish} }});
            export const fill = mutation({{ handler: (ctx) => [null, 1, null].forEach((zone, id) => ctx.db.insert(jobs, {{ id, zone }})) }});
            export const remove = mutation({{ handler: (ctx) => [0, 1].map((id) => ctx.db.delete(jobs, id)) }});
            export const clear = mutation({{ handler: (ctx) => void ctx.db.update(jobs, 2, {{ zone: null }}) }});
            export const move = mutation({{ handler: (ctx) => void ctx.db.update(jobs, 2, {{ zone: 5 }}) }});"
        )
    };
    for publish in [
        "(row) => publishTo(zone, row.zone.valueOf())",
        "(row) => publishTo(zone, row.zone)",
        "(row) => publishTo(zone, row.zone ?? 0, { ratio: 1 / row.zone })",
        "(row) => publishTo(zone, row.zone ?? 0, { get zone() { return row.zone.valueOf(); } })",
        "(row) => publishTo(zone, row.zone ?? 0, { text: 'x'.repeat(row.zone ? 1 : 9 << 20) })",
        "(row) => publishTo(zone, row.zone ?? new Uint8Array(200 << 20).length)",
    ] {
        let mut fixture = Fixture::create_empty();
        fixture.deploy_source(&create_source("() => null")).unwrap();
        fixture.call("fill", "{}").unwrap();
        fixture.deploy_source(&create_source(publish)).unwrap();
        for (name, address) in [("remove", "zone:1"), ("move", "zone:5")] {
            fixture.events.clear();
            fixture.call(name, "{}").unwrap();
            let events =
                Vec::from_iter(fixture.events.iter().map(|event| format!("{} {}", event.room, event.name)));
            assert_eq!(events, [&format!("{address} $change"), "$deploys $deploy", "$deploys:jobs $deploy"]);
        }
        assert!(fixture.call("clear", "{}").is_err(), "{publish}");
    }
}

#[test]
fn stored_rows_whose_views_together_pass_the_output_limit_can_be_deleted() {
    let mut fixture = Fixture::from_source(
        "export const zone = room({ key: t.int(), events: {} });
        export const jobs = table({ id: t.int() }, { primaryKey: 'id', publish: () => publishTo(zone, 1, { text: 'x'.repeat(1e6) }) });
        export const insert = mutation({ args: { id: t.int() }, handler: (ctx, row) => void ctx.db.insert(jobs, row) });
        export const clear = mutation({ handler: (ctx) => ctx.db.scan(jobs).filter(({ id }) => ctx.db.delete(jobs, id)).length });",
    );
    (0..10).for_each(|id| _ = fixture.call("insert", &format!(r#"{{ "id": {id} }}"#)).unwrap());
    fixture.events.clear();
    check_result(fixture.call("clear", "{}"), "10", "the deleted rows");
    // The rooms of the last row are unknown.
    let names = Vec::from_iter(fixture.events.iter().map(|event| &*event.name));
    assert_eq!(names, [&["$change"; 9][..], &["$deploy"; 2]].concat());
}

#[test]
#[should_panic(expected = "known issue: an endless publish prevents a stored row's deletion")]
fn a_stored_row_for_which_publish_does_not_end_can_be_deleted() {
    let mut fixture = Fixture::create_empty();
    for (publish, name) in [("null", "insert"), ("{ for (;;); }", "remove")] {
        let source = format!(
            "export const jobs = table({{ id: t.int() }}, {{ primaryKey: 'id', publish: () => {publish} }});
            export const insert = mutation({{ handler: (ctx) => void ctx.db.insert(jobs, {{ id: 1 }}) }});
            export const remove = mutation({{ handler: (ctx) => ctx.db.delete(jobs, 1) }});"
        );
        fixture.deploy_source(&source).unwrap();
        fixture.host.clock_step.set(std::time::Duration::from_millis(if name == "remove" { 100 } else { 0 }));
        if let Err(error) = fixture.call(name, "{}") {
            assert_eq!((name, &*error.code), ("remove", "time_limit_exceeded"));
            panic!("known issue: an endless publish prevents a stored row's deletion");
        }
    }
}

/// Runs the next task at its time or `delay_ms` later, and returns its due time in minutes from the start.
fn run_next_task(fixture: &mut Fixture, delay_ms: u64) -> u64 {
    fixture.time_ms = fixture.overlay.get_next_task_time_ms().unwrap() + delay_ms;
    let task = fixture.overlay.get_due_task(fixture.time_ms).unwrap();
    let mut transaction = fixture.overlay.begin_task(fixture.time_ms, &task);
    let result = fixture.interpreter.run_task(&mut transaction, &task, [0; 32]);
    transaction.commit_task(result);
    fixture.apply_batches();
    (task.occurrence.due_ms - START_TIME_MS).div_ceil(60_000)
}

#[test]
fn a_declared_cron_task_follows_the_deploys() {
    let declare =
        |name: &str, options: &str| format!("export const {name} = task({{ {options} handler() {{}} }});");
    // The start is 03:43:20 in Kolkata.
    let hourly = "cron: '0 * * * *', timeZone: 'Asia/Kolkata',";
    let mut fixture = Fixture::from_source(&declare("sweep", hourly));
    assert_eq!(
        [0, 3 * 3_600_000 + 1, 0].map(|delay_ms| run_next_task(&mut fixture, delay_ms)),
        [17, 77, 317]
    );

    fixture.time_ms += 2 * 3_600_000;
    fixture.deploy_source(&declare("clean", &format!("{hourly} renamedFrom: 'sweep',"))).unwrap();
    assert_eq!(run_next_task(&mut fixture, 0), 377, "an overdue occurrence survives a deploy");
    fixture.deploy_source(&declare("clean", "cron: '0 * * * *',")).unwrap();
    assert_eq!(run_next_task(&mut fixture, 0), 467);
    for source in [declare("clean", ""), String::new()] {
        fixture.deploy_source(&declare("clean", hourly)).unwrap();
        fixture.deploy_source(&source).unwrap();
        assert_eq!(fixture.overlay.get_next_task_time_ms(), None);
    }
}

#[test]
fn a_call_schedules_a_cron_task() {
    let schedule = |options: &str| {
        format!(
            "{{ ctx.tasks.schedule(report, {{}}, {{ key: 'k', {options} }}); const {{ dueMs, cron, timeZone }} = ctx.tasks.get('k'); return [new Date(dueMs).toISOString(), cron, timeZone]; }}"
        )
    };
    check_cases(
        "export const report = task({ handler() {} });",
        &[
            (
                &schedule("cron: '0 9 * * *', timeZone: 'Europe/Paris'"),
                r#"["2023-11-15T08:00:00.000Z","0 9 * * *","Europe/Paris"]"#,
            ),
            (&schedule("cron: '0 9 * * *'"), r#"["2023-11-15T09:00:00.000Z","0 9 * * *","UTC"]"#),
            (
                &schedule("cron: '0 9 30 2 *'"),
                "!invalid_value: the cron expression \"0 9 30 2 *\" matches no",
            ),
            (&schedule("cron: '0 9 * * *', everyMs: 1"), "!invalid_value: a task with cron takes no"),
            (&schedule("timeZone: 'UTC'"), "!invalid_value: a task's timeZone requires cron"),
        ],
    );
}

#[test]
fn pages_of_tasks_cover_each_task_once() {
    let mut fixture = deploy_cases(
        "export const fail = task({ retry: { maxAttempts: 1 }, handler() { throw new AppError('no', 'it failed'); } });",
        &[(
            "{ for (let id = 0; id < 9; id++) ctx.tasks.schedule(fail, {}, { key: id % 2 ? `a/${id}` : undefined, delayMs: 9 - id }); }",
            "",
        )],
    );
    fixture.call("case0", "{}").unwrap();
    for _ in 0..4 {
        run_next_task(&mut fixture, 0);
    }
    let list_ids = |fixture: &mut Fixture, filter: &str| {
        let (mut ids, mut after) = (Vec::new(), serde_json::Value::Null);
        loop {
            let page =
                fixture.call("$listTasks", &format!(r#"{{ {filter}, "limit": 2, "after": {after} }}"#));
            let mut page: curlew_types::TaskPage = page.as_ref().map(Payload::to_value).unwrap().unwrap();
            ids.extend(page.tasks.drain(..).map(|task| task.id));
            let Some(next) = page.next else { return ids.join(" ") };
            after = next.into();
        }
    };
    assert_eq!(list_ids(&mut fixture, r#""state": "pending""#), "seq:2.4 key:a/3 seq:2.2 key:a/1 seq:2.0");
    assert_eq!(
        list_ids(&mut fixture, r#""state": "failed", "name": "fail""#),
        "key:a/5 key:a/7 seq:2.6 seq:2.8"
    );
    check_result(fixture.call(RETRY_TASK_PROCEDURE, r#"{ "id": "key:a/7" }"#), "null", "a failed task");
    for id in ["key:a/1", "key:none", "seq:x", ""] {
        check_result(
            fixture.call(RETRY_TASK_PROCEDURE, &format!(r#"{{ "id": "{id}" }}"#)),
            "!failed_precondition",
            id,
        );
    }
    assert_eq!(list_ids(&mut fixture, r#""state": "pending", "keyPrefix": "a/""#), "key:a/7 key:a/3 key:a/1");
    check_result(
        fixture.call("$listTasks", r#"{ "state": "failed", "after": "x" }"#),
        "!invalid_arguments",
        "after",
    );
}

#[test]
fn a_daily_local_time_task_runs_once_on_both_transition_days() {
    // In 2024, 02:30 did not exist in Paris on 31 March, and occurred twice on 27 October.
    let mut fixture = Fixture::from_source(
        "export const runs = table({ id: t.serial(), day: t.string() }, { primaryKey: 'id' });
         export const report = task({ cron: '30 2 * * *', timeZone: 'Europe/Paris', handler(ctx) {
             const { month, day } = ctx.toLocalTime(ctx.now, 'Europe/Paris');
             ctx.db.insert(runs, { day: `${month}/${day}` });
         } });
         export const countRuns = query({ handler(ctx) {
             const days = ctx.db.scan(runs).map((run) => run.day);
             return [new Set(days).size, ...['3/31', '10/27'].map((day) => days.filter((other) => other === day).length)];
         } });",
    );
    (0..365).for_each(|_| _ = run_next_task(&mut fixture, 0));
    check_result(
        fixture.call("countRuns", "{}"),
        "[365,1,1]",
        "distinct days, and runs on the transition days",
    );
}

#[test]
fn table_options_may_be_a_class_instance() {
    check_cases(
        "class Options { #key = 'id'; get primaryKey() { return this.#key; } }
         export const entries = table({ id: t.int() }, new Options());",
        &[("ctx.db.insert(entries, { id: 1 }).id", "1")],
    );
}
