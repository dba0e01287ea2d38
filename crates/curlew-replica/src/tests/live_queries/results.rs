//! Which writes and events change a result, and which change nothing.

use curlew_protocol::watch_link::{ResultChange, WatchRequest};
use curlew_types::{CallId, Cursor, Epoch, LogIndex, Position, SessionId};
use serde_json::json;

use super::node::{LINK, create_auth};
use super::{APPLICATION, put_job, put_job_and_wait, start_node};
use crate::tests::create_call;
use crate::{Mutation, RouterInput, WatchCounts};

#[test]
fn a_row_appears_in_an_empty_range_and_under_a_key_that_was_missing() {
    let mut node = start_node();
    let watches = [
        node.watch("ann", "list", json!({ "owner": "open" })),
        node.watch("ann", "readSize", json!({ "id": 7 })),
    ];
    assert_eq!(watches.map(|watch| node.get_result(watch)), [json!([]), json!(0)]);
    put_job_and_wait(&mut node, 7, "open", 3);
    assert_eq!(watches.map(|watch| node.get_result(watch)), [json!([7]), json!(3)]);
}

#[test]
fn a_scan_with_a_limit_depends_only_on_the_keys_through_its_last_row() {
    let mut node = start_node();
    [10, 20, 30].into_iter().for_each(|id| put_job(&mut node, id, "open", 0));
    let watch = node.watch("ann", "list", json!({ "owner": "open", "limit": 2 }));
    for (id, owner) in [(25, "open"), (30, "taken"), (5, "opened"), (6, "ope")] {
        put_job_and_wait(&mut node, id, owner, 1);
    }
    assert_eq!(
        (node.get_result(watch), node.get_run_count(), node.get_gateway().updates.len()),
        (json!([10, 20]), 1, 1)
    );
    node.mutate("remove", json!({ "id": 20 }));
    node.run_for(20);
    assert_eq!(node.get_result(watch), json!([10, 25]));
}

#[test]
fn an_unchanged_result_sends_nothing_and_a_changed_row_sends_a_patch() {
    let mut node = start_node();
    (0..200).for_each(|id| put_job(&mut node, id, "open", 0));
    node.watch("ann", "listRows", json!({}));
    put_job_and_wait(&mut node, 100, "open", 0);
    assert_eq!((node.get_run_count(), node.get_gateway().updates.len()), (2, 1));
    put_job_and_wait(&mut node, 100, "open", 1);
    assert!(
        matches!(&node.get_gateway().updates[1].result, ResultChange::Patch(patch) if patch.0.len() < 100)
    );
    assert_eq!(node.check_results(), 3);
}

#[test]
fn a_write_between_a_run_and_the_registration_of_its_reads_is_not_lost() {
    // The applier lists the written keys only if another watch has read the table before.
    for has_other_watch in [false, true] {
        let mut node = start_node();
        if has_other_watch {
            node.watch("ann", "list", json!({ "owner": "other" }));
        }
        let watch = node.watch("ann", "list", json!({ "owner": "open", "durationMs": 40 }));
        put_job(&mut node, 1, "open", 0);
        node.run_for(200);
        assert_eq!(node.get_result(watch), json!([1]));
        assert!(node.check_results() >= 2);
    }
}

#[test]
fn the_first_result_waits_for_what_committed_before_the_request() {
    let mut node = start_node();
    node.watch("ann", "count", json!({}));
    node.held_barriers = Some(Vec::new());
    let watch = node.watch("bob", "count", json!({}));
    let barrier_id = node.held_barriers.take().unwrap()[0];
    node.send_to_router(RouterInput::BarrierReached(barrier_id, LogIndex(2)));
    node.run_for(20);
    assert_eq!(node.get_gateway().find_common_seq(&[watch]), None);
    let old_seq = node.get_version().seq();
    put_job_and_wait(&mut node, 1, "open", 0);
    assert_eq!((node.get_result(watch), node.get_gateway().find_result(watch, old_seq)), (json!(1), None));
}

#[test]
fn the_first_result_waits_for_the_requests_cursor_and_needs_no_barrier() {
    let mut node = start_node();
    let cursor = node.get_version().cursor();
    node.after = Some(Cursor { position: Position::end_of(cursor.position.seq.next()), ..cursor });
    node.held_barriers = Some(Vec::new());
    let watch = node.watch("ann", "count", json!({}));
    assert_eq!(node.get_result(watch), json!("unknown"));
    put_job_and_wait(&mut node, 1, "open", 0);
    assert_eq!(node.get_result(watch), json!(1));
}

#[test]
fn a_node_without_a_majority_starts_no_watch_and_continues_the_others_afterwards() {
    let mut node = start_node();
    let started = node.watch("ann", "count", json!({}));
    node.held_barriers = Some(Vec::new());
    let waiting = node.watch("bob", "count", json!({}));
    node.has_majority = false;
    node.run_for(2_000);
    node.after = Some(node.get_version().cursor());
    let late = node.watch("cy", "count", json!({}));
    node.has_majority = true;
    put_job_and_wait(&mut node, 1, "open", 0);
    let refused = json!({ "ended": "unavailable" });
    assert_eq!(
        [started, waiting, late].map(|watch| node.get_result(watch)),
        [json!(1), refused.clone(), refused]
    );
}

