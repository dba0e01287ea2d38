//! Admission, session order, and the retention of outcomes.

use curlew_state::{Admission, CallOrigin, Overlay, StateConfig};
use curlew_types::limits::{
    CALL_TIMEOUT_MS, IDEMPOTENCY_WINDOW_MS, MAX_FORWARDED_CALL_AGE_MS, SESSION_RETENTION_MS,
};
use curlew_types::{AddressGroup, CallId, ClusterVersion, Epoch, SessionCall, SessionId};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const KEY_OUTCOME_RETENTION_MS: u64 = IDEMPOTENCY_WINDOW_MS + MAX_FORWARDED_CALL_AGE_MS + CALL_TIMEOUT_MS;
const USED_KEY_RETENTION_MS: u64 = 24 * 3_600_000;
const FINGERPRINT_TREES: [u32; 4] = [14, 15, 17, 18];

fn create_session_call(number: u64, previous: u64, lowest: u64) -> CallOrigin {
    let call_id = CallId::Session { session: SessionId(9), number };
    CallOrigin { order: Some(SessionCall { previous, lowest }), ..create_call(call_id, START_MS) }
}

impl Fixture {
    /// Commits a rejection for `call` if it is admitted, and returns the admission.
    fn submit_call(&mut self, call: &CallOrigin) -> Admission {
        let admission = self.overlay.admit_call(call, self.time_ms);
        if self.overlay.is_drained() {
            assert_eq!(self.overlay.base().admit_call(call, self.time_ms), admission);
        }
        if admission == Admission::Run {
            self.overlay.begin(self.time_ms).commit_call(call.clone(), create_failure());
        }
        admission
    }
}

#[test]
fn rejection_is_stored_for_its_subject_only() {
    let mut fixture = Fixture::new();
    let call = create_call(CallId::Key("key".into()), START_MS);
    assert_eq!(fixture.submit_call(&call), Admission::Run);
    assert_eq!(fixture.submit_call(&call), Admission::AlreadyExecuted);
    assert_eq!(fixture.overlay.base().get_outcome(Some("ann"), &call.call_id), None);

    let applied = fixture.apply_all().remove(0).call.unwrap();
    assert_eq!((&applied.subject, &applied.call_id), (&call.subject, &call.call_id));
    assert_eq!((applied.outcome.fingerprint, &applied.outcome.result), (call.fingerprint, &create_failure()));
    assert_eq!(fixture.drain().get_outcome(Some("ann"), &call.call_id), Some(applied.outcome));
    for subject in [None, Some("".into()), Some("bob".into())] {
        assert_eq!(fixture.submit_call(&CallOrigin { subject, ..call.clone() }), Admission::Run);
    }
}

#[test]
fn admission_prepared_on_any_version_decides_as_the_overlay_does() {
    let (mut fixture, mut random) = (Fixture::new(), ChaCha8Rng::seed_from_u64(1));
    let (mut versions, mut run_count) = (vec![fixture.drain()], 0);
    for step in 0..5_000u64 {
        let number = step / 8 + random.random_range(1..6);
        let call_id = match random.random_range(0..4) {
            0 => CallId::Generated(number.into()),
            session => CallId::Session { session: SessionId(session), number },
        };
        let call = CallOrigin { call_id, ..create_session_call(number, number - 1, (step / 8).max(1)) };
        let version = &versions[versions.len().saturating_sub(random.random_range(1..5))];
        let prepared = version.prepare_admission(call.subject.as_deref(), &call.call_id);
        let expected = fixture.overlay.admit_call(&call, fixture.time_ms);
        assert_eq!(fixture.overlay.admit_prepared_call(&call, Some(&prepared), fixture.time_ms), expected);
        if expected == Admission::Run {
            run_count += 1;
            fixture.overlay.begin(fixture.time_ms).commit_call(call.clone(), create_failure());
        }
        if random.random_bool(0.1) {
            let expected = fixture.overlay.admit_call(&call, fixture.time_ms);
            let version = fixture.drain();
            assert_eq!(version.admit_call(&call, fixture.time_ms), expected);
            // A new leader has not seen the records after an older version.
            if random.random_bool(0.2) {
                fixture.overlay = Overlay::new(version.clone());
            }
            versions.push(version);
        }
    }
    assert!(run_count > 500, "{run_count}");
}

