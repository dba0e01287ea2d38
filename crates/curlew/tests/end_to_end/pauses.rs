//! `curlew pause`, `curlew resume` and `curlew restore --pause-tasks`.

use curlew_launcher::LocalCluster;
use serde_json::{Value, json};

use crate::backups::{create_bulk_command, start_uninitialized_cluster, take_backup};
use crate::support::*;

const SOURCE: &str = r#"
    export const runs = table({ id: t.serial(), name: t.string(), attempt: t.int() }, { primaryKey: "id" });
    export const purge = task({
      retry: { maxAttempts: 1, backoffMs: 1 },
      handler: (ctx) => void ctx.db.insert(runs, { name: "purge", attempt: ctx.task.attempt }),
    });
    export const marker = task({ handler: (ctx) => void ctx.db.insert(runs, { name: "marker", attempt: 0 }) });
    export const schedulePurges = mutation({
      args: { count: t.int() },
      handler(ctx, { count }) {
        for (let index = 0; index < count; index++) ctx.tasks.schedule(purge, {}, {});
      },
    });
    export const add = mutation({ handler: (ctx) => ctx.db.insert(runs, { name: "add", attempt: 0 }).id });
    export const listAttempts = query({
      args: { name: t.string() },
      handler: (ctx, { name }) => ctx.db.scan(runs).filter((run) => run.name === name).map((run) => run.attempt),
    });"#;

fn start_application(node_count: usize) -> (LocalCluster, Caller) {
    let cluster = start_empty_cluster(node_count);
    cluster.deploy(create_application(SOURCE).path()).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    (cluster, admin)
}

fn run_command<const N: usize>(cluster: &LocalCluster, arguments: [&str; N]) -> String {
    cluster.run_admin_command(arguments).unwrap().trim_end().to_owned()
}

fn list_attempts(admin: &Caller, name: &str) -> Vec<Value> {
    admin.call("listAttempts", json!({ "name": name })).as_array().unwrap().clone()
}

/// Runs a task that is due after every task that is due now, and checks that no purge ran before it.
fn check_purges_are_skipped(cluster: &LocalCluster, admin: &Caller) {
    let marker_count = list_attempts(admin, "marker").len();
    run_command(cluster, ["task", "run", "marker"]);
    wait_until("the marker has run", || list_attempts(admin, "marker").len() > marker_count);
    assert_eq!(list_attempts(admin, "purge"), Vec::<Value>::new());
}

#[test]
fn a_paused_procedure_is_refused_and_a_retry_gets_its_stored_outcome() {
    let (cluster, admin) = start_application(1);
    let send_with_key = |key| admin.send_with_headers("add", "{}", &[("Idempotency-Key", key)]);
    let committed = send_with_key("before").body;
    assert_eq!(run_command(&cluster, ["pause", "add", "listAttempts"]), "paused add\npaused listAttempts");
    assert_eq!(run_command(&cluster, ["pause", "add"]), "add was already paused");
    assert_eq!(run_command(&cluster, ["pause", "--list"]), "add\nlistAttempts");
    // An earlier attempt with the key could arrive after the resume, unless the caller knows that there is none.
    assert_contains(send_with_key("during").expect_error(423, "paused", "unknown"), "\"add\"");
    let headers = [("Idempotency-Key", "during"), ("Curlew-Only-Attempt", "true")];
    admin.send_with_headers("add", "{}", &headers).expect_error(423, "paused", "not_executed");
    admin.send("listAttempts", json!({ "name": "add" })).expect_error(423, "paused", "not_executed");
    assert_eq!(send_with_key("before").body, committed);

    for name in ["absent", "runs", "$resume"] {
        assert_contains(
            cluster.run_admin_command(["pause", name]).unwrap_err(),
            "no query, mutation or task",
        );
    }
    let user = create_caller(&cluster, "ann", "driver");
    for procedure in ["$pause", "$resume"] {
        user.send(procedure, json!({ "name": "add" })).expect_error(403, "access_denied", "not_executed");
    }

    assert_eq!(run_command(&cluster, ["resume", "add", "listAttempts"]), "resumed add\nresumed listAttempts");
    assert_eq!(run_command(&cluster, ["pause", "--list"]), "");
    // The refused attempt has not run, and has not used up its key.
    assert_eq!([(); 2].map(|()| send_with_key("during").body["result"].take()), [2, 2]);
    assert_eq!(admin.call("add", "{}"), 3);
}

