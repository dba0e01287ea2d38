//! A declaration that a deploy creates again keeps its serial keys, its applied renames, its pause and its due occurrence.

use curlew_types::Payload;
use serde_json::{Value, json};

use crate::fixture::*;

const HOUR_MS: u64 = 3_600_000;
const HOURLY: Option<&str> = Some("0 * * * *");

fn declare_offers(name: &str, renamed_from: Option<&str>, vehicles: &[&str]) -> Value {
    let fields =
        json!([{ "name": "id", "type": "serial" }, { "name": "vehicle", "type": { "enum": vehicles } }]);
    json!({ "tables": [{ "name": name, "renamedFrom": renamed_from, "fields": fields, "primaryKey": { "field": "id" } }] })
}

fn create_fixture(manifest: Value) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.deploy(manifest, &["jobs", "notes"]).unwrap();
    fixture
}

/// Inserts a row and deletes it again. Returns its key.
fn draw_serial_key(fixture: &mut Fixture, table: &str) -> Value {
    fixture.execute(|transaction| {
        let key = transaction.insert_json(table, json!({ "vehicle": "bike" })).unwrap()["id"].clone();
        transaction.delete(transaction.get_table_id(table), &encode(key.clone())).unwrap();
        key
    })
}

#[test]
fn a_rollback_that_recreates_an_empty_table_continues_its_serial_keys() {
    for (name, renamed_from) in [("offers", None), ("proposals", Some("offers"))] {
        let mut fixture = create_fixture(declare_offers("offers", None, &["bike"]));
        fixture.deploy(declare_offers(name, renamed_from, &["bike", "van"]), &[]).unwrap();
        assert_eq!(draw_serial_key(&mut fixture, name), 1);
        fixture.roll_back().unwrap();
        assert_eq!(draw_serial_key(&mut fixture, "offers"), 2);
    }
}

#[test]
fn a_table_that_is_dropped_and_added_again_continues_its_serial_keys() {
    let mut fixture = create_fixture(declare_offers("offers", None, &["bike", "van"]));
    assert_eq!(draw_serial_key(&mut fixture, "offers"), 1);
    fixture.deploy(declare_offers("offers", None, &["bike"]), &["offers"]).unwrap();
    assert_eq!(draw_serial_key(&mut fixture, "offers"), 2);
    fixture.deploy(declare_offers("others", None, &["bike"]), &["offers"]).unwrap();
    assert_eq!(draw_serial_key(&mut fixture, "others"), 1);
    fixture.roll_back().unwrap();
    assert_eq!(draw_serial_key(&mut fixture, "offers"), 3);
    fixture.deploy(declare_offers("proposals", Some("offers"), &["bike", "van"]), &[]).unwrap();
    fixture.deploy(declare_offers("bids", Some("proposals"), &["bike"]), &["proposals"]).unwrap();
    assert_eq!(draw_serial_key(&mut fixture, "bids"), 4);
}

#[test]
fn a_dropped_table_skips_the_keys_that_lost_records_may_have_given_it() {
    let mut fixture = create_fixture(declare_offers("offers", None, &["bike"]));
    let row = json!({ "id": 1u64 << 40, "vehicle": "bike" });
    fixture.execute(|transaction| transaction.insert_json("offers", row)).unwrap();
    fixture.deploy(json!({}), &["offers"]).unwrap();
    fixture.state.advance_serial_keys(1);
    fixture.overlay = curlew_state::Overlay::new(fixture.state.publish());
    fixture.roll_back().unwrap();
    assert_eq!(draw_serial_key(&mut fixture, "offers"), (1u64 << 40) + (1 << 32) + 1);
}

