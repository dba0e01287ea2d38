//! `curlew backup` and `curlew restore`.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use curlew_launcher::{ClusterConfig, LocalCluster};
use curlew_node::disk::FileDisk;
use curlew_protocol::admin::TableSnapshot;
use curlew_protocol::codec::decode_link_message;
use curlew_storage::CheckpointStore;
use curlew_types::TableSchema;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::*;

pub fn start_uninitialized_cluster(node_count: usize) -> LocalCluster {
    let config = ClusterConfig { timeout: TIMEOUT, ..ClusterConfig::new(BINARY, node_count) };
    let mut cluster = LocalCluster::prepare(config).unwrap();
    cluster.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
    cluster
}

pub fn create_bulk_command(cluster: &LocalCluster, name: &str, directory: &Path) -> Command {
    let mut command = cluster.create_command();
    command.arg(name).arg(directory).arg("--url").arg(cluster.urls().join(","));
    command.arg("--secret-file").arg(cluster.secret_file());
    command
}

/// Returns the directory and the printed summary.
pub fn take_backup(cluster: &LocalCluster) -> (TempDir, String) {
    let directory = TempDir::new().unwrap();
    let summary = run_successful(&mut create_bulk_command(cluster, "backup", directory.path()));
    (directory, summary)
}

fn find_largest_range_file(directory: &Path) -> PathBuf {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap()
}

#[test]
fn a_backup_under_load_restores_every_acknowledged_write_on_other_nodes() {
    let (source, admin) = start_cluster(3);
    let (acknowledged_count, is_stopped) = (AtomicU64::new(0), AtomicBool::new(false));
    let (min_count, (directory, summary)) = std::thread::scope(|scope| {
        scope.spawn(|| {
            let writer = admin.with_url(&source.urls()[2]);
            while !is_stopped.load(Ordering::SeqCst) {
                writer.call("createJob", json!({ "zone": 1 }));
                acknowledged_count.fetch_add(1, Ordering::SeqCst);
            }
        });
        wait_until("writes are acknowledged", || acknowledged_count.load(Ordering::SeqCst) >= 20);
        let min_count = acknowledged_count.load(Ordering::SeqCst);
        let backup = scope.spawn(|| take_backup(&source)).join();
        is_stopped.store(true, Ordering::SeqCst);
        (min_count, backup.unwrap())
    });
    drop(source);

    let mut cluster = start_uninitialized_cluster(2);
    let mut restore = create_bulk_command(&cluster, "restore", directory.path());
    assert_eq!(run_successful(restore.arg("--serial-blocks=1")), summary);
    let admin = create_caller(&cluster, "admin", "admin").with_url(&cluster.urls()[1]);
    let count = admin.call("countJobs", "{}").as_u64().unwrap();
    assert!(count >= min_count, "{count} jobs were restored, expected at least {min_count}");
    assert_eq!(admin.call("createJob", json!({ "zone": 2 }))["id"], (1 << 32) + count + 1);

    cluster.nodes_mut().iter_mut().for_each(|node| node.restart().unwrap());
    cluster.wait_until_ready().unwrap();
    assert_eq!(admin.call("countJobs", "{}"), count + 1);
    cluster.run_admin_command(["verify"]).unwrap();
}

#[test]
fn a_log_reader_that_continues_after_a_restore_is_refused() {
    let (source, admin) = start_cluster(1);
    let (directory, _) = take_backup(&source);
    let lost = [(); 20].map(|()| admin.send("createJob", json!({ "zone": 1 })).body);
    let cursor = lost[0]["cursor"].as_str().unwrap();
    let read_log = |cluster: &LocalCluster, query: String| {
        let request = create_http_client().get(format!("{}/v1/log?{query}", cluster.urls()[0]));
        let text = request.bearer_auth(cluster.mint_admin_token().unwrap()).send().unwrap().text().unwrap();
        text.lines().next().unwrap().parse::<Value>().unwrap()
    };
    assert_eq!(read_log(&source, format!("after={cursor}"))["seq"], lost[0]["seq"].as_u64().unwrap() + 1);

    let cluster = start_uninitialized_cluster(1);
    run_successful(&mut create_bulk_command(&cluster, "restore", directory.path()));
    assert_eq!(
        read_log(&cluster, format!("from={}", lost[19]["seq"]))["error"]["code"],
        "failed_precondition"
    );
    let admin = create_caller(&cluster, "admin", "admin");
    (0..25).for_each(|_| drop(admin.call("createJob", json!({ "zone": 1 }))));
    assert_eq!(read_log(&cluster, format!("after={cursor}"))["error"]["code"], "failed_precondition");
    let mut command = cluster.create_command();
    command.args([
        "log",
        "--after",
        cursor,
        "--url",
        &cluster.urls()[0],
        "--token",
        &cluster.mint_admin_token().unwrap(),
    ]);
    assert_contains(run_failing(&mut command), "restored or recovered");
}

