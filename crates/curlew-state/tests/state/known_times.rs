//! Open bugs in which a stored time outlasts the rule that computed it. Each test asserts the right behaviour.

use curlew_state::{CallOrigin, Overlay, ScheduleOptions, StateConfig};
use curlew_types::{Payload, SystemCode};
use serde_json::json;

use crate::fixture::*;
use crate::tasks::{KEYED, schedule_task};

const HOUR_MS: u64 = 3_600_000;

#[test]
#[should_panic(expected = "known issue: a window outlasts a deploy that shortens it")]
fn a_deploy_that_shortens_a_rate_limits_window_ends_the_longer_one() {
    let mut fixture = Fixture::new();
    let codes = [24 * HOUR_MS, 1_000].map(|window_ms| {
        let mut manifest = create_manifest();
        manifest["procedures"] = json!([{ "name": "save", "kind": "mutation", "args": { "object": [] }, "access": { "roles": ["user"] } }]);
        manifest["integrations"] = json!([["save", { "rateLimit": { "count": 1, "windowMs": window_ms } }]]);
        fixture.deploy(manifest, &[]).unwrap();
        fixture.time_ms += 2_000;
        let limit = fixture.drain().catalog().get_rate_limit("save").unwrap();
        let call = CallOrigin { procedure: "save".into(), ..fixture.create_next_call() };
        let mut transaction = fixture.overlay.begin(fixture.time_ms);
        let result = transaction.check_rate_limit("save", "ann", limit);
        transaction.commit_call(call, result.clone().map(|()| Payload::NULL));
        result.err().and_then(|error| error.system_code())
    });
    assert!(matches!(codes, [None, None | Some(SystemCode::RateLimited)]), "{codes:?}");
    assert_eq!(codes[1], None, "known issue: a window outlasts a deploy that shortens it");
}

/// Replacing the zone's name in the stored batches has the effect of new data that changes its offset by an hour.
#[test]
#[should_panic(expected = "known issue: new time zone data repeats an occurrence")]
fn a_cron_task_runs_twice_on_the_day_on_which_its_zones_offset_is_updated() {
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
    assert_eq!(
        hours.len(),
        1,
        "known issue: new time zone data repeats an occurrence, in the hours {hours:?}"
    );
}