#[test]
fn a_table_that_a_rollback_recreates_does_not_apply_its_renames_again() {
    let declare_depots = |is_exchanged: bool| {
        let declare_field = |name, other| json!({ "name": name, "type": "int", "renamedFrom": is_exchanged.then_some(other) });
        let fields =
            json!([{ "name": "id", "type": "int" }, declare_field("x", "y"), declare_field("y", "x")]);
        json!({ "tables": [{ "name": "depots", "fields": fields, "primaryKey": { "field": "id" } }] })
    };
    let (mut fixture, row) = (create_fixture(declare_depots(false)), json!({ "id": 1, "x": 10, "y": 20 }));
    fixture.deploy(declare_depots(true), &[]).unwrap();
    fixture.deploy(json!({}), &["depots"]).unwrap();
    fixture.roll_back().unwrap();
    fixture.execute(|transaction| transaction.insert_json("depots", row.clone())).unwrap();
    fixture.deploy(declare_depots(true), &[]).unwrap();
    assert_eq!(fixture.execute(|transaction| transaction.scan_json("depots", &Default::default())), [row]);
}

fn declare_task(name: &str, renamed_from: Option<&str>, cron: Option<&str>, is_action: bool) -> Value {
    let cron = cron.map(|expression| json!({ "expression": expression, "timeZone": "UTC" }));
    json!({
        "tasks": [{ "name": name, "renamedFrom": renamed_from, "args": { "object": [] }, "cron": cron }],
        "integrations": Vec::from_iter(is_action.then(|| json!([name, { "action": {} }]))),
    })
}

fn call_builtin(fixture: &mut Fixture, procedure: &str, name: &str) {
    let arguments = Payload::from_value(&json!({ "name": name })).unwrap();
    fixture.execute(|transaction| transaction.run_builtin(procedure, &arguments)).unwrap();
}

/// Returns a fixture whose hourly action `pay` is paused and has a due occurrence, and that occurrence's time.
fn create_overdue_action() -> (Fixture, u64) {
    let mut fixture = create_fixture(declare_task("pay", None, HOURLY, true));
    call_builtin(&mut fixture, "$pause", "pay");
    fixture.time_ms = START_MS.next_multiple_of(HOUR_MS);
    let due_ms = fixture.time_ms;
    (fixture, due_ms)
}

#[test]
fn a_due_occurrence_and_its_pause_survive_a_change_of_kind_name_or_schedule() {
    for (name, renamed_from) in [("pay", None), ("book", Some("pay"))] {
        for (cron, interval_ms) in [(HOURLY, Some(HOUR_MS)), (Some("* * * * *"), Some(60_000)), (None, None)]
        {
            let (mut fixture, due_ms) = create_overdue_action();
            // The first deploy changes only the schedule of the action.
            for is_action in [cron != HOURLY && renamed_from.is_none(), false] {
                fixture.deploy(declare_task(name, renamed_from, cron, is_action), &[]).unwrap();
            }
            let version = fixture.drain();
            assert!(version.begin(0).check_not_paused(name).is_err(), "{name} with {cron:?} is not paused");
            call_builtin(&mut fixture, "$resume", name);
            let task = fixture.overlay.get_due_task(due_ms).expect("the occurrence is still due");
            assert_eq!((&*task.occurrence.name, task.occurrence.due_ms), (name, due_ms));
            fixture.overlay.begin_task(due_ms, &task).commit_task(Ok(Payload::NULL));
            let next_ms = fixture.drain().get_task_backlog().next_run_at_ms;
            assert_eq!(next_ms, interval_ms.map(|interval_ms| due_ms + interval_ms));
        }
    }
}