#[test]
fn a_cursor_from_before_a_restore_gets_a_gap_notice() {
    let (source, admin) = start_cluster(1);
    let restored = admin.send("createJob", json!({ "zone": 1 })).body;
    let (directory, _) = take_backup(&source);
    let lost = admin.send("createJob", json!({ "zone": 1 })).body;

    let cluster = start_uninitialized_cluster(1);
    run_successful(&mut create_bulk_command(&cluster, "restore", directory.path()));
    let admin = create_caller(&cluster, "admin", "admin");
    let seqs = [(); 5].map(|()| admin.send("createJob", json!({ "zone": 1 })).body["seq"].as_u64());
    assert!(seqs[4] > lost["seq"].as_u64(), "the new writes must pass the old position");
    for old_reply in [restored, lost] {
        let request = create_http_client().get(format!("{}/v1/events?room=zone:1", cluster.urls()[0]));
        let request = request.bearer_auth(cluster.mint_admin_token().unwrap());
        let response = request.header("Last-Event-ID", old_reply["cursor"].as_str().unwrap()).send().unwrap();
        let mut lines = BufReader::new(response).lines().map(Result::unwrap);
        assert_eq!(lines.find(|line| line.starts_with("event:")).unwrap(), "event: gap");
        assert_contains(lines.next().unwrap(), "epoch_changed");
    }
}

#[test]
fn an_edited_task_runs_once_as_edited_after_a_restore() {
    let application = create_application(
        r#"
        export const runs = table({ id: t.serial(), note: t.string() }, { primaryKey: "id" });
        export const gates = table({ id: t.int() }, { primaryKey: "id" });
        export const record = task({
          args: { note: t.string() },
          handler(ctx, args) {
            if (ctx.db.get(gates, 1)) ctx.db.insert(runs, args);
            else ctx.tasks.schedule(record, args, { key: "only", delayMs: 50 });
          },
        });
        export const plan = mutation({
          args: { note: t.string() },
          handler: (ctx, args) => void ctx.tasks.schedule(record, args, { key: "only", delayMs: 50 }),
        });
        export const open = mutation({ args: {}, handler: (ctx) => ctx.db.insert(gates, { id: 1 }) });
        export const list = query({ args: {}, handler: (ctx) => [ctx.db.scan(runs), ctx.tasks.get("only")] });"#,
    );
    let source = start_empty_cluster(1);
    source.deploy(application.path()).unwrap();
    for note in ["first", "edited"] {
        create_caller(&source, "admin", "admin").call("plan", json!({ "note": note }));
    }
    let (directory, _) = take_backup(&source);

    let cluster = start_uninitialized_cluster(1);
    run_successful(create_bulk_command(&cluster, "restore", directory.path()).arg("--serial-blocks=1"));
    let admin = create_caller(&cluster, "admin", "admin");
    admin.call("open", "{}");
    wait_until("the task has run", || admin.call("list", "{}")[1] == Value::Null);
    assert_eq!(admin.call("list", "{}")[0], json!([{ "id": (1_u64 << 32) + 1, "note": "edited" }]));
}

