//! What a closed loop needs of an application, and the checks that hold for any.

use std::fmt::Debug;
use std::ops::Range;

use curlew_types::{Payload, Seq};
use rand::rngs::SmallRng;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::app::encode_arguments;
use crate::caller::Caller;
use crate::cluster::require_success;
use crate::{BenchError, ViolationKind, Violations};

/// An application whose mutations each concern rows that are drawn from one range of indexes.
pub trait Application: 'static {
    /// What identifies a mutation and its arguments.
    type Call: Copy + Debug + Send;
    /// What a mutation returns.
    type Result: Debug + DeserializeOwned + Send;

    /// Its `app.ts`.
    const SOURCE: &str;
    /// The role of its callers.
    const ROLE: &str;
    /// The one error that its mutations may throw.
    const REJECTION_CODE: Option<&str>;

    async fn seed_rows(admin: &Caller, row_count: u32) -> Result<(), BenchError>;

    fn draw_call(rng: &mut SmallRng, draw_row: impl Fn(&mut SmallRng) -> u32) -> Self::Call;

    /// Returns the procedure's name and its arguments.
    fn encode_call(call: &Self::Call) -> (&'static str, Payload);

    /// Replays `answers`, which are in order of `seq`, and compares each of them and the final state.
    async fn check_answers(
        admin: &Caller,
        row_count: u32,
        answers: &[Answer<Self::Call, Self::Result>],
        violations: &mut Violations,
    ) -> Result<(), BenchError>;
}

/// A call that was committed or rejected.
#[derive(Clone, Copy, Debug)]
pub struct Answer<Call, Result> {
    pub call: Call,
    pub sent_us: u64,
    pub received_us: u64,
    pub seq: Seq,
    /// `None` for [`Application::REJECTION_CODE`].
    pub result: Option<Result>,
}

/// Sorts `answers` by `seq`, and checks that order against real time.
pub fn order_answers(answers: &mut [Answer<impl Debug, impl Debug>], violations: &mut Violations) {
    answers.sort_unstable_by_key(|answer| answer.seq);
    for pair in answers.windows(2).filter(|pair| pair[0].seq == pair[1].seq) {
        violations.add(ViolationKind::ConflictingSeq, format_args!("{pair:?}"));
    }
    let mut last_sent_us = 0;
    for answer in answers {
        if answer.received_us < last_sent_us {
            let description = format_args!("{answer:?} follows a call that was sent at {last_sent_us}");
            violations.add(ViolationKind::WriteOrder, description);
        }
        last_sent_us = last_sent_us.max(answer.sent_us);
    }
}

/// Splits the indexes below `row_count` into ranges of at most `batch_length`.
pub fn list_batches(row_count: u32, batch_length: u32) -> impl Iterator<Item = Range<u32>> {
    (0..row_count).step_by(batch_length as usize).map(move |start| start..row_count.min(start + batch_length))
}

/// Returns the decoded result of the query `name`.
pub async fn read_query<T: DeserializeOwned>(
    admin: &Caller,
    name: &'static str,
    arguments: Value,
) -> Result<T, BenchError> {
    let (payload, _) = require_success(name, admin.query(name, encode_arguments(&arguments)).await)?;
    payload.to_value().map_err(|error| BenchError::Worker(format!("{name}: {error}")))
}
