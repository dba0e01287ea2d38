//! A deploy removes no started occurrence of an action unless `allow_drop` has `NAME.started`.

use curlew_state::{DeployAdvance, ScheduleOptions, StateConfig};
use curlew_types::http::AttemptOutcome;
use curlew_types::http::HttpResponse;
use curlew_types::internal_calls::{ClaimId, FinishArguments};
use curlew_types::{CallError, Payload};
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
        fixture.overlay = curlew_state::Overlay::new(fixture.state.publish());
        check_refusal(fixture.finish_deploy(&call));
        assert_eq!(count_tasks(&mut fixture), 4);
    }
}

/// A node of release 0.4.0 applies the same backfill, and must reach the same state.
#[test]
fn at_the_first_cluster_version_only_the_start_of_a_deploy_checks_for_started_occurrences() {
    let create_fixture = || queue_occurrence(Fixture::at_first_cluster_version(create_config(true)), KEYS[1]);
    let mut fixture = create_fixture();
    claim_attempt(&mut fixture);
    check_refusal(fixture.deploy(declare_action(None), &["charge"]));

    let mut fixture = create_fixture();
    let call = fixture.start_deploy(declare_action(None), &["charge"]).unwrap();
    claim_attempt(&mut fixture);
    fixture.finish_deploy(&call).unwrap();
}