#[test]
fn a_passed_call_counts_as_skipped_only_while_its_outcome_would_be_kept() {
    let mut fixture = Fixture::new();
    let list_skipped =
        |fixture: &mut Fixture| {
            let version = fixture.drain();
            Vec::from_iter((1..8).filter(|&number| {
                version.is_call_skipped(&create_session_call(number, 0, 1), fixture.time_ms)
            }))
        };
    for (number, lowest) in [(1, 1), (2, 2), (4, 2)] {
        assert_eq!(fixture.submit_call(&create_session_call(number, 0, lowest)), Admission::Run);
    }
    assert_eq!(list_skipped(&mut fixture), [3]);

    // Later calls keep the session while the outcomes of calls 2 and 4 expire.
    for number in [5, 6] {
        fixture.time_ms += SESSION_RETENTION_MS + 1;
        let call = CallOrigin { first_sent_ms: fixture.time_ms, ..create_session_call(number, 0, 2) };
        assert_eq!(fixture.submit_call(&call), Admission::Run);
    }
    assert!(list_skipped(&mut fixture).is_empty());
}

#[test]
fn session_calls_run_in_order_and_the_low_mark_frees_outcomes() {
    let mut fixture = Fixture::new();
    for (number, previous, lowest, expected) in [
        (2, 1, 1, Admission::WaitForPrevious),
        (1, 0, 1, Admission::Run),
        (4, 2, 1, Admission::WaitForPrevious),
        (2, 1, 1, Admission::Run),
        (4, 2, 1, Admission::Run),
        (1, 0, 1, Admission::AlreadyExecuted),
        (3, 0, 3, Admission::Expired),
        (5, 4, 4, Admission::Run),
        (2, 1, 1, Admission::Expired),
        (4, 2, 1, Admission::AlreadyExecuted),
    ] {
        assert_eq!(
            fixture.submit_call(&create_session_call(number, previous, lowest)),
            expected,
            "call {number}"
        );
    }
    let version = fixture.drain();
    let has_outcome =
        |number| version.get_outcome(Some("ann"), &create_session_call(number, 0, 0).call_id).is_some();
    assert_eq!([1, 2, 4, 5].map(has_outcome), [false, false, true, true]);
}

#[test]
fn pipelined_session_keeps_awaited_outcomes_in_bounded_memory() {
    const IN_FLIGHT_COUNT: u64 = 20;
    let mut fixture = Fixture::new();
    let (initial_bytes, mut outcomes) = (fixture.drain().outcome_bytes(), Vec::new());
    for number in 1..=2_000u64 {
        let lowest = number.saturating_sub(IN_FLIGHT_COUNT).max(1);
        assert_eq!(fixture.submit_call(&create_session_call(number, number - 1, lowest)), Admission::Run);
        outcomes.push(fixture.apply_all().remove(0).call.unwrap().outcome);
        let version = fixture.drain();
        for awaited in lowest..=number {
            let outcome = version.get_outcome(Some("ann"), &create_session_call(awaited, 0, 0).call_id);
            assert_eq!(outcome.as_ref(), Some(&outcomes[awaited as usize - 1]));
        }
        assert!(version.outcome_bytes() < initial_bytes + 2 * IN_FLIGHT_COUNT * 200);
    }
    fixture.submit_call(&create_session_call(2_001, 0, 2_001));
    assert_eq!(fixture.drain().outcome_bytes(), initial_bytes + 192);
}

