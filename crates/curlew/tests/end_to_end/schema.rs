//! Live tables, references, backfills, cron tasks and task administration on a running cluster.

use std::collections::BTreeMap;

use curlew_launcher::LocalCluster;
use serde_json::{Value, json};

use crate::deploys::deploy_source;
use crate::support::*;

/// Returns the TypeScript examples of a page of the manual as one application.
fn extract_examples(page: &str) -> String {
    page.split("```ts\n").skip(1).filter_map(|rest| rest.split("```").next()).collect()
}

fn start_application(node_count: usize, source: &str) -> (LocalCluster, Caller) {
    let cluster = start_empty_cluster(node_count);
    deploy_source(&cluster, source, &[]).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    (cluster, admin)
}

fn list_tasks(cluster: &LocalCluster, flags: &[&str]) -> Vec<Value> {
    let output = cluster.run_admin_command(["task", "list", "--json"].iter().chain(flags)).unwrap();
    output.lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn a_query_and_the_changes_after_it_equal_the_table_through_cascades() {
    let source = "
        export const zone = room({ key: t.int() });
        export const owners = table({ id: t.int() }, { primaryKey: 'id' });
        export const jobs = table({ id: t.int(), zone: t.int(), owner: t.ref(owners, { onDelete: 'cascade' }) }, {
            primaryKey: 'id', indexes: { byZone: { fields: ['zone'] } }, publish: (row) => publishTo(zone, row.zone) });
        export const put = mutation({ args: { id: t.int(), zone: t.int(), owner: t.ref(owners), addOwner: t.bool().default(true) },
            handler(ctx, { addOwner, ...row }) { ctx.db.upsert(jobs, row); if (addOwner) ctx.db.upsert(owners, { id: row.owner }); } });
        export const remove = mutation({ args: { id: t.int() }, handler: (ctx, { id }) => ctx.db.delete(owners, id) });
        export const list = query({ handler: (ctx) => ctx.db.scan(jobs, { index: 'byZone', prefix: [0] }) });";
    let (cluster, admin) = start_application(3, source);
    let write_row = |step: u64| match step % 9 {
        8 => admin.call("remove", json!({ "id": step % 4 })),
        _ => admin.call("put", json!({ "id": step % 7, "zone": step % 3 / 2, "owner": step % 4 })),
    };
    (0..10).for_each(|step| drop(write_row(step)));
    let listed = admin.send("list", "{}").body;
    let index_rows = |rows: &Value| -> BTreeMap<_, _> {
        rows.as_array().unwrap().iter().map(|row| (row["id"].to_string(), row.clone())).collect()
    };
    let mut rows = index_rows(&listed["result"]);
    (10..64).for_each(|step| drop(write_row(step)));
    let dangling = json!({ "id": 50, "zone": 0, "owner": 50, "addOwner": false });
    admin.send("put", dangling).expect_error(409, "broken_reference", "rejected");
    admin.call("put", json!({ "id": 99, "zone": 0, "owner": 0 }));

    let query = format!("room=zone:0&after={}", listed["cursor"].as_str().unwrap());
    let mut events = admin.with_url(&cluster.urls()[2]).open_events(&query, &[]).unwrap();
    while !rows.contains_key("99") {
        let event = events.read_event("message").data;
        assert_eq!((&event["name"], &event["data"]["table"]), (&json!("$change"), &json!("jobs")));
        match (event["data"]["key"].to_string(), &event["data"]["row"]) {
            (key, Value::Null) => assert!(rows.remove(&key).is_some()),
            (key, row) => assert_ne!(rows.insert(key, row.clone()).as_ref(), Some(row)),
        }
    }
    assert_eq!(rows, index_rows(&admin.call("list", "{}")));
}

#[test]
fn a_backfill_continues_on_the_next_leader_while_the_old_application_writes() {
    const ROW_COUNT: u64 = 300_000;
    let declare = |fields: &str, indexes: &str| {
        format!(
            "export const items = table({{ id: t.int(), code: t.int(), {fields} }}, {{ primaryKey: 'id', indexes: {{ {indexes} }} }});
             export const put = mutation({{ args: {{ from: t.int(), to: t.int() }}, handler(ctx, {{ from, to }}) {{
                 for (let id = from; id < to; id++) ctx.db.upsert(items, {{ id, code: -id - 1 }}); }} }});
             export const count = query({{ args: {{ range: t.json() }}, handler: (ctx, {{ range }}) => ctx.db.count(items, range) }});"
        )
    };
    let (mut cluster, admin) = start_application(3, &declare("", ""));
    for from in (0..ROW_COUNT).step_by(2_000) {
        admin.call("put", json!({ "from": from, "to": from + 2_000 }));
    }
    let leader = cluster.wait_for_leader().unwrap();
    let admin = admin.with_url(&cluster.urls()[(leader + 1) % 3]);
    let indexes = "byRank: { fields: ['rank', 'code'] }, byCode: { fields: ['code'], unique: true }";
    let directory = create_application(&declare("rank: t.int().default(5)", indexes));
    let mut command = cluster.create_command();
    command.arg("deploy").arg(directory.path()).args(["--url", &cluster.urls().join(",")]);
    let mut deploy = BackgroundCommand::spawn(command.arg("--secret-file").arg(cluster.secret_file()));

    let mut row_count = ROW_COUNT;
    let mut write_and_get_progress = || {
        admin.call("put", json!({ "from": row_count, "to": row_count + 1 }));
        row_count += 1;
        admin.call("$getDeployProgress", "{}")
    };
    wait_until("the backfill has begun", || write_and_get_progress()["readRowCount"].as_u64() > Some(0));
    cluster.nodes_mut()[leader].kill().unwrap();
    wait_until("the backfill has ended", || write_and_get_progress().is_null());
    assert!(deploy.wait_for_exit().success());

    for (index, prefix) in [("byRank", json!([5])), ("byCode", json!([]))] {
        let count_rows = |from: i64| {
            let range = json!({ "index": index, "prefix": prefix, "from": from, "to": from + 20_000 });
            admin.call("count", json!({ "range": range })).as_u64().unwrap()
        };
        assert_eq!((-400_000..0).step_by(20_000).map(count_rows).sum::<u64>(), row_count);
    }
    cluster.start_all().unwrap();
    cluster.run_admin_command(["verify"]).unwrap();
    assert_contains(
        cluster.run_admin_command(["deploy", "--cancel"]).unwrap_err(),
        "no deploy is in progress",
    );
}

#[test]
fn the_documented_migration_fills_every_row() {
    let helpers = "
        export const add = mutation({ handler(ctx) { for (let id = 0; id < 250; id++) ctx.db.insert(people, { id, name: 'Ann' }); } });
        export const count = query({ handler: (ctx) => ctx.db.scan(people).filter((row) => row.initial === 'A').length });";
    let (cluster, admin) =
        start_application(1, &(extract_examples(include_str!("../../../../docs/guide/schema.md")) + helpers));
    admin.call("add", "{}");
    cluster.run_admin_command(["task", "run", "fillInitials", r#"{"from": 0}"#]).unwrap();
    wait_until("the migration has finished", || list_tasks(&cluster, &["--name", "fillInitials"]).is_empty());
    assert_eq!(admin.call("count", "{}"), 250);
}

#[test]
fn a_cron_task_recurs_from_the_deploy_and_across_a_restart() {
    let source = extract_examples(include_str!("../../../../docs/guide/tasks.md"))
        + "export const ticks = room({ key: null, events: { tick: t.int() } });
           export const tick = task({ cron: '* * * * * *', handler: (ctx) => ctx.emit(ticks, null, 'tick', ctx.task.dueMs) });";
    let (mut cluster, admin) = start_application(1, &source);
    let first = admin.open_events("room=ticks", &[]).unwrap().read_event("message");
    cluster.nodes_mut()[0].kill().unwrap();
    cluster.start_all().unwrap();
    let mut events = admin.open_events("room=ticks", &[("Last-Event-ID", &first.id)]).unwrap();
    let due_times_ms = [first.data["data"].clone(), events.read_data(), events.read_data()]
        .map(|time| time.as_u64().unwrap());
    assert!(due_times_ms.is_sorted_by(|first, second| first < second), "{due_times_ms:?}");
    assert_eq!(due_times_ms.map(|time_ms| time_ms % 1000), [0; 3]);

    assert_contains(cluster.run_admin_command(["task", "list"]).unwrap(), "0 9 * * MON-FRI Europe/Paris");
    let id = list_tasks(&cluster, &["--name", "tick"])[0]["id"].take();
    cluster.run_admin_command(["task", "cancel", "--id", id.as_str().unwrap()]).unwrap();
    assert_eq!(list_tasks(&cluster, &[]).len(), 1);
}

#[test]
fn only_an_admin_lists_retries_and_cancels_failed_tasks() {
    let declare = |body: &str| {
        format!(
            "export const done = table({{ id: t.bigint() }}, {{ primaryKey: 'id' }});
             export const work = task({{ args: {{ id: t.bigint() }}, retry: {{ maxAttempts: 1 }}, handler(ctx, row) {{ {body} }} }});
             export const start = mutation({{ handler(ctx) {{ for (const id of [1n, 2n]) ctx.tasks.schedule(work, {{ id }}, {{ key: `w${{id}}` }}); }} }});
             export const list = query({{ handler: (ctx) => ctx.db.scan(done) }});"
        )
    };
    let (cluster, admin) = start_application(1, &declare("throw new Error('broken\\u001b[2J');"));
    admin.call("start", "{}");
    wait_until("both tasks have failed", || list_tasks(&cluster, &["--failed"]).len() == 2);
    let task = &list_tasks(&cluster, &["--key-prefix", "w2"])[0];
    assert_eq!((&task["id"], &task["args"]), (&json!("key:w2"), &json!({ "id": "2" })));
    let table = cluster.run_admin_command(["task", "list", "--limit", "1"]).unwrap();
    assert!(table.contains("broken") && !table.contains('\u{1b}') && !table.contains("w2"), "{table}");

    let driver = create_caller(&cluster, "ann", "driver");
    for name in ["$listTasks", "$retryTask", "$cancelTask", "$getDeployProgress", "$cancelDeploy"] {
        driver.send(name, json!({ "id": "key:w1" })).expect_error(403, "access_denied", "not_executed");
    }
    deploy_source(&cluster, &declare("ctx.db.insert(done, row);"), &[]).unwrap();
    cluster.run_admin_command(["task", "retry", "w1"]).unwrap();
    cluster.run_admin_command(["task", "cancel", "w2"]).unwrap();
    wait_until("no task is left", || list_tasks(&cluster, &[]).is_empty());
    assert_eq!(admin.call("list", "{}"), json!([{ "id": "1" }]));
    assert_contains(
        cluster.run_admin_command(["task", "retry", "w2"]).unwrap_err(),
        "no task with the id key:w2",
    );
}

#[test]
fn task_run_adds_an_occurrence_and_keeps_the_schedule() {
    let (cluster, admin) = start_application(
        1,
        "export const reports = room({ key: null, events: { sent: t.bigint() } });
         export const report = task({
           cron: '0 0 29 2 *',
           args: { id: t.bigint().default(1n) },
           handler: (ctx, { id }) => ctx.emit(reports, null, 'sent', id),
         });",
    );
    let (mut reports, scheduled) =
        (admin.open_events("room=reports", &[]).unwrap(), list_tasks(&cluster, &[]));
    for (arguments, expected) in [("{}", "1"), (r#"{"id": "9007199254740993"}"#, "9007199254740993")] {
        assert_eq!(
            cluster.run_admin_command(["task", "run", "report", arguments]).unwrap().trim(),
            "scheduled report"
        );
        assert_eq!(reports.read_data(), expected);
    }
    for (name, arguments, expected) in
        [("reports", "{}", "no task named"), ("report", r#"{"id": true}"#, "args.id: expected")]
    {
        assert_contains(cluster.run_admin_command(["task", "run", name, arguments]).unwrap_err(), expected);
    }
    assert_eq!(list_tasks(&cluster, &[]), scheduled);
}
