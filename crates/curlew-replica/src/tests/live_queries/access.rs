//! Which watchers share a result, and when a watcher loses it.

use std::collections::BTreeSet;

use serde_json::json;

use super::node::LINK;
use super::{APPLICATION, put_job, put_job_and_wait, start_node};
use crate::{LinkId, RouterInput};

const SUBJECTS: [&str; 3] = ["ann", "bob", "cy"];

#[test]
fn watchers_share_one_run_and_each_link_gets_one_result() {
    let mut node = start_node();
    for index in 0..3_000 {
        node.start_watch(LinkId(1 + index % 3), &format!("user{index}"), "count", json!({}));
    }
    node.run_for(20);
    put_job_and_wait(&mut node, 1, "open", 0);
    assert_eq!(node.get_run_count(), 2);
    assert!(
        node.gateways.values().all(|gateway| (gateway.bindings.len(), gateway.updates.len()) == (1_000, 2))
    );
}

#[test]
fn a_handler_that_reads_its_caller_or_a_random_number_is_not_shared() {
    let mut node = start_node();
    (1..).zip(SUBJECTS).for_each(|(id, subject)| put_job(&mut node, id, subject, 0));
    let [lists, numbers] = ["listOwn", "draw"]
        .map(|name| SUBJECTS.map(|subject| node.start_watch(LINK, subject, name, json!({}))));
    node.run_for(20);
    assert_eq!(lists.map(|watch| node.get_result(watch)), [json!([1]), json!([2]), json!([3])]);
    assert_eq!(BTreeSet::from(numbers.map(|watch| node.get_result(watch).to_string())).len(), 3);
    let second_watch = node.watch("bob", "listOwn", json!({}));
    assert_eq!((node.get_result(second_watch), node.get_run_count()), (json!([2]), 6));
}

#[test]
fn watches_of_one_identity_get_their_own_random_numbers() {
    let mut node = start_node();
    let [first, second] = [(); 2].map(|()| node.start_watch(LINK, "ann", "draw", json!({})));
    node.run_for(20);
    let third = node.watch("ann", "draw", json!({}));
    node.run_for(200);
    assert_eq!(
        BTreeSet::from([first, second, third].map(|watch| node.get_result(watch).to_string())).len(),
        3
    );
    assert_eq!((node.get_run_count(), node.get_counts().evaluation_count), (3, 3));
}

#[test]
fn a_handler_that_reads_a_random_number_only_on_a_later_run_is_split_for_each_watch() {
    for sizes in [&[2][..], &[1, 2]] {
        let mut node = start_node();
        let watches = ["ann", "ann", "bob"].map(|subject| node.watch(subject, "drawLater", json!({})));
        sizes.iter().for_each(|&size| put_job_and_wait(&mut node, 1, "open", size));
        node.run_for(200);
        let numbers = watches.map(|watch| node.get_result(watch).as_f64().unwrap().to_bits());
        assert_eq!((BTreeSet::from(numbers).len(), node.get_counts().evaluation_count), (3, 3));
    }
}

#[test]
fn a_shared_handler_that_reads_its_caller_only_on_a_later_run_is_split() {
    let mut node = start_node();
    let watches = SUBJECTS.map(|subject| node.watch(subject, "greet", json!({})));
    assert_eq!((node.get_result(watches[2]), node.get_run_count()), (json!("everybody"), 1));
    put_job_and_wait(&mut node, 1, "open", 1);
    assert_eq!(watches.map(|watch| node.get_result(watch)), SUBJECTS.map(|subject| json!(subject)));
    assert_eq!(node.get_gateway().results.len(), 3);
    node.check_results();
}

#[test]
fn one_callers_slow_first_run_does_not_delay_the_first_result_of_another() {
    let mut node = start_node();
    let watches = ["ann", "bob"].map(|subject| node.start_watch(LINK, subject, "delayAnn", json!({})));
    node.run_for(30);
    assert_eq!(watches.map(|watch| node.get_result(watch)), [json!("unknown"), json!(1)]);
    node.run_for(600);
    assert_eq!(node.get_result(watches[0]), json!(1));
}

