//! The leader refuses growth past the size limit, and nothing else.

use curlew_state::{
    ResponseBudget, ScheduleOptions, SerialCounts, SizeLimit, SpeculationError, Speculator, StateConfig,
    Transaction, Version,
};
use curlew_types::http::{AttemptOutcome, HttpResponse};
use curlew_types::{Auth, CallError, Payload, RUN_TASK_PROCEDURE, SystemCode};
use serde_json::json;

use crate::fixture::*;
use crate::tasks::{KEYED, schedule_task};

fn put_job(transaction: &mut Transaction<'_>, id: u32, driver: &str) {
    let row = encode(json!({ "id": id, "zone": 1, "driver": format!("{id}{driver}") }));
    transaction.upsert(transaction.get_table_id("jobs"), &row).unwrap();
}

fn delete_job(transaction: &mut Transaction<'_>, id: u32) {
    assert!(transaction.delete(transaction.get_table_id("jobs"), &encode(json!(id))).unwrap());
}

impl Fixture {
    fn set_free_bytes(&mut self, free_bytes: u64) {
        let max_data_bytes = self.drain().data_bytes() + free_bytes;
        self.overlay.commit_size_limit(self.time_ms, SizeLimit { max_data_bytes, ..SizeLimit::NONE });
    }

    /// Returns the code with which the call was rejected, if it was.
    fn try_call(&mut self, body: impl FnOnce(&mut Transaction<'_>)) -> Option<SystemCode> {
        self.execute(body);
        self.apply_all().pop().unwrap().call.unwrap().outcome.result.err()?.system_code()
    }
}

fn create_full_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.execute(|transaction| (0..20).for_each(|id| put_job(transaction, id, "ann")));
    fixture.set_free_bytes(0);
    fixture
}

#[test]
fn only_net_growth_is_rejected_at_the_limit() {
    let (mut fixture, full) = (create_full_fixture(), Some(SystemCode::StorageFull));
    assert_eq!(fixture.try_call(|transaction| put_job(transaction, 20, "ann")), full);
    assert_eq!(fixture.try_call(|transaction| put_job(transaction, 1, "anne")), full);
    assert_eq!(fixture.try_call(|transaction| schedule_task(transaction, KEYED).unwrap()), full);
    assert_eq!(fixture.try_call(|transaction| put_job(transaction, 1, "bob")), None);
    assert_eq!(fixture.try_call(|transaction| transaction.emit_text(1, "text").unwrap()), None);
    let replace_job = |transaction: &mut Transaction<'_>| {
        put_job(transaction, 20, "ann");
        delete_job(transaction, 19);
    };
    assert_eq!(fixture.try_call(replace_job), None);
    assert_eq!(fixture.try_call(|transaction| put_job(transaction, 1, "al")), None);
    assert_eq!(fixture.try_call(|transaction| delete_job(transaction, 18)), None);
    assert_eq!(fixture.try_call(|transaction| put_job(transaction, 21, "ann")), None);

    let call =
        curlew_state::CallOrigin { procedure: RUN_TASK_PROCEDURE.into(), ..fixture.create_next_call() };
    let mut transaction = fixture.overlay.begin(START_MS);
    transaction.set_admin(true);
    schedule_task(&mut transaction, KEYED).unwrap();
    transaction.commit_call(call, Ok(Payload::NULL));
    assert!(fixture.get_committed_task().is_some());
    assert_eq!(fixture.try_call(|transaction| put_job(transaction, 2, "al")), None, "past the limit");
}

#[test]
fn pending_records_and_speculations_never_pass_the_limit() {
    let mut fixture = Fixture::new();
    fixture.set_free_bytes(2_000);
    let (mut speculator, call) = (Speculator::new(fixture.drain()), fixture.create_next_call());
    let prediction = fixture.overlay.predict_turn(0, &SerialCounts::default(), &SerialCounts::default());
    let speculation = speculator.run(&prediction, |overlay| {
        let mut transaction = overlay.begin(START_MS);
        transaction.insert_json("notes", json!({ "text": "x".repeat(200) })).unwrap();
        transaction.commit_call(call.clone(), Ok(Payload::NULL));
    });
    for id in 0..60 {
        fixture.execute(|transaction| {
            put_job(transaction, id, "ann");
            schedule_task(transaction, ScheduleOptions::default()).unwrap();
        });
    }
    assert!(!fixture.overlay.commit_speculation(&speculation.unwrap(), Some(&call)));
    let version = fixture.drain();
    assert!((1_850..=2_000).contains(&version.data_bytes()), "{}", version.data_bytes());
    let copy = load_copy(&version).publish();
    assert_eq!((copy.data_bytes(), copy.size_limit()), (version.data_bytes(), version.size_limit()));
}

