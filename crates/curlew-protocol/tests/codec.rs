//! The wire form of frames, HTTP bodies and link messages.

use std::sync::Arc;

use curlew_protocol::Encoding;
use curlew_protocol::codec::{decode_link_message, encode_link_message, take_link_message};
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_protocol::http::CallResponse;
use curlew_protocol::link::{Call, CallMode, LinkRequest};
use curlew_types::{Arguments, Auth, CallError, CallId, Cursor, Dialect, Epoch, Payload, Seq, msgpack};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde::Serialize;
use serde::de::DeserializeOwned;

const CLIENT_FRAMES: &[&str] = &[
    r#"{"hello":{"version":2}}"#,
    r#"{"hello":{"version":2,"features":{"recordEnds":true,"fieldTypes":true}}}"#,
    r#"{"query":{"id":1,"name":"getJob","args":{"id":7,"tags":["a",null,1.5]},"after":"a-3"}}"#,
    r#"{"mutate":{"id":2,"name":"f","args":{},"session":"0000000000000000000000000000000f","epoch":"a","firstSentMs":1800000000000,"previous":0,"lowest":2}}"#,
    r#"{"join":{"id":3,"rooms":["zone:1"],"query":{"name":"list","args":{"zone":1}}}}"#,
    r#"{"ping":{}}"#,
];

const SERVER_FRAMES: &[&str] = &[
    r#"{"reply":{"id":1,"result":null,"seq":3,"cursor":"a-3"}}"#,
    r#"{"reply":{"id":1,"error":{"source":"app","code":"c","message":"m","outcome":"rejected","data":[1]}}}"#,
    r#"{"joined":{"id":1,"result":[],"fieldTypes":{"a":"bigint","b":"bytes"},"seq":3,"cursor":"a-3"}}"#,
    r#"{"joined":{"id":1,"seq":3,"cursor":"a-3"}}"#,
    r#"{"events":{"room":"zone:1","items":[[3,0,"assigned",{"id":7}],[4,1,"closed",null]]}}"#,
    r#"{"events":{"room":"a","items":[[3,0,"b",0.5]],"partial":true}}"#,
    r#"{"gap":{"rooms":["zone:1"],"reason":"history_expired","seq":3}}"#,
];

fn encode_message(encoding: Encoding, message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    encoding.encode(message, &mut bytes).unwrap();
    bytes
}

/// Checks that `text` round-trips, and that its MessagePack form has the same structure.
fn check_round_trip<T: Serialize + DeserializeOwned>(text: &str) {
    let from_json: T = Encoding::Json.decode(text.as_bytes()).unwrap();
    let packed = encode_message(Encoding::MessagePack, &from_json);
    assert_eq!(packed, Payload::from_json(text).unwrap().0);
    let from_packed: T = Encoding::MessagePack.decode(&packed).unwrap();
    assert_eq!(String::from_utf8(encode_message(Encoding::Json, &from_packed)).unwrap(), text);
}

fn create_link_request() -> LinkRequest {
    let arguments = Arguments { payload: Payload::EMPTY_OBJECT, dialect: Dialect::Json };
    let mode = CallMode::Any {
        call_id: CallId::Generated(u128::MAX),
        after: Some(Cursor::end_of(Epoch(1), Seq(2))),
        fingerprint: 0,
        epoch: Epoch::default(),
        sent_ms: 3,
    };
    LinkRequest::Call {
        id: 9,
        call: Call { auth: Arc::new(Auth::ANONYMOUS), name: "f".into(), arguments, mode, refusal: None },
    }
}

#[test]
fn frames_have_the_same_structure_in_both_encodings() {
    CLIENT_FRAMES.iter().copied().for_each(check_round_trip::<ClientFrame>);
    SERVER_FRAMES.iter().copied().for_each(check_round_trip::<ServerFrame>);
}

