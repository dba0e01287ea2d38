//! Which frames end the pause of the timeouts that an upload causes.

use std::time::Duration;

use curlew_client_core::{ClientCore, CoreConfig, RequestId};
use curlew_protocol::frame::ServerFrame;
use curlew_types::{Payload, SystemCode};

use crate::harness::{EPOCH, Harness, create_reply, create_welcome};

const PROGRESS: ServerFrame = ServerFrame::Progress { needs_token: false };

fn start_upload(harness: &mut Harness) -> RequestId {
    harness.core.set_call_timeout(Duration::from_secs(2));
    harness
        .core
        .mutate(harness.now, "upload".into(), Payload::from_value(&"x".repeat(100_000)).unwrap())
        .unwrap()
}

#[test]
fn replies_to_earlier_calls_during_an_upload_cause_no_timeout_and_no_ping() {
    let mut harness = Harness::connect();
    let query_ids = [(); 10].map(|()| harness.start_query());
    let upload_id = start_upload(&mut harness);
    harness.take_commands();
    for id in query_ids {
        harness.deliver_frame(PROGRESS);
        harness.deliver_frame(create_reply(id, None, Some(1)));
        harness.advance_time(400);
    }
    assert_eq!(harness.take_commands(), []);
    harness.deliver_frame(create_reply(upload_id, None, Some(2)));
    assert_eq!(harness.take_log().last(), Some(&format!("{upload_id}: ok")));
}

#[test]
fn a_large_call_that_is_refused_again_and_again_times_out() {
    let mut harness = Harness::new(ClientCore::new(CoreConfig::default(), 1, None, 1));
    harness.reconnect(create_welcome(EPOCH, None));
    start_upload(&mut harness);
    for _ in 0..25 {
        for id in harness.take_call_ids() {
            harness.deliver_frame(PROGRESS);
            harness.refuse_request(id, SystemCode::Unavailable);
        }
        harness.advance_time(100);
    }
    assert_eq!(harness.core.pending_count(), 0);
}
