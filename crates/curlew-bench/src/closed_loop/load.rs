//! The closed loop of calls: each connection keeps a fixed number of them unanswered.

use std::collections::VecDeque;
use std::ops::Range;

use curlew_client::Reply;
use curlew_types::ErrorOutcome;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::{Answer, Application, ClosedLoop};
use crate::caller::Caller;
use crate::cluster::ClusterAccess;
use crate::dataset::compute_zipf_weights;
use crate::worker::Partition;
use crate::worker::calls::is_caused_by_fault;
use crate::{BenchError, Clock};

/// What some connections were told.
pub struct Records<App: Application> {
    pub answers: Vec<Answer<App::Call, App::Result>>,
    /// When each call was sent that the system refused.
    pub refusals_us: Vec<u64>,
}

impl<App: Application> Default for Records<App> {
    fn default() -> Self {
        Self { answers: Vec::new(), refusals_us: Vec::new() }
    }
}

impl<App: Application> Records<App> {
    pub fn merge(mut self, mut other: Self) -> Self {
        self.answers.append(&mut other.answers);
        self.refusals_us.append(&mut other.refusals_us);
        self
    }

    /// Fails on an unknown outcome, after which no result could be checked.
    fn record_reply(
        &mut self,
        call: App::Call,
        times_us: Range<u64>,
        reply: Reply,
    ) -> Result<(), BenchError> {
        let (seq, result) = match (reply.seq(), reply.result) {
            (Some(seq), Ok(payload)) if let Ok(value) = payload.to_value() => (seq, Some(value)),
            (Some(seq), Err(error)) if Some(&*error.code) == App::REJECTION_CODE => (seq, None),
            (_, Err(error)) if is_caused_by_fault(&error) && error.outcome != ErrorOutcome::Unknown => {
                self.refusals_us.push(times_us.start);
                return Ok(());
            }
            (_, result) => return Err(BenchError::Worker(format!("{call:?} was answered with {result:?}"))),
        };
        self.answers.push(Answer { call, sent_us: times_us.start, received_us: times_us.end, seq, result });
        Ok(())
    }
}

/// Draws uniform rows until `zipf_start_us`, and skewed ones until `end_us`.
pub struct Load<'a> {
    options: &'a ClosedLoop,
    clock: Clock,
    zipf_start_us: u64,
    end_us: u64,
    ranks: WeightedIndex<f64>,
    /// Shuffled, so that the busy rows are not neighbours in a table.
    ids_by_rank: Vec<u32>,
}

impl<'a> Load<'a> {
    pub fn new(options: &'a ClosedLoop, clock: Clock, zipf_us: Range<u64>) -> Self {
        let weights = compute_zipf_weights(options.row_count, options.zipf_exponent);
        let ranks = WeightedIndex::new(weights).expect("the first weight is positive");
        let mut ids_by_rank: Vec<u32> = (0..options.row_count).collect();
        ids_by_rank.shuffle(&mut SmallRng::seed_from_u64(options.seed));
        Self { options, clock, zipf_start_us: zipf_us.start, end_us: zipf_us.end, ranks, ids_by_rank }
    }

    fn draw_row(&self, rng: &mut SmallRng, now_us: u64) -> u32 {
        match now_us < self.zipf_start_us {
            true => rng.random_range(0..self.options.row_count),
            false => self.ids_by_rank[rng.sample(&self.ranks)],
        }
    }

    /// Runs `partition`'s connections on the calling thread, until all their calls are answered.
    pub fn run_connections<App: Application>(
        &self,
        access: &ClusterAccess,
        partition: Partition,
    ) -> Result<Records<App>, BenchError> {
        let indexes = partition.list_members(0..self.options.connection_count);
        let connections = indexes.map(|index| self.run_connection(access, index));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let records = runtime.block_on(futures_util::future::try_join_all(connections))?;
        Ok(records.into_iter().fold(Records::default(), Records::merge))
    }

    async fn run_connection<App: Application>(
        &self,
        access: &ClusterAccess,
        index: u32,
    ) -> Result<Records<App>, BenchError> {
        let client =
            Caller::connect(access, Some(index as usize), &format!("{}{index}", App::ROLE), App::ROLE);
        let mut rng = SmallRng::seed_from_u64(self.options.seed ^ u64::from(index + 1) << 32);
        let (mut records, mut unanswered) = (Records::default(), VecDeque::new());
        loop {
            let now_us = self.clock.read_us();
            while now_us < self.end_us && unanswered.len() < self.options.in_flight_count as usize {
                let call = App::draw_call(&mut rng, |rng| self.draw_row(rng, now_us));
                let (name, arguments) = App::encode_call(&call);
                unanswered.push_back((call, now_us, client.mutate(name, arguments)));
            }
            let Some((call, sent_us, reply)) = unanswered.pop_front() else { return Ok(records) };
            let reply = reply.await;
            records.record_reply(call, sent_us..self.clock.read_us(), reply)?;
        }
    }
}