#[test]
fn missing_arguments_are_an_empty_object_and_unknown_fields_are_ignored() {
    let frame = Encoding::Json.decode(br#"{"query":{"id":1,"name":"f","future":[]}}"#);
    assert_eq!(
        frame,
        Ok(ClientFrame::Query { id: 1, name: "f".into(), args: Payload::EMPTY_OBJECT, after: None })
    );
}

#[test]
fn a_bigint_is_an_extension_or_a_decimal_string() {
    let mut result = Vec::new();
    msgpack::write_bigint(&mut result, i64::MAX);
    let response =
        CallResponse::new(Ok(Payload(result.into())), Some(Cursor::end_of(Epoch(10), Seq(3))), false);
    assert_eq!(
        encode_message(Encoding::Json, &response),
        br#"{"result":"9223372036854775807","seq":3,"cursor":"a-3"}"#
    );
    assert_eq!(Encoding::MessagePack.decode(&encode_message(Encoding::MessagePack, &response)), Ok(response));
}

#[test]
fn only_an_admin_sees_the_admin_message() {
    let error =
        CallError { admin_message: Some("app.ts:3".into()), ..CallError::app("failed", "public", None) };
    let get_message = |is_admin| CallResponse::new(Err(error.clone()), None, is_admin).error.unwrap().message;
    assert_eq!([false, true].map(get_message), ["public".into(), "app.ts:3".into()]);
}

#[test]
fn malformed_frames_get_short_clear_errors() {
    let long_name = format!(r#"{{"{}":{{}}}}"#, "x".repeat(100_000));
    for (text, expected) in [
        (r#"{"pong":{}}"#, "unknown variant `pong`"),
        (r#"{"query":{"id":1}}"#, "missing field `name`"),
        (r#"{"resume":{"id":1,"rooms":[],"cursor":"x"}}"#, "not a valid cursor"),
        (&long_name, "unknown variant"),
    ] {
        let packed = Payload::from_json(text).unwrap().0;
        for (encoding, bytes) in [(Encoding::Json, text.as_bytes()), (Encoding::MessagePack, &packed)] {
            let message = encoding.decode::<ClientFrame>(bytes).unwrap_err().to_string();
            assert!(message.contains(expected) && message.len() < 1000, "{message}");
        }
    }
}

#[test]
fn an_invalid_payload_leaves_the_output_unchanged() {
    let response = CallResponse::new(Ok(Payload::copy_from_slice(&[0x92, 1])), None, false);
    for encoding in [Encoding::Json, Encoding::MessagePack] {
        let mut output = vec![7];
        assert!(encoding.encode(&response, &mut output).is_err());
        assert_eq!(output, [7]);
    }
}

#[test]
fn link_messages_share_a_buffer() {
    let mut bytes = Vec::new();
    (0..2).for_each(|_| encode_link_message(&create_link_request(), &mut bytes));
    assert!(decode_link_message::<LinkRequest>(&bytes).is_err());
    let mut input = &bytes[..];
    assert_eq!(take_link_message(&mut input), Ok(create_link_request()));
    assert_eq!(decode_link_message(input), Ok(create_link_request()));
}

fn generate_input() -> impl Strategy<Value = Vec<u8>> {
    let mut samples = vec![Vec::new()];
    encode_link_message(&create_link_request(), &mut samples[0]);
    for text in CLIENT_FRAMES {
        samples.extend([text.as_bytes().to_vec(), Payload::from_json(text).unwrap().0.to_vec()]);
    }
    let mutated = (prop::sample::select(samples), any::<(prop::sample::Index, u8)>()).prop_map(
        |(mut bytes, (index, byte))| {
            *index.get_mut(&mut bytes) = byte;
            bytes
        },
    );
    prop_oneof![any::<Vec<u8>>(), mutated]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn whatever_decodes_can_be_encoded_again(bytes in generate_input()) {
        for encoding in [Encoding::Json, Encoding::MessagePack] {
            if let Ok(frame) = encoding.decode::<ClientFrame>(&bytes) {
                prop_assert!(encoding.decode::<ClientFrame>(&encode_message(encoding, &frame)).is_ok());
            }
        }
        if let Ok(request) = decode_link_message::<LinkRequest>(&bytes) {
            let mut encoded = Vec::new();
            encode_link_message(&request, &mut encoded);
            prop_assert_eq!(decode_link_message(&encoded), Ok(request));
        }
    }
}
