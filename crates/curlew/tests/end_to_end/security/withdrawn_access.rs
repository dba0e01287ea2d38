//! A listener whose access to a room is withdrawn while it listens.

use std::sync::Arc;

use curlew_protocol::access::{AccessCheck, AccessRequest, AccessResponse, AccessVerdict, GrantId};
use curlew_protocol::link::{LinkRequest, LinkResponse};
use curlew_types::{Auth, Cursor, Payload};

use super::gateway_credential::{dial_with_credential, send_link_request};
use super::*;

pub(super) const SOURCE: &str = r#"
export const bans = table({ subject: t.string() }, { primaryKey: "subject" });
export const seats = table(
  { id: t.int(), subject: t.string(), isActive: t.bool() },
  { primaryKey: "id", indexes: { bySubject: { fields: ["subject"] } } },
);
const events = { message: t.string() };
const reminder = (ctx) => ctx.tasks.get(`ban:${ctx.auth.subject}`);
export const team = room({ key: null, events, access: (ctx) => ctx.db.get(bans, ctx.auth.subject) === null });
export const desk = room({
  key: null,
  events,
  access: (ctx) => ctx.db.scan(seats, { index: "bySubject", prefix: [ctx.auth.subject] }).some((row) => row.isActive),
});
export const queue = room({ key: null, events, access: (ctx) => reminder(ctx) === null });
export const shift = room({ key: t.int(), events, access: (ctx, endMs) => ctx.now < endMs });
export const own = room({ key: t.string(), events, access: (ctx, subject) => ctx.auth.subject === subject });
export const payroll = room({ key: null, events, access: "public" });
export const drivers = room({ key: null, events, access: ["driver"] });
export const lobby = room({ key: null, events, access: "public" });
export const remind = task({ handler() {} });

const rooms = { team, desk, queue, shift, own, payroll, drivers, lobby };
const args = { addresses: t.array(t.string()), text: t.string() };
function emitAll(ctx, { addresses, text }) {
  for (const [name, key] of addresses.map((address) => address.split(":"))) {
    ctx.emit(rooms[name], name === "shift" ? Number(key) : (key ?? null), "message", text);
  }
}
export const post = mutation({ args, handler: emitAll });
export const ban = mutation({
  args: { subject: t.string() },
  handler(ctx, row) {
    ctx.db.insert(bans, row);
    emitAll(ctx, { addresses: ["team"], text: `banned ${row.subject}` });
  },
});
export const putSeat = mutation({
  args: { id: t.int(), subject: t.string(), isActive: t.bool() },
  handler: (ctx, row) => ctx.db.upsert(seats, row),
});
export const scheduleBan = mutation({
  handler: (ctx) => ctx.tasks.schedule(remind, {}, { key: "ban:ann", delayMs: 3600000 }),
});
"#;

pub(super) fn start_application(node_count: usize) -> (LocalCluster, Caller) {
    let cluster = start_empty_cluster(node_count);
    cluster.deploy(create_application(SOURCE).path()).unwrap();
    let admin = create_caller(&cluster, "root", "admin");
    (cluster, admin)
}

pub(super) fn post_message(admin: &Caller, addresses: &[&str], text: &str) {
    admin.call("post", json!({"addresses": addresses, "text": text}));
}

pub(super) fn join_rooms(url: &str, token: Option<&str>, rooms: &[&str]) -> Socket {
    let mut socket = Socket::open(url, token);
    socket.read_frame("welcome");
    socket.send(json!({"join": {"id": 1, "rooms": rooms}}));
    socket.read_frame("joined");
    socket
}

#[track_caller]
pub(super) fn expect_message(socket: &mut Socket, room: &str, text: &str) {
    let frame = socket.read_frame("events");
    assert_eq!((&frame["room"], &frame["items"][0][3]), (&json!(room), &json!(text)), "{frame}");
}

#[track_caller]
pub(super) fn expect_left(socket: &mut Socket, room: &str, code: &str) {
    let frame = socket.read_frame("left");
    assert_eq!((&frame["room"], &frame["error"]["code"]), (&json!(room), &json!(code)), "{frame}");
}

