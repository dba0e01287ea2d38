//! Malformed link messages from the holder of a gateway credential, which a node does not trust.

use std::sync::Arc;

use curlew_node::transport::Connection;
use curlew_protocol::access::{AccessCheck, AccessRequest, GrantId, WithdrawalSearch};
use curlew_protocol::flow_control::{Channel, Credits};
use curlew_protocol::link::{Call, CallMode, GatewayLoad, LinkRequest};
use curlew_protocol::wire::{Layout, RequestEncoder};
use curlew_types::{Arguments, Auth, CallError, CallId, Cursor, Dialect, Payload, SessionCall, SessionId};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::gateway_credential::{await_receipt, dial_with_credential};
use super::*;

const MESSAGE_COUNT: usize = 3_000;
/// `u64::MAX` in a positional message, and in a tagged one.
const MAX_NUMBER: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01];
const MAX_TAGGED_NUMBER: [u8; 9] = [0xcf, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff];
/// The layout byte and the length of the body.
const HEADER_BYTES: usize = 5;

const SOURCE: &str = r#"
const fields = { text: t.string(), numbers: t.array(t.int()), extra: t.json() };
export const notes = table({ id: t.serial(), ...fields }, { primaryKey: "id" });
export const feed = room({ key: t.int(), events: { note: t.json() }, access: (ctx) => ctx.db.get(notes, 1) !== null });
export const echo = query({ args: fields, access: "public", handler: (ctx, args) => args });
export const save = mutation({
  args: fields,
  access: "public",
  handler(ctx, args) {
    ctx.emit(feed, 1, "note", args.extra);
    return ctx.db.insert(notes, args);
  },
});
"#;

fn create_arguments() -> Value {
    json!({"text": "é", "numbers": [1, 70_000], "extra": {"a": [null, 1.5, {"b": "c"}]}})
}

/// Returns a valid request of each kind. The ids of calls follow from `number`.
fn list_requests(auth: &Arc<Auth>, cursor: Cursor, number: u64) -> Vec<LinkRequest> {
    let dialect = [Dialect::Json, Dialect::Native][number as usize % 2];
    let arguments = Arguments { payload: Payload::from_value(&create_arguments()).unwrap(), dialect };
    let (after, epoch, sent_ms, rooms) =
        (Some(cursor), cursor.epoch, read_unix_time_ms(), vec!["feed:1".into()]);
    let create_call = |name: &str, mode, refusal| {
        let call =
            Call { auth: auth.clone(), name: name.into(), arguments: arguments.clone(), mode, refusal };
        LinkRequest::Call { id: 1, call }
    };
    let create_http_mode = |call_id| CallMode::Any { call_id, fingerprint: 1, after, epoch, sent_ms };
    let session_mode = CallMode::Session {
        call_id: CallId::Session { session: SessionId(number.into()), number: 1 },
        order: SessionCall { previous: 0, lowest: 1 },
        epoch,
        first_sent_ms: sent_ms,
    };
    let refusal = Box::new(CallError::app("refused", "text", Some(arguments.payload.clone())));
    let check = AccessCheck {
        missing_after: None,
        is_for_history: false,
        grant: GrantId(1),
        auth: auth.clone(),
        room: "feed:1".into(),
        through: cursor.position,
        search: Some(WithdrawalSearch { refused_seq: cursor.position.seq, is_finished: false }),
    };
    let query = Some(("echo".into(), arguments.clone()));
    vec![
        create_call("echo", CallMode::Query { after }, None),
        create_call("save", create_http_mode(CallId::Generated(number.into())), None),
        create_call("save", create_http_mode(CallId::Key(number.to_string().into())), None),
        create_call("save", session_mode.clone(), None),
        create_call("save", session_mode.clone(), Some(refusal)),
        create_call(curlew_types::ACKNOWLEDGE_PROCEDURE, session_mode, None),
        LinkRequest::Authorize {
            id: 1,
            resumed_from: None,
            auth: auth.clone(),
            rooms: rooms.clone(),
            query,
            after,
        },
        LinkRequest::StartStream { after, is_movable: true },
        LinkRequest::Subscribe { id: 1, rooms: rooms.clone() },
        LinkRequest::Unsubscribe { rooms: rooms.clone() },
        LinkRequest::ReturnedCredits(Credits { channel: Channel::Stream, size_bytes: 1 }),
        LinkRequest::ReadHistory { id: 1, rooms, after: cursor.position, max_bytes: 100 },
        LinkRequest::Access(AccessRequest::Check { id: 1, checks: vec![check], after: cursor }),
        LinkRequest::Access(AccessRequest::Release(vec![GrantId(1)])),
        LinkRequest::ReportLoad(GatewayLoad {
            gateway_id: 1,
            is_embedded: false,
            connection_count: 1,
            health: Default::default(),
        }),
        LinkRequest::CheckRevocation { id: 1, auth: auth.clone() },
        LinkRequest::Probe { has_clients: true, is_avoiding: false, id: 1, padding: " ".into() },
        LinkRequest::RelayToLeader,
    ]
}