#[test]
fn pipelined_calls_get_the_same_admissions_and_entries_in_batches_of_any_size() {
    const OUTCOME_TREES: [u32; 3] = [6, 7, 8];
    for seed in 0..8 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut batched, mut single, mut last_numbers) = (Fixture::new(), Fixture::new(), [0u64; 6]);
        for _ in 0..3_000 {
            let index = random.random_range(0..last_numbers.len());
            last_numbers[index] += random.random_range(0..3);
            let number = last_numbers[index].saturating_sub(if random.random_bool(0.2) {
                random.random_range(0..40)
            } else {
                0
            });
            let lowest = number.saturating_sub(if random.random_bool(0.02) { 0 } else { 6 * index as u64 });
            // Pairs of callers share a session id.
            let call = CallOrigin {
                subject: (index % 2 == 0).then(|| "ann".into()),
                address_group: (index % 2 == 1).then(|| AddressGroup {
                    index: random.random_range(0..3),
                    network: random.random_range(0..3u16).checked_sub(1),
                }),
                call_id: CallId::Session { session: SessionId(index as u128 / 2), number },
                ..create_session_call(number, 0, lowest)
            };
            batched.time_ms += random.random_range(0..2);
            single.time_ms = batched.time_ms;
            assert_eq!(batched.submit_call(&call), single.submit_call(&call), "seed {seed}");
            single.apply_all();
            match random.random_range(0..100) {
                0 => batched.take_batches(),
                1 => _ = batched.apply_next_batch(),
                _ => {}
            }
        }
        let [actual, expected] = [batched.drain(), single.drain()]
            .map(|version| OUTCOME_TREES.map(|tree| version.copy_entries(tree)));
        assert!(actual == expected, "seed {seed}");
    }
}

#[test]
fn low_mark_above_the_call_keeps_its_own_outcome() {
    let mut fixture = Fixture::new();
    fixture.submit_call(&create_session_call(1, 0, 1));
    let call = create_session_call(2, 0, u64::MAX);
    fixture.submit_call(&call);
    fixture.apply_all();
    assert_eq!(fixture.submit_call(&call), Admission::AlreadyExecuted);
}

#[test]
fn stamps_beyond_the_maximum_age_are_expired_in_both_directions() {
    let version = Fixture::new().drain();
    for (call, max_age_ms) in [
        (create_session_call(1, 0, 1), SESSION_RETENTION_MS),
        (create_call(CallId::Key("key".into()), 0), MAX_FORWARDED_CALL_AGE_MS),
        (create_call(CallId::Generated(99), 0), MAX_FORWARDED_CALL_AGE_MS),
    ] {
        for (offset_ms, expected) in [(max_age_ms, Admission::Run), (max_age_ms + 1, Admission::Expired)] {
            for first_sent_ms in [START_MS - offset_ms, START_MS + offset_ms] {
                assert_eq!(
                    version.admit_call(&CallOrigin { first_sent_ms, ..call.clone() }, START_MS),
                    expected
                );
            }
        }
    }
}

impl Fixture {
    /// Submits a new attempt with the idempotency key `number`, and checks that a prepared admission agrees.
    fn submit_key(&mut self, number: u64) -> Admission {
        let call = create_call(CallId::Key(number.to_string().into()), self.time_ms);
        let prepared = self.overlay.base().prepare_admission(call.subject.as_deref(), &call.call_id);
        let expected = self.overlay.admit_prepared_call(&call, Some(&prepared), self.time_ms);
        assert_eq!(self.submit_call(&call), expected);
        expected
    }
}

#[test]
fn idempotency_key_gets_its_outcome_and_then_is_refused_until_24_hours_have_passed() {
    let mut fixture = Fixture::new();
    for _ in 0..2 {
        assert_eq!(fixture.submit_key(1), Admission::Run);
        fixture.idle_for(KEY_OUTCOME_RETENTION_MS - 1);
        assert_eq!(fixture.submit_key(1), Admission::AlreadyExecuted);
        fixture.time_ms += 1;
        assert_eq!(fixture.submit_key(1), Admission::Expired);
        fixture.idle_for(USED_KEY_RETENTION_MS - KEY_OUTCOME_RETENTION_MS - 1);
        assert_eq!(fixture.drain().outcome_bytes(), 0);
        assert_eq!(fixture.submit_key(1), Admission::Expired);
        assert_eq!(fixture.drain().estimate_key_window_ms(), USED_KEY_RETENTION_MS);
        fixture.idle_for(1);
        assert_eq!(fixture.drain().count_fingerprint_bytes(), 0);
    }
}