#[test]
fn blocked_task_stays_due_and_leaves_no_record() {
    let mut fixture = Fixture::new();
    fixture.execute(|transaction| {
        put_job(transaction, 0, &"x".repeat(400));
        schedule_task(transaction, KEYED).unwrap();
    });
    fixture.set_free_bytes(0);
    let run_growing_task = |fixture: &mut Fixture| {
        let task = fixture.overlay.get_due_task(START_MS).unwrap();
        let mut transaction = fixture.overlay.begin_task(START_MS, &task);
        put_job(&mut transaction, 1, &"x".repeat(300));
        transaction.commit_task(Ok(Payload::NULL));
    };
    let stored_task = fixture.get_committed_task();
    (0..2).for_each(|_| run_growing_task(&mut fixture));
    assert!(fixture.apply_all().is_empty(), "a blocked attempt has no record");
    assert_eq!(fixture.get_committed_task(), stored_task);

    fixture.execute(|transaction| delete_job(transaction, 0));
    run_growing_task(&mut fixture);
    assert_eq!(fixture.get_committed_task(), None);
    assert_eq!(fixture.overlay.get_next_task_time_ms(), None);
}

#[test]
fn failures_of_tasks_are_recorded_without_passing_the_limit() {
    const TASK_COUNT: usize = 20;
    let mut fixture = Fixture::new();
    fixture.execute(|transaction| {
        (0..TASK_COUNT).for_each(|_| schedule_task(transaction, ScheduleOptions::default()).unwrap());
        schedule_task(transaction, KEYED).unwrap();
    });
    fixture.set_free_bytes(5_000);
    let data = Payload::from_value(&"d".repeat(50_000)).unwrap();
    let error = CallError::app("failed", "m".repeat(1_000), Some(data));
    for offset_ms in [0, 1_000, 2_000] {
        while let Some(task) = fixture.overlay.get_due_task(START_MS + offset_ms) {
            fixture.overlay.begin_task(START_MS + offset_ms, &task).commit_task(Err(error.clone()));
        }
        let version = fixture.drain();
        assert!(version.data_bytes() <= version.size_limit().max_data_bytes, "{}", version.data_bytes());
    }
    assert_eq!(fixture.drain().get_task_backlog().failed_count, TASK_COUNT + 1);
    let last_error = fixture.get_committed_task().unwrap().last_error.unwrap();
    assert_eq!(*last_error, CallError { data: None, ..error }, "the first task fitted with its message");
}

fn revoke_subjects(transaction: &mut Transaction<'_>, ids: std::ops::Range<u32>) {
    ids.for_each(|id| transaction.revoke_subject(&format!("{id:256}"), &Auth::ANONYMOUS).unwrap());
}

#[test]
fn revocations_count_as_data_and_have_a_reserve_above_the_limit() {
    let (mut fixture, full) = (create_full_fixture(), Some(SystemCode::StorageFull));
    let max_data_bytes = fixture.drain().data_bytes();
    let revoke_and_insert = |transaction: &mut Transaction<'_>| {
        revoke_subjects(transaction, 0..1);
        put_job(transaction, 20, "ann");
    };
    assert_eq!(fixture.try_call(revoke_and_insert), full, "rows cannot use the reserve");

    // All of them are pending together.
    for first in (0..4_000).step_by(10) {
        fixture.execute(|transaction| revoke_subjects(transaction, first..first + 10));
    }
    let excess_bytes = fixture.drain().data_bytes() - max_data_bytes;
    assert!((900_000..=1 << 20).contains(&excess_bytes), "{excess_bytes}");
    assert_eq!(fixture.try_call(|transaction| revoke_subjects(transaction, 5_000..6_000)), full);
    assert_eq!(
        fixture.try_call(|transaction| revoke_subjects(transaction, 0..1_000)),
        None,
        "known subjects"
    );
}