#[test]
fn paused_tasks_stay_due_across_a_failover_a_restart_and_a_rename() {
    let (mut cluster, admin) = start_application(3);
    run_command(&cluster, ["pause", "purge", "add"]);
    // More than one search steps over.
    for _ in 0..3 {
        admin.call("schedulePurges", json!({ "count": 500 }));
    }
    check_purges_are_skipped(&cluster, &admin);
    assert_contains(run_command(&cluster, ["task", "list", "--limit", "1"]), "(paused)");

    let leader_index = cluster.wait_for_leader().unwrap();
    cluster.nodes_mut()[leader_index].kill().unwrap();
    let new_leader_index = cluster.wait_for_leader().unwrap();
    check_purges_are_skipped(&cluster, &admin.with_url(&cluster.urls()[new_leader_index]));
    cluster.nodes_mut().iter_mut().for_each(|node| node.restart().unwrap());
    cluster.wait_until_ready().unwrap();
    check_purges_are_skipped(&cluster, &admin);

    let renamed = SOURCE.replace("const purge = task({", "const sweep = task({ renamedFrom: \"purge\",");
    cluster.deploy(create_application(&renamed.replace("schedule(purge", "schedule(sweep")).path()).unwrap();
    check_purges_are_skipped(&cluster, &admin);
    admin.send("add", "{}").expect_error(423, "paused", "not_executed");
    assert_eq!(run_command(&cluster, ["pause", "--list"]), "add\nsweep");

    run_command(&cluster, ["resume", "sweep"]);
    wait_until("the tasks have run", || {
        admin.call("$listTasks", json!({ "state": "pending" }))["tasks"] == json!([])
    });
    assert_eq!(list_attempts(&admin, "purge"), vec![json!(1); 1500]);
    run_command(&cluster, ["verify"]);
}

#[test]
fn a_restore_with_pause_tasks_runs_no_overdue_task_and_keeps_the_backups_pauses() {
    // A task that is always due, and so would run at the restored cluster's first opportunity.
    let (source, admin) = start_cluster(1);
    admin.call("scheduleTick", json!({ "schedule": { "key": "interval", "everyMs": 1 } }));
    run_command(&source, ["pause", "createJob"]);
    let (directory, summary) = take_backup(&source);
    drop(source);

    let mut cluster = start_uninitialized_cluster(2);
    let mut command = create_bulk_command(&cluster, "restore", directory.path());
    assert_eq!(run_successful(command.arg("--pause-tasks")), summary);
    let backup_time_ms = serde_json::from_str::<Value>(&summary).unwrap()["timeMs"].as_u64().unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    let read_due_ms = || admin.call("getTask", json!({ "key": "interval" }))["dueMs"].as_u64().unwrap();
    let check_pauses = |cluster: &LocalCluster| {
        admin.send("createJob", json!({ "zone": 1 })).expect_error(423, "paused", "not_executed");
        assert!(read_due_ms() <= backup_time_ms + 1, "the task has run since the backup");
        assert!(run_command(cluster, ["pause", "--list"]).lines().any(|name| name == "tick"));
        run_command(cluster, ["verify"]);
    };
    check_pauses(&cluster);
    cluster.nodes_mut().iter_mut().for_each(|node| node.restart().unwrap());
    cluster.wait_until_ready().unwrap();
    check_pauses(&cluster);

    run_command(&cluster, ["resume", "tick"]);
    wait_until("the task has run", || read_due_ms() > backup_time_ms + 1);
}
