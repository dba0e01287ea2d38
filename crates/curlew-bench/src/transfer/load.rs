//! The closed loop of transfers: each connection keeps a fixed number of them unanswered.

use std::collections::VecDeque;
use std::ops::Range;

use curlew_client::Reply;
use curlew_types::ErrorOutcome;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::Transfers;
use super::check::{Answer, Order};
use crate::app::encode_arguments;
use crate::caller::Caller;
use crate::cluster::ClusterAccess;
use crate::dataset::compute_zipf_weights;
use crate::worker::Partition;
use crate::worker::calls::is_caused_by_fault;
use crate::{BenchError, Clock};

const MAX_AMOUNT: u32 = 1_000;

/// What some connections were told.
#[derive(Default)]
pub struct Records {
    pub answers: Vec<Answer>,
    /// When each transfer was sent that the system refused.
    pub refusals_us: Vec<u64>,
}

impl Records {
    pub fn merge(mut self, mut other: Self) -> Self {
        self.answers.append(&mut other.answers);
        self.refusals_us.append(&mut other.refusals_us);
        self
    }

    /// Fails on an unknown outcome, after which no balance could be checked.
    fn record_reply(&mut self, order: Order, times_us: Range<u64>, reply: Reply) -> Result<(), BenchError> {
        let (seq, balances) = match (reply.seq(), reply.result) {
            (Some(seq), Ok(payload)) if let Ok(balances) = payload.to_value() => (seq, Some(balances)),
            (Some(seq), Err(error)) if &*error.code == "insufficient_funds" => (seq, None),
            (_, Err(error)) if is_caused_by_fault(&error) && error.outcome != ErrorOutcome::Unknown => {
                self.refusals_us.push(times_us.start);
                return Ok(());
            }
            (_, result) => return Err(BenchError::Worker(format!("{order:?} was answered with {result:?}"))),
        };
        self.answers.push(Answer {
            order,
            sent_us: times_us.start,
            received_us: times_us.end,
            seq,
            balances,
        });
        Ok(())
    }
}

/// Draws uniform accounts until `zipf_start_us`, and skewed ones until `end_us`.
pub struct Load<'a> {
    transfers: &'a Transfers,
    clock: Clock,
    zipf_start_us: u64,
    end_us: u64,
    ranks: WeightedIndex<f64>,
    /// Shuffled, so that the busy accounts are not neighbours in a table.
    ids_by_rank: Vec<u32>,
}

impl<'a> Load<'a> {
    pub fn new(transfers: &'a Transfers, clock: Clock, zipf_us: Range<u64>) -> Self {
        let weights = compute_zipf_weights(transfers.account_count, transfers.zipf_exponent);
        let ranks = WeightedIndex::new(weights).expect("the first weight is positive");
        let mut ids_by_rank: Vec<u32> = (0..transfers.account_count).collect();
        ids_by_rank.shuffle(&mut SmallRng::seed_from_u64(transfers.seed));
        Self { transfers, clock, zipf_start_us: zipf_us.start, end_us: zipf_us.end, ranks, ids_by_rank }
    }

    fn draw_order(&self, rng: &mut SmallRng, now_us: u64) -> Order {
        let mut draw_account = || match now_us < self.zipf_start_us {
            true => rng.random_range(0..self.transfers.account_count),
            false => self.ids_by_rank[rng.sample(&self.ranks)],
        };
        let payer_id = draw_account();
        let payee_id =
            std::iter::repeat_with(draw_account).find(|id| *id != payer_id).expect("draws never end");
        Order { payer_id, payee_id, amount: rng.random_range(1..=MAX_AMOUNT) }
    }

    /// Runs `partition`'s connections on the calling thread, until all their transfers are answered.
    pub fn run_connections(
        &self,
        access: &ClusterAccess,
        partition: Partition,
    ) -> Result<Records, BenchError> {
        let indexes = partition.list_members(0..self.transfers.connection_count);
        let connections = indexes.map(|index| self.run_connection(access, index));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let records = runtime.block_on(futures_util::future::try_join_all(connections))?;
        Ok(records.into_iter().fold(Records::default(), Records::merge))
    }

    async fn run_connection(&self, access: &ClusterAccess, index: u32) -> Result<Records, BenchError> {
        let client = Caller::connect(access, Some(index as usize), &format!("teller{index}"), "teller");
        let mut rng = SmallRng::seed_from_u64(self.transfers.seed ^ u64::from(index + 1) << 32);
        let (mut records, mut unanswered) = (Records::default(), VecDeque::new());
        loop {
            let now_us = self.clock.read_us();
            while now_us < self.end_us && unanswered.len() < self.transfers.in_flight_count as usize {
                let order = self.draw_order(&mut rng, now_us);
                unanswered.push_back((order, now_us, client.mutate("transfer", encode_arguments(&order))));
            }
            let Some((order, sent_us, reply)) = unanswered.pop_front() else { return Ok(records) };
            let reply = reply.await;
            records.record_reply(order, sent_us..self.clock.read_us(), reply)?;
        }
    }
}