#[test]
fn a_banned_listener_gets_the_banning_record_and_then_only_its_other_rooms() {
    let (cluster, admin) = start_application(3);
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    let [ann, bob] = ["ann", "bob"].map(|subject| cluster.mint_token(subject, &[]).unwrap());
    let urls = [cluster.urls(), vec![gateway_url]].concat();
    let mut sockets = Vec::from_iter(urls.iter().map(|url| join_rooms(url, Some(&ann), &["team", "lobby"])));
    let mut other_socket = join_rooms(&urls[3], Some(&bob), &["team"]);
    // A delivery shows that the room's first check has finished.
    post_message(&admin, &["team"], "before");
    sockets.iter_mut().chain([&mut other_socket]).for_each(|socket| expect_message(socket, "team", "before"));

    admin.call("ban", r#"{"subject": "ann"}"#);
    post_message(&admin, &["team", "lobby"], "after");
    for socket in &mut sockets {
        expect_message(socket, "team", "banned ann");
        expect_left(socket, "team", "access_denied");
        expect_message(socket, "lobby", "after");
    }
    let mut texts = Vec::new();
    while texts.len() < 2 {
        let frame = other_socket.read_frame("events");
        texts.extend(frame["items"].as_array().unwrap().iter().map(|item| item[3].clone()));
    }
    assert_eq!(texts, ["banned ann", "after"]);
}

#[test]
fn a_change_to_an_index_range_to_its_row_or_to_a_task_withdraws_access() {
    let (cluster, admin) = start_application(1);
    let (url, token) = (&cluster.urls()[0], cluster.mint_token("ann", &[]).unwrap());
    let put_seat = |id: u32, subject: &str, is_active: bool| {
        admin.call("putSeat", json!({"id": id, "subject": subject, "isActive": is_active}))
    };
    for (subject, is_active) in [("bob", true), ("ann", false)] {
        put_seat(1, "ann", true);
        let mut socket = join_rooms(url, Some(&token), &["desk"]);
        // Access now rests on a row that the first check did not read.
        put_seat(2, "ann", true);
        put_seat(1, "bob", true);
        post_message(&admin, &["desk"], "before");
        expect_message(&mut socket, "desk", "before");
        put_seat(2, subject, is_active);
        expect_left(&mut socket, "desk", "access_denied");
    }
    let mut socket = join_rooms(url, Some(&token), &["queue"]);
    admin.call("scheduleBan", "{}");
    post_message(&admin, &["queue"], "after");
    expect_left(&mut socket, "queue", "access_denied");
}

#[test]
fn a_deploy_removes_those_whom_its_rules_refuse_even_without_a_token() {
    let (cluster, admin) = start_application(1);
    let (url, token) = (&cluster.urls()[0], cluster.mint_token("ann", &["driver"]).unwrap());
    let cases = [
        (None, "payroll", "unauthenticated"),
        (Some(&*token), "payroll", "access_denied"),
        (Some(&*token), "drivers", "access_denied"),
        (Some(&*token), "own:ann", "access_denied"),
        (Some(&*token), "queue", "unknown_room"),
    ];
    let mut sockets = cases.map(|(token, room, _)| join_rooms(url, token, &[room, "lobby"]));
    let mut other_socket = join_rooms(url, Some(&token), &["team"]);

    let source = (SOURCE.replacen(r#""public""#, r#"["manager"]"#, 1))
        .replace(r#"["driver"]"#, r#"["courier"]"#)
        .replace("ctx.auth.subject === subject", "false")
        .replace("queue = room({", r#"queue = room({ name: "line","#);
    cluster.deploy(create_application(&source).path()).unwrap();
    post_message(&admin, &["payroll", "drivers", "own:ann", "team"], "after");
    expect_message(&mut other_socket, "team", "after");
    for (socket, (_, room, code)) in sockets.iter_mut().zip(cases) {
        expect_left(socket, room, code);
    }
    post_message(&admin, &["payroll", "drivers", "own:ann", "lobby"], "last");
    sockets.iter_mut().for_each(|socket| expect_message(socket, "lobby", "last"));
}

#[test]
fn access_that_depends_on_the_time_ends_without_any_record() {
    let (cluster, _) = start_application(1);
    let token = cluster.mint_token("ann", &[]).unwrap();
    let mut socket = Socket::open(&cluster.urls()[0], Some(&token));
    socket.read_frame("welcome");
    // A slow machine may miss the deadline, and then tries a later one.
    let find_shift = |attempt: u32| {
        let room = format!("shift:{}", read_unix_time_ms() + (1_500 << attempt));
        socket.send(json!({"join": {"id": attempt, "rooms": [room]}}));
        socket.read_any_frame().get("joined").map(|_| room)
    };
    let room = (0..5).find_map(find_shift).unwrap();
    expect_left(&mut socket, &room, "access_denied");
}

#[test]
fn an_event_stream_and_the_listen_command_are_told_and_keep_their_other_rooms() {
    let (cluster, admin) = start_application(1);
    let (url, token) = (&cluster.urls()[0], cluster.mint_token("ann", &[]).unwrap());
    let ann = Caller::new(url).with_token(Some(&token));
    let [mut events, mut team_events] =
        ["room=team&room=lobby", "room=team"].map(|query| ann.open_events(query, &[]).unwrap());
    let arguments = ["listen", "team", "lobby", "--url", url, "--token", &token];
    let listener = BackgroundCommand::spawn(cluster.create_command().args(arguments));
    listener.wait_for_notice("joined at seq");
    post_message(&admin, &["team"], "before");
    assert_eq!([events.read_data(), team_events.read_data()], ["before", "before"]);
    assert_contains(listener.read_result(), "before");

    admin.call("ban", r#"{"subject": "ann"}"#);
    post_message(&admin, &["team", "lobby"], "after");
    let notice = json!({"room": "team", "code": "access_denied"});
    let last_ids = [&mut events, &mut team_events].map(|events| {
        let event = events.read_event("message");
        assert_eq!(event.data["data"], "banned ann");
        assert_eq!(events.read_event("left").data, notice);
        event.id
    });
    assert_eq!(events.read_event("message").data["room"], "lobby");
    assert_eq!(team_events.read_event("closed").data["code"], "access_denied");
    let [_, left, last] = [(); 3].map(|()| listener.read_result().parse::<Value>().unwrap());
    assert_eq!((&left["left"], &last["room"]), (&notice, &json!("lobby")));

    // `EventSource` reconnects with the same URL.
    let headers = [("Last-Event-ID", &*last_ids[0])];
    let mut events = ann.request_events("room=team&room=lobby", &headers).unwrap();
    assert_eq!(events.read_event("gap").data["rooms"], json!(["team"]));
    assert_eq!(events.read_event("left").data, notice);
    events.read_event("joined");
    assert_eq!(events.read_event("message").data["room"], "lobby");
    ann.open_events("room=team", &headers).unwrap_err().expect_error(403, "access_denied", "not_executed");
}

/// Calls the mutation `name`, and returns the end of its record.
fn call_for_cursor(admin: &Caller, name: &str, arguments: Value) -> Cursor {
    admin.send(name, arguments).body["cursor"].as_str().unwrap().parse().unwrap()
}

/// Posts a message to `room`, and returns the end of its record.
pub(super) fn post_for_cursor(admin: &Caller, room: &str) -> Cursor {
    call_for_cursor(admin, "post", json!({"addresses": [room], "text": "text"}))
}

#[test]
fn a_late_check_allows_the_events_through_the_record_that_withdrew_access() {
    let (cluster, admin) = start_application(1);
    let put_seat = |is_active| {
        call_for_cursor(&admin, "putSeat", json!({"id": 1, "subject": "ann", "isActive": is_active}))
    };
    let through = put_seat(true).position;
    let post_messages = || [(); 5].map(|()| post_for_cursor(&admin, "lobby"))[4];
    post_messages();
    let team_end = call_for_cursor(&admin, "ban", json!({"subject": "ann"}));
    post_messages();
    let desk_end = put_seat(false);
    let queue_end = call_for_cursor(&admin, "scheduleBan", json!({}));
    let before_deploy = post_messages();
    let source = SOURCE.replace("ctx.auth.subject === subject", "false");
    cluster.deploy(create_application(&source).path()).unwrap();
    let after_deploy = post_for_cursor(&admin, "lobby");
    let after = post_messages();

    let claims = json!({"token": cluster.mint_token("ann", &[]).unwrap(), "iat_ms": 0});
    let claims = Payload::from_value(&claims).unwrap();
    let auth = Arc::new(Auth { subject: Some("ann".into()), claims, ..Auth::ANONYMOUS });
    let link = &mut dial_with_credential(&cluster);
    send_link_request(link, &LinkRequest::StartStream { after: None, is_movable: false }, |response| {
        matches!(response, LinkResponse::StreamStarted { .. }).then_some(())
    });
    let ends = ["team", "desk", "queue", "own:bob", "own:ann"].map(|room| {
        let checks = vec![AccessCheck {
            missing_after: None,
            is_for_history: false,
            grant: GrantId(1),
            auth: auth.clone(),
            room: room.into(),
            through,
            search: None,
        }];
        let request = LinkRequest::Access(AccessRequest::Check { id: 1, checks, after });
        let verdicts = send_link_request(link, &request, |response| match response {
            LinkResponse::Access(AccessResponse::Checked { verdicts, .. }) => Some(verdicts),
            _ => None,
        });
        let [AccessVerdict::Refused(end, ..)] = verdicts[..] else { panic!("{room}: {verdicts:?}") };
        end
    });
    assert_eq!(ends[..4], [team_end.position, desk_end.position, queue_end.position, through]);
    assert!(before_deploy.position < ends[4] && ends[4] < after_deploy.position, "{ends:?}");
}

#[test]
fn a_stream_that_continues_across_a_deploy_of_code_only_is_told_to_check_again() {
    let (cluster, admin) = start_application(1);
    let cursor_before = post_for_cursor(&admin, "lobby");
    let source = SOURCE.replace("ctx.auth.subject === subject", "ctx.auth.subject === subject + '!'");
    cluster.deploy(create_application(&source).path()).unwrap();
    // The deploy may be applied together with the next record.
    post_message(&admin, &["lobby"], "after");
    let resets = [cursor_before, post_for_cursor(&admin, "lobby")].map(|cursor| {
        let request = LinkRequest::StartStream { after: Some(cursor), is_movable: false };
        send_link_request(&mut dial_with_credential(&cluster), &request, |response| match response {
            LinkResponse::Access(AccessResponse::Reset { .. }) => Some(true),
            LinkResponse::StreamStarted { .. } => Some(false),
            _ => None,
        })
    });
    assert_eq!(resets, [true, false]);
}

fn resume_rooms(url: &str, token: &str, rooms: &[&str], cursor: Cursor) -> Socket {
    let mut socket = Socket::open(url, Some(token));
    socket.read_frame("welcome");
    socket.send(json!({"resume": {"id": 1, "rooms": rooms, "cursor": cursor.to_string()}}));
    socket
}

#[test]
fn a_resume_gets_no_event_from_before_its_access_was_granted() {
    let (cluster, admin) = start_application(1);
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    let (cursor, rooms) = (post_for_cursor(&admin, "lobby"), ["desk", "payroll", "drivers"]);
    post_message(&admin, &rooms, "before");
    let last_hidden = post_for_cursor(&admin, "desk");
    admin.call("putSeat", json!({"id": 1, "subject": "ann", "isActive": true}));
    post_message(&admin, &["desk", "drivers"], "after the row");
    cluster.deploy(create_application(&SOURCE.replace(r#"["driver"]"#, r#""public""#)).path()).unwrap();
    post_message(&admin, &["drivers"], "after the deploy");
    for url in [&cluster.urls()[0], &gateway_url] {
        let mut socket = resume_rooms(url, &cluster.mint_token("ann", &[]).unwrap(), &rooms, cursor);
        socket.read_frame("joined");
        let gap = socket.read_frame("gap");
        assert_eq!((&gap["rooms"], &gap["seq"]), (&json!(["desk"]), &json!(last_hidden.position.seq.0)));
        assert_eq!(socket.read_frame("gap")["rooms"], json!(["drivers"]));
        expect_message(&mut socket, "payroll", "before");
        expect_message(&mut socket, "desk", "after the row");
        expect_message(&mut socket, "drivers", "after the deploy");
    }
}

/// Resumes `room` from `cursor`, and returns the text of the first event, whatever gap notices precede it.
fn read_first_resumed_text(
    (cluster, admin): &(LocalCluster, Caller),
    token: &str,
    room: &str,
    cursor: Cursor,
) -> String {
    let mut socket = resume_rooms(&cluster.urls()[0], token, &[room], cursor);
    socket.read_frame("joined");
    post_message(admin, &[room], "last");
    let frame =
        std::iter::repeat_with(|| socket.read_any_frame()).find(|frame| frame.get("events").is_some());
    frame.unwrap()["events"]["items"][0][3].as_str().unwrap().into()
}

fn set_seat(admin: &Caller, is_active: bool) {
    admin.call("putSeat", json!({"id": 1, "subject": "ann", "isActive": is_active}));
}

#[test]
fn a_resume_succeeds_although_an_earlier_rule_passes_the_time_limit() {
    let fixture @ (cluster, admin) = &start_application(1);
    let cursor = post_for_cursor(admin, "lobby");
    post_message(admin, &["payroll"], "missed");
    for source in [&SOURCE.replace(r#""public""#, "() => { for (;;) {} }"), SOURCE] {
        cluster.deploy(create_application(source).path()).unwrap();
    }
    let token = cluster.mint_token("ann", &[]).unwrap();
    assert_eq!(read_first_resumed_text(fixture, &token, "payroll", cursor), "missed");
}

/// Each deploy makes the states before it unknown.
#[test]
fn a_resume_from_an_unknown_state_gets_no_event_from_before_a_later_grant() {
    let extra_index = r#"indexes: { bySubject: { fields: ["subject", "id"] } }"#;
    for earlier_source in [
        SOURCE.replace(r#"indexes: { bySubject: { fields: ["subject"] } }"#, extra_index),
        SOURCE.replace(
            "(ctx) => ctx.db.scan(seats,",
            "(ctx) => (() => { for (;;) {} })() || ctx.db.scan(seats,",
        ),
    ] {
        let cluster = start_empty_cluster(1);
        cluster.deploy(create_application(&earlier_source).path()).unwrap();
        let admin = create_caller(&cluster, "root", "admin");
        let fixture @ (cluster, admin) = &(cluster, admin);
        admin.call("putSeat", json!({"id": 2, "subject": "bob", "isActive": true}));
        let cursor = post_for_cursor(admin, "lobby");
        (0..20).for_each(|_| post_message(admin, &["desk"], "before the deploy"));
        cluster.deploy(create_application(SOURCE).path()).unwrap();
        post_message(admin, &["desk"], "before the grant");
        set_seat(admin, true);
        post_message(admin, &["desk"], "after the grant");
        let token = cluster.mint_token("ann", &[]).unwrap();
        assert_eq!(read_first_resumed_text(fixture, &token, "desk", cursor), "after the grant");
    }
}

/// A cursor names no token, and a node does not know which roles its subject had.
#[test]
#[should_panic(expected = "known issue: a new role reads earlier events")]
fn a_resume_gets_no_event_from_before_its_subject_had_the_role() {
    let fixture @ (cluster, admin) = &start_application(1);
    let cursor = post_for_cursor(admin, "lobby");
    post_message(admin, &["drivers"], "before");
    let token = mint_token(&read_secret(cluster), "ann", "driver");
    let text = read_first_resumed_text(fixture, &token, "drivers", cursor);
    assert_ne!(text, "before", "known issue: a new role reads earlier events");
}

/// Deploys a `desk` whose rule looks up a token's session. A role stands for the claim that names that session.
fn start_session_application() -> (LocalCluster, Caller) {
    let (cluster, admin) = start_application(1);
    let source = SOURCE.replace("prefix: [ctx.auth.subject]", "prefix: [ctx.auth.roles[0]]")
        + r#"export const revoke = mutation({ handler: (ctx) => ctx.revoke("ann") });"#;
    cluster.deploy(create_application(&source).path()).unwrap();
    (cluster, admin)
}

/// Writes the session row `id`, and returns a token of `subject` for it.
fn start_session((cluster, admin): &(LocalCluster, Caller), subject: &str, id: u32, name: &str) -> String {
    admin.call("putSeat", json!({"id": id, "subject": name, "isActive": true}));
    mint_token(&read_secret(cluster), subject, name)
}

#[test]
fn a_resume_with_the_token_of_a_new_session_gets_the_events_that_the_previous_one_permitted() {
    let fixture @ (cluster, admin) = &start_session_application();
    drop(join_rooms(&cluster.urls()[0], Some(&start_session(fixture, "ann", 1, "first")), &["desk"]));
    // The second session replaces the row of the first, and the third adds one.
    for (id, name) in [(1, "second"), (2, "third")] {
        let cursor = post_for_cursor(admin, "lobby");
        post_message(admin, &["desk"], "missed");
        let token = start_session(fixture, "ann", id, name);
        assert_eq!(read_first_resumed_text(fixture, &token, "desk", cursor), "missed");
    }
}

#[test]
fn a_resume_with_the_token_of_a_new_session_gets_no_event_that_no_previous_one_permitted() {
    let fixture @ (cluster, admin) = &start_session_application();
    let join_room = |token: &str, room| drop(join_rooms(&cluster.urls()[0], Some(token), &[room]));
    let check_resume = |subject, name, cursor| {
        post_message(admin, &["desk"], "hidden");
        let token = start_session(fixture, subject, 9, name);
        assert_eq!(read_first_resumed_text(fixture, &token, "desk", cursor), "last", "{name}");
    };
    join_room(&start_session(fixture, "ann", 1, "of ann"), "desk");
    join_room(&mint_token(&read_secret(cluster), "eve", "without a row"), "team");
    check_resume("eve", "of a new member", post_for_cursor(admin, "lobby"));

    let cursor = post_for_cursor(admin, "lobby");
    join_room(&start_session(fixture, "joe", 2, "later than the cursor"), "desk");
    check_resume("joe", "after a later one", cursor);

    join_room(&start_session(fixture, "bob", 3, "ended"), "desk");
    let cursor = post_for_cursor(admin, "lobby");
    admin.call("putSeat", json!({"id": 3, "subject": "ended", "isActive": false}));
    check_resume("bob", "after an ended one", cursor);

    let cursor = post_for_cursor(admin, "lobby");
    admin.call("revoke", "{}");
    let revoked_ms = read_unix_time_ms();
    wait_until("a new token is later than the revocation", || read_unix_time_ms() > revoked_ms + 1_100);
    check_resume("ann", "after a revoked one", cursor);
}

/// Resumes with the token of a new session, once the previous one has expired, and returns the text of the first event.
/// Without `text_before_expiry`, the room's event follows the expiry.
fn resume_after_expiry(text_before_expiry: Option<&str>) -> String {
    let fixture @ (cluster, admin) = &start_session_application();
    start_session(fixture, "ann", 1, "first");
    let key = TokenKey::new(&read_secret(cluster));
    let issue_ms = read_unix_time_ms();
    let token = key.mint("ann", &["first".into()], issue_ms, Duration::from_secs(5)).unwrap();
    drop(join_rooms(&cluster.urls()[0], Some(&token), &["desk"]));
    let cursor = post_for_cursor(admin, "lobby");
    post_message(admin, &["lobby"], "before the expiry");
    if let Some(text) = text_before_expiry {
        post_message(admin, &["desk"], text);
    }
    wait_until("the token has expired", || read_unix_time_ms() > issue_ms + 6_500);
    if text_before_expiry.is_none() {
        post_message(admin, &["desk"], "hidden");
    }
    read_first_resumed_text(fixture, &start_session(fixture, "ann", 2, "second"), "desk", cursor)
}

#[test]
fn a_resume_gets_no_event_from_after_the_previous_token_expired() {
    assert_eq!(resume_after_expiry(None), "last");
}

#[test]
#[should_panic(expected = "known issue: an expired token covers no event")]
fn a_resume_gets_the_events_from_before_the_previous_token_expired() {
    assert_eq!(
        resume_after_expiry(Some("missed")),
        "missed",
        "known issue: an expired token covers no event"
    );
}

/// The restarted node stands for any that has not seen the previous token.
#[test]
#[should_panic(expected = "known issue: a token of a new session loses permitted events")]
fn a_node_that_has_not_seen_the_previous_session_sends_the_events_that_it_permitted() {
    let mut fixture = start_session_application();
    drop(join_rooms(&fixture.0.urls()[0], Some(&start_session(&fixture, "ann", 1, "first")), &["desk"]));
    fixture.0.nodes_mut()[0].restart().unwrap();
    fixture.0.wait_until_ready().unwrap();
    fixture.1 = create_caller(&fixture.0, "root", "admin");
    let cursor = post_for_cursor(&fixture.1, "lobby");
    post_message(&fixture.1, &["desk"], "missed");
    let text =
        read_first_resumed_text(&fixture, &start_session(&fixture, "ann", 2, "second"), "desk", cursor);
    assert_eq!(text, "missed", "known issue: a token of a new session loses permitted events");
}

/// The undo log holds only one deploy.
#[test]
#[should_panic(expected = "known issue: a resume reads events from before an old grant")]
fn a_resume_gets_no_event_from_before_a_grant_that_has_left_the_undo_log() {
    let fixture @ (cluster, admin) = &start_application(1);
    let cursor = post_for_cursor(admin, "lobby");
    post_message(admin, &["desk"], "before");
    set_seat(admin, true);
    for role in ["first", "second"] {
        cluster
            .deploy(create_application(&SOURCE.replace(r#""driver""#, &format!("{role:?}"))).path())
            .unwrap();
    }
    let text = read_first_resumed_text(fixture, &cluster.mint_token("ann", &[]).unwrap(), "desk", cursor);
    assert_ne!(text, "before", "known issue: a resume reads events from before an old grant");
}

#[test]
#[should_panic(expected = "known issue: a resume reads events from between two grants")]
fn a_resume_gets_no_event_from_between_a_withdrawal_and_the_next_grant() {
    let fixture @ (cluster, admin) = &start_application(1);
    set_seat(admin, true);
    let cursor = post_for_cursor(admin, "lobby");
    set_seat(admin, false);
    post_message(admin, &["desk"], "between");
    set_seat(admin, true);
    let text = read_first_resumed_text(fixture, &cluster.mint_token("ann", &[]).unwrap(), "desk", cursor);
    assert_ne!(text, "between", "known issue: a resume reads events from between two grants");
}

#[test]
fn a_resume_after_a_withdrawal_gets_a_gap_notice_whether_or_not_the_room_had_events() {
    let (cluster, admin) = start_application(1);
    let cursor_before_event = post_for_cursor(&admin, "lobby");
    post_message(&admin, &["team"], "before");
    let cursor_after_event = post_for_cursor(&admin, "lobby");
    admin.call("ban", r#"{"subject": "ann"}"#);
    let ban_seq = post_for_cursor(&admin, "lobby").position.seq.0 - 1;
    for cursor in [cursor_before_event, cursor_after_event] {
        let mut socket = Socket::open(&cluster.urls()[0], Some(&cluster.mint_token("ann", &[]).unwrap()));
        socket.read_frame("welcome");
        socket.send(json!({"resume": {"id": 1, "rooms": ["team"], "cursor": cursor.to_string()}}));
        let gap = socket.read_frame("gap");
        assert_eq!((&gap["rooms"], &gap["reason"]), (&json!(["team"]), &json!("history_expired")));
        assert!(gap["seq"].as_u64() >= Some(ban_seq), "{gap}");
        assert_eq!(socket.read_frame("left")["room"], "team");
        socket.read_frame("joined");
    }
}
