//! The size limit, and the budgets of stored outcomes.

use std::net::TcpStream;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use curlew_launcher::{ClusterConfig, LocalCluster};
use serde_json::json;

use crate::deploys::deploy_source;
use crate::support::*;

const SOURCE: &str = r#"
export const notes = table({ id: t.int(), text: t.string() }, { primaryKey: "id", indexes: {} });
const [access, args] = ["public" as const, { id: t.int(), length: t.int() }];
export const put = mutation({ args, access, handler(ctx, { id, length }) { ctx.db.upsert(notes, { id, text: "x".repeat(length) }); } });
export const remove = mutation({ args: { id: t.int() }, access, handler: (ctx, { id }) => ctx.db.delete(notes, id) });
export const getLength = query({ args: { id: t.int() }, access, handler: (ctx, { id }) => ctx.db.get(notes, id)?.text.length ?? null });
export const putLater = task({ args, retry: { maxAttempts: 1 }, handler(ctx, { id, length }) { ctx.db.upsert(notes, { id, text: "x".repeat(length) }); } });
export const repeat = mutation({ args: { length: t.int() }, access, handler: (_, { length }) => "x".repeat(length) });
"#;

fn start_cluster_with_arguments(node_count: usize, arguments: &[&str]) -> (LocalCluster, Caller) {
    let node_arguments = arguments.iter().map(Into::into).collect();
    let config = ClusterConfig { timeout: TIMEOUT, node_arguments, ..ClusterConfig::new(BINARY, node_count) };
    let cluster = LocalCluster::start(config).unwrap();
    deploy_source(&cluster, SOURCE, &[]).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    (cluster, admin)
}

pub fn read_state_bytes(cluster: &LocalCluster, kind: &str) -> f64 {
    let response = create_http_client().get(format!("{}/metrics", cluster.urls()[0])).send().unwrap();
    let (text, prefix) = (response.text().unwrap(), format!("curlew_state_bytes{{kind=\"{kind}\"}} "));
    text.lines().find_map(|line| line.strip_prefix(&prefix)).map_or(0.0, |value| value.parse().unwrap())
}

#[test]
fn a_full_cluster_refuses_only_growth_also_after_a_restart() {
    let (mut cluster, admin) = start_cluster_with_arguments(3, &["--max-data-size=100KB"]);
    wait_until("the limit is set", || read_state_bytes(&cluster, "data_limit") == 100e3);
    let user = create_caller(&cluster, "ann", "user");
    let put_note = |id: u32, length: u32| user.send("put", json!({ "id": id, "length": length }));
    (0..9).for_each(|id| assert_eq!(put_note(id, 11_000).status, 200));
    put_note(9, 11_000).expect_error(507, "storage_full", "rejected");
    wait_until("the metric shows the data", || read_state_bytes(&cluster, "data") > 99e3);

    let file = cluster.directory().join("notes.jsonl");
    std::fs::write(&file, json!({ "id": 50, "text": "x".repeat(5_000) }).to_string()).unwrap();
    assert_contains(
        cluster.run_admin_command(["import".into(), "notes".into(), file]).unwrap_err(),
        "size limit of 100000 bytes",
    );
    for (id, length) in [(100, 15_000), (0, 10_999)] {
        admin.call("$runTask", json!({ "name": "putLater", "args": { "id": id, "length": length } }));
    }
    wait_until("the later task has run", || user.call("getLength", json!({ "id": 0 })) == 10_999);

    cluster.nodes_mut().iter_mut().for_each(|node| node.kill().unwrap());
    cluster.start_all().unwrap();
    cluster.wait_until_ready().unwrap();
    put_note(9, 11_000).expect_error(507, "storage_full", "rejected");
    deploy_source(
        &cluster,
        &format!("{SOURCE} export const added = query({{ access, handler: () => 1 }});"),
        &[],
    )
    .unwrap();
    let tasks = admin.call("$listTasks", json!({ "state": "pending" }))["tasks"].take();
    assert_eq!((&tasks[0]["attempt"], &tasks[0]["runAtMs"]), (&json!(1), &tasks[0]["dueMs"]));

    assert_eq!(put_note(1, 5_000).status, 200);
    user.call("remove", json!({ "id": 2 }));
    wait_until("the blocked task has run", || user.call("getLength", json!({ "id": 100 })) == 15_000);
    cluster.run_admin_command(["verify"]).unwrap();
}