#[test]
fn a_deploy_that_moves_a_due_cron_task_skips_no_occurrence_of_the_new_schedule() {
    // Each is at 11:00 UTC, two hours after the old schedule.
    let schedules = [("0 11 * * *", "UTC"), ("0 9 * * *", "Etc/GMT+2"), ("*/30 10 * * *", "Etc/GMT+1")];
    let declare_schedule = |name, renamed_from, (expression, time_zone)| {
        let mut manifest = declare_task(name, renamed_from, Some(expression), false);
        manifest["tasks"][0]["cron"]["timeZone"] = json!(time_zone);
        manifest
    };
    for (name, renamed_from) in [("pay", None), ("book", Some("pay"))] {
        for schedule in schedules {
            for mut fixture in [Fixture::new(), Fixture::at_first_cluster_version(Default::default())] {
                let old_manifest = declare_schedule("pay", None, ("0 10 * * *", "Etc/GMT-1"));
                fixture.deploy(old_manifest, &["jobs", "notes"]).unwrap();
                let due_ms = fixture.overlay.get_next_task_time_ms().unwrap();
                fixture.time_ms = due_ms + 60_000;
                fixture.deploy(declare_schedule(name, renamed_from, schedule), &[]).unwrap();
                let task = fixture.overlay.get_due_task(fixture.time_ms).unwrap();
                assert_eq!(task.occurrence.due_ms, due_ms);
                fixture.overlay.begin_task(fixture.time_ms, &task).commit_task(Ok(Payload::NULL));
                let next_ms = fixture.drain().get_task_backlog().next_run_at_ms;
                assert_eq!(next_ms, Some(due_ms + 2 * HOUR_MS), "{name} with {schedule:?}");
            }
        }
    }
}

#[test]
fn the_rollback_of_a_renamed_action_to_a_task_keeps_its_due_occurrence() {
    let mut fixture = create_fixture(declare_task("book", None, HOURLY, false));
    fixture.deploy(declare_task("pay", Some("book"), HOURLY, true), &[]).unwrap();
    fixture.time_ms += 2 * HOUR_MS;
    fixture.roll_back().unwrap();
    assert_eq!(fixture.drain().get_task_backlog().next_run_at_ms, Some(START_MS.next_multiple_of(HOUR_MS)));
}

#[test]
fn a_waiting_occurrence_is_dropped_only_with_permission() {
    let renamed = declare_task("book", None, HOURLY, true);
    let (mut fixture, due_ms) = create_overdue_action();
    let error = fixture.deploy(renamed.clone(), &[]).unwrap_err();
    assert!(error.message.contains("--allow-drop pay"), "{error}");
    call_builtin(&mut fixture, "$resume", "pay");
    fixture.time_ms += 60_000;
    fixture.deploy(renamed.clone(), &[]).unwrap_err();
    fixture.deploy(renamed.clone(), &["pay"]).unwrap();
    assert_eq!(fixture.drain().get_task_backlog().next_run_at_ms, Some(due_ms + HOUR_MS));

    // A frequent task that runs on time can still be removed.
    let mut fixture = create_fixture(declare_task("pay", None, Some("* * * * * *"), false));
    fixture.time_ms += 1_500;
    fixture.deploy(renamed, &[]).unwrap();
}

#[test]
fn a_table_that_is_added_again_stays_in_its_block_of_serial_keys() {
    let mut fixture = create_fixture(declare_offers("offers", None, &["bike"]));
    let skip_block = |fixture: &mut Fixture| {
        fixture.drain();
        fixture.state.advance_serial_keys(1);
        fixture.overlay = curlew_state::Overlay::new(fixture.state.publish());
    };
    skip_block(&mut fixture);
    assert_eq!(draw_serial_key(&mut fixture, "offers"), (1u64 << 32) + 1);
    for (is_recovered, expected_key) in
        [(false, (1u64 << 32) + 2), (true, (2 << 32) + 3), (false, (2 << 32) + 4)]
    {
        fixture.deploy(json!({}), &["offers"]).unwrap();
        if is_recovered {
            skip_block(&mut fixture);
        }
        fixture.roll_back().unwrap();
        assert_eq!(draw_serial_key(&mut fixture, "offers"), expected_key);
    }
}

#[test]
fn a_required_argument_drops_a_waiting_occurrence_only_with_permission() {
    let mut manifest = declare_task("pay", None, None, true);
    manifest["tasks"][0]["args"] = json!({ "object": [{ "name": "day", "type": "int" }] });
    let (mut fixture, _) = create_overdue_action();
    let error = fixture.deploy(manifest.clone(), &[]).unwrap_err();
    assert!(error.message.contains("--allow-drop pay"), "{error}");
    fixture.deploy(manifest, &["pay"]).unwrap();
    call_builtin(&mut fixture, "$resume", "pay");
    assert_eq!(fixture.drain().get_task_backlog().next_run_at_ms, None);
}
