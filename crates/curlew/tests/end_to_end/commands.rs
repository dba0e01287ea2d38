//! The client commands: their results, errors and exit statuses.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use curlew_launcher::{ClusterConfig, LocalCluster, ReservedPort};
use serde_json::{Value, json};

use crate::support::*;

pub fn create_admin_command(cluster: &LocalCluster, arguments: &[&str]) -> Command {
    let mut command = cluster.create_command();
    command
        .args(arguments)
        .env("CURLEW_URL", cluster.urls().join(","))
        .arg("--secret-file")
        .arg(cluster.secret_file());
    command
}

fn parse_json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

#[test]
fn secret_and_token_need_no_cluster() {
    let [secret, other_secret] = [(); 2].map(|()| run_successful(Command::new(BINARY).arg("secret")));
    assert_ne!(secret, other_secret);
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut command = Command::new(BINARY);
    command
        .args(["token", "--subject", "ann", "--role", "driver", "--ttl", "5m", "--secret-file"])
        .arg(file.path());
    assert_contains(run_failing(&mut command), "the cluster secret has 0 bytes");
    std::fs::write(&file, secret + "\n").unwrap();
    assert_eq!(run_successful(&mut command).split('.').count(), 3);
}

#[test]
fn init_names_the_missing_node_and_runs_once() {
    let mut cluster = LocalCluster::prepare(ClusterConfig::new(BINARY, 3)).unwrap();
    let mut init = BackgroundCommand::spawn(&mut create_admin_command(&cluster, &["init"]));
    init.wait_for_notice("cannot connect");
    cluster.nodes_mut()[..2].iter_mut().for_each(|node| node.start().unwrap());
    init.wait_for_notice("for an answer from n3");
    cluster.nodes_mut()[2].start().unwrap();
    assert!(init.wait_for_exit().success());
    cluster.deploy(FIXTURE_DIRECTORY.as_ref()).unwrap();
    assert_contains(run_failing(&mut create_admin_command(&cluster, &["init"])), "failed_precondition");
}