#[test]
fn access_is_checked_for_each_watcher_and_ends_with_the_record_that_withdraws_it() {
    let mut node = start_node();
    put_job(&mut node, 1, "ann bob", 1);
    let watches = SUBJECTS.map(|subject| node.watch(subject, "readOwned", json!({})));
    let denied = json!({ "ended": "access_denied" });
    assert_eq!(watches.map(|watch| node.get_result(watch)), [json!(1), json!(1), denied.clone()]);
    assert_eq!(node.get_run_count(), 4);
    put_job_and_wait(&mut node, 1, "bob cy", 2);
    assert_eq!(watches.map(|watch| node.get_result(watch)), [denied.clone(), json!(2), denied]);
}

#[test]
fn a_role_a_revocation_and_a_deploy_each_end_only_the_watchers_that_they_concern() {
    let mut node = start_node();
    let [ann, bob] = ["ann", "bob"].map(|subject| node.watch(subject, "readAsAnn", json!({})));
    assert_eq!(
        [ann, bob].map(|watch| node.get_result(watch)),
        [json!("first code"), json!({ "ended": "access_denied" })]
    );
    let watches = SUBJECTS.map(|subject| node.watch(subject, "count", json!({})));
    node.mutate("revoke", json!({ "subject": "cy" }));
    node.run_for(20);
    assert_eq!(
        watches.map(|watch| node.get_result(watch)),
        [json!(0), json!(0), json!({ "ended": "token_revoked" })]
    );
    let source = APPLICATION.replace("count = query({ access", r#"count = query({ access: ["bob"]"#);
    node.deploy(&source.replace(r#"access: ["ann"]"#, "access: () => false"));
    put_job_and_wait(&mut node, 1, "open", 0);
    let expected = [json!({ "ended": "unavailable" }), json!({ "ended": "access_denied" }), json!(1)];
    assert_eq!([ann, watches[0], watches[1]].map(|watch| node.get_result(watch)), expected);
}

#[test]
fn a_lease_ends_a_watch_only_after_a_barrier_has_excluded_its_extension() {
    let mut node = start_node();
    put_job(&mut node, 1, "open", 0);
    let start_ms = node.get_version().time_ms();
    put_job(&mut node, 1, "open", start_ms + 500);
    let watch = node.watch("ann", "readLeased", json!({}));
    node.held_barriers = Some(Vec::new());
    node.run_for(1_050);
    put_job(&mut node, 1, "open", start_ms + 2_500);
    for id in node.held_barriers.take().unwrap() {
        node.send_to_router(RouterInput::BarrierReached(id, Default::default()));
    }
    node.run_for(1_200);
    assert_eq!(node.get_result(watch), json!("leased"));
    node.run_for(1_300);
    assert_eq!(node.get_result(watch), json!({ "ended": "access_denied" }));
}

#[test]
fn an_access_function_that_fails_ends_its_watch_with_a_code_that_ends_watches() {
    for (statement, expected_code) in [
        ("ctx.db.get(jobs, 2).size", "access_denied"),
        (r#"throw new AppError("not_owner", "another owner")"#, "access_denied"),
        ("for (console.log(2_000); ; )", "overloaded"),
    ] {
        let mut node = start_node();
        node.deploy(&format!(
            "{APPLICATION} export const readGuarded = query({{
              access(ctx) {{ if (getSize(ctx, 1) > 0) {statement}; return true; }},
              handler: () => 1,
            }});"
        ));
        let watch = node.watch("ann", "readGuarded", json!({}));
        assert_eq!(node.get_result(watch), json!(1));
        put_job(&mut node, 1, "open", 1);
        node.run_for(10_000);
        assert_eq!(node.get_result(watch), json!({ "ended": expected_code }), "{statement}");
    }
}
