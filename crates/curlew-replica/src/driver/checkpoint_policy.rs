//! Decides when a node's next checkpoint is due. See `journal/checkpoint-schedule.md`.
//!
//! A checkpoint costs the same however little log it covers, and the log costs a restart its replay time and
//! the disk its size. So a node checkpoints as rarely as those two allow, and the nodes take turns.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::NodeName;

/// A checkpoint is due at this replay time, or when the log is this fraction of the last checkpoint's size.
const DUE_REPLAY_TIME: Duration = Duration::from_secs(5);
const CHECKPOINT_BYTES_PER_LOG_BYTE: u64 = 8;
/// A checkpoint that is merely due starts this multiple of the last one's duration after that ended. Five
/// nodes can then take turns, and each spends a seventh of its time on checkpoints.
const REST_FACTOR: u32 = 6;
/// The limits at which a checkpoint waits for nothing. They leave room for the log that is committed while
/// it is written, so that a restart replays for at most 120 s and the log takes at most 4 GiB.
const MAX_REPLAY_TIME: Duration = Duration::from_secs(90);
const MAX_LOG_BYTES: u64 = 2560 << 20;
/// A low `retention_bytes` lowers `MAX_LOG_BYTES` to this multiple of the size at which a checkpoint is due.
const MAX_LOG_FACTOR: u64 = 10;
/// From this fraction of either limit, a node does not rest, and a minority of the nodes may write at once.
const URGENT_FRACTION: f64 = 0.75;
/// How often a node that writes a checkpoint tells its peers.
pub(super) const NOTICE_INTERVAL: Duration = Duration::from_millis(200);
/// The leader's `rank`, which is above that of every follower.
const LEADER_RANK: u32 = 32;
pub(super) const FOLLOWER_RANK_COUNT: u64 = 26;

/// The log that the latest checkpoint does not cover.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct UncoveredLog {
    /// The time that the applier spent on it, which is an upper bound of a restart's.
    pub replay_time: Duration,
    /// Its size before compression.
    pub decompressed_bytes: u64,
}

/// What the decision depends on, apart from the policy's own state.
pub(super) struct PolicyInput {
    pub uncovered: UncoveredLog,
    /// The size of the uncovered log on disk.
    pub stored_bytes: u64,
    pub checkpoint_bytes: u64,
    pub is_leader: bool,
    /// A checkpoint would then delay the node's return, and cover little.
    pub is_catching_up: bool,
    pub voter_count: usize,
}

pub(super) struct CheckpointPolicy {
    retention_bytes: u64,
    /// Below `FOLLOWER_RANK_COUNT`. A lower rank has lower thresholds and takes a free turn sooner.
    follower_rank: u32,
    rest_until: Duration,
    /// When each peer last said that it is writing a checkpoint.
    notice_times: BTreeMap<NodeName, Duration>,
}

impl CheckpointPolicy {
    pub fn new(retention_bytes: u64, follower_rank: u32) -> Self {
        Self { retention_bytes, follower_rank, rest_until: Duration::ZERO, notice_times: BTreeMap::new() }
    }

    pub fn record_peer_notice(&mut self, now: Duration, peer: NodeName) {
        self.notice_times.retain(|_, noticed_at| now < *noticed_at + NOTICE_INTERVAL * 5);
        self.notice_times.insert(peer, now);
    }

    pub fn record_own_checkpoint(&mut self, started_at: Duration, now: Duration) {
        self.rest_until = now + (now - started_at) * REST_FACTOR;
    }

