//! The attempts of actions across a change of leader.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Read};
use std::net::TcpListener;
use std::time::Duration;

use super::*;

/// Longer than a leader waits for an attempt that no node holds.
const HOLD_DURATION: Duration = Duration::from_secs(4);

/// Starts a cluster whose actions have one attempt.
fn start_with_one_attempt(node_count: usize) -> (LocalCluster, Caller) {
    let source = std::fs::read_to_string(Path::new(APP_DIRECTORY).join("app.ts")).unwrap();
    let directory = tempfile::TempDir::new().unwrap();
    std::fs::write(directory.path().join("app.ts"), source.replace("maxAttempts: 3", "maxAttempts: 1"))
        .unwrap();
    let mut cluster = prepare_cluster(node_count, &format!("KEY={KEY}"), &[]);
    cluster.start_all().unwrap();
    cluster.deploy(directory.path()).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    (cluster, admin)
}

fn transfer_leadership(cluster: &mut LocalCluster) {
    let leader_index = cluster.wait_for_leader().unwrap();
    wait_until("another node leads", || {
        let target_name = cluster.nodes()[(leader_index + 1) % 3].name().to_owned();
        // A transfer can time out on a busy machine.
        drop(cluster.run_admin_command(["leader", "transfer", &target_name]));
        cluster.wait_for_leader().unwrap() != leader_index
    });
}

#[test]
fn a_handler_gets_the_response_to_a_request_from_before_a_planned_handover() {
    let ((mut cluster, admin), origin) = (start_with_one_attempt(3), Origin::start());
    admin.call("schedule", json!({ "topic": "a", "url": origin.url, "name": "sendSerially", "count": 2 }));
    let (request, body) = (origin.take_request(), "x".repeat(200_000));
    (0..2).for_each(|_| transfer_leadership(&mut cluster));
    std::thread::sleep(HOLD_DURATION);
    assert!(origin.poll_request().is_none(), "the held attempt counts against the concurrency of 1");
    request.respond(200, &body);
    let note = wait_for_notes(&admin, "a", 1);
    assert_eq!((&note["status"], &note["isUncertain"]), (&json!(200), &json!(false)), "{}", note["error"]);
    assert!(note["text"] == body);
    origin.take_request().respond(201, "");
    assert_eq!(wait_for_notes(&admin, "a", 2)["status"], 201);
}

#[test]
fn handovers_under_load_send_each_request_once() {
    const COUNT: usize = 1000;
    let ((mut cluster, admin), origin) = (start_with_one_attempt(3), Origin::start());
    admin.call("schedule", json!({ "topic": "a", "url": origin.url, "count": COUNT }));
    let responder = std::thread::spawn(move || {
        BTreeSet::from_iter((0..COUNT).map(|_| origin.take_request().respond(200, ""))).len()
    });
    while !responder.is_finished() {
        transfer_leadership(&mut cluster);
    }
    wait_for_notes(&admin, "a", COUNT);
    assert_eq!(list_notes(&admin, "a").iter().find(|note| note["status"] != 200), None);
    assert_eq!(responder.join().unwrap(), COUNT);
}

#[test]
fn a_terminated_leader_exits_once_its_responses_have_committed() {
    for node_count in [1, 3] {
        let ((mut cluster, admin), origin) = (start_with_one_attempt(node_count), Origin::start());
        let leader_index = cluster.wait_for_leader().unwrap();
        admin.call("schedule", json!({ "topic": "a", "url": origin.url }));
        let request = origin.take_request();
        let responder = std::thread::spawn(move || {
            std::thread::sleep(HOLD_DURATION);
            request.respond(200, "")
        });
        assert!(cluster.nodes_mut()[leader_index].terminate(Duration::from_secs(19)).unwrap().success());
        responder.join().unwrap();
        cluster.start_all().unwrap();
        assert_eq!(wait_for_notes(&admin, "a", 1)["status"], 200, "{node_count} nodes");
    }
}

#[test]
fn a_deposed_leader_abandons_an_attempt_whose_request_is_unsent() {
    // The origin never answers the TLS handshake, so the request stays unsent.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let (mut cluster, admin) = start_with_one_attempt(3);
    let leader_index = cluster.wait_for_leader().unwrap();
    admin.call(
        "schedule",
        json!({ "topic": "a", "url": format!("https://{}", listener.local_addr().unwrap()) }),
    );
    let mut connection = None;
    wait_until("the leader has connected", || {
        connection = listener.accept().ok();
        connection.is_some()
    });
    cluster.nodes_mut()[leader_index].pause().unwrap();
    let follower_admin = admin.with_url(&cluster.urls()[(leader_index + 1) % 3]);
    wait_for_notes(&follower_admin, "a", 1);
    cluster.nodes_mut()[leader_index].resume().unwrap();
    wait_for_notes(&admin.with_url(&cluster.urls()[leader_index]), "a", 1);

    let (mut stream, _) = connection.unwrap();
    stream.set_nonblocking(false).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    let is_open =
        stream.read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
    assert!(!is_open, "a deposed leader continues an attempt after its handler");
}

#[test]
fn a_leader_that_is_removed_forwards_its_response() {
    let ((mut cluster, admin), origin) = (start_with_one_attempt(3), Origin::start());
    let leader_index = cluster.wait_for_leader().unwrap();
    admin.call("schedule", json!({ "topic": "a", "url": origin.url }));
    let request = origin.take_request();
    run_command(&cluster, &["member", "remove", cluster.nodes()[leader_index].name()]);
    std::thread::sleep(HOLD_DURATION);
    request.respond(200, "");
    let note = wait_for_notes(&admin.with_url(&cluster.urls()[(leader_index + 1) % 3]), "a", 1);
    assert_eq!(note["status"], 200, "{note}");
}
