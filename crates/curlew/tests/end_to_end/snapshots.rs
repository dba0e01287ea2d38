//! Cursors across restarts of all nodes, and across a rollback of all disks that leaves no trace.

use std::io::{BufRead, BufReader};
use std::time::Duration;

use curlew_launcher::LocalCluster;
use serde_json::{Value, json};

use crate::commands::create_admin_command;
use crate::support::*;

const ROOM_QUERY: &str = "room=zone:1";

fn stop_nodes(cluster: &mut LocalCluster) {
    cluster.nodes_mut().iter_mut().for_each(|node| _ = node.terminate(Duration::from_secs(60)).unwrap());
}

fn start_nodes(cluster: &mut LocalCluster) {
    cluster.nodes_mut().iter_mut().for_each(|node| node.start().unwrap());
    for url in cluster.nodes().iter().map(|node| node.url()) {
        wait_until_serving(&url);
    }
}

fn wait_until_serving(url: &str) {
    let is_ready = || {
        create_http_client()
            .get(format!("{url}/readyz"))
            .send()
            .is_ok_and(|response| response.status() == 200)
    };
    wait_until("the process is ready", is_ready);
}

/// Creates `count` jobs, and returns the cursor of the last.
fn create_jobs(admin: &Caller, count: usize) -> String {
    let cursors = (0..count).map(|_| admin.send("createJob", json!({ "zone": 1 })).body["cursor"].take());
    cursors.fold(Value::Null, |_, cursor| cursor).as_str().unwrap().to_owned()
}

fn read_log_after(cluster: &LocalCluster, cursor: &str) -> Result<String, String> {
    cluster.run_admin_command(["log", "--after", cursor]).map_err(|error| error.to_string())
}

#[test]
fn cursors_of_records_that_a_rollback_of_all_disks_lost_get_a_gap_notice() {
    let (mut cluster, admin) = start_cluster(3);
    let kept_cursor = create_jobs(&admin, 1);
    stop_nodes(&mut cluster);
    let snapshot = Snapshot::capture(&cluster);
    start_nodes(&mut cluster);

    let mut events = admin.open_events(ROOM_QUERY, &[]).unwrap();
    let mut listener =
        BackgroundCommand::spawn(&mut create_admin_command(&cluster, &["listen", "zone:1", "--count", "1"]));
    listener.wait_for_notice("joined");
    let lost_cursor = create_jobs(&admin, 1);
    let lost_event_id = events.read_event("message").id;
    let lost_item: Value = serde_json::from_str(&listener.read_result()).unwrap();
    assert!(listener.wait_for_exit().success());
    stop_nodes(&mut cluster);
    snapshot.restore(&cluster);
    start_nodes(&mut cluster);
    let new_cursor = create_jobs(&admin, 20);
    assert_eq!(new_cursor.split('-').next(), lost_cursor.split('-').next(), "the epoch is the same");

    for cursor in [&lost_cursor, &lost_event_id, lost_item["cursor"].as_str().unwrap()] {
        let mut resumed = admin.request_events(ROOM_QUERY, &[("Last-Event-ID", cursor)]).unwrap();
        assert_eq!(resumed.read_event("gap").data["reason"], "unknown_cursor", "{cursor}");
    }
    assert_contains(
        read_log_after(&cluster, &lost_cursor).unwrap_err(),
        "the records read so far may be lost",
    );

    // Cursors of the surviving records outlast further restarts and branches.
    stop_nodes(&mut cluster);
    start_nodes(&mut cluster);
    create_jobs(&admin, 1);
    for (cursor, job_id) in [(&kept_cursor, 2), (&new_cursor, 22)] {
        let mut resumed = admin.open_events(ROOM_QUERY, &[("Last-Event-ID", cursor)]).unwrap();
        assert_eq!(resumed.read_data()["jobId"], job_id);
        read_log_after(&cluster, cursor).unwrap();
    }
}

#[test]
fn a_lost_cursor_past_the_last_record_gets_a_gap_notice_and_fails_no_query() {
    let (mut cluster, admin) = start_cluster(1);
    stop_nodes(&mut cluster);
    let snapshot = Snapshot::capture(&cluster);
    start_nodes(&mut cluster);
    let lost_cursor = create_jobs(&admin, 20);
    stop_nodes(&mut cluster);
    snapshot.restore(&cluster);
    start_nodes(&mut cluster);

    let current_cursor = create_jobs(&admin, 1);
    let mut parts = Vec::from_iter(current_cursor.split('-'));
    parts[1] = "1000";
    for cursor in [&lost_cursor, &parts.join("-")] {
        let mut resumed = admin.request_events(ROOM_QUERY, &[("Last-Event-ID", cursor)]).unwrap();
        assert_eq!(resumed.read_event("gap").data["reason"], "unknown_cursor", "{cursor}");
    }
    let response = admin.send_with_headers("getCount", "{}", &[("Curlew-After", &lost_cursor)]);
    assert_eq!((response.status, response.body["cursor"].as_str()), (200, Some(&*current_cursor)));
}