    pub fn is_checkpoint_due(&self, now: Duration, input: &PolicyInput) -> bool {
        let rank = if input.is_leader { LEADER_RANK } else { self.follower_rank };
        let scale = 1.0 - f64::from(LEADER_RANK - rank) / 100.0;
        let due_bytes =
            (input.checkpoint_bytes / CHECKPOINT_BYTES_PER_LOG_BYTE).max(self.retention_bytes).max(1);
        let max_bytes = due_bytes.saturating_mul(MAX_LOG_FACTOR).min(MAX_LOG_BYTES);
        let compute_fraction = |max_time: Duration, size_bytes: u64, max_bytes: u64| {
            input.uncovered.replay_time.div_duration_f64(max_time).max(size_bytes as f64 / max_bytes as f64)
        };
        let limit_fraction = compute_fraction(MAX_REPLAY_TIME, input.stored_bytes, max_bytes);
        let due_fraction = compute_fraction(DUE_REPLAY_TIME, input.uncovered.decompressed_bytes, due_bytes);
        // A turn becomes free at a different time for each rank, so that one waiting node starts first.
        let notice_timeout = NOTICE_INTERVAL * 2 + Duration::from_millis(10) * rank;
        let writer_count =
            self.notice_times.values().filter(|noticed_at| now < **noticed_at + notice_timeout).count();
        if limit_fraction >= 1.0 {
            true
        } else if limit_fraction >= URGENT_FRACTION * scale {
            writer_count < (input.voter_count.saturating_sub(1) / 2).max(1)
        } else {
            due_fraction >= scale && writer_count == 0 && now >= self.rest_until && !input.is_catching_up
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const STEP: Duration = Duration::from_millis(10);
    const STORED_RECORD_BYTES: u64 = 230;

    #[derive(Debug, Default)]
    struct Schedule {
        /// The index of the node that started each checkpoint. Node 0 leads.
        writers: Vec<usize>,
        max_writer_count: usize,
        max_replay_time: Duration,
        max_stored_bytes: u64,
    }

    /// Runs five nodes for an hour, with checkpoints of 7 GB that take 28 s, and records that take 5 µs.
    fn simulate_schedule(records_per_s: u64) -> Schedule {
        let mut policies = [3, 20, 7, 12, 25].map(|rank| CheckpointPolicy::new(256 << 20, rank));
        // For each node: the time that its latest checkpoint covers, and the start of the running one.
        let mut nodes = [(Duration::ZERO, None::<Duration>); 5];
        let mut schedule = Schedule::default();
        for now in (0..360_000).map(|step| STEP * step) {
            for index in 0..nodes.len() {
                let (covered_at, started_at) = nodes[index];
                let record_count = ((now - covered_at).as_secs_f64() * records_per_s as f64) as u64;
                let replay_time = Duration::from_micros(5 * record_count);
                let input = PolicyInput {
                    uncovered: UncoveredLog { replay_time, decompressed_bytes: 560 * record_count },
                    stored_bytes: STORED_RECORD_BYTES * record_count,
                    checkpoint_bytes: 7_000_000_000,
                    is_leader: index == 0,
                    is_catching_up: false,
                    voter_count: 5,
                };
                schedule.max_replay_time = schedule.max_replay_time.max(replay_time);
                schedule.max_stored_bytes = schedule.max_stored_bytes.max(input.stored_bytes);
                match started_at {
                    Some(started_at) if now - started_at >= Duration::from_secs(28) => {
                        policies[index].record_own_checkpoint(started_at, now);
                        nodes[index] = (started_at, None);
                    }
                    None if policies[index].is_checkpoint_due(now, &input) => {
                        schedule.writers.push(index);
                        nodes[index].1 = Some(now);
                    }
                    _ => {}
                }
                if nodes[index].1.is_some_and(|at| (now - at).as_millis() % NOTICE_INTERVAL.as_millis() == 0)
                {
                    for (_, policy) in policies.iter_mut().enumerate().filter(|(peer, _)| *peer != index) {
                        policy.record_peer_notice(now, index.to_string().into());
                    }
                }
            }
            let writer_count = nodes.iter().filter(|(_, started_at)| started_at.is_some()).count();
            schedule.max_writer_count = schedule.max_writer_count.max(writer_count);
        }
        schedule
    }

    #[test]
    fn nodes_take_turns_within_the_replay_and_disk_limits() {
        // The rate, the most concurrent writers, the most checkpoints an hour, and the longest replay in seconds.
        for (records_per_s, writer_count, checkpoint_count, replay_s) in
            [(5_000, 1, 95, 10), (50_000, 2, 125, 60), (100_000, 2, 230, 120), (150_000, 3, 280, 120)]
        {
            let schedule = simulate_schedule(records_per_s);
            let Schedule { max_writer_count, max_replay_time, max_stored_bytes, .. } = schedule;
            let summary = format!(
                "{records_per_s}/s: {} checkpoints, {max_writer_count} at once, {max_replay_time:?}, {max_stored_bytes} B",
                schedule.writers.len()
            );
            eprintln!("{summary}");
            assert!(
                max_writer_count <= writer_count && schedule.writers.len() <= checkpoint_count,
                "{summary}"
            );
            assert!(max_replay_time.as_secs() < replay_s && max_stored_bytes < 4 << 30, "{summary}");
            let earlier_writers =
                BTreeSet::from_iter(schedule.writers.iter().take_while(|index| **index != 0));
            assert_eq!(earlier_writers.len(), 4, "the leader is last at {summary}");
        }
    }
}
