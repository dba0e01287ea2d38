//! Firing, recurrence and retries of tasks.

use curlew_state::{Overlay, ScanOptions, ScheduleOptions, StateConfig, Task, Transaction};
use curlew_types::limits::MAX_FAILED_UNKEYED_TASKS;
use curlew_types::{CallError, CallResult, Payload, SystemCode};
use serde_json::json;

use crate::fixture::*;

/// The id of the tree that holds the tasks, which is part of the checkpoint format.
const TASKS_TREE: u32 = 4;

pub const KEYED: ScheduleOptions<'_> = ScheduleOptions {
    key: Some("key"),
    at_ms: None,
    delay_ms: None,
    every_ms: None,
    cron: None,
    time_zone: None,
};

pub fn schedule_task(
    transaction: &mut Transaction<'_>,
    options: ScheduleOptions<'_>,
) -> Result<(), CallError> {
    transaction.schedule_task(transaction.get_task_id("expire"), &encode(json!({ "id": 1 })), &options)
}

impl Fixture {
    /// Runs the task that is due `offset_ms` after the start. Returns its due time's offset and its attempt.
    fn fire_task(
        &mut self,
        offset_ms: u64,
        handler: impl FnOnce(&mut Transaction<'_>) -> CallResult,
    ) -> Option<(u64, u32)> {
        self.time_ms = START_MS + offset_ms;
        let task = self.overlay.get_due_task(self.time_ms)?;
        let mut transaction = self.overlay.begin_task(self.time_ms, &task);
        let result = handler(&mut transaction);
        transaction.commit_task(result);
        Some((task.occurrence.due_ms - START_MS, task.occurrence.attempt))
    }

    pub fn get_committed_task(&mut self) -> Option<Task> {
        self.drain().begin(0).get_task("key").unwrap()
    }
}

fn return_null(_: &mut Transaction<'_>) -> CallResult {
    Ok(Payload::NULL)
}

#[test]
fn key_replaces_a_task_and_unkeyed_tasks_are_distinct() {
    let mut fixture = Fixture::new();
    fixture.execute(|transaction| {
        for (key, delay_ms) in [(Some("key"), 10), (Some("key"), 30), (None, 20), (None, 20)] {
            schedule_task(transaction, ScheduleOptions { key, delay_ms: Some(delay_ms), ..KEYED }).unwrap();
        }
    });
    let fired = [19, 99, 99, 99, 99].map(|offset_ms| fixture.fire_task(offset_ms, return_null));
    assert_eq!(fired, [None, Some((20, 1)), Some((20, 1)), Some((30, 1)), None]);
    assert_eq!(fixture.get_committed_task(), None);
    assert_eq!(fixture.overlay.get_next_task_time_ms(), None);
}

#[test]
fn interval_keeps_its_phase_and_coalesces_missed_occurrences() {
    let mut fixture = Fixture::new();
    fixture
        .execute(|transaction| schedule_task(transaction, ScheduleOptions { every_ms: Some(100), ..KEYED }))
        .unwrap();
    let fired = [99, 130, 199, 750, 799, 800].map(|offset_ms| fixture.fire_task(offset_ms, return_null));
    assert_eq!(fired, [None, Some((100, 1)), None, Some((200, 1)), None, Some((800, 1))]);
}

#[test]
fn a_delayed_task_skips_no_occurrence_until_four_later_ones_are_due() {
    for (offset_ms, next_offset_ms) in [(130, 200), (499, 200), (500, 600)] {
        let mut fixture = Fixture::new();
        let options = ScheduleOptions { every_ms: Some(100), ..KEYED };
        fixture.execute(|transaction| schedule_task(transaction, options)).unwrap();
        let task = fixture.overlay.get_due_task(START_MS + offset_ms).unwrap();
        fixture.overlay.begin_delayed_task(START_MS + offset_ms, &task, true).commit_task(Ok(Payload::NULL));
        assert_eq!(fixture.get_committed_task().unwrap().due_ms, START_MS + next_offset_ms);
    }
}

#[test]
fn task_may_reschedule_or_cancel_its_own_key() {
    let mut fixture = Fixture::new();
    let every = |every_ms| ScheduleOptions { every_ms: Some(every_ms), ..KEYED };
    fixture.execute(|transaction| schedule_task(transaction, every(100))).unwrap();
    fixture.fire_task(100, |transaction| schedule_task(transaction, every(7)).map(|()| Payload::NULL));
    assert_eq!(fixture.get_committed_task().unwrap().due_ms, START_MS + 107);
    fixture.fire_task(107, |transaction| transaction.cancel_task("key").map(|_| Payload::NULL));
    assert_eq!(fixture.get_committed_task(), None);
}

#[test]
fn task_that_reschedules_itself_for_now_runs_once_in_a_millisecond() {
    let mut fixture = Fixture::new();
    fixture.execute(|transaction| schedule_task(transaction, KEYED)).unwrap();
    let reschedule =
        |transaction: &mut Transaction<'_>| schedule_task(transaction, KEYED).map(|()| Payload::NULL);
    let has_fired = [0, 0, 1, 1].map(|offset_ms| fixture.fire_task(offset_ms, reschedule).is_some());
    assert_eq!(has_fired, [true, false, true, false]);
}

#[test]
fn failure_discards_effects_backs_off_and_stays_visible() {
    let mut fixture = Fixture::new();
    fixture.execute(|transaction| schedule_task(transaction, KEYED)).unwrap();
    let fail_after_writes = |transaction: &mut Transaction<'_>| {
        transaction.insert_json("notes", json!({ "text": "lost" }))?;
        transaction.cancel_task("key")?;
        create_failure()
    };
    let fired =
        [0, 99, 100, 299, 300, 1_000_000].map(|offset_ms| fixture.fire_task(offset_ms, fail_after_writes));
    assert_eq!(fired, [Some((0, 1)), None, Some((0, 2)), None, Some((0, 3)), None]);
    let task = fixture.get_committed_task().unwrap();
    assert_eq!(
        (task.run_at_ms, task.attempt, task.last_error.map(|error| *error)),
        (None, 3, create_failure().err())
    );
    assert!(fixture.drain().begin(0).scan_json("notes", &ScanOptions::default()).is_empty());
}