#[test]
fn a_gateway_does_not_continue_its_stream_in_records_that_replaced_its_own() {
    let (mut cluster, admin) = start_cluster(1);
    stop_nodes(&mut cluster);
    let snapshot = Snapshot::capture(&cluster);
    start_nodes(&mut cluster);
    let index = cluster.add_gateway(Vec::new()).unwrap();
    cluster.start_all().unwrap();
    let gateway_url = cluster.gateways()[index].url();
    let gateway = admin.with_url(&gateway_url);
    let mut events = gateway.open_events(ROOM_QUERY, &[]).unwrap();
    create_jobs(&admin, 1);
    let lost_event_id = events.read_event("message").id;

    cluster.gateways_mut()[index].pause().unwrap();
    stop_nodes(&mut cluster);
    snapshot.restore(&cluster);
    start_nodes(&mut cluster);
    create_jobs(&admin, 20);
    cluster.gateways_mut()[index].resume().unwrap();

    events.read_event("unavailable");
    wait_until_serving(&gateway_url);
    let mut resumed = gateway.request_events(ROOM_QUERY, &[("Last-Event-ID", &lost_event_id)]).unwrap();
    assert_eq!(resumed.read_event("gap").data["reason"], "unknown_cursor");
}

#[test]
#[should_panic(expected = "known issue: a lost cursor without a branch gets no gap notice")]
fn a_cursor_without_a_branch_resumes_or_gets_a_gap_notice_after_a_rollback() {
    let (mut cluster, admin) = start_cluster(1);
    let kept_cursor = create_jobs(&admin, 1);
    stop_nodes(&mut cluster);
    let snapshot = Snapshot::capture(&cluster);
    start_nodes(&mut cluster);
    let lost_cursor = create_jobs(&admin, 1);
    stop_nodes(&mut cluster);
    snapshot.restore(&cluster);
    start_nodes(&mut cluster);
    create_jobs(&admin, 20);

    // A WebSocket client of release 0.2.0 joins the epoch, the sequence number and the index.
    let [kept_cursor, lost_cursor] =
        [kept_cursor, lost_cursor].map(|cursor| format!("{}-0", cursor.rsplit_once('-').unwrap().0));
    let mut resumed = admin.open_events(ROOM_QUERY, &[("Last-Event-ID", &kept_cursor)]).unwrap();
    assert_eq!(resumed.read_data()["jobId"], 2);

    let request = create_http_client().get(format!("{}/v1/events?{ROOM_QUERY}", cluster.urls()[0]));
    let request =
        request.bearer_auth(cluster.mint_admin_token().unwrap()).header("Last-Event-ID", lost_cursor);
    let mut lines = BufReader::new(request.send().unwrap()).lines().map(Result::unwrap);
    let line = lines.find(|line| line == "event: gap" || line.contains("jobId")).unwrap();
    assert!(line == "event: gap" || line.contains(r#""jobId":3}"#), "{line}");
    assert_eq!(line, "event: gap", "known issue: a lost cursor without a branch gets no gap notice");
}

#[test]
fn cursors_of_100_terms_resume_without_a_gap_notice() {
    let (mut cluster, admin) = start_cluster(1);
    let cursors = Vec::from_iter((0..=100).map(|_| {
        cluster.nodes_mut()[0].kill().unwrap();
        start_nodes(&mut cluster);
        create_jobs(&admin, 1)
    }));
    let branches =
        std::collections::BTreeSet::from_iter(cursors.iter().map(|cursor| cursor.rsplit('-').next()));
    assert_eq!(branches.len(), cursors.len(), "each term has its own branch");
    for (next_job_id, cursor) in (2..).zip(&cursors[..100]) {
        let mut resumed = admin.open_events(ROOM_QUERY, &[("Last-Event-ID", cursor)]).unwrap();
        assert_eq!(resumed.read_data()["jobId"], next_job_id);
    }
    read_log_after(&cluster, &cursors[0]).unwrap();
}