/// Encodes `request`, and replaces a byte of it by another, or a number by the largest.
fn encode_damaged(request: &LinkRequest, random: &mut StdRng) -> Vec<u8> {
    let mut bytes = RequestEncoder::default().encode_requests([request.clone()]);
    let index = random.random_range(0..bytes.len());
    if index < HEADER_BYTES || random.random() {
        bytes[index] = random.random();
        return bytes;
    }
    if bytes[0] == Layout::Tagged as u8 {
        // The bytes below the space are small integers, and never part of a name.
        let index = (index..bytes.len()).find(|&index| bytes[index] < b' ').unwrap_or(index);
        bytes.splice(index..=index, MAX_TAGGED_NUMBER);
    } else {
        let last_index = (index..bytes.len()).find(|&index| bytes[index] < 0x80).unwrap_or(index);
        bytes.splice(index..=last_index, MAX_NUMBER);
    }
    let body_bytes = (bytes.len() - HEADER_BYTES) as u32;
    bytes[1..HEADER_BYTES].copy_from_slice(&body_bytes.to_le_bytes());
    bytes
}

/// Sends `request_bytes`, and waits until the node has taken them. Returns `None` if it closes the link instead.
fn send_and_confirm(link: &mut Connection, request_bytes: Vec<u8>) -> Option<()> {
    link.get_sender().send(request_bytes).ok()?;
    await_receipt(link)
}

#[test]
fn damaged_requests_of_every_kind_leave_the_node_and_its_data_intact() {
    let mut cluster = start_empty_cluster(1);
    cluster.deploy(create_application(SOURCE).path()).unwrap();
    let admin = create_caller(&cluster, "root", "admin");
    let cursor: Cursor =
        admin.send("save", create_arguments()).body["cursor"].as_str().unwrap().parse().unwrap();
    let claims = json!({"token": cluster.mint_token("ann", &[]).unwrap(), "iat_ms": 0});
    let claims = Payload::from_value(&claims).unwrap();
    let auths =
        [Auth::ANONYMOUS, Auth { subject: Some("ann".into()), claims, ..Auth::ANONYMOUS }].map(Arc::new);
    let (mut random, mut link) = (StdRng::seed_from_u64(1), dial_with_credential(&cluster));
    for number in 0..MESSAGE_COUNT {
        let requests = list_requests(auths.choose(&mut random).unwrap(), cursor, number as u64);
        let bytes = encode_damaged(requests.choose(&mut random).unwrap(), &mut random);
        if send_and_confirm(&mut link, bytes).is_none() {
            link = dial_with_credential(&cluster);
        }
    }
    let row_id = admin.call("save", create_arguments())["id"].as_u64().unwrap();
    assert!(row_id > 10, "too few damaged calls were still valid, and reached the executor: {row_id}");
    cluster.nodes_mut()[0].restart().unwrap();
    cluster.wait_until_ready().unwrap();
    assert_eq!(admin.call("echo", create_arguments()), create_arguments());
}