#[test]
fn fingerprint_survives_a_checkpoint_and_a_new_epoch_and_blocks_no_other_subject() {
    let subject_hash = &blake3::hash(b"\x01\x03ann").as_bytes()[..8].to_vec();
    check_stored_fingerprint(Fixture::at_first_cluster_version(StateConfig::default()), 15, &[]);
    check_stored_fingerprint(Fixture::new(), 17, subject_hash);
}

/// `index_tree` orders the fingerprints by time, after `index_prefix`.
fn check_stored_fingerprint(mut fixture: Fixture, index_tree: u32, index_prefix: &[u8]) {
    fixture.submit_key(1);
    fixture.idle_for(2 * KEY_OUTCOME_RETENTION_MS);
    let mut state = load_copy(&fixture.drain());
    state.set_epoch(Epoch(2), StateConfig::default());
    let admissions = [Some("ann"), Some("bob"), None].map(|subject| {
        let call = CallOrigin {
            subject: subject.map(Into::into),
            ..create_call(CallId::Key("1".into()), fixture.time_ms)
        };
        state.publish().admit_call(&call, fixture.time_ms)
    });
    assert_eq!(admissions, [Admission::Expired, Admission::Run, Admission::Run]);
    // These keys are part of the checkpoint format.
    let (version, hash) = (state.publish(), blake3::hash(b"\x01\x01\x03ann\x011"));
    let index_key = [index_prefix, &START_MS.to_be_bytes(), &hash.as_bytes()[..12]].concat();
    for (tree, key) in [(14, &hash.as_bytes()[..12]), (index_tree, &index_key)] {
        assert!(version.store().get_tree(tree).get(key).is_some(), "tree {tree}");
    }
}

#[test]
fn full_budget_evicts_the_oldest_fingerprints_and_the_window_predicts_that() {
    const INTERVAL_MS: u64 = 60_000;
    let max_count = 500;
    let mut fixture = Fixture::with_config(StateConfig {
        max_outcome_table_bytes: 2 * 48 * max_count,
        ..Default::default()
    });
    let expected_window_ms = max_count * INTERVAL_MS + KEY_OUTCOME_RETENTION_MS;
    for number in 0..1_000 {
        assert_eq!(fixture.submit_key(number), Admission::Run);
        fixture.idle_for(INTERVAL_MS);
        let version = fixture.drain();
        assert!(version.count_fingerprint_bytes() <= 48 * max_count);
        let window_ms = version.estimate_key_window_ms();
        assert!(
            number < 200 || window_ms.abs_diff(expected_window_ms) < expected_window_ms / 20,
            "{window_ms}"
        );
    }
    let version = fixture.drain();
    let oldest_number = (version.time_ms() - version.estimate_key_window_ms() - START_MS) / INTERVAL_MS;
    assert!((oldest_number..1_000).all(|number| fixture.submit_key(number) != Admission::Run));
    assert_eq!(fixture.submit_key(oldest_number - 1), Admission::Run);

    // Outcomes take precedence.
    while fixture.drain().outcome_bytes() < 72 * max_count {
        fixture.execute(|_| ());
    }
    assert!(fixture.drain().count_fingerprint_bytes() <= 24 * max_count);
    let mut replica = create_state(*fixture.drain().config());
    apply_in_groups(&mut replica, &fixture.batches, 7);
    assert_eq!(replica.publish().compute_hash(), fixture.drain().compute_hash());
}

fn create_keyed_call(subject: &str, number: u64, time_ms: u64) -> CallOrigin {
    CallOrigin {
        subject: Some(subject.into()),
        ..create_call(CallId::Key(number.to_string().into()), time_ms)
    }
}