#[test]
fn a_query_that_throws_stays_watched() {
    let mut node = start_node();
    put_job(&mut node, 1, "open", 1);
    let watch = node.watch("ann", "requireEven", json!({}));
    for (size, expected) in [(3, json!({ "error": "odd" })), (4, json!(4)), (5, json!({ "error": "odd" }))] {
        put_job_and_wait(&mut node, 1, "open", size);
        assert_eq!(node.get_result(watch), expected);
    }
    assert_eq!(node.get_gateway().updates.len(), 3);
}

#[test]
fn a_paused_query_fails_until_it_is_resumed() {
    let mut node = start_node();
    let watch = node.watch("ann", "count", json!({}));
    for (name, expected) in [("$pause", json!({ "error": "paused" })), ("$resume", json!(0))] {
        node.mutate(name, json!({ "name": "count" }));
        node.run_for(20);
        assert_eq!(node.get_result(watch), expected);
    }
}

#[test]
fn a_query_that_reads_the_time_runs_each_second_and_a_random_one_does_not() {
    let mut node = start_node();
    let [time, random] = ["readTime", "draw"].map(|name| node.watch("ann", name, json!({})));
    let (start_ms, number) = (node.get_result(time).as_f64().unwrap(), node.get_result(random));
    node.run_for(3_500);
    assert!((3_000.0..3_100.0).contains(&(node.get_result(time).as_f64().unwrap() - start_ms)));
    assert_eq!((node.get_result(random), node.get_run_count()), (number, 5));
}

#[test]
fn a_deploy_reruns_each_query_also_one_that_is_running() {
    let mut node = start_node();
    put_job(&mut node, 1, "open", 0);
    let watches = [
        node.watch("ann", "readAsAnn", json!({})),
        node.watch("ann", "count", json!({})),
        node.watch("ann", "readSize", json!({ "id": 1 })),
        node.watch("ann", "list", json!({ "owner": "open", "durationMs": 40 })),
    ];
    let source = (APPLICATION
        .replace("first code", "second code")
        .replace("export const count", "export const total"))
    .replace("readSize = query({ args: { id: t.int()", "readSize = query({ args: { id: t.string()")
    .replace("=> job.id", "=> -job.id");
    node.deploy(&source);
    node.run_for(200);
    let expected = [
        json!("second code"),
        json!({ "ended": "unknown_procedure" }),
        json!({ "ended": "invalid_arguments" }),
        json!([-1]),
    ];
    assert_eq!(watches.map(|watch| node.get_result(watch)), expected);
    node.check_results();
}

#[test]
fn a_checkpoint_install_and_a_new_epoch_end_every_watch() {
    let mut node = start_node();
    for is_new_epoch in [false, true] {
        let arguments = json!({ "owner": "open", "durationMs": 40 });
        let watches = [node.watch("ann", "count", json!({})), node.watch("ann", "list", arguments.clone())];
        if is_new_epoch {
            node.state.set_epoch(Epoch(u64::MAX), Default::default());
        } else {
            node.send_to_router(RouterInput::ReleaseState);
            node.state.watch_trees(Default::default());
        }
        node.publish(None);
        node.run_for(200);
        assert!(watches.iter().all(|&watch| node.get_result(watch) == json!({ "ended": "unavailable" })));
        let watch = node.watch("ann", "readSize", json!({ "id": 1 }));
        put_job_and_wait(&mut node, 1, "open", 5 + u64::from(is_new_epoch));
        assert_eq!(node.get_result(watch), json!(5 + u64::from(is_new_epoch)));
    }
}

#[test]
fn the_last_mutation_id_follows_only_the_callers_session() {
    let mut node = start_node();
    let arguments = json!({ "session": SessionId(9).to_string() });
    let watches = ["ann", "bob"].map(|subject| node.watch(subject, "$getLastMutationId", arguments.clone()));
    for (session, number) in [(9, 4), (8, 6)] {
        let call_id = CallId::Session { session: SessionId(session), number };
        node.commit_call(&Mutation { auth: create_auth("ann"), call_id, ..create_call("$acknowledge", 0) });
    }
    node.run_for(20);
    assert_eq!(watches.map(|watch| node.get_result(watch)), [json!(4), json!(0)]);
    let watch = node.watch("admin", "$describe", json!({}));
    assert_eq!(node.get_result(watch), json!({ "ended": "wrong_procedure_kind" }));
}

#[test]
fn the_machine_gets_no_version_while_nothing_is_watched() {
    let mut node = start_node();
    put_job_and_wait(&mut node, 1, "open", 0);
    assert_eq!(node.subscription_input_count, 0);
    let watch = node.watch("ann", "count", json!({}));
    node.send_request(LINK, WatchRequest::Stop(vec![watch]));
    let mut input_counts = Vec::new();
    for id in 2..15 {
        put_job(&mut node, id, "open", 0);
        node.run_for(1_000);
        input_counts.push(std::mem::take(&mut node.subscription_input_count));
    }
    assert_eq!((input_counts.last(), node.get_counts()), (Some(&0), WatchCounts::default()));
    assert!(node.get_gateway().results.is_empty());
    let watch = node.watch("ann", "count", json!({}));
    put_job_and_wait(&mut node, 15, "open", 0);
    assert_eq!(node.get_result(watch), json!(15));
}