#[test]
fn a_speculation_gets_the_verdict_of_a_serial_run_at_the_limits() {
    let mut fixture =
        Fixture::with_config(StateConfig { max_large_outcome_bytes: 8 << 10, ..StateConfig::default() });
    fixture.set_free_bytes(0);
    let mut commit_call = |result_length: usize, body: fn(&mut Transaction<'_>)| {
        let (mut speculator, call) = (Speculator::new(fixture.drain()), fixture.create_next_call());
        let prediction = fixture.overlay.predict_turn(0, &SerialCounts::default(), &SerialCounts::default());
        let speculation = speculator.run(&prediction, |overlay| {
            let mut transaction = overlay.begin(START_MS);
            body(&mut transaction);
            transaction
                .commit_call(call.clone(), Ok(Payload::from_value(&"x".repeat(result_length)).unwrap()));
        });
        match fixture.overlay.commit_late_speculation(&speculation.unwrap(), Some(&call), START_MS) {
            Ok(()) => None,
            Err(SpeculationError::Limit(error)) => error.system_code(),
            Err(error) => panic!("{error:?}"),
        }
    };
    assert_eq!(commit_call(0, |transaction| put_job(transaction, 1, "ann")), Some(SystemCode::StorageFull));
    assert_eq!(commit_call(0, |transaction| revoke_subjects(transaction, 0..1)), None);
    assert_eq!(commit_call(16 << 10, |_| {}), Some(SystemCode::ResultStorageFull));
}

#[test]
fn data_past_a_lowered_limit_does_not_stop_a_revocation() {
    let mut fixture = Fixture::new();
    let note = json!({ "text": "x".repeat(900_000) });
    fixture.execute(|transaction| [(); 3].map(|()| transaction.insert_json("notes", note.clone()).unwrap()));
    fixture.overlay.commit_size_limit(START_MS, SizeLimit { max_data_bytes: 1, ..SizeLimit::NONE });
    fixture.drain();
    assert_eq!(fixture.try_call(|transaction| revoke_subjects(transaction, 0..10)), None);
}

#[test]
fn index_backfill_fails_at_the_limit_and_other_deploys_go_on() {
    let mut fixture =
        Fixture::with_config(StateConfig { backfill_rows_per_record: 1, ..StateConfig::default() });
    fixture.execute(|transaction| (0..100).for_each(|id| put_job(transaction, id, "ann")));
    fixture.set_free_bytes(500);
    let (initial_bytes, mut manifest) = (fixture.drain().data_bytes(), create_manifest());
    manifest["tables"][0]["indexes"]
        .as_array_mut()
        .unwrap()
        .push(json!({ "name": "both", "fields": ["zone", "driver"] }));
    assert_eq!(get_error_code(fixture.deploy(manifest.clone(), &[])), SystemCode::StorageFull);
    assert_eq!(fixture.drain().data_bytes(), initial_bytes);

    fixture.set_free_bytes(0);
    manifest["tables"].as_array_mut().unwrap().remove(0);
    fixture.deploy(manifest, &["jobs"]).unwrap();
    assert_eq!(fixture.drain().data_bytes(), 0);
}

#[test]
fn little_memory_shrinks_the_history() {
    let mut fixture = Fixture::new();
    for zone in 0..200 {
        fixture.execute(|transaction| transaction.emit_text(zone % 3, &"x".repeat(1_000))).unwrap();
    }
    fixture.overlay.commit_size_limit(START_MS, SizeLimit { memory_bytes: 16 * 50_000, ..SizeLimit::NONE });
    assert!((1..=50_000).contains(&fixture.drain().history_bytes()));
}

#[test]
fn derived_limit_leaves_memory_for_everything_else() {
    let get_limit =
        |memory_bytes| SizeLimit::from_memory(memory_bytes, 512 << 20, StateConfig::default()).max_data_bytes;
    for memory_bytes in [2 << 30, 4 << 30, 16 << 30, 256 << 30] {
        let (data_bytes, budget_bytes) = (get_limit(memory_bytes), (memory_bytes / 4).min(4 << 30));
        assert!(data_bytes + (512 << 20) + budget_bytes + (512 << 20) < memory_bytes);
        assert!(data_bytes * 3 / 2 + budget_bytes.min(2 << 30) + (512 << 20) < memory_bytes);
    }
}

