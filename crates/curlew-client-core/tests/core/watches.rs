//! Watched queries: their results, their liveness, and the mutations that wait for them.

use curlew_client_core::RequestId;
use curlew_protocol::frame::{ClientFrame, ServerFrame, WatchUpdate};
use curlew_types::{Epoch, Payload, Seq, SystemCode};

use crate::harness::{
    EPOCH, Harness, create_cursor, create_error_body, create_heartbeat, create_reply, create_welcome,
};

fn create_results(seq: u64, updates: Vec<WatchUpdate>) -> ServerFrame {
    ServerFrame::Results { seq: Seq(seq), cursor: create_cursor(seq), late: false, updates }
}

fn create_whole_update(id: RequestId, json: &str) -> WatchUpdate {
    WatchUpdate { id, result: Some(Payload::from_json(json).unwrap()), ..WatchUpdate::default() }
}

fn create_patch_update(id: RequestId, json: &str) -> WatchUpdate {
    WatchUpdate { id, patch: Some(Payload::from_json(json).unwrap()), ..WatchUpdate::default() }
}

fn create_watch_frame(id: RequestId, after_seq: Option<u64>) -> ClientFrame {
    ClientFrame::Watch {
        id,
        name: "list".into(),
        args: Payload::EMPTY_OBJECT,
        after: after_seq.map(create_cursor),
    }
}

fn start_watch(harness: &mut Harness) -> RequestId {
    harness.core.watch(harness.now, "list".into(), Payload::EMPTY_OBJECT).unwrap()
}

/// Returns a client whose watches 1 and 2 are live at `seq` 5, with the results `[1]` and `[2]`.
fn connect_with_watches() -> Harness {
    let mut harness = Harness::connect();
    assert_eq!([start_watch(&mut harness), start_watch(&mut harness)], [1, 2]);
    assert_eq!(harness.take_frames(), [create_watch_frame(1, None), create_watch_frame(2, None)]);
    harness
        .deliver_frame(create_results(5, vec![create_whole_update(1, "[1]"), create_whole_update(2, "[2]")]));
    assert_eq!(harness.take_log(), ["1: [1] live at 5, 2: [2] live at 5"]);
    harness
}

