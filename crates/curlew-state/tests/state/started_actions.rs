//! The occurrences of actions that have started, or may have: what deploys, admins and restores do to them.

use curlew_state::{DeployAdvance, Overlay, ScheduleOptions, StateConfig, Transaction, Version};
use curlew_types::http::AttemptOutcome;
use curlew_types::http::HttpResponse;
use curlew_types::internal_calls::{ClaimId, FinishArguments};
use curlew_types::limits::MAX_FAILED_UNKEYED_TASKS;
use curlew_types::{CallError, CallResult, ClusterVersion, Payload};
use serde_json::{Value, json};

use crate::fixture::*;

const CLAIM: ClaimId = ClaimId([1; 16]);
const KEYS: [Option<&str>; 2] = [None, Some("order")];

/// Returns a manifest whose action `charge` has `arguments`, or that lacks the action.
fn declare_action(arguments: Option<Value>) -> Value {
    let declare_task = |name: &str, arguments: Value| json!({ "name": name, "args": { "object": arguments }, "retry": { "maxAttempts": 2, "backoffMs": 1_000 } });
    let mut manifest = create_manifest();
    manifest["integrations"] = arguments.iter().map(|_| json!(["charge", { "action": {} }])).collect();
    let action = arguments.map(|arguments| declare_task("charge", arguments));
    manifest["tasks"] = action.into_iter().chain([declare_task("other", json!([]))]).collect();
    manifest
}

/// Returns the manifests that drop the action, and that give it a required argument.
fn list_stranding_manifests() -> [Value; 2] {
    [None, Some(json!([{ "name": "id", "type": "int" }]))].map(declare_action)
}

fn schedule_task(fixture: &mut Fixture, name: &str, key: Option<&str>, delay_ms: u64) {
    let options = ScheduleOptions { key, delay_ms: Some(delay_ms), ..ScheduleOptions::default() };
    fixture.execute(|transaction| {
        transaction.schedule_task(transaction.get_task_id(name), &Payload::EMPTY_OBJECT.0, &options).unwrap()
    });
}

/// Deploys the action, and queues an occurrence with `key` behind three tasks of another declaration.
fn queue_occurrence(mut fixture: Fixture, key: Option<&str>) -> Fixture {
    fixture.deploy(declare_action(Some(json!([]))), &[]).unwrap();
    ["a", "b", "c"].into_iter().for_each(|key| schedule_task(&mut fixture, "other", Some(key), 60_000));
    schedule_task(&mut fixture, "charge", key, 0);
    let task = fixture.overlay.get_due_task(START_MS).unwrap();
    fixture.overlay.begin_task(START_MS, &task).commit_task(Ok(Payload::NULL));
    fixture
}

fn create_config(has_backfill: bool) -> StateConfig {
    StateConfig { backfill_rows_per_record: if has_backfill { 1 } else { 512 }, ..StateConfig::default() }
}

fn claim_attempt(fixture: &mut Fixture) {
    let version = fixture.drain();
    let keys = version.list_queued_occurrences(version.catalog().get_task("charge").unwrap().id, None, 1);
    fixture.execute(|transaction| transaction.claim_attempts(vec![(keys[0].clone(), CLAIM)]).unwrap());
}

fn finish_attempt(fixture: &mut Fixture, status: u16, runs_handler: bool) {
    let outcome = AttemptOutcome::Answered(HttpResponse { status, ..HttpResponse::default() });
    fixture.execute(|transaction| {
        let arguments = FinishArguments { action: transaction.get_task_id("charge"), claim: CLAIM, outcome };
        transaction.finish_attempt(arguments, runs_handler).unwrap();
    });
}

fn count_tasks(fixture: &mut Fixture) -> usize {
    fixture.drain().get_task_backlog().pending_count
}

#[track_caller]
fn check_refusal(result: Result<(), CallError>) {
    let message = result.unwrap_err().message;
    assert!(message.contains("--allow-drop charge.started"), "{message}");
}

