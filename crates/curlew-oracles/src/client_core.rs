//! What a client reads: its log of saved mutations, and its socket.

use std::time::Duration;

use curlew_client_core::{FirstSend, Identity, SavedMutation, SavedState, SocketCodec, StateChange};
use curlew_types::{Epoch, Payload, SessionId};

use crate::{bound_allocation, transcode_json};

/// Checks that a state survives its encoding, and that a torn append changes nothing.
pub(crate) fn check_log(bytes: &[u8]) -> bool {
    let Ok(state) = bound_allocation(bytes, 32, || SavedState::decode_log(bytes)) else { return false };
    let line = SavedState::encode_line(&[StateChange::Mutation(1, None)]);
    let torn_log = [&state.encode_log(), &line[..bytes.len() % (line.len() - 1)]].concat();
    assert_eq!(SavedState::decode_log(&torn_log), Ok(state));
    true
}

pub(crate) fn create_log_seeds() -> Vec<Vec<u8>> {
    let first_send = Some(FirstSend { session: SessionId(9), epoch: Epoch(7), time_ms: 5 });
    let args = Payload::from_json(r#"{"jobId": 7}"#).unwrap();
    let mutation = SavedMutation {
        name: "accept".into(),
        args,
        timeout: Duration::MAX,
        first_send,
        unproven_issuer: Some("staff".into()),
    };
    let identity =
        Some(Identity { subject: Some("ann".into()), epoch: Epoch(7), issuer: None, cluster_subject: None });
    let outcomes = serde_json::from_str(
        r#"{"3": {"name": "accept", "args": "gA==", "value": "AQ==", "cursor": "e-2"}}"#,
    )
    .unwrap();
    let state = SavedState { identity, mutations: [(1, mutation.clone())].into(), outcomes };
    vec![[state.encode_log(), SavedState::encode_line(&[StateChange::Mutation(2, Some(mutation))])].concat()]
}

/// Checks that an open socket gives the same frames for any split of `bytes`.
pub(crate) fn check_socket(bytes: &[u8]) -> bool {
    let read_frames = |piece_bytes| {
        let (mut codec, mut frames) = (SocketCodec::default(), Vec::new());
        let is_valid = bytes.to_vec().chunks_mut(piece_bytes).all(|piece| {
            codec.handle_input(piece);
            std::iter::from_fn(|| codec.poll_frame().transpose())
                .all(|frame| frame.map(|frame| frames.push(frame)).is_ok())
        });
        (frames, is_valid)
    };
    let (frames, is_valid) = read_frames(bytes.len().max(1));
    let is_accepted = is_valid && !frames.is_empty();
    assert_eq!(read_frames(3), (frames, is_valid));
    is_accepted
}

pub(crate) fn create_socket_seeds() -> Vec<Vec<u8>> {
    let encode_frame =
        |first_byte: u8, payload: &[u8]| [&[first_byte, payload.len() as u8], payload].concat();
    let parts = encode_frame(0x82, &transcode_json(r#"{"parts": {"count": 2}}"#));
    let reply = transcode_json(r#"{"reply": {"id": 1, "result": ["a", 1.5], "seq": 2, "cursor": "e-2"}}"#);
    vec![
        [parts, encode_frame(0x82, &reply[..9]), encode_frame(0x82, &reply[9..])].concat(),
        [encode_frame(0x02, &reply[..9]), encode_frame(0x89, b"ping"), encode_frame(0x80, &reply[9..])]
            .concat(),
    ]
}