#[test]
fn only_the_newest_failed_unkeyed_tasks_are_kept() {
    let mut fixture = Fixture::new();
    let mut offset_ms = 0;
    let mut fail_and_count_entries = |options, task_count| {
        for _ in 0..task_count {
            fixture.execute(|transaction| schedule_task(transaction, options)).unwrap();
            for _ in 0..3 {
                offset_ms += 1_000;
                fixture.fire_task(offset_ms, |_| create_failure()).unwrap();
            }
            fixture.drain();
        }
        assert!(fixture.get_committed_task().is_some(), "a keyed task stays");
        fixture.drain().trees().find(|(id, _)| *id == TASKS_TREE).unwrap().1.len()
    };
    let unkeyed = ScheduleOptions { key: None, ..KEYED };
    let counts = [(KEYED, 1), (unkeyed, MAX_FAILED_UNKEYED_TASKS), (unkeyed, 5)]
        .map(|(options, count)| fail_and_count_entries(options, count));
    let limit = MAX_FAILED_UNKEYED_TASKS as usize;
    assert_eq!(counts, [1, limit + 1, limit + 1]);
}

#[test]
fn failed_interval_task_goes_on_with_its_next_occurrence() {
    let mut fixture = Fixture::new();
    fixture
        .execute(|transaction| schedule_task(transaction, ScheduleOptions { every_ms: Some(1_000), ..KEYED }))
        .unwrap();
    let fired =
        [1_000, 1_100, 1_300, 1_999].map(|offset_ms| fixture.fire_task(offset_ms, |_| create_failure()));
    assert_eq!(fired, [Some((1_000, 1)), Some((1_000, 2)), Some((1_000, 3)), None]);
    assert!(fixture.get_committed_task().unwrap().last_error.is_some());
    assert_eq!(fixture.fire_task(2_000, return_null), Some((2_000, 1)));
    assert_eq!(fixture.get_committed_task().unwrap().last_error, None);
}

