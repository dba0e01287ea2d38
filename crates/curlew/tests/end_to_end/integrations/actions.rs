//! Actions against an origin on loopback.

use curlew_gateway::token::read_unix_time_ms;

use super::*;
use crate::backups::{create_bulk_command, take_backup};
use crate::deploys::deploy_source;
use crate::size_limits::read_state_bytes;

fn create_arguments(origin: &Origin, topic: &str, mut others: Value) -> Value {
    (others["url"], others["topic"]) = (json!(origin.url), json!(topic));
    others
}

fn start_uninitialized_node() -> LocalCluster {
    let mut cluster = prepare_cluster(1, &format!("KEY={KEY}"), &[]);
    cluster.nodes_mut()[0].start().unwrap();
    cluster
        .wait_for_statuses("the node to start", |statuses| {
            statuses[0]
                .as_ref()
                .filter(|status| status.role == curlew_protocol::link::Role::Uninitialized)
                .map(drop)
        })
        .unwrap();
    cluster
}

#[test]
fn attempts_share_a_key_and_a_rejected_call_sends_nothing() {
    let ((_cluster, admin), origin) = (start_application(1, &[]), Origin::start());
    admin.call("toggleFlag", json!({ "name": "schedule" }));
    admin
        .send("schedule", create_arguments(&origin, "rejected", json!({})))
        .expect_error(422, "flagged", "rejected");
    admin.call("toggleFlag", json!({ "name": "schedule" }));
    admin.call("schedule", create_arguments(&origin, "a", json!({ "options": { "key": "k" } })));
    let first = origin.take_request();
    assert_eq!((&*first.body, &*first.headers["authorization"]), ("a", KEY));
    assert_eq!(first.respond(503, ""), origin.take_request().respond(200, "done"));
    let expected = json!({ "status": 200, "error": null, "isUncertain": false, "text": "done", "key": "k" });
    assert_eq!(wait_for_notes(&admin, "a", 1), expected);
    assert!(origin.poll_request().is_none());

    admin.call("schedule", create_arguments(&origin, "silent", json!({ "name": "sendQuickly" })));
    let note = wait_for_notes(&admin, "silent", 1);
    assert_eq!((&note["status"], &note["isUncertain"]), (&json!(0), &json!(true)));
    assert_contains(&note["error"], "timed out after 300 ms");
    assert_eq!(admin.call("$listTasks", json!({ "state": "pending" }))["tasks"], json!([]));
}

#[test]
fn loopback_is_refused_without_allow_egress() {
    let ((mut cluster, admin), origin) = (start_application(1, &[]), Origin::start());
    cluster.nodes_mut()[0].extra_arguments.pop();
    cluster.nodes_mut()[0].restart().unwrap();
    cluster.wait_until_ready().unwrap();
    admin.call("schedule", create_arguments(&origin, "a", json!({})));
    let note = wait_for_notes(&admin, "a", 1);
    assert_eq!((&note["status"], &note["isUncertain"]), (&json!(0), &json!(false)));
    assert_contains(&note["error"], "--allow-egress");
    assert!(origin.poll_request().is_none());
}

#[test]
fn only_an_occurrence_without_a_claim_can_be_cancelled() {
    let ((_cluster, admin), origin) = (start_application(1, &[]), Origin::start());
    for key in ["first", "second", "third"] {
        admin.call(
            "schedule",
            create_arguments(&origin, key, json!({ "name": "sendSerially", "options": { "key": key } })),
        );
    }
    let first = origin.take_request();
    assert!(origin.poll_request().is_none(), "the concurrency is 1");
    assert_eq!(["first", "second"].map(|key| admin.call("cancel", json!({ "key": key }))), [false, true]);
    first.respond(200, "");
    assert_eq!(origin.take_request().body, "third");
    assert_eq!((list_notes(&admin, "first").len(), list_notes(&admin, "second").len()), (1, 0));
}