#[cfg(target_os = "linux")]
fn start_node_under_ulimit(option: &str) -> (LocalCluster, tempfile::TempDir) {
    use std::os::unix::fs::PermissionsExt;

    let directory = tempfile::TempDir::new().unwrap();
    let binary = directory.path().join("curlew");
    std::fs::write(&binary, format!("#!/bin/sh\nulimit {option} && exec '{BINARY}' \"$@\"\n")).unwrap();
    std::fs::set_permissions(&binary, std::fs::Permissions::from_mode(0o755)).unwrap();
    // Their default number depends on the machine's cores.
    let node_arguments = ["--query-threads=4", "--speculation-threads=4"].map(Into::into).into();
    let config = ClusterConfig { timeout: TIMEOUT, node_arguments, ..ClusterConfig::new(binary, 1) };
    let cluster = LocalCluster::start(config).unwrap();
    run_successful(
        std::process::Command::new(BINARY)
            .arg("deploy")
            .arg(create_application(SOURCE).path())
            .args(["--url", &cluster.urls()[0], "--secret-file"])
            .arg(cluster.secret_file()),
    );
    (cluster, directory)
}

#[cfg(target_os = "linux")]
#[test]
fn idle_connections_leave_a_node_descriptors_for_its_files() {
    const DESCRIPTOR_LIMIT: usize = 256;
    let (cluster, _directory) = start_node_under_ulimit(&format!("-n {DESCRIPTOR_LIMIT}"));
    let (node, user) = (&cluster.nodes()[0], create_caller(&cluster, "ann", "user"));
    user.call("put", json!({ "id": 0, "length": 1 }));

    // A connection that finds the port's backlog full is not established.
    let connect = |address| TcpStream::connect_timeout(&address, Duration::from_millis(500)).ok();
    let _sockets = [node.address(), cluster.peer_address(0)]
        .map(|address| Vec::from_iter((0..DESCRIPTOR_LIMIT).map_while(|_| connect(address))));
    for id in 0..50 {
        let open_count = std::fs::read_dir(format!("/proc/{}/fd", node.pid().unwrap())).unwrap().count();
        assert!(open_count <= DESCRIPTOR_LIMIT - 16, "the node holds {open_count} descriptors");
        user.call("put", json!({ "id": id, "length": 1 }));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_node_without_size_flags_refuses_growth_before_it_runs_out_of_memory() {
    const ROW_BYTES: u32 = 500_000;
    let (cluster, _directory) = start_node_under_ulimit("-d 1048576");
    let user = create_caller(&cluster, "ann", "user");
    let mut responses = (0..10_000).map(|id| user.send("put", json!({ "id": id, "length": ROW_BYTES })));
    responses.find(|response| response.status != 200).unwrap().expect_error(507, "storage_full", "rejected");
    assert_eq!(user.call("getLength", json!({ "id": 0 })), ROW_BYTES);
    assert_eq!(user.call("remove", json!({ "id": 0 })), true);
}

#[cfg(target_os = "linux")]
#[test]
fn concurrent_calls_share_a_memory_budget_that_follows_the_memory_limit() {
    let arguments = ["--memory-limit=512MiB", "--query-threads=6", "--speculation-threads=4"];
    let (cluster, _) = start_cluster_with_arguments(1, &arguments);
    let source = r#"const handler = (_: unknown, { sizeMb }: { sizeMb: number }) =>
        Array.from({ length: sizeMb }, () => new Uint8Array(1_000_000)).length;
    export const runQuery = query({ args: { sizeMb: t.int() }, handler });
    export const runMutation = mutation({ args: { sizeMb: t.int() }, handler });"#;
    deploy_source(&cluster, &format!("{SOURCE}{source}"), &[]).unwrap();
    std::thread::scope(|scope| {
        for index in 0..7 {
            let caller = create_caller(&cluster, &format!("admin{index}"), "admin");
            let procedure = ["runQuery", "runMutation"][index % 2];
            scope.spawn(move || {
                let mut success_count = 0;
                wait_until("5 calls have succeeded", || {
                    let response = caller.send(procedure, json!({ "sizeMb": 110 + index }));
                    assert_ne!(response.body["error"]["code"], "memory_limit_exceeded", "{procedure}");
                    success_count += usize::from(response.status == 200);
                    success_count == 5
                });
            });
        }
    });
    check_peak_memory(&cluster, 512);
}

#[cfg(target_os = "linux")]
fn check_peak_memory(cluster: &LocalCluster, max_mib: u64) {
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", cluster.nodes()[0].pid().unwrap())).unwrap();
    let peak_kib = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap();
    assert!(peak_kib.parse::<u64>().unwrap() < max_mib << 10, "{peak_kib} KiB");
}

#[cfg(target_os = "linux")]
#[test]
fn a_node_that_is_too_small_for_the_copies_of_a_top_level_stays_within_its_memory() {
    let (mut cluster, _) = start_cluster_with_arguments(1, &["--memory-limit=16GiB"]);
    let source = "const buffer = new Uint8Array(100 << 20).fill(1);
        export const getByte = query({ access, args: { id: t.int() }, handler: (_, { id }) => buffer[id] });";
    deploy_source(&cluster, &format!("{SOURCE}{source}"), &[]).unwrap();
    let arguments = ["--memory-limit=768MiB", "--query-threads=8", "--speculation-threads=8"];
    cluster.nodes_mut()[0].extra_arguments = arguments.iter().map(Into::into).collect();
    cluster.nodes_mut()[0].restart().unwrap();
    // The speculation workers load the application by themselves.
    let has_warning =
        || std::fs::read_to_string(cluster.nodes()[0].log_file()).unwrap().contains("top level do not fit");
    wait_until("a copy has exceeded the budget", || {
        check_peak_memory(&cluster, 768);
        has_warning()
    });
    cluster.wait_until_ready().unwrap();
    std::thread::scope(|scope| {
        for id in 0..8 {
            let caller = create_caller(&cluster, &format!("user{id}"), "user");
            scope.spawn(move || {
                caller.call("put", json!({ "id": id, "length": 1 }));
                wait_until("a query has succeeded", || {
                    caller.send("getByte", json!({ "id": id })).body["result"] == 1
                });
            });
        }
    });
    check_peak_memory(&cluster, 768);
}

/// The node has 12 interpreters, so a top level may use 21.3 MiB.
const SMALL_NODE_ARGUMENTS: [&str; 3] =
    ["--memory-limit=512MiB", "--query-threads=2", "--speculation-threads=2"];

fn create_source_with_buffer(size_mib: u32) -> String {
    format!(
        "{SOURCE} const buffer = new Uint8Array({size_mib} << 20);
        export const getSize = query({{ access, handler: () => buffer.length }});"
    )
}

#[test]
fn a_deploy_is_refused_if_the_copies_of_its_top_level_do_not_fit_the_node() {
    let (cluster, _) = start_cluster_with_arguments(1, &SMALL_NODE_ARGUMENTS);
    let deploy_buffer = |size_mib| deploy_source(&cluster, &create_source_with_buffer(size_mib), &[]);
    assert_contains(deploy_buffer(22).unwrap_err(), "in each of the node's interpreters");
    deploy_buffer(17).unwrap();
}

#[test]
fn a_deploy_is_refused_if_the_copies_of_its_top_level_do_not_fit_a_follower() {
    let large_arguments = ["--memory-limit=1GiB", SMALL_NODE_ARGUMENTS[1], SMALL_NODE_ARGUMENTS[2]];
    let (mut cluster, _) = start_cluster_with_arguments(3, &large_arguments);
    let deploy_buffer = |cluster: &LocalCluster| deploy_source(cluster, &create_source_with_buffer(22), &[]);
    let restart_as_follower = |cluster: &mut LocalCluster, arguments: &[&str]| {
        cluster.nodes_mut()[0].extra_arguments = arguments.iter().map(Into::into).collect();
        wait_until("node 0 follows another", || {
            cluster.nodes_mut()[0].restart().unwrap();
            cluster.wait_until_ready().unwrap();
            cluster.wait_for_leader().unwrap() != 0
        });
    };
    let many_threads = [large_arguments[0], "--query-threads=16", "--speculation-threads=8"];
    for arguments in [&many_threads[..], &SMALL_NODE_ARGUMENTS] {
        restart_as_follower(&mut cluster, arguments);
        assert_contains(deploy_buffer(&cluster).unwrap_err(), "the smallest member");
        cluster.nodes_mut()[0].kill().unwrap();
        assert_contains(deploy_buffer(&cluster).unwrap_err(), "the smallest member");
    }
    // No running process has heard from the small node.
    cluster.nodes_mut()[1..].iter_mut().for_each(|node| node.restart().unwrap());
    assert_contains(deploy_buffer(&cluster).unwrap_err(), "the smallest member");
    restart_as_follower(&mut cluster, &large_arguments);
    // The leader learns the new limit from the node's next report.
    wait_until("the deploy is accepted", || {
        deploy_buffer(&cluster).inspect_err(|error| assert_contains(error, "the smallest member")).is_ok()
    });
}

/// Starts a node of 2 GiB with 8 query threads, and returns it with a caller. `runQuery` holds 100 MB, and
/// `runMutation` 40 MB.
fn start_node_with_large_calls() -> (LocalCluster, Caller) {
    let (cluster, admin) = start_cluster_with_arguments(1, &["--memory-limit=2GiB", "--query-threads=8"]);
    let source = r#"
const allocateBuffers = (length: number) => Array.from({ length }, () => new Uint8Array(1_000_000));
export const runQuery = query({ args: { id: t.int() }, handler() {
    const buffers = allocateBuffers(100);
    for (let index = 0; index < 2e6; index++);
    return buffers.length;
} });
export const runMutation = mutation({ handler: () => allocateBuffers(40).length });"#;
    deploy_source(&cluster, &format!("{SOURCE}{source}"), &[]).unwrap();
    (cluster, admin)
}

/// Sends `runQuery` from 8 callers while `send_calls` runs, and returns its result. Its argument is set once a query
/// has got `memory_limit_exceeded`.
fn run_during_large_queries<T>(cluster: &LocalCluster, send_calls: impl FnOnce(&AtomicBool) -> T) -> T {
    let (is_query_refused, is_finished) = (&AtomicBool::new(false), &AtomicBool::new(false));
    let callers: Vec<_> = (0..8).map(|id| create_caller(cluster, &format!("admin{id}"), "admin")).collect();
    std::thread::scope(|scope| {
        for (id, caller) in callers.into_iter().enumerate() {
            scope.spawn(move || {
                while !is_finished.load(Ordering::Relaxed) {
                    let response = caller.send("runQuery", json!({ "id": id }));
                    let is_refused = response.body["error"]["code"] == "memory_limit_exceeded";
                    is_query_refused.fetch_or(is_refused, Ordering::Relaxed);
                }
            });
        }
        let result = catch_unwind(AssertUnwindSafe(|| send_calls(is_query_refused)));
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap_or_else(|panic| resume_unwind(panic))
    })
}

#[test]
fn large_queries_leave_memory_for_a_mutation() {
    let (cluster, admin) = start_node_with_large_calls();
    run_during_large_queries(&cluster, |_| {
        let mut success_count = 0;
        wait_until("30 mutations have succeeded", || {
            let response = admin.send("runMutation", json!({}));
            assert_ne!(response.body["error"]["code"], "memory_limit_exceeded");
            success_count += usize::from(response.status == 200);
            success_count == 30
        });
    });
}

#[test]
fn large_queries_that_fit_the_node_together_are_not_rejected() {
    let (cluster, admin) = start_node_with_large_calls();
    let is_refused = run_during_large_queries(&cluster, |is_query_refused| {
        (8..20).any(|id| {
            admin.send("runQuery", json!({ "id": id })).body["error"]["code"] == "memory_limit_exceeded"
                || is_query_refused.load(Ordering::Relaxed)
        })
    });
    assert!(!is_refused);
}

#[test]
fn a_call_is_not_rejected_for_the_memory_of_many_slow_calls() {
    let (cluster, _) = start_cluster_with_arguments(1, &["--memory-limit=512MiB", "--query-threads=24"]);
    let source = r#"export const holdMemory = query({ args: { id: t.int() }, handler() {
        const buffer = new Uint8Array(100_000_000);
        while (buffer.length > 0);
    } });"#;
    deploy_source(&cluster, &format!("{SOURCE}{source}"), &[]).unwrap();
    let callers = Vec::from_iter((0..16).map(|id| create_caller(&cluster, &format!("admin{id}"), "admin")));
    // Each call holds its memory until its time limit.
    let is_refused = |id: usize| {
        let error = callers[id].send("holdMemory", json!({ "id": id })).body["error"].take();
        assert!(error["code"] == "time_limit_exceeded" || error["code"] == "overloaded", "{error}");
        error["code"] == "overloaded"
    };
    // A round shows something only if a call waits for its whole timeout.
    (0..3).any(|_| {
        std::thread::scope(|scope| {
            let calls = Vec::from_iter((0..callers.len()).map(|id| scope.spawn(move || is_refused(id))));
            calls.into_iter().any(|call| call.join().unwrap())
        })
    });
}