#[test]
fn only_its_own_permission_drops_a_started_occurrence() {
    // The request is in flight, a retry is due, or the response is stored for the handler.
    for status in [None, Some(503), Some(200)] {
        for (key, has_backfill) in KEYS.into_iter().flat_map(|key| [(key, false), (key, true)]) {
            for manifest in list_stranding_manifests() {
                let mut fixture = queue_occurrence(Fixture::with_config(create_config(has_backfill)), key);
                claim_attempt(&mut fixture);
                status.inspect(|status| finish_attempt(&mut fixture, *status, false));
                check_refusal(fixture.deploy(manifest.clone(), &["charge"]));
                assert_eq!(count_tasks(&mut fixture), 4);
                fixture.deploy(manifest, &["charge.started"]).unwrap();
                assert_eq!(count_tasks(&mut fixture), 3);
            }
        }
    }
}

#[test]
fn an_occurrence_that_is_queued_or_has_ended_needs_no_such_permission() {
    for (has_ended, has_backfill) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fixture = queue_occurrence(Fixture::with_config(create_config(has_backfill)), None);
        if has_ended {
            claim_attempt(&mut fixture);
            finish_attempt(&mut fixture, 200, true);
        }
        fixture.deploy(declare_action(None), &["charge"]).unwrap();
        assert_eq!(count_tasks(&mut fixture), 3);
    }
}

#[test]
fn a_started_occurrence_whose_arguments_still_fit_refuses_no_deploy() {
    for key in KEYS {
        let mut fixture = queue_occurrence(Fixture::new(), key);
        claim_attempt(&mut fixture);
        let arguments = json!([{ "name": "id", "type": { "default": { "type": "int", "value": 1 } } }]);
        fixture.deploy(declare_action(Some(arguments)), &[]).unwrap();
        assert_eq!(count_tasks(&mut fixture), 4);
    }
}

#[test]
fn an_occurrence_that_starts_during_the_backfill_and_before_a_restart_fails_the_deploy() {
    for (key, step_count) in KEYS.into_iter().flat_map(|key| [(key, 0), (key, 4)]) {
        let mut fixture = queue_occurrence(Fixture::with_config(create_config(true)), key);
        let call = fixture.start_deploy(declare_action(None), &["charge"]).unwrap();
        for _ in 0..step_count {
            assert_eq!(fixture.overlay.advance_deploy(START_MS), DeployAdvance::Recorded);
            fixture.apply_all();
        }
        claim_attempt(&mut fixture);
        fixture.state = load_copy(&fixture.drain());
        fixture.overlay = Overlay::new(fixture.state.publish());
        check_refusal(fixture.finish_deploy(&call));
        assert_eq!(count_tasks(&mut fixture), 4);
    }
}

/// A node of release 0.4.0 applies the same backfill and must reach the same state, so only the leader's last record fails.
#[test]
fn at_the_first_cluster_version_the_last_record_of_a_deploy_checks_for_started_occurrences() {
    for (key, status) in
        KEYS.into_iter().flat_map(|key| [None, Some(503), Some(200)].map(|status| (key, status)))
    {
        for manifest in list_stranding_manifests() {
            let mut fixture = queue_occurrence(Fixture::at_first_cluster_version(create_config(true)), key);
            let call = fixture.start_deploy(manifest.clone(), &["charge"]).unwrap();
            claim_attempt(&mut fixture);
            status.inspect(|status| finish_attempt(&mut fixture, *status, false));
            fixture.state = load_copy(&fixture.drain());
            fixture.overlay = curlew_state::Overlay::new(fixture.state.publish());
            check_refusal(fixture.finish_deploy(&call));
            check_refusal(fixture.deploy(manifest.clone(), &["charge"]));
            assert_eq!(count_tasks(&mut fixture), 4);
            fixture.deploy(manifest, &["charge.started"]).unwrap();
            assert_eq!(count_tasks(&mut fixture), 3);
        }
    }
}

#[test]
fn at_the_first_cluster_version_a_queued_occurrence_needs_no_such_permission() {
    let mut fixture = queue_occurrence(Fixture::at_first_cluster_version(create_config(true)), None);
    fixture.deploy(declare_action(None), &["charge"]).unwrap();
    assert_eq!(count_tasks(&mut fixture), 3);
}

fn run_builtin(fixture: &mut Fixture, name: &str, arguments: Value) -> CallResult {
    let arguments = Payload::from_value(&arguments).unwrap();
    fixture.execute(|transaction| transaction.run_builtin(name, &arguments))
}

/// Runs the due task with `result`. That queues an action without a stored response.
fn run_due_task(fixture: &mut Fixture, result: CallResult) {
    let task = fixture.overlay.get_due_task(fixture.time_ms).unwrap();
    fixture.overlay.begin_task(fixture.time_ms, &task).commit_task(result);
}