#[test]
fn an_origin_that_hangs_delays_no_other_origin_of_its_action() {
    let ((_cluster, admin), slow, fast) = (start_application(1, &[]), Origin::start(), Origin::start());
    admin.call("schedule", create_arguments(&slow, "slow", json!({ "count": 3000 })));
    admin.call("schedule", create_arguments(&fast, "fast", json!({ "count": 20 })));
    (0..20).for_each(|_| drop(fast.take_request().respond(200, "")));
    wait_for_notes(&admin, "fast", 20);
    let held = Vec::from_iter(std::iter::from_fn(|| slow.poll_request()));
    assert_eq!(held.len(), 4);
    let requests = held.into_iter().chain(std::iter::repeat_with(|| slow.take_request())).take(3000);
    assert_eq!(
        std::collections::BTreeSet::from_iter(requests.map(|request| request.respond(200, ""))).len(),
        3000
    );
    wait_for_notes(&admin, "slow", 3000);
}

#[test]
fn a_handler_that_throws_is_retried_with_the_stored_response() {
    let ((mut cluster, admin), origin) = (start_application(1, &[]), Origin::start());
    admin.call("toggleFlag", json!({ "name": "a" }));
    admin.call("schedule", create_arguments(&origin, "a", json!({})));
    origin.take_request().respond(200, "stored");
    let get_failed_task = || admin.call("$listTasks", json!({ "state": "failed" }))["tasks"][0].take();
    wait_until("the handler has failed for good", || {
        admin.call("$listTasks", json!({ "state": "failed" }))["tasks"] != json!([])
    });
    cluster.nodes_mut()[0].restart().unwrap();
    cluster.wait_until_ready().unwrap();
    admin.call("toggleFlag", json!({ "name": "a" }));
    admin.call("$retryTask", json!({ "id": get_failed_task()["id"] }));
    assert_eq!(wait_for_notes(&admin, "a", 1)["text"], "stored");
    assert!(origin.poll_request().is_none());
}

#[test]
fn a_restored_copy_sends_nothing_until_it_is_resumed_and_then_uses_the_same_keys() {
    let ((source, admin), origin) = (start_application(1, &[]), Origin::start());
    admin.call("schedule", create_arguments(&origin, "a", json!({ "name": "sendSerially", "count": 2 })));
    let claimed = origin.take_request();
    let (directory, _) = take_backup(&source);
    let mut keys = [claimed.respond(200, ""), origin.take_request().respond(200, "")];
    drop(source);

    let cluster = start_uninitialized_node();
    let output = create_bulk_command(&cluster, "restore", directory.path()).output().unwrap();
    assert_contains(String::from_utf8_lossy(&output.stderr), "`curlew resume`");
    assert_contains(run_command(&cluster, &["status"]), "actions are paused");
    let read_metrics =
        || create_http_client().get(format!("{}/metrics", cluster.urls()[0])).send().unwrap().text().unwrap();
    wait_until("the metric counts the paused actions", || read_metrics().contains("curlew_paused_actions 4"));
    assert!((0..3).all(|_| origin.poll_request().is_none()));

    assert_contains(run_command(&cluster, &["resume"]), "resumed sendSerially");
    let mut restored_keys = [(); 2].map(|()| origin.take_request().respond(200, ""));
    [&mut keys, &mut restored_keys].into_iter().for_each(|keys| keys.sort());
    assert_eq!(keys, restored_keys);
    assert!(!run_command(&cluster, &["status"]).contains("paused"));
}

#[test]
fn a_recovery_with_lost_members_pauses_actions() {
    let ((mut cluster, admin), origin) = (start_application(3, &[]), Origin::start());
    run_command(&cluster, &["pause", "sendBounded"]);
    list_notes(&admin, "a");
    cluster.nodes_mut()[1..].iter_mut().for_each(|node| node.kill().unwrap());
    let output = cluster
        .create_command()
        .args(["recover", "--accept-data-loss", "--lost=n2,n3", "--url", &cluster.urls()[0], "--secret-file"])
        .arg(cluster.secret_file())
        .output()
        .unwrap();
    assert_contains(String::from_utf8_lossy(&output.stderr), "`curlew resume`");
    cluster.wait_for_leader().unwrap();
    admin.call("schedule", create_arguments(&origin, "a", json!({})));
    assert!(origin.poll_request().is_none());
    run_command(&cluster, &["resume", "send"]);
    origin.take_request().respond(200, "");
    wait_for_notes(&admin, "a", 1);
    run_command(&cluster, &["resume"]);
    assert_eq!(run_command(&cluster, &["pause", "--list"]), "sendBounded");
}