#[test]
fn dropped_transaction_leaves_the_occurrence_due() {
    let mut fixture = Fixture::new();
    fixture.execute(|transaction| schedule_task(transaction, KEYED)).unwrap();
    let task = fixture.overlay.get_due_task(START_MS).unwrap();
    drop(fixture.overlay.begin_task(START_MS, &task));
    assert_eq!(fixture.overlay.get_due_task(START_MS), Some(task));
}

#[test]
fn rescheduling_into_the_past_does_not_starve_other_tasks() {
    let mut fixture = Fixture::new();
    fixture.execute(|transaction| {
        schedule_task(transaction, KEYED).unwrap();
        schedule_task(transaction, ScheduleOptions { key: None, delay_ms: Some(5), ..KEYED }).unwrap();
    });
    let in_the_past = ScheduleOptions { at_ms: Some(START_MS), ..KEYED };
    fixture.fire_task(10, |transaction| schedule_task(transaction, in_the_past).map(|()| Payload::NULL));
    assert_eq!(
        [11, 11].map(|offset_ms| fixture.fire_task(offset_ms, return_null)),
        [Some((5, 1)), Some((0, 1))]
    );
}

#[test]
fn invalid_schedules_are_refused() {
    let mut fixture = Fixture::new();
    let long_key = "k".repeat(257);
    fixture.execute(|transaction| {
        for options in [
            ScheduleOptions { at_ms: Some(1), delay_ms: Some(1), ..KEYED },
            ScheduleOptions { delay_ms: Some(u64::MAX), ..KEYED },
            ScheduleOptions { every_ms: Some(0), ..KEYED },
            ScheduleOptions { key: Some(&long_key), ..KEYED },
        ] {
            assert_eq!(get_error_code(schedule_task(transaction, options)), SystemCode::InvalidValue);
        }
        let result = transaction.schedule_task(
            transaction.get_task_id("expire"),
            &encode(json!({ "id": "1" })),
            &KEYED,
        );
        assert_eq!(get_error_code(result), SystemCode::InvalidValue);
    });
    assert_eq!(fixture.overlay.get_next_task_time_ms(), None);
}

#[test]
fn a_cron_schedule_of_batch_format_5_follows_the_current_day_rule() {
    const EXPRESSION: &str = "0 0 */1 * FRI";
    const DAY_MS: u64 = 86_400_000;
    let schedule_keyed_task = |fixture: &mut Fixture, expression| {
        let options = ScheduleOptions { cron: Some(expression), ..KEYED };
        fixture.execute(|transaction| schedule_task(transaction, options)).unwrap();
    };
    let declare_task = |fixture: &mut Fixture, expression| {
        let mut manifest = create_manifest();
        manifest["tasks"][0]["args"] = json!({ "object": [] });
        manifest["tasks"][0]["cron"] = json!({ "expression": expression, "timeZone": "UTC" });
        fixture.deploy(manifest, &[]).unwrap();
    };
    let measure_interval_ms = |fixture: &mut Fixture| {
        let [first_ms, second_ms] = [(); 2].map(|()| {
            let offset_ms = fixture.overlay.get_next_task_time_ms().unwrap() - START_MS;
            fixture.fire_task(offset_ms, return_null).unwrap().0
        });
        second_ms - first_ms
    };
    for is_declared in [false, true] {
        let set_schedule = if is_declared { declare_task } else { schedule_keyed_task };
        let mut fixture = Fixture::new();
        set_schedule(&mut fixture, EXPRESSION);
        fixture.apply_all();
        // Batch format 5 stored a cron schedule as variant 2, which precedes the expression's length.
        fixture.state = create_state(StateConfig::default());
        for batch in &mut fixture.batches {
            batch[0] = 5;
            if let Some(index) =
                batch.windows(EXPRESSION.len()).rposition(|bytes| bytes == EXPRESSION.as_bytes())
            {
                assert_eq!(std::mem::replace(&mut batch[index - 2], 2), 3);
            }
            fixture.state.apply_batch(batch).unwrap();
        }
        fixture.state = load_copy(&fixture.state.publish());
        fixture.overlay = Overlay::new(fixture.state.publish());
        assert_eq!(measure_interval_ms(&mut fixture), 7 * DAY_MS);
        set_schedule(&mut fixture, EXPRESSION);
        assert_eq!(measure_interval_ms(&mut fixture), 7 * DAY_MS);
    }
}