#[test]
fn large_results_use_up_only_their_subjects_share_of_a_small_node() {
    let (cluster, admin) = start_cluster_with_arguments(1, &["--memory-limit=64MB"]);
    wait_until("the limit follows the memory", || read_state_bytes(&cluster, "data_limit") == 8e6);

    let [ann, bob] = ["ann", "bob"].map(|subject| create_caller(&cluster, subject, "user"));
    let send_call = |caller: &Caller, key: u32| {
        caller.send_with_headers(
            "repeat",
            json!({ "length": 100_000 }),
            &[("idempotency-key", &key.to_string())],
        )
    };
    let stored_count = (0..100).take_while(|key| send_call(&ann, *key).status == 200).count() as u32;
    assert_eq!(stored_count, 19);
    send_call(&ann, stored_count).expect_error(507, "result_storage_full", "rejected");
    for (caller, key) in [(&ann, 0), (&bob, 0), (&admin, 0)] {
        assert_eq!(send_call(caller, key).body["result"].as_str().map(str::len), Some(100_000));
    }
    assert_eq!(ann.call("repeat", json!({ "length": 3 })), "xxx");
    deploy_source(&cluster, SOURCE, &[]).unwrap();
}

/// Lets 127.0.0.1 use up its share of the large outcomes without a token. Returns the status of one call, with a result
/// of `length`, from each address 127.0.0.N of `last_bytes`.
#[cfg(target_os = "linux")]
fn send_calls_after_anonymous_flood(last_bytes: impl IntoIterator<Item = u8>, length: u32) -> Vec<u16> {
    let (cluster, _) = start_cluster_with_arguments(1, &["--memory-limit=64MB"]);
    wait_until("the limit follows the memory", || read_state_bytes(&cluster, "data_limit") == 8e6);
    let mut key = 0;
    let mut send_call = |last_byte: u8, length: u32| {
        let address = std::net::IpAddr::from([127, 0, 0, last_byte]);
        let client = reqwest::blocking::Client::builder().no_proxy().local_address(address).build().unwrap();
        let (mut status, body) = (0, json!({ "length": length }).to_string());
        key += 1;
        wait_until("the call has a final response", || {
            let request = client.post(format!("{}/v1/call/repeat", cluster.urls()[0]));
            status =
                request.header("Idempotency-Key", key).body(body.clone()).send().unwrap().status().as_u16();
            ![503, 504].contains(&status)
        });
        status
    };
    assert_eq!((0..2_000).map(|_| send_call(1, length)).find(|status| *status != 200), Some(507));
    last_bytes.into_iter().map(|last_byte| send_call(last_byte, length)).collect()
}

