//! The issue times that a revocation covers.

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