/// Returns the `id` and `fingerprint` of the only listed occurrence of the action.
fn read_task_arguments(fixture: &mut Fixture) -> Value {
    let page = run_builtin(fixture, "$listTasks", json!({ "state": "pending", "name": "charge" })).unwrap();
    let task = &page.to_value::<Value>().unwrap()["tasks"][0];
    json!({ "id": task["id"], "fingerprint": task["fingerprint"] })
}

#[test]
fn the_fingerprint_of_an_occurrence_outlasts_its_attempts() {
    for (key, listed_step) in KEYS.into_iter().flat_map(|key| [(key, 0), (key, 1), (key, 2)]) {
        let mut fixture = queue_occurrence(Fixture::new(), key);
        let mut listed = vec![read_task_arguments(&mut fixture)];
        claim_attempt(&mut fixture);
        listed.push(read_task_arguments(&mut fixture));
        finish_attempt(&mut fixture, 502, false);
        listed.push(read_task_arguments(&mut fixture));
        let arguments = &listed[listed_step];
        run_builtin(&mut fixture, "$retryTask", arguments.clone()).unwrap();
        run_due_task(&mut fixture, Ok(Payload::NULL));
        claim_attempt(&mut fixture);
        finish_attempt(&mut fixture, 200, false);
        for _ in 0..2 {
            fixture.time_ms += 5_000;
            run_due_task(&mut fixture, create_failure());
        }
        let other_arguments = json!({ "id": arguments["id"], "fingerprint": "0" });
        assert!(run_builtin(&mut fixture, "$cancelTask", other_arguments).is_err());
        assert_eq!(fixture.drain().get_task_backlog().failed_count, 1);
        run_builtin(&mut fixture, "$cancelTask", arguments.clone()).unwrap();
        assert_eq!(fixture.drain().get_task_backlog().failed_count, 0);
    }
}

const LOSS_DELAY_MS: u64 = 10_000;

fn restore_cluster(fixture: &mut Fixture) {
    fixture.drain();
    fixture.time_ms += LOSS_DELAY_MS;
    fixture.state.set_restore_time(fixture.time_ms);
    fixture.state.pause_restored_actions();
    fixture.overlay = Overlay::new(fixture.state.publish());
}

fn recover_cluster(fixture: &mut Fixture) {
    fixture.drain();
    fixture.time_ms += LOSS_DELAY_MS;
    fixture.state.pause_all_actions();
    fixture.state = load_copy(&fixture.state.publish());
    fixture.overlay = Overlay::new(fixture.state.publish());
}

/// Runs the attempts at the due occurrence, which all get status 409. Returns their number, and `is_uncertain`.
fn run_conflicting_attempts(fixture: &mut Fixture) -> (usize, bool) {
    let outcome = AttemptOutcome::Answered(HttpResponse { status: 409, ..HttpResponse::default() });
    let run_attempt = |attempt_count| {
        fixture.time_ms += 5_000;
        run_due_task(fixture, Ok(Payload::NULL));
        claim_attempt(fixture);
        let (_, response) = fixture.execute(|transaction| {
            let (action, outcome) = (transaction.get_task_id("charge"), outcome.clone());
            transaction.finish_attempt(FinishArguments { action, claim: CLAIM, outcome }, true).unwrap()
        })?;
        Some((attempt_count, response.is_uncertain))
    };
    (1..).find_map(run_attempt).unwrap()
}

#[test]
fn only_an_occurrence_that_was_due_before_a_restore_or_a_recovery_is_uncertain() {
    for lose_records in [restore_cluster, recover_cluster] {
        for (key, delay_ms) in
            KEYS.into_iter().flat_map(|key| [0, 9_000, 11_000].map(|delay_ms| (key, delay_ms)))
        {
            let mut fixture = Fixture::new();
            fixture.deploy(declare_action(Some(json!([]))), &[]).unwrap();
            schedule_task(&mut fixture, "charge", key, delay_ms);
            lose_records(&mut fixture);
            run_builtin(&mut fixture, "$resume", json!({ "name": "charge" })).unwrap();
            fixture.drain();
            let expected = if delay_ms < LOSS_DELAY_MS { (2, true) } else { (1, false) };
            assert_eq!(run_conflicting_attempts(&mut fixture), expected, "{delay_ms}");
            schedule_task(&mut fixture, "charge", key, 0);
            assert_eq!(run_conflicting_attempts(&mut fixture), (1, false));
        }
    }
}

