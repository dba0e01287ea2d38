//! Stored times that outlast the rule that computed them.

use curlew_state::{CallOrigin, Overlay, ScheduleOptions, StateConfig};
use curlew_types::{Payload, SystemCode};
use serde_json::json;

use crate::fixture::*;
use crate::tasks::{KEYED, schedule_task};

const HOUR_MS: u64 = 3_600_000;

#[test]
fn a_deploy_that_shortens_a_rate_limits_window_ends_the_longer_one() {
    let mut fixture = Fixture::new();
    let codes = [(24 * HOUR_MS, 0), (1_000, 2_000), (1_000, 500), (1_000, 600)].map(|(window_ms, delay_ms)| {
        let mut manifest = create_manifest();
        manifest["procedures"] = json!([{ "name": "save", "kind": "mutation", "args": { "object": [] }, "access": { "roles": ["user"] } }]);
        manifest["integrations"] = json!([["save", { "rateLimit": { "count": 1, "windowMs": window_ms } }]]);
        fixture.deploy(manifest, &[]).unwrap();
        fixture.time_ms += delay_ms;
        let limit = fixture.drain().catalog().get_rate_limit("save").unwrap();
        let call = CallOrigin { procedure: "save".into(), ..fixture.create_next_call() };
        let mut transaction = fixture.overlay.begin(fixture.time_ms);
        let result = transaction.check_rate_limit("save", "ann", limit);
        transaction.commit_call(call, result.clone().map(|()| Payload::NULL));
        result.err().and_then(|error| error.system_code())
    });
    assert_eq!(codes, [None, None, Some(SystemCode::RateLimited), None]);
}

/// Replacing the zone's name in the stored batches has the effect of new data that changes its offset by an hour.
#[test]
fn a_cron_task_repeats_no_occurrence_on_the_day_on_which_its_zones_offset_is_updated() {
    const OLD_ZONE: &str = "Etc/GMT-2";
    const NEW_ZONE: &str = "Etc/GMT-1";
    let (mut fixture, midnight_ms) = (Fixture::new(), START_MS.next_multiple_of(24 * HOUR_MS));
    let run_tasks = |fixture: &mut Fixture, hours: std::ops::Range<u64>| {
        let run_task = |hour: &u64| {
            fixture.time_ms = midnight_ms + hour * HOUR_MS;
            let Some(task) = fixture.overlay.get_due_task(fixture.time_ms) else { return false };
            fixture.overlay.begin_task(fixture.time_ms, &task).commit_task(Ok(Payload::NULL));
            true
        };
        Vec::from_iter(hours.filter(run_task))
    };
    let options = ScheduleOptions { cron: Some("0 9,10 * * *"), time_zone: Some(OLD_ZONE), ..KEYED };
    fixture.execute(|transaction| schedule_task(transaction, options).unwrap());
    assert_eq!(run_tasks(&mut fixture, 0..8), [7]);

    fixture.apply_all();
    fixture.state = create_state(StateConfig::default());
    for batch in &mut fixture.batches {
        while let Some(index) = batch.windows(OLD_ZONE.len()).position(|bytes| bytes == OLD_ZONE.as_bytes()) {
            batch[index..][..NEW_ZONE.len()].copy_from_slice(NEW_ZONE.as_bytes());
        }
        fixture.state.apply_batch(batch).unwrap();
    }
    fixture.overlay = Overlay::new(fixture.state.publish());
    let hours = run_tasks(&mut fixture, 8..24);
    assert_eq!(run_tasks(&mut fixture, 24..48), [32, 33]);
    assert_eq!(hours.len(), 1, "new time zone data repeats an occurrence, in the hours {hours:?}");
}

#[test]
fn a_cron_task_has_its_offset_only_from_the_second_cluster_version_on() {
    for (mut fixture, expected_offset_s) in
        [(Fixture::new(), Some(7_200)), (Fixture::at_first_cluster_version(StateConfig::default()), None)]
    {
        let options = ScheduleOptions { cron: Some("0 9,10 * * *"), time_zone: Some("Etc/GMT-2"), ..KEYED };
        fixture.execute(|transaction| schedule_task(transaction, options).unwrap());
        assert_eq!(fixture.get_committed_task().unwrap().due_offset_s, expected_offset_s);
        fixture.time_ms += 24 * HOUR_MS;
        let task = fixture.overlay.get_due_task(fixture.time_ms).unwrap();
        fixture.overlay.begin_task(fixture.time_ms, &task).commit_task(Ok(Payload::NULL));
        assert_eq!(fixture.get_committed_task().unwrap().due_offset_s, expected_offset_s);
    }
}

#[test]
fn a_deploy_moves_a_task_of_batch_format_5_off_a_date_that_only_its_old_day_rule_matched() {
    // Both have the same length, and the first is daily as the second was.
    const EXPRESSIONS: [&str; 2] = ["0 0 */1 * 0-6", "0 0 */1 * MON"];
    let declare_task = |fixture: &mut Fixture, expression| {
        let mut manifest = create_manifest();
        manifest["tasks"][0]["args"] = json!({ "object": [] });
        manifest["tasks"][0]["cron"] = json!({ "expression": expression, "timeZone": "UTC" });
        fixture.deploy(manifest, &[]).unwrap();
        fixture.overlay.get_next_task_time_ms().unwrap()
    };
    let mut fixture = Fixture::new();
    let legacy_due_ms = declare_task(&mut fixture, EXPRESSIONS[0]);
    fixture.apply_all();
    fixture.state = create_state(StateConfig::default());
    for batch in &mut fixture.batches {
        batch[0] = 5;
        if let Some(index) =
            batch.windows(EXPRESSIONS[0].len()).rposition(|bytes| bytes == EXPRESSIONS[0].as_bytes())
        {
            batch[index..][..EXPRESSIONS[1].len()].copy_from_slice(EXPRESSIONS[1].as_bytes());
            // The variant of `Recurrence` precedes the expression's length.
            assert_eq!(std::mem::replace(&mut batch[index - 2], 2), 3);
        }
        fixture.state.apply_batch(batch).unwrap();
    }
    fixture.overlay = Overlay::new(fixture.state.publish());
    let monday_ms = declare_task(&mut Fixture::new(), EXPRESSIONS[1]);
    assert_ne!(legacy_due_ms, monday_ms);
    assert_eq!(declare_task(&mut fixture, EXPRESSIONS[1]), monday_ms);
}