#[test]
fn a_recovery_from_copies_pauses_actions_and_says_so_unless_they_are_the_latest() {
    for flags in [&[][..], &["--latest-copies"]] {
        let (mut cluster, _) = start_application(1, &[]);
        let directory = cluster.data_directory(0);
        let original_directory = directory.with_extension("original");
        cluster.nodes_mut()[0].terminate(TIMEOUT).unwrap();
        std::fs::rename(&directory, &original_directory).unwrap();
        crate::stored_formats::copy_files(&original_directory, &directory);
        cluster.nodes_mut()[0].start().unwrap();
        cluster
            .wait_for_statuses("the node to detect its copy", |statuses| {
                statuses[0].as_ref()?.detail.as_ref()?.contains("--latest-copies").then_some(())
            })
            .unwrap();
        let mut command = crate::commands::create_admin_command(&cluster, &["recover", "--accept-data-loss"]);
        let notices = String::from_utf8(command.args(flags).output().unwrap().stderr).unwrap();
        cluster.wait_until_ready().unwrap();
        assert_eq!(run_command(&cluster, &["pause", "--list"]).contains("sendBounded"), flags.is_empty());
        assert_eq!(notices.contains("`curlew resume`"), flags.is_empty(), "{notices}");
    }
}

#[test]
fn concurrency_alone_leaves_slots_to_other_origins() {
    let ((_cluster, admin), slow, fast) = (start_application(1, &[]), Origin::start(), Origin::start());
    for (origin, topic) in [(&slow, "slow"), (&fast, "fast")] {
        admin
            .call("schedule", create_arguments(origin, topic, json!({ "name": "sendBounded", "count": 20 })));
    }
    (0..20).for_each(|_| drop(fast.take_request().respond(200, "")));
    wait_for_notes(&admin, "fast", 20);
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| slow.poll_request())).len(), 3);
}

