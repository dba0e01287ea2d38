//! Rooms over Server-Sent Events, and cursors.

use serde_json::json;

use crate::support::*;

#[test]
fn events_arrive_in_commit_order_across_rooms_and_resume_on_another_node() {
    let (cluster, admin) = start_cluster(3);
    let (urls, rooms) = (cluster.urls(), "room=zone:1&room=zone:2");
    let mut events = admin.with_url(&urls[1]).open_events(rooms, &[]).unwrap();
    let responses = [2, 3, 1, 2].map(|zone| admin.send("createJob", json!({ "zone": zone })).body);

    let first = events.read_event("message");
    assert_eq!(
        first.data,
        json!({ "room": "zone:2", "name": "created", "data": { "jobId": 1 }, "seq": responses[0]["seq"] })
    );
    let last_node = admin.with_url(&urls[2]);
    let resumed = last_node.open_events(rooms, &[("Last-Event-ID", &first.id)]).unwrap();
    let after_call = last_node
        .open_events(&format!("{rooms}&after={}", responses[0]["cursor"].as_str().unwrap()), &[])
        .unwrap();
    for mut stream in [events, resumed, after_call] {
        assert_eq!([(); 2].map(|()| stream.read_data()["jobId"].take()), [3, 4]);
    }
}

#[test]
fn a_join_needs_a_known_room_and_its_access() {
    let (cluster, admin) = start_cluster(1);
    let (anonymous, driver) = (admin.with_token(None), create_caller(&cluster, "ann", "driver"));
    let token_query = format!("room=user:ann&access_token={}", cluster.mint_token("ann", &[]).unwrap());
    for (caller, query, expected_status) in [
        (&anonymous, "room=ticks", 200),
        (&anonymous, "room=zone:1", 401),
        (&anonymous, &token_query, 200),
        (&driver, "room=user:bob", 403),
        (&driver, "room=user:ann&room=zone:1", 403),
        (&admin, "room=user:bob", 200),
        (&admin, "room=zone:01", 404),
        (&admin, "room=inbox:ann", 404),
    ] {
        assert_eq!(
            caller.open_events(query, &[]).map_or_else(|refusal| refusal.status, |_| 200),
            expected_status,
            "{query}"
        );
    }
}

#[test]
fn a_node_without_a_majority_tells_its_listeners_and_refuses_writes() {
    let (mut cluster, admin) = start_cluster(3);
    let mut events = admin.open_events("room=ticks", &[]).unwrap();
    cluster.nodes_mut()[1..].iter_mut().for_each(|node| node.kill().unwrap());
    events.read_event("unavailable");
    let request = create_http_client().post(format!("{}/v1/call/increment", cluster.urls()[0]));
    assert_eq!(request.header("Content-Type", "application/json").body("{}").send().unwrap().status(), 503);
    cluster.start_all().unwrap();
    assert_eq!(admin.call("getCount", "{}"), 0);
}

#[test]
fn a_query_whose_cursor_is_past_the_last_record_is_refused() {
    let (_cluster, admin) = start_cluster(1);
    let written = admin.send("increment", "{}").body;
    let (epoch, _) = written["cursor"].as_str().unwrap().split_once('-').unwrap();
    let cursor = format!("{epoch}-{}", written["seq"].as_u64().unwrap() + 1_000_000);
    let response = admin.send_with_headers("getCount", "{}", &[("Curlew-After", &cursor)]);
    assert_contains(response.expect_error(400, "malformed_request", "not_executed"), "past the last record");
}
