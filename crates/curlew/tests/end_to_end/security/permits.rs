//! The events that a link of the gateway credential gets, with and without its users' tokens.

use std::sync::Arc;
use std::time::Instant;

use curlew_node::transport::{Connection, TransportConfig, dial_gateway_link};
use curlew_protocol::access::{AccessCheck, AccessRequest, AccessResponse, GrantId};
use curlew_protocol::link::{LinkRequest, LinkResponse};
use curlew_protocol::permits::PermitResponse;
use curlew_protocol::watch_link::{
    EvaluationUpdate, ResultChange, Watch, WatchId, WatchRequest, WatchResponse,
};
use curlew_protocol::wire::RequestEncoder;
use curlew_types::{Arguments, Auth, Cursor, Dialect, Payload, Position};

use super::gateway_credential::{await_response, dial_with_credential};
use super::withdrawn_access::{
    SOURCE, expect_left, expect_message, join_rooms, post_for_cursor, post_message, start_application,
};
use super::*;

/// A link that ignores every notice, and keeps each event that reaches it in any message.
struct Link {
    connection: Connection,
    /// The frontier at which its stream started.
    start: Cursor,
    texts: Vec<String>,
}

fn create_delegated_auth(token: &str) -> Arc<Auth> {
    let claims = Payload::from_value(&json!({"token": token, "iat_ms": 0})).unwrap();
    Arc::new(Auth { subject: Some("claimed".into()), claims, ..Auth::ANONYMOUS })
}

impl Link {
    fn open(cluster: &LocalCluster, start: Cursor, rooms: &[&str]) -> Self {
        let mut link = Self { connection: dial_with_credential(cluster), start, texts: Vec::new() };
        link.send_request(LinkRequest::Subscribe {
            id: 1,
            rooms: rooms.iter().map(|&room| room.into()).collect(),
        });
        link.send_request(LinkRequest::StartStream { after: Some(start), is_movable: false });
        link.read_until(|response| matches!(response, LinkResponse::StreamStarted { .. }));
        link
    }

    fn send_request(&self, request: LinkRequest) {
        self.connection.get_sender().send(RequestEncoder::default().encode_requests([request])).unwrap();
    }

    fn read_until(&mut self, is_last: impl Fn(&LinkResponse) -> bool) {
        let (mut is_finished, deadline) = (false, Instant::now() + TIMEOUT);
        while !is_finished {
            assert!(Instant::now() < deadline, "timed out waiting for a response");
            let bytes = self.connection.receive_message().expect("the node has closed the link");
            for response in curlew_protocol::wire::decode_responses(&bytes).unwrap() {
                is_finished |= is_last(&response);
                let values: Vec<&[u8]> = match &response {
                    LinkResponse::Events { events, .. } => events.iter().map(|event| event.data).collect(),
                    LinkResponse::History { events, .. } => {
                        events.iter().map(|event| &*event.data.0).collect()
                    }
                    LinkResponse::Permit(PermitResponse::Pages(pages)) => {
                        pages.iter().flat_map(|page| page.events.iter()).map(|event| event.data).collect()
                    }
                    _ => continue,
                };
                self.texts.extend(
                    values.into_iter().map(|data| Payload::copy_from_slice(data).to_value().unwrap()),
                );
            }
        }
    }

    /// Presents `token` for `room`, and claims that it has had access through `through`.
    fn check_access(&mut self, token: &str, room: &str, through: Position) {
        let (auth, missing_after) = (create_delegated_auth(token), Some(self.start.position));
        let check = AccessCheck {
            grant: GrantId(1),
            auth,
            room: room.into(),
            through,
            search: None,
            missing_after,
            is_for_history: false,
        };
        self.send_request(LinkRequest::Access(AccessRequest::Check {
            id: 1,
            checks: vec![check],
            after: self.start,
        }));
        self.read_until(|response| matches!(response, LinkResponse::Access(AccessResponse::Checked { .. })));
    }