#[test]
fn a_point_in_time_restore_pauses_actions_that_were_deployed_after_its_base() {
    let (mut source, origin) = (prepare_cluster(1, &format!("KEY={KEY}"), &[]), Origin::start());
    source.start_all().unwrap();
    let directory = tempfile::TempDir::new().unwrap();
    let backup =
        BackgroundCommand::spawn(create_bulk_command(&source, "backup", directory.path()).arg("--follow"));
    backup.wait_for_notice("has a new base");
    source.deploy(Path::new(APP_DIRECTORY)).unwrap();
    create_caller(&source, "admin", "admin").call("schedule", create_arguments(&origin, "a", json!({})));
    let key = origin.take_request().respond(200, "");
    let log = run_command(&source, &["log"]);
    let record = log.lines().find(|line| line.contains(r#""procedure":"schedule""#)).unwrap();
    let seq = record.parse::<Value>().unwrap()["seq"].as_u64().unwrap();
    wait_until("the archive has the record", || {
        let list = run_successful(create_bulk_command(&source, "backup", directory.path()).arg("--list"));
        list.parse::<Value>().unwrap()["end"]["seq"].as_u64() > Some(seq)
    });
    drop((backup, source));

    let cluster = start_uninitialized_node();
    run_successful(create_bulk_command(&cluster, "restore", directory.path()).arg(format!("--until={seq}")));
    assert_contains(run_command(&cluster, &["status"]), "actions are paused");
    assert!((0..3).all(|_| origin.poll_request().is_none()));
    run_command(&cluster, &["resume"]);
    assert_eq!(origin.take_request().respond(200, ""), key);
}

#[test]
fn an_https_origin_needs_a_trusted_certificate() {
    let directories = [(); 2].map(|()| tempfile::TempDir::new().unwrap());
    let [trusted, untrusted] = directories
        .each_ref()
        .map(|directory| curlew_launcher::TlsFiles::generate(directory.path()).unwrap());
    let (mut cluster, admin) = start_application(1, &[]);
    cluster.nodes_mut()[0]
        .environment
        .push(("SSL_CERT_FILE".into(), trusted.certificate_file.clone().into()));
    cluster.nodes_mut()[0].restart().unwrap();
    cluster.wait_until_ready().unwrap();
    // The origin is an endpoint of the same application, behind a gateway with TLS.
    let fetch_note = |topic, files: curlew_launcher::TlsFiles| {
        let mut command = cluster.create_command();
        command.args(["gateway", "--listen=127.0.0.1:0", &format!("--nodes={}", cluster.peer_address(0))]);
        command.arg("--tls-cert").arg(files.certificate_file).arg("--tls-key").arg(files.key_file);
        let gateway = BackgroundCommand::spawn(command.arg("--secret-file").arg(cluster.secret_file()));
        let url = format!(
            "https://{}/v1/http/echo/literal",
            gateway.wait_for_notice("listening for clients address=")
        );
        admin.call("schedule", json!({ "topic": topic, "url": url }));
        wait_for_notes(&admin, topic, 1)
    };
    assert_eq!(fetch_note("trusted", trusted)["status"], 200);
    let note = fetch_note("untrusted", untrusted);
    assert_eq!((&note["status"], &note["isUncertain"]), (&json!(0), &json!(false)));
    assert_contains(&note["error"], "certificate");
}

/// `keepResponse` stores its response in a row, and the handler of `failHandler` throws, which keeps it in the task.
const DOWNLOAD_SOURCE: &str = r#"
import { action } from "@curlew/server";
export const bodies = table({ id: t.serial(), text: t.string() }, { primaryKey: "id" });
const options = { args: { url: t.string() }, request: (_, { url }) => ({ url, body: "body" }) };
export const keepResponse = action({ ...options, handler(ctx, _, response) { ctx.db.insert(bodies, { text: response.text() }); } });
export const failHandler = action({ ...options, retry: { maxAttempts: 1 }, handler() { throw new Error("failed"); } });
export const schedule = mutation({ args: { url: t.string(), name: t.string(), count: t.int() }, handler(ctx, { url, name, count }) {
  for (let index = 0; index < count; index++) ctx.tasks.schedule({ keepResponse, failHandler }[name], { url });
} });
export const deleteBodies = mutation({ handler(ctx) {
  const rows = ctx.db.scan(bodies, { limit: 4 });
  rows.forEach(({ id }) => ctx.db.delete(bodies, id));
  return rows.length;
} });
"#;

#[test]
fn responses_stay_within_the_reserve_of_the_size_limit_and_requests_resume_with_capacity() {
    const REQUEST_COUNT: usize = 40;
    let (max_bytes, body) = (2e6 + 4.0 * (1024.0 + 32.0) * 1024.0, "x".repeat(400_000));
    for name in ["keepResponse", "failHandler"] {
        let (mut cluster, origin) = (prepare_cluster(1, "", &["--max-data-size=2MB"]), Origin::start());
        cluster.start_all().unwrap();
        deploy_source(&cluster, DOWNLOAD_SOURCE, &[]).unwrap();
        wait_until("the limit is set", || read_state_bytes(&cluster, "data_limit") == 2e6);
        let admin = create_caller(&cluster, "admin", "admin");
        admin.call("schedule", json!({ "url": origin.url, "name": name, "count": REQUEST_COUNT }));
        let answer_requests =
            || Vec::from_iter(std::iter::from_fn(|| Some(origin.poll_request()?.respond(200, &body)))).len();
        let mut answered_count = 0;
        wait_until("the reserve is used up", || {
            answered_count += answer_requests();
            read_state_bytes(&cluster, "data") > max_bytes - 1.1e6
        });
        cluster.nodes_mut()[0].restart().unwrap();
        cluster.wait_until_ready().unwrap();
        answered_count += answer_requests();
        let data_bytes = read_state_bytes(&cluster, "data");
        assert!(data_bytes <= max_bytes && answered_count < REQUEST_COUNT / 2, "{name}: {data_bytes} bytes");

        let mut row_count = 0;
        while name == "keepResponse" && row_count < REQUEST_COUNT as u64 {
            wait_until("another response is stored", || {
                answer_requests();
                let deleted_count = admin.call("deleteBodies", json!({})).as_u64().unwrap();
                row_count += deleted_count;
                deleted_count > 0
            });
        }
    }
}

#[test]
fn an_admin_cannot_cancel_a_started_action() {
    let ((_cluster, admin), origin) = (start_application(1, &[]), Origin::start());
    for (topic, options) in [("unkeyed", json!({})), ("keyed", json!({ "key": "k" }))] {
        admin.call("schedule", create_arguments(&origin, topic, json!({ "options": options })));
        for status in [503, 200] {
            let request = origin.take_request();
            let id = admin.call("$listTasks", json!({ "state": "pending" }))["tasks"][0]["id"].take();
            let response = admin.send("$cancelTask", json!({ "id": id }));
            assert_contains(&response.body["error"]["message"], "the action has started");
            request.respond(status, "done");
        }
        assert_eq!(wait_for_notes(&admin, topic, 1)["status"], 200);
    }
}

#[test]
fn no_deploy_drops_the_handler_of_a_started_action() {
    const SOURCE: &str = r#"
import { action } from "@curlew/server";
export const statuses = table({ status: t.int() }, { primaryKey: "status" });
export const listStatuses = query({ handler: (ctx) => ctx.db.scan(statuses, {}).map((row) => row.status) });
export const upload = action({ args: { url: t.string() }, timeoutMs: 600_000, request: (_, { url }) => ({ url, body: "body" }),
  handler(ctx, _, { status }) { ctx.db.insert(statuses, { status }); } });
export const schedule = mutation({ args: { url: t.string() }, handler: (ctx, args) => ctx.tasks.schedule(upload, args) });
"#;
    let (mut cluster, origin) = (prepare_cluster(1, "", &[]), Origin::start());
    cluster.start_all().unwrap();
    deploy_source(&cluster, SOURCE, &[]).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    let replace_action =
        |name| deploy_source(&cluster, &SOURCE.replace("upload", "transmit"), &["--allow-drop", name]);
    admin.call("schedule", json!({ "url": origin.url }));
    for status in [503, 200] {
        let request = origin.take_request();
        let message = format!("{:#}", replace_action("upload").unwrap_err());
        assert!(message.contains("--allow-drop upload.started"), "{message}");
        request.respond(status, "");
    }
    wait_until("the handler has committed", || admin.call("listStatuses", json!({})) == json!([200]));

    admin.call("schedule", json!({ "url": origin.url }));
    let _request = origin.take_request();
    replace_action("upload.started").unwrap();
    assert_eq!(admin.call("$listTasks", json!({ "state": "pending" }))["tasks"], json!([]));
}

/// Each occurrence of `push` takes `size` bytes of the data until it has ended.
const PUSH_SOURCE: &str = r#"
import { action } from "@curlew/server";
const args = { url: t.string(), padding: t.string() };
export const push = action({ args, timeoutMs: 600_000, request: (_, { url }) => ({ url, body: "body" }) });
export const schedule = mutation({ args: { url: t.string(), count: t.int(), size: t.int() }, handler(ctx, { url, count, size }) {
  for (let index = 0; index < count; index++) ctx.tasks.schedule(push, { url, padding: "x".repeat(size) });
} });
"#;
const LARGE_PUSH_COUNT: usize = 40;

fn start_push_application(limit_bytes: u64) -> (LocalCluster, Caller) {
    let mut cluster = prepare_cluster(1, "", &[]);
    cluster.nodes_mut()[0].extra_arguments.push(format!("--max-data-size={limit_bytes}").into());
    cluster.start_all().unwrap();
    deploy_source(&cluster, PUSH_SOURCE, &[]).unwrap();
    wait_until("the limit is set", || read_state_bytes(&cluster, "data_limit") == limit_bytes as f64);
    let admin = create_caller(&cluster, "admin", "admin");
    (cluster, admin)
}

/// Schedules 8 MB of occurrences, and restarts the node with a limit of 2 MB.
fn schedule_past_lowered_limit(origin: &Origin, is_paused: bool) -> (LocalCluster, Caller) {
    let (mut cluster, admin) = start_push_application(10_000_000);
    if is_paused {
        run_command(&cluster, &["pause", "push"]);
    }
    for _ in 0..LARGE_PUSH_COUNT {
        admin.call("schedule", json!({ "url": origin.url, "count": 1, "size": 200_000 }));
    }
    wait_until("every occurrence is queued", || {
        is_paused || count_queued_occurrences(&admin) == LARGE_PUSH_COUNT
    });
    cluster.nodes_mut()[0].kill().unwrap();
    *cluster.nodes_mut()[0].extra_arguments.last_mut().unwrap() = "--max-data-size=2MB".into();
    cluster.start_all().unwrap();
    wait_until("the limit is lowered", || read_state_bytes(&cluster, "data_limit") == 2e6);
    (cluster, admin)
}

fn count_queued_occurrences(admin: &Caller) -> usize {
    let page = admin.call("$listTasks", json!({ "state": "pending" }));
    page["tasks"].as_array().unwrap().iter().filter(|task| task["runAtMs"].is_null()).count()
}

#[test]
fn a_queue_that_is_past_a_lowered_limit_and_its_reserve_drains() {
    let origin = Origin::start();
    let (mut cluster, _) = schedule_past_lowered_limit(&origin, false);
    // The next leader has never seen the higher limit.
    cluster.nodes_mut()[0].restart().unwrap();
    cluster.wait_until_ready().unwrap();
    wait_until("the data is measured", || read_state_bytes(&cluster, "data") > 7e6);
    wait_until("the queue has drained", || {
        std::iter::from_fn(|| origin.poll_request()).for_each(|request| drop(request.respond(200, "")));
        read_state_bytes(&cluster, "data") < 1e6
    });
}

#[test]
fn a_due_action_starts_while_the_data_is_past_its_limit() {
    let origin = Origin::start();
    let (cluster, _) = schedule_past_lowered_limit(&origin, true);
    run_command(&cluster, &["resume", "push"]);
    // Each retry is queued again.
    origin.take_request().respond(503, "");
    (0..LARGE_PUSH_COUNT).for_each(|_| drop(origin.take_request().respond(200, "")));
    wait_until("the queue has drained", || read_state_bytes(&cluster, "data") < 1e5);
}

#[test]
fn origins_that_hang_leave_reserved_responses_to_another() {
    // The limits have capacity for 4 and for 22 responses.
    for (limit_bytes, hung_count) in [(500_000, 1), (20_000_000, 2)] {
        let (_cluster, admin) = start_push_application(limit_bytes);
        let hung_origins = Vec::from_iter((0..hung_count).map(|_| Origin::start()));
        let _held_requests = Vec::from_iter(hung_origins.iter().map(|origin| {
            admin.call("schedule", json!({ "url": origin.url, "count": 30, "size": 0 }));
            origin.take_request()
        }));
        let origin = Origin::start();
        admin.call("schedule", json!({ "url": origin.url, "count": 5, "size": 0 }));
        (0..5).for_each(|_| drop(origin.take_request().respond(200, "")));
    }
}

#[test]
fn an_outcome_is_not_certain_after_a_gateway_timeout() {
    let ((_cluster, admin), origin) = (start_application(1, &[]), Origin::start());
    let cases: [(&[u16], bool); 12] = [
        (&[504, 409, 200], true),
        (&[502, 409, 409], true),
        (&[500, 402], true),
        (&[429, 429, 524], true),
        (&[503, 409, 409], true),
        (&[503, 429, 409], true),
        (&[503, 408, 429], true),
        (&[503, 429, 402], false),
        (&[503, 429, 503], false),
        (&[429, 409], false),
        (&[503, 402], false),
        (&[501, 408, 503], false),
    ];
    for (statuses, is_uncertain) in cases {
        let topic = format!("{statuses:?}");
        admin.call("schedule", create_arguments(&origin, &topic, json!({})));
        statuses.iter().for_each(|status| drop(origin.take_request().respond(*status, "")));
        let note = wait_for_notes(&admin, &topic, 1);
        assert_eq!(
            (&note["status"], &note["isUncertain"]),
            (&json!(statuses.last()), &json!(is_uncertain)),
            "{topic}"
        );
    }
}

#[test]
fn a_retry_waits_for_a_decimal_retry_after() {
    let ((_cluster, admin), origin) = (start_application(1, &[]), Origin::start());
    admin.call("schedule", json!({ "topic": "a", "url": origin.url }));
    let (request, start_ms) = (origin.take_request(), read_unix_time_ms());
    request.respond_with_headers(429, "retry-after: 200.0\r\n", "");
    let mut task = Value::Null;
    wait_until("the first attempt has ended", || {
        task = admin.call("$listTasks", json!({ "state": "pending" }))["tasks"][0].take();
        task["attempt"] == 2
    });
    assert!(task["runAtMs"].as_u64() > Some(start_ms + 150_000), "a decimal Retry-After is ignored: {task}");
}

/// Returns the output of `curlew task list` with `flags`, while the action with the key `charge:7` is in flight.
fn list_started_action(flags: &[&str]) -> String {
    let ((cluster, admin), origin) = (start_application(1, &[]), Origin::start());
    admin.call("schedule", json!({ "topic": "a", "url": origin.url, "options": { "key": "charge:7" } }));
    let _request = origin.take_request();
    run_command(&cluster, &[&["task", "list"], flags].concat())
}

#[test]
fn an_action_in_flight_is_not_listed_as_failed() {
    let output = list_started_action(&[]);
    assert_contains(&output, "send");
    assert!(!output.contains("failed"), "an action in flight is listed as failed: {output}");
}

#[test]
fn a_started_action_is_listed_under_its_key() {
    let output = list_started_action(&["--key-prefix=charge:"]);
    assert!(output.contains("charge:7"), "a started action is listed without its key: {output}");
}

/// `charge` has a handler that throws until `repair` has run.
const KEYED_SOURCE: &str = r#"
import { action } from "@curlew/server";
export const repairs = table({ id: t.serial() }, { primaryKey: "id" });
export const charge = action({
  args: { url: t.string() }, timeoutMs: 600_000, retry: { maxAttempts: 2, backoffMs: 500 },
  request: (_, { url }) => ({ url, body: "body" }),
  handler(ctx) { if (ctx.db.count(repairs) === 0) throw new Error("broken"); },
});
export const repair = mutation({ handler(ctx) { ctx.db.insert(repairs, {}); } });
export const schedule = mutation({ args: { url: t.string(), key: t.string() },
  handler: (ctx, { url, key }) => ctx.tasks.schedule(charge, { url }, { key }) });
export const getState = query({ args: { key: t.string() }, handler: (ctx, { key }) => ctx.tasks.get(key)?.failed ?? "absent" });
"#;

#[test]
fn a_key_names_its_action_until_the_handler_has_committed() {
    const TASK_KEY: &str = "charge:7.1";
    let (mut cluster, origin) = (prepare_cluster(1, "", &[]), Origin::start());
    cluster.start_all().unwrap();
    deploy_source(&cluster, KEYED_SOURCE, &[]).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    let get_state = |key: &str| admin.call("getState", json!({ "key": key }));
    let list_tasks = |state: &str| {
        admin.call("$listTasks", json!({ "state": state, "keyPrefix": "charge:" }))["tasks"].take()
    };
    admin.call("schedule", json!({ "url": origin.url, "key": TASK_KEY }));
    let request = origin.take_request();
    assert_eq!(
        [TASK_KEY, "charge:7", "charge:7.2"].map(get_state),
        [json!(false), json!("absent"), json!("absent")]
    );
    let error = cluster.run_admin_command(["task", "cancel", TASK_KEY]).unwrap_err();
    assert_contains(error.to_string(), "the action has started");

    request.respond_with_headers(503, "retry-after: 3600\r\n", "");
    wait_until("the action waits for its retry", || list_tasks("pending")[0]["attempt"] == 2);
    assert_eq!(get_state(TASK_KEY), false);
    run_command(&cluster, &["task", "retry", TASK_KEY]);
    origin.take_request().respond(200, "");
    wait_until("the handler has failed for good", || get_state(TASK_KEY) == true);
    assert_eq!(list_tasks("failed")[0]["key"], TASK_KEY);

    // The key now has a second occurrence, which is not the one to retry.
    admin.call("schedule", json!({ "url": origin.url, "key": TASK_KEY }));
    let request = origin.take_request();
    admin.call("repair", json!({}));
    run_command(&cluster, &["task", "retry", TASK_KEY]);
    assert_eq!(list_tasks("failed"), json!([]));
    request.respond(200, "");
    wait_until("both handlers have committed", || get_state(TASK_KEY) == "absent");
}

#[test]
fn resuming_a_restored_cluster_keeps_the_pauses_from_before_its_backup() {
    let (mut cluster, _) = start_application(1, &[]);
    run_command(&cluster, &["pause", "sendBounded"]);
    // The second backup has the pauses of the first restore.
    for _ in 0..2 {
        let (directory, _) = take_backup(&cluster);
        cluster = start_uninitialized_node();
        run_successful(&mut create_bulk_command(&cluster, "restore", directory.path()));
    }
    run_command(&cluster, &["pause", "sendQuickly"]);
    assert_eq!(run_command(&cluster, &["resume"]), "resumed send\nresumed sendSerially");
    assert_eq!(run_command(&cluster, &["resume"]), "");
    assert_eq!(run_command(&cluster, &["pause", "--list"]), "sendBounded\nsendQuickly");
    assert_eq!(run_command(&cluster, &["resume", "sendBounded"]), "resumed sendBounded");
}