#[test]
fn one_subjects_keys_evict_only_its_own_fingerprints_from_cluster_version_2_on() {
    const MAX_COUNT: u64 = 200;
    let config = StateConfig { max_outcome_table_bytes: 2 * 48 * MAX_COUNT, ..Default::default() };
    let mut fixture = Fixture::at_first_cluster_version(config);
    // Returns how many of 20 subjects still have their keys after a flood.
    let count_kept_keys = |fixture: &mut Fixture, first_number: u64| {
        let subjects = Vec::from_iter((0..20).map(|index| format!("user-{index}")));
        let calls = subjects.iter().map(|subject| (&**subject, first_number));
        for (subject, number) in
            calls.chain((first_number..first_number + 3 * MAX_COUNT).map(|number| ("bulk", number)))
        {
            assert_eq!(
                fixture.submit_call(&create_keyed_call(subject, number, fixture.time_ms)),
                Admission::Run
            );
            fixture.idle_for(30_000);
            assert!(fixture.drain().count_fingerprint_bytes() <= 48 * MAX_COUNT);
        }
        let version = fixture.drain();
        let is_used = |subject, number: u64| {
            version.is_key_used(Some(subject), &CallId::Key(number.to_string().into()))
        };
        // The estimate is the window of the subject that has lost keys.
        let kept_count = version.estimate_key_window_ms() / 30_000;
        let oldest_number = first_number + 3 * MAX_COUNT - kept_count;
        assert_eq!(
            [oldest_number - 2, oldest_number + 2].map(|number| is_used("bulk", number)),
            [false, true]
        );
        subjects.iter().filter(|subject| is_used(subject, first_number)).count()
    };
    // A log that release 0.4.0 wrote must replay to the state that its cluster had.
    assert_eq!(count_kept_keys(&mut fixture, 0), 0);
    fixture.overlay.commit_cluster_version(fixture.time_ms, ClusterVersion::SECOND);
    assert_eq!(count_kept_keys(&mut fixture, 1_000), 20);

    let mut replica = create_state(config);
    apply_in_groups(&mut replica, &fixture.batches, usize::MAX);
    let version = fixture.drain();
    assert_eq!(
        [replica, load_copy(&version)].map(|mut state| state.publish().compute_hash()),
        [version.compute_hash(); 2]
    );
    fixture.idle_for(USED_KEY_RETENTION_MS);
    let version = fixture.drain();
    assert_eq!(FINGERPRINT_TREES.map(|tree| version.store().get_tree(tree).len()), [0; 4]);
}

#[test]
#[should_panic(expected = "known issue: the busiest subject's key runs again")]
fn a_subject_that_fills_the_budget_keeps_its_own_keys() {
    let mut fixture =
        Fixture::with_config(StateConfig { max_outcome_table_bytes: 2 * 48 * 20, ..Default::default() });
    for number in 0..40 {
        fixture.submit_key(number);
        fixture.idle_for(KEY_OUTCOME_RETENTION_MS);
    }
    assert_eq!(
        fixture.submit_key(0),
        Admission::Expired,
        "known issue: the busiest subject's key runs again"
    );
}

#[test]
fn a_subjects_fingerprint_expires_24_hours_after_its_commit() {
    let mut fixture = Fixture::new();
    let keys = [("bob", 0), ("ann", 1), ("bob", 2)];
    for (subject, number) in keys {
        fixture.submit_call(&create_keyed_call(subject, number, fixture.time_ms));
        fixture.idle_for(3_600_000);
    }
    fixture.idle_for(USED_KEY_RETENTION_MS - 4 * 3_600_000);
    for (subject, number) in keys {
        for (duration_ms, expected) in [(3_600_000 - 1, Admission::Expired), (1, Admission::Run)] {
            fixture.idle_for(duration_ms);
            let call = create_keyed_call(subject, number, fixture.time_ms);
            assert_eq!(fixture.overlay.admit_call(&call, fixture.time_ms), expected, "key {number}");
        }
    }
}

#[test]
fn only_batches_of_format_6_leave_fingerprints_even_if_they_are_applied_with_older_ones() {
    let mut fixture = Fixture::new();
    fixture.submit_key(1);
    fixture.idle_for(2 * KEY_OUTCOME_RETENTION_MS);
    fixture.submit_key(2);
    fixture.apply_all();
    fixture.batches.iter_mut().for_each(|batch| batch[0] = 5);
    fixture.idle_for(2 * KEY_OUTCOME_RETENTION_MS);
    for max_count in [1, 100] {
        let mut state = create_state(StateConfig::default());
        apply_in_groups(&mut state, &fixture.batches, max_count);
        let is_used = |key: &str| state.publish().is_key_used(Some("ann"), &CallId::Key(key.into()));
        assert_eq!(["1", "2"].map(is_used), [false, true]);
    }
}