#[test]
fn one_notification_has_all_updates_of_a_frame_and_a_failed_query_stays_watched() {
    let mut harness = connect_with_watches();
    let failure = WatchUpdate {
        id: 2,
        error: Some(create_error_body(SystemCode::LimitExceeded)),
        ..WatchUpdate::default()
    };
    harness.deliver_frame(create_results(
        6,
        vec![create_patch_update(1, r#"{"items": [{"set": 0}, [0, 1]]}"#), failure],
    ));
    harness.deliver_frame(create_results(7, vec![create_whole_update(2, "[]")]));
    assert_eq!(
        harness.take_log(),
        ["1: [0,1] live at 6, 2: limit_exceeded Rejected live at 6", "2: [] live at 7"]
    );
}

#[test]
fn a_frame_with_a_patch_that_does_not_fit_changes_no_result_and_ends_the_connection() {
    let mut harness = connect_with_watches();
    harness.deliver_frame(create_results(
        6,
        vec![create_whole_update(1, "[]"), create_patch_update(2, r#"{"items": [[4, 1]]}"#)],
    ));
    assert_eq!(harness.take_log(), ["1: [1] stale at 5, 2: [2] stale at 5"]);
}

#[test]
fn a_reply_waits_until_the_live_watches_reflect_its_mutation() {
    let mut harness = connect_with_watches();
    let id = harness.start_mutation();
    harness.deliver_frame(create_reply(id, None, Some(8)));
    harness.deliver_frame(create_results(7, vec![]));
    assert_eq!(harness.take_log(), [""; 0]);
    harness.deliver_frame(create_results(8, vec![create_whole_update(1, "[]")]));
    assert_eq!(harness.take_log(), ["1: [] live at 8", "3: ok"]);
}

#[test]
fn a_reply_waits_at_most_250_ms_and_the_watches_are_stale_until_they_reflect_it() {
    let mut harness = connect_with_watches();
    let ids = [harness.start_mutation(), harness.start_mutation()];
    harness.deliver_frame(create_reply(ids[0], None, Some(8)));
    harness.advance_time(249);
    assert_eq!(harness.take_log(), [""; 0]);
    harness.advance_time(1);
    harness.deliver_frame(create_reply(ids[1], None, Some(9)));
    assert_eq!(harness.take_log(), ["1: [1] stale at 5, 2: [2] stale at 5", "3: ok", "4: ok"]);
    harness.deliver_frame(create_results(8, vec![create_whole_update(1, "[]")]));
    harness.deliver_frame(create_results(9, vec![]));
    assert_eq!(harness.take_log(), ["1: [] stale at 8", "1: [] live at 9, 2: [2] live at 9"]);
}

#[test]
fn a_first_result_that_lacks_an_answered_mutation_is_not_live() {
    let mut harness = Harness::connect();
    start_watch(&mut harness);
    let id = harness.start_mutation();
    harness.deliver_frame(create_reply(id, None, Some(8)));
    harness.deliver_frame(create_results(7, vec![create_whole_update(1, "[]")]));
    harness.deliver_frame(create_results(8, vec![]));
    assert_eq!(harness.take_log(), ["2: ok", "1: [] stale at 7", "1: [] live at 8"]);
}

#[test]
fn a_watch_that_is_behind_gets_late_results_and_rejoins() {
    let mut harness = connect_with_watches();
    harness.deliver_frame(create_results(6, vec![]));
    harness.deliver_frame(ServerFrame::Behind { ids: vec![1] });
    harness.deliver_frame(create_results(9, vec![]));
    let updates = vec![create_whole_update(1, "[]")];
    harness.deliver_frame(ServerFrame::Results {
        seq: Seq(7),
        cursor: create_cursor(7),
        late: true,
        updates,
    });
    harness.deliver_frame(create_results(10, vec![WatchUpdate { id: 1, ..WatchUpdate::default() }]));
    assert_eq!(harness.take_log(), ["1: [1] stale at 6", "1: [] stale at 7", "1: [] live at 10"]);
}

#[test]
fn a_new_connection_watches_after_the_newest_cursor_of_its_epoch() {
    let mut harness = connect_with_watches();
    let id = harness.start_mutation();
    harness.deliver_frame(create_reply(id, None, Some(8)));
    harness.take_frames();
    harness.core.unwatch(2);
    assert_eq!(harness.take_frames(), [ClientFrame::Unwatch { id: 2 }]);
    harness.reconnect(create_welcome(EPOCH, None));
    assert_eq!(harness.take_log(), ["1: [1] stale at 5", "3: ok"]);
    assert_eq!(harness.take_frames(), [create_watch_frame(1, Some(8))]);
    harness.reconnect(create_welcome(Epoch(8), None));
    assert_eq!(harness.take_frames(), [create_watch_frame(1, None)]);
}

#[test]
fn an_overloaded_watch_is_sent_again_and_a_denied_one_ends() {
    let mut harness = connect_with_watches();
    for (id, code) in [(1, SystemCode::Overloaded), (2, SystemCode::AccessDenied)] {
        harness.deliver_frame(ServerFrame::Unwatched { id, error: create_error_body(code) });
    }
    assert_eq!(harness.take_log(), ["1: [1] stale at 5", "2: ended access_denied"]);
    assert_eq!(harness.take_frames(), []);
    harness.advance_time(50);
    assert_eq!(harness.take_frames(), [create_watch_frame(1, Some(5))]);
}

fn report_access_timeout(harness: &mut Harness, id: RequestId) {
    let mut error = create_error_body(SystemCode::Overloaded);
    error.message = "the access function failed with time_limit_exceeded: scripted".into();
    harness.deliver_frame(ServerFrame::Unwatched { id, error });
}

#[test]
fn an_access_timeout_is_reported_once_and_the_watch_is_sent_again() {
    let mut harness = connect_with_watches();
    let new_id = start_watch(&mut harness);
    let first_log =
        ["1: [1] stale at 5", "1: overloaded NotExecuted stale at 5", "3: overloaded NotExecuted stale at 0"];
    for expected_log in [&first_log[..], &[]] {
        harness.take_frames();
        report_access_timeout(&mut harness, 1);
        report_access_timeout(&mut harness, new_id);
        assert_eq!(harness.take_log(), expected_log);
        harness.advance_time(100);
        let frames = harness.take_frames();
        assert!([1, new_id].iter().all(|&id| frames.contains(&create_watch_frame(id, Some(5)))));
    }
    harness.deliver_frame(create_results(6, vec![]));
    harness.deliver_frame(create_results(
        7,
        vec![create_whole_update(1, "[1]"), create_whole_update(new_id, "[]")],
    ));
    assert_eq!(harness.take_log(), ["1: [1] live at 7, 3: [] live at 7"]);
}

#[test]
fn closing_ends_the_watches_and_reports_a_waiting_reply() {
    let mut harness = connect_with_watches();
    let id = harness.start_mutation();
    harness.deliver_frame(create_reply(id, None, Some(8)));
    harness.core.close();
    assert_eq!(harness.take_log(), ["1: ended unavailable", "2: ended unavailable", "3: ok"]);
}

#[test]
fn watches_stop_being_live_within_3_s_of_their_nodes_freeze() {
    let mut harness = connect_with_watches();
    harness.advance_time(1_000);
    assert_eq!(harness.take_frames(), [ClientFrame::Ping { id: Some(1) }]);
    answer_probe(&mut harness, 1, false);
    harness.advance_time(2_000);
    assert_eq!(
        (harness.take_frames(), harness.take_log()),
        (vec![ClientFrame::Ping { id: Some(2) }], vec![])
    );
    harness.advance_time(1_000);
    assert!(harness.take_log().concat().contains("1: [1] stale at 5"));
}

fn answer_probe(harness: &mut Harness, id: u64, is_behind: bool) {
    let mut frame = create_heartbeat(None);
    if let ServerFrame::Heartbeat { ping_id, behind, .. } = &mut frame {
        (*ping_id, *behind) = (Some(id), is_behind);
    }
    harness.deliver_frame(frame);
}

#[test]
fn watches_are_not_live_while_their_results_keep_arriving_late() {
    let mut harness = connect_with_watches();
    for _ in 0..24 {
        harness.advance_time(100);
        harness.deliver_frame(create_results(6, vec![]));
    }
    assert_eq!(
        (harness.take_frames(), harness.take_log()),
        (vec![ClientFrame::Ping { id: Some(1) }], vec![])
    );
    harness.advance_time(100);
    harness.deliver_frame(create_results(7, vec![create_whole_update(1, "[]")]));
    answer_probe(&mut harness, 1, false);
    assert_eq!(harness.take_log(), ["1: [1] stale at 6, 2: [2] stale at 6", "1: [] stale at 7"]);
    harness.advance_time(10);
    assert_eq!(harness.take_frames(), [ClientFrame::Ping { id: Some(2) }]);
    answer_probe(&mut harness, 2, false);
    assert_eq!(harness.take_log(), ["1: [] live at 7, 2: [2] live at 7"]);
}

#[test]
fn a_delay_lasts_until_a_timely_answer_even_on_a_new_connection() {
    let mut harness = connect_with_watches();
    harness.advance_time(1_000);
    answer_probe(&mut harness, 1, true);
    assert_eq!(harness.take_log(), ["1: [1] stale at 5, 2: [2] stale at 5"]);
    harness.reconnect(create_welcome(EPOCH, None));
    harness.deliver_frame(create_results(7, vec![create_whole_update(1, "[]")]));
    harness.deliver_frame(create_results(7, vec![create_whole_update(2, "[]")]));
    harness.advance_time(1_000);
    answer_probe(&mut harness, 2, false);
    assert_eq!(
        harness.take_log(),
        ["1: [] stale at 7", "2: [] stale at 7", "1: [] live at 7, 2: [] live at 7"]
    );
}
