//! The issue times that a revocation covers.

use curlew_state::StateConfig;
use curlew_types::{Auth, Payload};
use serde_json::json;

use crate::fixture::*;

fn create_auth(subject: &str, issue_time_ms: u64) -> Auth {
    let claims = Payload::from_value(&json!({ "iat_ms": issue_time_ms })).unwrap();
    Auth { subject: Some(subject.into()), claims, ..Auth::ANONYMOUS }
}

#[test]
fn a_caller_revokes_its_own_token_up_to_a_minute_ahead_and_no_later_revocation_undoes_that() {
    for (caller_subject, lead_ms, covered_lead_ms) in
        [("ann", 50_000, 50_000), ("ann", 3_600_000, 60_000), ("root", 50_000, 0)]
    {
        let mut fixture = Fixture::new();
        let mut time_ms = 0;
        fixture.execute(|transaction| {
            time_ms = transaction.time_ms();
            transaction.revoke_subject("ann", &create_auth(caller_subject, time_ms + lead_ms)).unwrap();
        });
        if covered_lead_ms > 0 {
            fixture.execute(|transaction| transaction.revoke_subject("ann", &Auth::ANONYMOUS).unwrap());
        }
        let version = fixture.drain();
        let is_revoked = |lead_ms| version.check_revocation(&create_auth("ann", time_ms + lead_ms)).is_err();
        assert_eq!([covered_lead_ms, covered_lead_ms + 1].map(is_revoked), [true, false], "{lead_ms}");
    }
}

#[test]
fn later_revocations_hide_no_revocation_that_precedes_a_record() {
    for (mut fixture, exact_count) in
        [(Fixture::new(), 4), (Fixture::at_first_cluster_version(StateConfig::default()), 0)]
    {
        let revoke_subject = |fixture: &mut Fixture| {
            fixture.time_ms += 1_000;
            fixture.execute(|transaction| transaction.revoke_subject("ann", &Auth::ANONYMOUS).unwrap());
            fixture.drain()
        };
        let first = revoke_subject(&mut fixture);
        let (revoked, later) = (create_auth("ann", first.time_ms()), create_auth("ann", first.time_ms() + 1));
        assert!(first.check_revocation_before(&revoked, first.seq()).is_ok());
        let mut sizes = Vec::new();
        for later_count in 1..10 {
            let version = load_copy(&revoke_subject(&mut fixture)).publish();
            let is_refused = |auth| version.check_revocation_before(auth, first.seq().next()).is_err();
            assert_eq!(
                [&revoked, &later].map(is_refused),
                [true, later_count > exact_count],
                "{later_count}"
            );
            sizes.push(version.count_revocation_bytes());
        }
        assert_eq!(sizes[4], sizes[8]);
    }
}