#[test]
fn an_occurrence_that_waited_for_a_retry_is_uncertain_after_a_restore_or_a_recovery() {
    for lose_records in [restore_cluster, recover_cluster] {
        let mut fixture = queue_occurrence(Fixture::new(), None);
        claim_attempt(&mut fixture);
        finish_attempt(&mut fixture, 429, false);
        lose_records(&mut fixture);
        run_builtin(&mut fixture, "$resume", json!({ "name": "charge" })).unwrap();
        fixture.drain();
        assert_eq!(run_conflicting_attempts(&mut fixture), (1, true));
    }
}

/// Deploys the tasks `charge`, `other` and `added`, of which those in `action_names` are actions. Returns the plan's text.
fn deploy_actions(fixture: &mut Fixture, action_names: &[&str]) -> String {
    let mut manifest = declare_action(Some(json!([])));
    manifest["integrations"] = action_names.iter().map(|name| json!([name, { "action": {} }])).collect();
    if action_names.contains(&"added") {
        let mut task = manifest["tasks"][0].clone();
        task["name"] = json!("added");
        manifest["tasks"].as_array_mut().unwrap().push(task);
    }
    fixture.drain();
    let deploy =
        fixture.overlay.prepare_deploy(serde_json::from_value(manifest.clone()).unwrap(), &[]).unwrap();
    fixture.deploy(manifest, &[]).unwrap();
    deploy.plan.descriptions.join("\n")
}

#[test]
fn a_deploy_starts_no_action_in_a_restored_cluster_that_has_not_been_resumed() {
    for (restored_names, is_restored, is_resumed, expected) in [
        (&["charge"][..], true, false, [true, true]),
        (&["charge"], true, true, [false, false]),
        (&[], true, false, [true, false]),
        (&[], false, false, [false, false]),
    ] {
        let mut fixture = Fixture::new();
        deploy_actions(&mut fixture, restored_names);
        if is_restored {
            restore_cluster(&mut fixture);
        }
        if is_resumed {
            run_builtin(&mut fixture, "$resume", json!({ "name": "charge" })).unwrap();
        }
        let description = deploy_actions(&mut fixture, &["charge", "other", "added"]);
        let (names, version) = (["other", "added"], fixture.drain());
        assert_eq!(names.map(|name| version.is_paused(name)), expected);
        assert_eq!(names.map(|name| description.contains(&format!("pause action {name}"))), expected);
    }
}

#[test]
fn the_limit_on_failed_tasks_removes_no_stored_response() {
    let mut fixture = Fixture::new();
    let mut manifest = declare_action(Some(json!([])));
    (0..2).for_each(|index| manifest["tasks"][index]["retry"]["maxAttempts"] = json!(1));
    fixture.deploy(manifest, &[]).unwrap();
    schedule_task(&mut fixture, "charge", None, 0);
    run_due_task(&mut fixture, Ok(Payload::NULL));
    claim_attempt(&mut fixture);
    finish_attempt(&mut fixture, 200, false);
    run_due_task(&mut fixture, create_failure());
    for _ in 0..=MAX_FAILED_UNKEYED_TASKS {
        schedule_task(&mut fixture, "other", None, 0);
        run_due_task(&mut fixture, create_failure());
    }
    assert_eq!(fixture.drain().get_task_backlog().failed_count, MAX_FAILED_UNKEYED_TASKS as usize + 1);
}

#[test]
#[should_panic(expected = "known issue: a recovery at the first cluster version stores no time")]
fn an_occurrence_is_uncertain_after_a_recovery_at_the_first_cluster_version() {
    let mut fixture = Fixture::at_first_cluster_version(StateConfig::default());
    fixture.deploy(declare_action(Some(json!([]))), &[]).unwrap();
    schedule_task(&mut fixture, "charge", None, 0);
    recover_cluster(&mut fixture);
    run_builtin(&mut fixture, "$resume", json!({ "name": "charge" })).unwrap();
    fixture.drain();
    let (_, is_uncertain) = run_conflicting_attempts(&mut fixture);
    assert!(is_uncertain, "known issue: a recovery at the first cluster version stores no time");
}

fn is_order_found(transaction: &mut Transaction<'_>) -> bool {
    assert_eq!(transaction.get_task("orde").unwrap(), None);
    transaction.get_task("order").unwrap().is_some()
}