#[cfg(target_os = "linux")]
#[test]
fn a_caller_without_a_token_leaves_outcome_storage_to_other_addresses() {
    assert_eq!(send_calls_after_anonymous_flood([2, 1], 500_000), [200, 507]);
}

#[cfg(target_os = "linux")]
#[test]
fn a_caller_without_a_token_leaves_outcome_storage_to_its_own_address_group() {
    // Some of these addresses are in the flood's group.
    let statuses = send_calls_after_anonymous_flood(2..40, 10_000);
    assert_eq!(statuses, [200; 38]);
}

#[test]
fn a_page_of_the_log_is_sized_by_its_text_and_crosses_a_link_in_parts() {
    let application = create_application(
        r#"const names = Array.from({ length: 250 }, (_, index) => `field${index}`.padEnd(64, "x"));
        const fields = Object.fromEntries(names.map((name) => [name, t.nullable(t.bool())]));
        export const forms = table({ id: t.serial(), ...fields }, { primaryKey: "id" });
        export const addForms = mutation({
          args: {},
          handler(ctx) { for (let index = 0; index < 300; index++) ctx.db.insert(forms, {}); },
        });"#,
    );
    let mut cluster = start_empty_cluster(1);
    cluster.deploy(application.path()).unwrap();
    cluster.add_gateway(Vec::new()).unwrap();
    cluster.wait_until_ready().unwrap();
    let url = cluster.gateways()[0].url();
    let admin = create_caller(&cluster, "admin", "admin").with_url(&url);
    let [from, ..] = [(); 3].map(|()| admin.send("addForms", "{}").body["seq"].as_u64().unwrap());
    let request =
        create_http_client().post(format!("{url}/v1/admin")).bearer_auth(cluster.mint_admin_token().unwrap());
    let response = request.body(json!({ "readLog": { "from": from } }).to_string()).send().unwrap();
    let page: serde_json::Value = serde_json::from_reader(std::io::BufReader::new(response)).unwrap();
    assert_eq!(page["next"], from + 1, "a page ends with its first large line");
    assert!(page["lines"][0].as_str().unwrap().len() > 5_000_000);
}