#[test]
fn a_damaged_backup_is_refused_and_leaves_the_nodes_empty() {
    let (source, admin) = start_cluster(1);
    admin.call("createJob", json!({ "zone": 1 }));
    let (directory, _) = take_backup(&source);
    let cluster = start_uninitialized_cluster(1);
    let create_command = || create_bulk_command(&cluster, "restore", directory.path());
    let check_damage = |path: PathBuf, damage: &dyn Fn(Vec<u8>) -> Vec<u8>, expected: &str| {
        let original = std::fs::read(&path).unwrap();
        std::fs::write(&path, damage(original.clone())).unwrap();
        assert_contains(run_failing(&mut create_command()), expected);
        std::fs::write(&path, original).unwrap();
    };
    let flip_bit = |mut bytes: Vec<u8>| {
        bytes[40] ^= 1;
        bytes
    };
    let replace_text = |old: &'static str, new: &'static str| {
        move |bytes| String::from_utf8(bytes).unwrap().replace(old, new).into_bytes()
    };
    let description = directory.path().join("backup.json");
    check_damage(find_largest_range_file(directory.path()), &flip_bit, "do not match the hash");
    check_damage(directory.path().join("checkpoint-manifest"), &flip_bit, "is damaged");
    check_damage(description.clone(), &replace_text("Hash\": \"", "Hash\": \"0"), "its files hold");
    check_damage(description.clone(), &replace_text("Version\": 1", "Version\": 9"), "format version 9");
    check_damage(description, &|_| Vec::new(), "is not a complete backup");
    run_successful(&mut create_command());
    assert_eq!(create_caller(&cluster, "admin", "admin").call("countJobs", "{}"), 1);
}

#[test]
fn a_backup_whose_manifest_is_larger_than_a_request_is_restored() {
    let (source, admin) = start_cluster(1);
    admin.call("createJob", json!({ "zone": 1 }));
    let (directory, summary) = take_backup(&source);
    {
        // Unread bytes after the metadata stand in for the first keys of gigabytes of ranges.
        let store = CheckpointStore::new(Arc::new(FileDisk::open(directory.path(), Duration::ZERO).unwrap()));
        let mut manifest = store.read_manifest().unwrap().unwrap().get_manifest().clone();
        manifest.metadata = [&manifest.metadata[..], &vec![0; 5 << 20]].concat().into();
        store.commit_manifest(manifest).unwrap();
    }
    assert!(directory.path().join("checkpoint-manifest").metadata().unwrap().len() > 5 << 20);
    let cluster = start_uninitialized_cluster(3);
    assert_eq!(run_successful(&mut create_bulk_command(&cluster, "restore", directory.path())), summary);
    assert_eq!(create_caller(&cluster, "admin", "admin").call("countJobs", "{}"), 1);
}

#[test]
fn a_backup_directory_may_hold_only_files_of_an_interrupted_backup() {
    let (source, _) = start_cluster(1);
    for (file_name, is_accepted) in [("checkpoint-notes.txt", false), ("checkpoint-description.tmp", true)] {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join(file_name), "").unwrap();
        let output = create_bulk_command(&source, "backup", directory.path()).output().unwrap();
        assert_eq!(output.status.success(), is_accepted, "{file_name}: {output:?}");
    }
}

#[test]
fn neither_command_overwrites_data() {
    let (source, admin) = start_cluster(1);
    let (directory, _) = take_backup(&source);
    admin.call("createJob", json!({ "zone": 1 }));
    let run_command = |name, path| run_failing(&mut create_bulk_command(&source, name, path));
    assert_contains(run_command("backup", directory.path()), "already holds a backup");
    assert_contains(run_command("backup", Path::new(FIXTURE_DIRECTORY)), "is not empty");
    assert_contains(run_command("restore", directory.path()), "already belongs to a cluster");
    assert_eq!(admin.call("countJobs", "{}"), 1);
}