#[test]
fn call_prints_only_the_result() {
    let (cluster, _) = start_cluster(1);
    let create_call = |arguments: &[&str]| create_admin_command(&cluster, &[&["call"], arguments].concat());
    for _ in 0..2 {
        assert_eq!(run_successful(&mut create_call(&["increment", "--idempotency-key", "k"])), "1");
    }
    // The flag takes precedence over the variable.
    let job = run_successful(create_call(&["createJob", r#"{"zone":4}"#]).env("CURLEW_TOKEN", "garbage"));
    assert_eq!(job, r#"{"id":1,"zone":4,"state":"open","code":null}"#);
    assert_contains(
        run_failing(&mut create_call(&["acceptJob", r#"{"jobId":9}"#])),
        "not_open: job 9 is not open",
    );
    assert_contains(run_failing(&mut create_call(&["createJob", "{zone: 4}"])), "not valid JSON");
}

#[test]
fn administration_needs_the_admin_role_and_a_reachable_node() {
    let (cluster, _) = start_cluster(1);
    let token = cluster.mint_token("ann", &["driver"]).unwrap();
    let closed_port = ReservedPort::reserve_any().unwrap();
    for arguments in [
        &["verify"][..],
        &["log"],
        &["deploy", FIXTURE_DIRECTORY],
        &["member", "remove", "n1"],
        &["recover", "--accept-data-loss"],
    ] {
        for (url, expected) in [
            (cluster.urls().join(","), "access_denied"),
            (format!("http://{}", closed_port.address()), "cannot connect"),
        ] {
            let mut command = cluster.create_command();
            assert_contains(
                run_failing(command.args(arguments).args(["--url", &url]).env("CURLEW_TOKEN", &token)),
                expected,
            );
        }
    }
    assert_contains(run_failing(&mut create_admin_command(&cluster, &["recover"])), "--accept-data-loss");
}

#[test]
fn listen_continues_on_another_node() {
    let (mut cluster, admin) = start_cluster(3);
    let mut listen =
        BackgroundCommand::spawn(&mut create_admin_command(&cluster, &["listen", "zone:1", "--count", "2"]));
    listen.wait_for_notice("joined");
    let last_node = admin.with_url(&cluster.urls()[2]);
    for job_id in [1, 2] {
        last_node.send_with_headers(
            "createJob",
            json!({ "zone": 1 }),
            &[("Idempotency-Key", &job_id.to_string())],
        );
        let event = parse_json(&listen.read_result());
        assert_eq!((&event["room"], &event["data"]), (&json!("zone:1"), &json!({ "jobId": job_id })));
        cluster.nodes_mut()[0].kill().unwrap();
    }
    assert!(listen.wait_for_exit().success());
    assert_contains(run_failing(&mut create_admin_command(&cluster, &["listen", "city:1"])), "unknown_room");
}

#[test]
fn listen_prints_a_backlog_that_arrives_while_its_output_is_blocked() {
    const CALL_COUNT: usize = 25;
    const EVENT_COUNT: usize = CALL_COUNT * 4_000;
    let cluster = start_empty_cluster(1);
    let application = create_application(
        r#"export const feed = room({ key: null, access: "public", events: { counted: t.int() } });
        export const emitEvents = mutation({
          args: { start: t.int() },
          access: "public",
          handler(ctx, { start }) {
            for (let index = 0; index < 4000; index++) ctx.emit(feed, null, "counted", start + index);
          },
        });"#,
    );
    cluster.run_admin_command(["deploy", application.path().to_str().unwrap()]).unwrap();
    let mut command =
        create_admin_command(&cluster, &["listen", "feed", "--count", &EVENT_COUNT.to_string()]);
    let mut listen = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut notices = BufReader::new(listen.stderr.take().unwrap()).lines();
    assert!(notices.any(|line| line.unwrap().contains("joined")));
    let caller = Caller::new(&cluster.urls()[0]);
    for start in (0..EVENT_COUNT).step_by(EVENT_COUNT / CALL_COUNT) {
        caller.call("emitEvents", json!({ "start": start }));
    }
    let output = listen.wait_with_output().unwrap();
    let values = str::from_utf8(&output.stdout).unwrap().lines().map(|line| parse_json(line)["data"].take());
    assert!(values.eq(0..EVENT_COUNT), "{:?}", Vec::from_iter(notices));
    assert!(output.status.success());
}

#[test]
fn log_prints_and_follows_records() {
    let (cluster, admin) = start_cluster(1);
    let seq = admin.send("createJob", json!({ "zone": 4 })).body["seq"].to_string();
    let lines = cluster.run_admin_command(["log"]).unwrap();
    let record = lines.lines().map(parse_json).find(|record| record["procedure"] == "createJob").unwrap();
    let row = json!({ "id": 1, "zone": 4, "state": "open", "code": null });
    assert_eq!(record["mutations"], json!([{ "table": "jobs", "key": 1, "row": row }]));

    let follow =
        BackgroundCommand::spawn(&mut create_admin_command(&cluster, &["log", "--follow", "--from", &seq]));
    assert_eq!(parse_json(&follow.read_result()), record);
    admin.call("increment", "{}");
    wait_until("the new record is printed", || parse_json(&follow.read_result())["procedure"] == "increment");
}

#[test]
fn status_verify_and_member_show_and_change_the_members() {
    let (mut cluster, _) = start_cluster(3);
    let status = parse_json(&cluster.run_admin_command(["status", "--json"]).unwrap());
    assert_eq!((&status["name"], status["members"].as_array().unwrap().len()), (&json!("n1"), 3));
    for arguments in [&["status"][..], &["verify"], &["member", "list"]] {
        assert_contains(cluster.run_admin_command(arguments).unwrap(), "\nn3 ");
    }

    // A removal is refused while a remaining voter is silent, as one may be on a busy machine.
    wait_until("n3 is removed", || {
        let result = cluster.run_admin_command(["member", "remove", "n3"]);
        result.inspect_err(|error| assert_contains(error, "would leave no reachable majority")).is_ok()
    });
    cluster.wipe_node(2).unwrap();
    wait_until("n3 is not listed", || {
        !cluster.run_admin_command(["member", "list"]).unwrap().contains("n3 ")
    });
    cluster.run_admin_command(["member", "add", "n3", &cluster.peer_address(2).to_string()]).unwrap();
    cluster.start_all().unwrap();
    assert_contains(cluster.run_admin_command(["verify"]).unwrap(), "\nn3 ");
}

#[test]
fn member_list_prefers_a_ready_node_to_a_removed_one() {
    let cluster = start_empty_cluster(3);
    wait_until("n1 is removed", || cluster.run_admin_command(["member", "remove", "n1"]).is_ok());
    let mut list = create_admin_command(&cluster, &["member", "list", "--url", &cluster.urls()[0]]);
    wait_until("the list of n1 has a notice", || {
        String::from_utf8_lossy(&list.output().unwrap().stderr).contains("this node was removed")
    });
    let mut list = create_admin_command(&cluster, &["member", "list"]);
    wait_until("a ready node gives the list", || {
        let output = list.output().unwrap();
        output.stderr.is_empty() && String::from_utf8_lossy(&output.stdout).contains("leader")
    });
}

#[test]
fn log_follow_continues_after_all_nodes_have_restarted() {
    let (mut cluster, admin) = start_cluster(1);
    let [follow, mut expiring_follow] = ["--timeout=60s", "--timeout=3s"].map(|timeout| {
        let follow =
            BackgroundCommand::spawn(&mut create_admin_command(&cluster, &["log", "--follow", timeout]));
        follow.read_result();
        follow
    });
    cluster.nodes_mut()[0].kill().unwrap();
    assert_eq!(expiring_follow.wait_for_exit().code(), Some(1));
    cluster.start_all().unwrap();
    admin.call("increment", "{}");
    wait_until("the new record is printed", || parse_json(&follow.read_result())["procedure"] == "increment");
}

#[test]
fn recover_restarts_a_cluster_that_lost_its_majority() {
    let (mut cluster, admin) = start_cluster(3);
    admin.call("increment", "{}");
    (1..3).for_each(|index| cluster.wipe_node(index).unwrap());
    cluster.nodes_mut().iter_mut().for_each(|node| node.restart().unwrap());
    cluster
        .wait_for_statuses("every node to answer", |statuses| {
            statuses.iter().all(Option::is_some).then_some(())
        })
        .unwrap();
    cluster.run_admin_command(["recover", "--accept-data-loss"]).unwrap();
    cluster.wait_until_ready().unwrap();
    assert_eq!(admin.call("increment", "{}"), 2);
}