#[test]
fn derived_limit_covers_full_budgets_during_a_checkpoint() {
    let log_bytes = 512 << 20;
    for memory_bytes in [3 << 30, 4 << 30, 8 << 30, 16 << 30, 32 << 30, 256 << 30] {
        let data_bytes =
            SizeLimit::from_memory(memory_bytes, log_bytes, StateConfig::default()).max_data_bytes;
        let state_bytes = data_bytes + (memory_bytes / 4).min(4 << 30);
        // A checkpoint's old version may add half.
        assert!(state_bytes * 3 / 2 + log_bytes < memory_bytes, "{memory_bytes}");
    }
}

#[test]
fn derived_limit_is_that_of_the_sizing_rule() {
    let get_limit = |data_bytes: u64| {
        let memory_bytes = data_bytes / 10 * 17 + (6 << 30);
        SizeLimit::from_memory(memory_bytes, 512 << 20, StateConfig::default()).max_data_bytes
    };
    for data_bytes in [7_000_000_000, 18_000_000_000, 500_000_000_000] {
        assert_eq!(get_limit(data_bytes), data_bytes);
    }
    // Smaller nodes have smaller budgets.
    for data_bytes in [0, 1_000_000_000, 6_000_000_000] {
        assert!(get_limit(data_bytes) >= data_bytes);
    }
}

#[test]
fn windows_of_rate_limits_stay_within_the_reserve_and_no_call_runs_uncounted() {
    let (mut fixture, mut manifest) = (Fixture::new(), create_manifest());
    let name = "save";
    manifest["procedures"] = json!([{ "name": name, "kind": "mutation", "args": { "object": [] }, "access": { "roles": ["user"] } }]);
    manifest["integrations"] = json!([[name, { "rateLimit": { "count": 5, "windowMs": 60_000 } }]]);
    fixture.deploy(manifest, &[]).unwrap();
    fixture.set_free_bytes(0);
    let (max_data_bytes, limit) =
        (fixture.drain().data_bytes(), fixture.drain().catalog().get_rate_limit(name));
    let mut call_as = |subject_index: u32| {
        let subject = format!("{subject_index:0200}");
        let (subject_name, procedure) = (Some(subject.as_str().into()), name.into());
        let call =
            curlew_state::CallOrigin { subject: subject_name, procedure, ..fixture.create_next_call() };
        let mut transaction = fixture.overlay.begin(fixture.time_ms);
        let result = transaction.check_rate_limit(name, &subject, limit.unwrap());
        transaction.commit_call(call, result.clone().map(|()| Payload::NULL));
        assert!(fixture.drain().data_bytes() < max_data_bytes + (1 << 20) + 1_000);
        result.err()?.system_code()
    };
    let codes = Vec::from_iter((0..3_000).map(&mut call_as));
    assert_eq!((codes[2_000], codes[2_999]), (None, Some(SystemCode::StorageFull)));
    assert_eq!([0; 5].map(call_as), [None, None, None, None, Some(SystemCode::RateLimited)]);
}

/// Returns a version whose data is about `excess_bytes` past a limit with a reserve for four responses.
fn create_version_past_limit(excess_bytes: u64) -> Version {
    let (mut fixture, driver) = (Fixture::new(), "x".repeat(1_000));
    for first_id in (0..3_000).step_by(100) {
        fixture.execute(|transaction| {
            (first_id..first_id + 100).for_each(|id| put_job(transaction, id, &driver))
        });
    }
    let max_data_bytes = fixture.drain().data_bytes().checked_sub(excess_bytes).unwrap();
    fixture.overlay.commit_size_limit(fixture.time_ms, SizeLimit { max_data_bytes, ..SizeLimit::NONE });
    fixture.drain()
}

#[test]
fn data_past_the_reserve_leaves_a_credit_that_stored_responses_use_up() {
    let (version, mut budget) = (create_version_past_limit(5_000_000), ResponseBudget::default());
    let response = HttpResponse { status: 200, headers: Default::default(), body: vec![0; 1_000_000].into() };
    let counts = [(); 5].map(|()| {
        let count = budget.count_storable_responses(&version);
        budget.charge_outcome(&AttemptOutcome::Answered(response.clone()));
        count
    });
    assert_eq!(counts, [4, 3, 2, 1, 0]);
    assert_eq!(ResponseBudget::default().count_storable_responses(&create_version_past_limit(2_000_000)), 2);
}

#[test]
fn a_new_leader_starts_actions_if_other_data_ends_in_the_last_response_of_the_reserve() {
    let count = ResponseBudget::default().count_storable_responses(&create_version_past_limit(4_000_000));
    assert!(count > 0, "rows in the last MiB of the reserve stop a new leader's actions");
}