#[test]
fn a_restore_waits_for_every_node() {
    let (source, _) = start_cluster(1);
    let (directory, _) = take_backup(&source);
    let mut cluster = LocalCluster::prepare(ClusterConfig::new(BINARY, 2)).unwrap();
    cluster.nodes_mut()[0].start().unwrap();
    let mut restore =
        BackgroundCommand::spawn(&mut create_bulk_command(&cluster, "restore", directory.path()));
    let count_files = || std::fs::read_dir(cluster.data_directory(0)).map_or(0, Iterator::count);
    wait_until("the upload has begun", || count_files() > 0);
    cluster.nodes_mut()[1].start().unwrap();
    assert!(restore.wait_for_exit().success());
    cluster.run_admin_command(["verify"]).unwrap();
}

#[test]
fn an_interrupted_backup_resumes_through_a_gateway() {
    let (mut source, _) = start_cluster(1);
    let (directory, _) = take_backup(&source);
    std::fs::remove_file(directory.path().join("backup.json")).unwrap();
    std::fs::write(find_largest_range_file(directory.path()), "torn").unwrap();
    let index = source.add_gateway(Vec::new()).unwrap();
    source.wait_until_ready().unwrap();
    let mut command = source.create_command();
    command.arg("backup").arg(directory.path()).args(["--url", &source.gateways()[index].url()]);
    let summary = run_successful(command.arg("--secret-file").arg(source.secret_file()));
    let cluster = start_uninitialized_cluster(1);
    assert_eq!(run_successful(&mut create_bulk_command(&cluster, "restore", directory.path())), summary);
}

#[test]
fn only_an_admin_may_back_up_or_export() {
    let (cluster, _) = start_cluster(1);
    let (directory, token) = (TempDir::new().unwrap(), cluster.mint_token("ann", &["dispatcher"]).unwrap());
    for arguments in [["backup", directory.path().to_str().unwrap()], ["export", "jobs"]] {
        let mut command = cluster.create_command();
        command.args(arguments).args(["--url", &cluster.urls()[0], "--token", &token]);
        assert_contains(run_failing(&mut command), "admin");
    }
}

#[test]
fn one_of_several_concurrent_restores_founds_the_cluster() {
    let (directory, _) = take_backup(&start_cluster(1).0);
    for _ in 0..4 {
        let mut cluster = start_uninitialized_cluster(3);
        let restores = cluster.urls().into_iter().map(|url| {
            let mut command = cluster.create_command();
            command.arg("restore").arg(directory.path()).args(["--url", &url, "--timeout=30s"]);
            BackgroundCommand::spawn(command.arg("--secret-file").arg(cluster.secret_file()))
        });
        let mut restores: Vec<_> = restores.collect();
        let statuses = restores.iter_mut().map(BackgroundCommand::wait_for_exit);
        assert_eq!(statuses.filter(|status| status.success()).count(), 1);
        cluster.wait_until_ready().unwrap();
    }
}

#[test]
fn every_connection_to_a_gateway_reaches_the_node_of_a_session() {
    let (mut cluster, _) = start_cluster(3);
    cluster.add_gateway(vec!["--gateway-threads".into(), "8".into()]).unwrap();
    cluster.wait_until_ready().unwrap();
    let (url, token) =
        (format!("{}/v1/admin", cluster.gateways()[0].url()), cluster.mint_admin_token().unwrap());
    // Each request has a new connection, which any of the gateway's threads may serve.
    let send_request = |request: Value| {
        let response =
            create_http_client().post(&url).bearer_auth(&token).body(request.to_string()).send().unwrap();
        let (status, text) = (response.status(), response.text().unwrap());
        assert!(status.is_success(), "{request}: {text}");
        serde_json::from_str::<Value>(&text).unwrap()
    };
    let backup_id = send_request(json!({ "backup": { "begin": {} } }));
    let snapshot = send_request(json!({ "table": { "open": { "tables": ["jobs"], "local": false } } }));
    let TableSnapshot { id: export_id, tables, .. } = serde_json::from_value(snapshot).unwrap();
    let table_id = decode_link_message::<TableSchema>(&tables[0].schema.0).unwrap().id;
    for _ in 0..16 {
        send_request(json!({ "backup": { "getStatus": backup_id } }));
    }
    for _ in 0..16 {
        send_request(
            json!({ "table": { "readRows": { "id": export_id, "table": table_id, "startKey": "" } } }),
        );
    }
}