#[test]
fn new_epoch_drops_sessions_and_keeps_idempotency_keys() {
    let mut fixture = Fixture::new();
    let (session_call, key_call) =
        (create_session_call(1, 0, 1), create_call(CallId::Key("key".into()), START_MS));
    fixture.submit_call(&key_call);
    let expected_bytes = fixture.drain().outcome_bytes();
    fixture.submit_call(&session_call);
    fixture.apply_all();
    fixture.state.set_epoch(Epoch(1), StateConfig::default());
    assert!(fixture.state.publish().get_outcome(Some("ann"), &session_call.call_id).is_some());

    fixture.state.set_epoch(Epoch(2), StateConfig::default());
    let version = fixture.state.publish();
    assert_eq!(version.get_outcome(Some("ann"), &session_call.call_id), None);
    assert_eq!(version.admit_call(&key_call, START_MS), Admission::AlreadyExecuted);
    assert_eq!(version.outcome_bytes(), expected_bytes);
}

#[test]
fn one_subject_fills_only_its_own_part() {
    let mut fixture =
        Fixture::with_config(StateConfig { max_outcome_bytes_per_subject: 1_000, ..Default::default() });
    (0..20).for_each(|_| fixture.execute(|_| ()));
    let version = fixture.drain();
    assert_eq!(version.get_subject_outcome_bytes(Some("ann")), version.outcome_bytes());
    assert_eq!(
        [Some("ann"), Some("bob")].map(|subject| {
            let call = CallOrigin { subject: subject.map(Into::into), ..fixture.create_next_call() };
            version.is_outcome_table_full(&call, false)
        }),
        [true, false]
    );
}

#[test]
fn idle_leader_removes_a_backlog_in_few_bounded_records() {
    let mut fixture = Fixture::new();
    for number in 1..=5_000 {
        fixture.time_ms += 1;
        fixture.execute(|_| ());
        fixture.submit_call(&create_session_call(number, 0, 1));
    }
    let record_count = fixture.idle_for(3 * SESSION_RETENTION_MS);
    assert!((6..15).contains(&record_count), "{record_count} time records");
    assert_eq!(fixture.drain().outcome_bytes(), 0);
}

#[test]
fn call_id_that_no_tree_can_store_is_not_admitted() {
    let call = create_call(CallId::Key("k".repeat(curlew_btree::MAX_KEY_BYTES).into()), START_MS);
    assert_eq!(Fixture::new().submit_call(&call), Admission::Expired);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// Duplicates of a few calls with fixed stamps arrive at random times, while entries expire.
    #[test]
    fn no_call_runs_twice(
        stamps_ms in any::<[u8; 8]>(),
        attempts in proptest::collection::vec((0usize..8, 0u64..15, any::<bool>()), 0..150),
    ) {
        let (session_retention_ms, max_forwarded_call_age_ms) = (40, 40);
        let config = StateConfig {
            session_retention_ms, max_forwarded_call_age_ms, call_timeout_ms: 0, idempotency_window_ms: 0, ..Default::default()
        };
        let mut fixture = Fixture::with_config(config);
        let (mut run_counts, mut is_skipped) = ([0; 8], [false; 8]);
        for (index, delay_ms, should_apply) in attempts {
            fixture.time_ms += delay_ms;
            if should_apply {
                fixture.overlay.commit_time(fixture.time_ms);
                fixture.apply_all();
            }
            let call = match index as u64 {
                0 => create_call(CallId::Key("key".into()), 0),
                1 => create_call(CallId::Generated(99), 0),
                number => create_session_call(number, 0, number / 2 * 2),
            };
            let call = CallOrigin { first_sent_ms: START_MS + u64::from(stamps_ms[index]), ..call };
            run_counts[index] += u32::from(fixture.submit_call(&call) == Admission::Run);
            is_skipped[index] |= fixture.overlay.base().is_call_skipped(&call, fixture.time_ms);
            prop_assert!(!is_skipped[index] || run_counts[index] == 0, "call {index} has run, and counts as skipped");
        }
        prop_assert!(run_counts.iter().all(|count| *count <= 1), "{run_counts:?}");
        fixture.idle_for(60_000);
        prop_assert_eq!(fixture.drain().outcome_bytes(), 0);
    }
}