/// Checks the lookup of the key `order` with the pending records, after applying them, and after loading a checkpoint.
#[track_caller]
fn check_order_lookup(fixture: &mut Fixture, is_expected: bool) {
    assert_eq!(fixture.execute(is_order_found), is_expected, "on the overlay");
    let version = fixture.drain();
    let copy = load_copy(&version).publish();
    assert_eq!(is_order_found(&mut version.begin(0)), is_expected, "on the applied state");
    assert_eq!(is_order_found(&mut copy.begin(0)), is_expected, "on the loaded state");
    assert_eq!(copy.compute_hash(), version.compute_hash());
}

fn claim_at_first_cluster_version(config: StateConfig) -> Fixture {
    let mut fixture = queue_occurrence(Fixture::at_first_cluster_version(config), Some("order"));
    claim_attempt(&mut fixture);
    fixture
}

#[test]
fn a_key_finds_an_occurrence_that_was_claimed_at_the_first_cluster_version() {
    let steps: [fn(&mut Fixture); 7] = [
        |_| {},
        |fixture| finish_attempt(fixture, 429, false),
        |fixture| _ = run_builtin(fixture, "$retryTask", json!({ "id": "key:order" })).unwrap(),
        |fixture| run_due_task(fixture, Ok(Payload::NULL)),
        claim_attempt,
        |fixture| finish_attempt(fixture, 200, false),
        |fixture| {
            for _ in 0..2 {
                fixture.time_ms += 5_000;
                run_due_task(fixture, create_failure());
            }
        },
    ];
    for finalization_index in 0..=steps.len() {
        let mut fixture = claim_at_first_cluster_version(StateConfig::default());
        for (index, run_step) in steps.iter().enumerate() {
            if index == finalization_index {
                fixture.overlay.commit_cluster_version(fixture.time_ms, ClusterVersion::SECOND);
            }
            run_step(&mut fixture);
            check_order_lookup(&mut fixture, true);
        }
        run_builtin(&mut fixture, "$cancelTask", json!({ "id": "key:order" })).unwrap();
        check_order_lookup(&mut fixture, false);
    }
}

/// A node of release 0.4.0 has no such index, and must have the same hash, checkpoint and data size.
#[test]
fn the_index_of_those_occurrences_is_not_replicated_and_ends_with_them() {
    let mut fixture = claim_at_first_cluster_version(StateConfig::default());
    let count_local_trees = |version: Version| version.store().list_trees().count() - version.trees().count();
    assert_eq!(count_local_trees(fixture.drain()), 1);
    finish_attempt(&mut fixture, 200, true);
    check_order_lookup(&mut fixture, false);
    assert_eq!(count_local_trees(fixture.drain()), 0);
}

#[test]
fn a_deploy_keeps_or_drops_such_an_occurrence_with_its_key() {
    for has_backfill in [false, true] {
        let mut fixture = claim_at_first_cluster_version(create_config(has_backfill));
        let arguments = json!([{ "name": "id", "type": { "default": { "type": "int", "value": 1 } } }]);
        fixture.deploy(declare_action(Some(arguments)), &[]).unwrap();
        check_order_lookup(&mut fixture, true);
        let arguments = json!([{ "name": "id", "type": "string" }]);
        fixture.deploy(declare_action(Some(arguments)), &["charge.started"]).unwrap();
        check_order_lookup(&mut fixture, false);
    }
}

#[test]
fn a_past_state_finds_such_an_occurrence_until_its_handler_commits() {
    let mut fixture = Fixture::at_first_cluster_version(StateConfig::default());
    let mut manifest = declare_action(Some(json!([])));
    manifest["rooms"][0]["access"] = "function".into();
    fixture.deploy(manifest, &[]).unwrap();
    let deploy_seq = fixture.drain().seq();
    schedule_task(&mut fixture, "charge", Some("order"), 0);
    run_due_task(&mut fixture, Ok(Payload::NULL));
    claim_attempt(&mut fixture);
    let claim_seq = fixture.drain().seq();
    finish_attempt(&mut fixture, 200, true);
    let version = fixture.drain();
    assert_eq!(version.read_past_state(deploy_seq, is_order_found), Some(false));
    assert_eq!(version.read_past_state(claim_seq, is_order_found), Some(true));
}