    /// Returns the texts that have arrived since the last call, once the stream has passed a new record.
    fn take_stream_texts(&mut self, admin: &Caller) -> Vec<String> {
        let end = post_for_cursor(admin, "lobby").position;
        self.read_until(
            |response| matches!(response, LinkResponse::Events { frontier, .. } if *frontier >= end),
        );
        std::mem::take(&mut self.texts)
    }

    fn read_history_texts(&mut self, room: &str) -> Vec<String> {
        let (rooms, after) = (vec![room.into()], self.start.position);
        self.send_request(LinkRequest::ReadHistory { id: 2, rooms, after, max_bytes: 1 << 16 });
        self.read_until(|response| matches!(response, LinkResponse::History { .. }));
        std::mem::take(&mut self.texts)
    }
}

#[test]
fn a_gateway_credential_reads_no_room_whose_token_it_lacks() {
    let (cluster, admin) = start_application(1);
    admin.call("ban", r#"{"subject": "ann"}"#);
    let (rooms, start) = (["drivers", "team", "desk", "own:bob"], post_for_cursor(&admin, "lobby"));
    post_message(&admin, &rooms, "retained");
    let (mut link, token) = (Link::open(&cluster, start, &rooms), cluster.mint_token("ann", &[]).unwrap());
    link.check_access(&token, "own:ann", start.position);
    let claimed_end = post_for_cursor(&admin, "lobby").position;
    for room in rooms {
        [start.position, claimed_end]
            .into_iter()
            .for_each(|through| link.check_access(&token, room, through));
    }
    post_message(&admin, &rooms, "live");
    post_message(&admin, &["own:ann"], "permitted");
    assert_eq!(link.take_stream_texts(&admin), ["permitted"]);
    for room in rooms {
        assert_eq!(link.read_history_texts(room), [""; 0], "{room}");
    }
}

#[test]
#[should_panic(expected = "known issue: a permit covers events from before its token's access")]
fn a_permit_covers_no_event_from_before_its_token_had_access() {
    let (cluster, admin) = start_application(1);
    let mut link = Link::open(&cluster, post_for_cursor(&admin, "lobby"), &["desk"]);
    post_message(&admin, &["desk"], "before");
    admin.call("putSeat", json!({"id": 1, "subject": "ann", "isActive": true}));
    assert_eq!(link.take_stream_texts(&admin), [""; 0]);
    link.check_access(&cluster.mint_token("ann", &[]).unwrap(), "desk", link.start.position);
    let texts = link.read_history_texts("desk");
    assert_eq!(texts, [""; 0], "known issue: a permit covers events from before its token's access");
}

#[test]
fn the_listeners_of_one_room_share_one_copy_of_each_event() {
    let (cluster, admin) = start_application(1);
    let mut link = Link::open(&cluster, post_for_cursor(&admin, "lobby"), &["team"]);
    post_message(&admin, &["team"], "missing");
    assert_eq!(link.take_stream_texts(&admin), [""; 0]);
    for subject in ["ann", "bob", "eve"] {
        link.check_access(&cluster.mint_token(subject, &[]).unwrap(), "team", link.start.position);
    }
    post_message(&admin, &["team"], "live");
    assert_eq!(link.take_stream_texts(&admin), ["missing", "live"]);
}

#[test]
fn a_paused_room_that_floods_a_full_history_loses_no_event() {
    // The history has 16 MiB, so a room is large from 64 KiB on.
    let cluster = {
        let node_arguments = vec!["--memory-limit=256MiB".into()];
        LocalCluster::start(ClusterConfig {
            timeout: TIMEOUT,
            node_arguments,
            ..ClusterConfig::new(BINARY, 1)
        })
        .unwrap()
    };
    cluster.deploy(create_application(SOURCE).path()).unwrap();
    let (admin, token) = (create_caller(&cluster, "root", "admin"), cluster.mint_token("ann", &[]).unwrap());
    let mut link = Link::open(&cluster, post_for_cursor(&admin, "lobby"), &["team"]);
    let text = "x".repeat(20_000);
    for call_index in 0..12 {
        let rooms = Vec::from_iter((0..100).map(|index| format!("own:{call_index}-{index}")));
        admin.call("post", json!({"addresses": rooms, "text": text}));
    }
    link.start = post_for_cursor(&admin, "lobby");
    post_message(&admin, &["team"; 12], &text);
    link.check_access(&token, "team", link.start.position);
    assert_eq!(link.take_stream_texts(&admin).len(), 12);
}

/// Checks that a link gets the events of `room` with `token` until `end_access` runs, and then only `last_texts`.
fn check_end_of_access(
    (cluster, admin): &(LocalCluster, Caller),
    token: &str,
    room: &str,
    end_access: impl FnOnce(),
    last_texts: &[&str],
) {
    let mut link = Link::open(cluster, post_for_cursor(admin, "lobby"), &[room]);
    link.check_access(token, room, link.start.position);
    post_message(admin, &[room], "allowed");
    // The first verdict on a table covers only its own version.
    link.check_access(token, room, link.start.position);
    assert_eq!(link.take_stream_texts(admin), ["allowed"]);
    end_access();
    post_message(admin, &[room], "refused");
    link.check_access(token, room, post_for_cursor(admin, "lobby").position);
    post_message(admin, &[room], "refused");
    assert_eq!(link.take_stream_texts(admin), last_texts);
    assert_eq!(link.read_history_texts(room), [&["allowed"], last_texts].concat());
}

#[test]
fn a_permit_ends_with_the_record_that_changes_the_answer_of_its_function() {
    let fixture @ (cluster, admin) = &start_application(1);
    let ban = || _ = admin.call("ban", r#"{"subject": "ann"}"#);
    check_end_of_access(fixture, &cluster.mint_token("ann", &[]).unwrap(), "team", ban, &["banned ann"]);
}

#[test]
fn a_permit_ends_with_the_deploy_that_changes_its_rule() {
    let fixture @ (cluster, _) = &start_application(1);
    let source = SOURCE.replace(r#"["driver"]"#, r#"["dispatcher"]"#);
    let deploy = || _ = cluster.deploy(create_application(&source).path()).unwrap();
    check_end_of_access(fixture, &mint_token(&read_secret(cluster), "ann", "driver"), "drivers", deploy, &[]);
}

#[test]
fn a_permit_ends_with_the_revocation_of_its_token() {
    let fixture @ (cluster, admin) = &start_application(1);
    let source =
        format!(r#"{SOURCE} export const revoke = mutation({{ handler: (ctx) => ctx.revoke("ann") }});"#);
    cluster.deploy(create_application(&source).path()).unwrap();
    let revoke = || _ = admin.call("revoke", "{}");
    check_end_of_access(fixture, &cluster.mint_token("ann", &[]).unwrap(), "own:ann", revoke, &[]);
}

#[test]
fn a_revoked_token_extends_a_permit_only_briefly_and_only_over_allowed_events_before_its_first_revocation() {
    let (cluster, admin) = start_application(1);
    let revoke = "export const revoke = mutation({ args: { subject: t.string() }, handler: (ctx, { subject }) => ctx.revoke(subject) });";
    cluster.deploy(create_application(&format!("{SOURCE} {revoke}")).path()).unwrap();
    for (id, subject) in (1u64..).step_by(2).zip(["prompt", "late", "withdrawn", "unpermitted"]) {
        let put_seat = |id, is_active| {
            admin.call("putSeat", json!({"id": id, "subject": subject, "isActive": is_active}))
        };
        put_seat(id, true);
        let token = cluster.mint_token(subject, &[]).unwrap();
        let mut link = Link::open(&cluster, post_for_cursor(&admin, "lobby"), &["desk"]);
        if subject != "unpermitted" {
            // The first verdict on a table covers only its own version.
            for _ in 0..2 {
                link.check_access(&token, "desk", link.start.position);
                link.take_stream_texts(&admin);
            }
        }
        put_seat(id + u64::from(subject != "withdrawn"), subject != "withdrawn");
        post_message(&admin, &["desk"], "before");
        let started_at = Instant::now();
        for _ in 0..2 {
            admin.call("revoke", json!({"subject": subject}));
            post_message(&admin, &["desk"], "after");
        }
        if subject == "late" {
            let end_ms = read_unix_time_ms() + 4000;
            wait_until("the period for last events ends", || read_unix_time_ms() >= end_ms);
        }
        assert_eq!(link.take_stream_texts(&admin), [""; 0], "{subject}");
        link.check_access(&token, "desk", post_for_cursor(&admin, "lobby").position);
        let may_be_late = started_at.elapsed() > Duration::from_secs(2);
        for texts in [link.take_stream_texts(&admin), link.read_history_texts("desk")] {
            let expected: &[&str] = if subject == "prompt" { &["before"] } else { &[] };
            assert!(texts == expected || (may_be_late && texts.is_empty()), "{subject}: {texts:?}");
        }
    }
}

/// Returns a token of ann that is valid for a few seconds, and a Unix time at which it has expired.
fn mint_short_token(cluster: &LocalCluster) -> (String, u64) {
    let (now_ms, lifetime) = (read_unix_time_ms(), Duration::from_secs(6));
    let token = TokenKey::new(&read_secret(cluster)).mint("ann", &[], now_ms, lifetime).unwrap();
    (token, now_ms + lifetime.as_millis() as u64 + 1_100)
}

#[test]
fn a_permit_ends_when_its_token_expires() {
    let fixture @ (cluster, _) = &start_application(1);
    let (token, expired_ms) = mint_short_token(cluster);
    let wait = || wait_until("the token expires", || read_unix_time_ms() >= expired_ms);
    check_end_of_access(fixture, &token, "own:ann", wait, &[]);
}

#[test]
fn a_live_query_of_a_link_ends_when_its_token_expires() {
    let (cluster, admin) = start_application(1);
    let source = format!(
        "{SOURCE} export const getBan = query({{ access: () => true, handler: (ctx) => ctx.db.get(bans, 'bob') }});"
    );
    cluster.deploy(create_application(&source).path()).unwrap();
    let mut link = Link::open(&cluster, post_for_cursor(&admin, "lobby"), &[]);
    let (token, expired_ms) = mint_short_token(&cluster);
    let arguments = Arguments { payload: Payload::EMPTY_OBJECT, dialect: Dialect::Json };
    let auth = create_delegated_auth(&token);
    let watch = Watch { id: WatchId(1), auth, name: "getBan".into(), arguments, after: None };
    link.send_request(LinkRequest::Watch(WatchRequest::Start(watch)));
    link.read_until(|response| matches!(response, LinkResponse::Watch(WatchResponse::Round(round)) if !round.updates.is_empty()));
    wait_until("the token expires", || read_unix_time_ms() >= expired_ms);
    admin.call("ban", r#"{"subject": "bob"}"#);
    // The first results of the access function and of the handler are null, and may be in different rounds.
    let has_row = |update: &EvaluationUpdate| match &update.result {
        ResultChange::Unchanged => false,
        result => *result != ResultChange::Whole(Ok(Payload::NULL)),
    };
    let outcome = await_response(&mut link.connection, |response| match response {
        LinkResponse::Watch(WatchResponse::Ended { error, .. }) => Some(error.code),
        LinkResponse::Watch(WatchResponse::Round(round)) if round.updates.iter().any(has_row) => {
            Some("a new result".into())
        }
        _ => None,
    });
    assert_eq!(outcome.as_deref(), Some("token_expired"));
}

#[test]
fn a_link_with_a_permit_closes_when_the_key_of_its_token_is_removed() {
    let (cluster, admin) = start_application(1);
    let (secret, old_text) =
        (std::fs::read_to_string(cluster.secret_file()).unwrap(), "0123456789abcdef".repeat(4));
    std::fs::write(cluster.secret_file(), format!("{}\naccept {old_text}\n", secret.trim())).unwrap();
    let token = mint_token(&old_text.parse().unwrap(), "ann", "driver");
    let is_accepted =
        || Socket::open(&cluster.urls()[0], Some(&token)).read_any_frame().get("welcome").is_some();
    wait_until("the node accepts the key", is_accepted);
    let mut link = Link::open(&cluster, post_for_cursor(&admin, "lobby"), &["drivers"]);
    link.check_access(&token, "drivers", link.start.position);
    std::fs::write(cluster.secret_file(), secret).unwrap();
    wait_until("the node has removed the key", || !is_accepted());
    post_message(&admin, &["drivers"], "refused");
    assert_eq!(await_response(&mut link.connection, find_events), None);
}

fn find_events(response: LinkResponse) -> Option<LinkResponse> {
    matches!(&response, LinkResponse::Events { events, .. } if !events.is_empty()).then_some(response)
}

#[test]
fn a_link_that_a_follower_relays_gets_no_stream() {
    let (cluster, admin) = start_application(3);
    let start = post_for_cursor(&admin, "lobby");
    post_message(&admin, &["drivers"], "retained");
    let config = TransportConfig::new("gateway".into(), read_secret(&cluster).to_gateway_credential());
    for index in 0..3 {
        let connection = dial_gateway_link(&config, &cluster.peer_address(index).to_string()).unwrap();
        let mut link = Link { connection, start, texts: Vec::new() };
        link.send_request(LinkRequest::RelayToLeader);
        link.read_until(|response| {
            matches!(response, LinkResponse::Status(status) if status.node.leader.as_ref() == Some(&status.node.name))
        });
        let requests = [
            LinkRequest::Subscribe { id: 1, rooms: vec!["drivers".into()] },
            LinkRequest::StartStream { after: Some(start), is_movable: false },
        ];
        link.connection.get_sender().send(RequestEncoder::default().encode_requests(requests)).unwrap();
        assert_eq!(await_response(&mut link.connection, find_events), None);
    }
}

#[test]
fn a_room_continues_for_its_other_listeners_whichever_one_loses_access() {
    let (cluster, admin) = start_application(1);
    let (_gateway, url) = start_restricted_gateway_with_flags(&cluster, &["--gateway-threads=1"]);
    let subjects = ["ann", "bob", "eve", "joe"];
    let join =
        |subject| join_rooms(&url, Some(&cluster.mint_token(subject, &[]).unwrap()), &["team", "lobby"]);
    let mut sockets = subjects.map(join);
    for (index, subject) in subjects.into_iter().enumerate() {
        admin.call("ban", json!({"subject": subject}));
        post_message(&admin, &["team", "lobby"], "next");
        sockets[index..]
            .iter_mut()
            .for_each(|socket| expect_message(socket, "team", &format!("banned {subject}")));
        expect_left(&mut sockets[index], "team", "access_denied");
        sockets[index + 1..].iter_mut().for_each(|socket| expect_message(socket, "team", "next"));
        sockets.iter_mut().for_each(|socket| expect_message(socket, "lobby", "next"));
    }
}

#[test]
fn a_listener_gets_the_events_of_a_resume_and_those_after_another_listeners_token_expires() {
    let (cluster, admin) = start_application(1);
    let (_gateway, url) = start_restricted_gateway_with_flags(&cluster, &["--gateway-threads=1"]);
    let cursor = post_for_cursor(&admin, "lobby");
    let mut first = join_rooms(&url, Some(&mint_short_token(&cluster).0), &["team"]);
    post_message(&admin, &["team", "own:bob"], "before");
    expect_message(&mut first, "team", "before");
    let mut second = Socket::open(&url, Some(&cluster.mint_token("bob", &[]).unwrap()));
    second.read_frame("welcome");
    second.send(json!({"resume": {"id": 1, "rooms": ["team", "own:bob"], "cursor": cursor.to_string()}}));
    second.read_frame("joined");
    ["team", "own:bob"].into_iter().for_each(|room| expect_message(&mut second, room, "before"));
    first.expect_error("closed", "token_expired");
    for _ in 0..3 {
        post_message(&admin, &["team"], "after");
        expect_message(&mut second, "team", "after");
    }
}
