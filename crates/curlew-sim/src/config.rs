//! What a seed decides before its run starts: the cluster, its limits, the load and the enabled faults.

use std::time::Duration;

use curlew_consensus::Timeouts;
use curlew_gateway::DEFAULT_LINK_WINDOW_BYTES;
use curlew_replica::SpeculationConfig;
use curlew_state::StateConfig;
use curlew_storage::{CheckpointConfig, WalConfig};
use rand::Rng;

use crate::coverage::Fault;
use crate::random::{Draw, Random};

/// The faults that together put listeners behind the history, and move them between nodes.
const STREAM_FAULTS: &[Fault] = &[
    Fault::SlowListener,
    Fault::ClientDisconnect,
    Fault::ClientPartition,
    Fault::SlowThread,
    Fault::StalledThread,
    Fault::Partition,
];
/// The faults that together leave quorums with the least overlap.
const QUORUM_FAULTS: &[Fault] = &[
    Fault::ClusterPowerLoss,
    Fault::CrashInDiskOperation,
    Fault::CrashInInstall,
    Fault::StalledDisk,
    Fault::Wipe,
    Fault::RollbackToCopy,
    Fault::MovedDirectories,
    Fault::MembershipChange,
    Fault::OneWayPartition,
];

#[derive(Clone, Debug)]
pub(crate) struct Config {
    /// The first members. One more node exists, for membership changes.
    pub member_count: usize,
    pub standalone_gateway_count: usize,
    /// Whether their `--nodes` has every node, and not only the members at their start.
    pub lists_spare: bool,
    pub session_count: usize,
    pub http_client_count: usize,
    pub listener_count: usize,

    pub timeouts: Timeouts,
    pub log_retention_bytes: u64,
    pub checkpoint_bytes_per_s: u64,
    pub wal: WalConfig,
    pub checkpoint: CheckpointConfig,
    pub state: StateConfig,
    /// The size limit that a node proposes if it starts now. Only scenarios lower it.
    pub max_data_bytes: u64,
    pub max_queued_mutations: usize,
    pub speculation: Option<SpeculationConfig>,
    pub heartbeat_interval: Duration,
    pub stall_timeout: Duration,
    /// At 0, the few simulated clients move about once a second.
    pub min_connection_surplus: u64,
    pub room_buffer_bytes: usize,
    /// Whether gateways may treat small rooms as hot, and are often short of CPU.
    pub has_hot_rooms: bool,
    pub history_bytes_per_s: u64,
    pub link_window_bytes: u64,
    /// The chance that a link between hosts has no capacity for an answer.
    pub answer_discard_probability: f64,
    pub max_requests_per_s: u32,
    pub token_lifetime: Duration,
    pub call_timeout: Duration,

    pub max_network_delay_us: u64,
    pub max_sync_delay_us: u64,
    /// The chance that a thread loses its core for milliseconds, at a wake-up or between two outputs.
    pub preemption_probability: f64,
    /// The chance that a machine takes only one of its waiting inputs before a step.
    pub single_input_probability: f64,
    pub max_think_time_ms: u64,
    pub faults: Vec<Fault>,
    pub has_faults_during_init: bool,
    /// Whether the operator takes a backup under load, and later restores it.
    pub has_restore: bool,
    /// Whether the cluster is split after the load, and the operator recovers a side of it.
    pub has_split: bool,
    pub max_fault_gap_ms: u64,
    pub load_duration: Duration,
}

impl Config {
    /// Draws every setting. Each is often extreme and each fault is often off, because a run in
    /// which everything happens a little reaches fewer states than many lopsided runs do.
    pub fn draw(random: &mut Random) -> Self {
        let segment_bytes = random.draw_scaled(512, 16 << 10);
        let fault_probability = random.draw_item(&[0.1, 0.2, 0.4, 0.8]);
        let member_count = random.draw_item(&[1, 3, 3, 3, 3, 3, 5, 5]);
        let mut config = Self {
            member_count,
            // A gateway starts only once most of its addresses are of one cluster.
            lists_spare: member_count > 1,
            standalone_gateway_count: random.random_range(0..=2),
            session_count: random.random_range(1..=3),
            http_client_count: random.random_range(1..=2),
            listener_count: random.random_range(0..=2),
            timeouts: Timeouts::with_election_timeout(Duration::from_millis(
                random.draw_item(&[100, 100, 200, 400]),
            )),
            log_retention_bytes: random.draw_item(&[1 << 10, 2 << 10, 4 << 10, 8 << 10, 32 << 10, 256 << 20]),
            checkpoint_bytes_per_s: random.draw_scaled(128 << 10, 256 << 20),
            wal: WalConfig {
                initial_segment_bytes: segment_bytes,
                max_segment_bytes: segment_bytes << random.random_range(0..3),
            },
            checkpoint: CheckpointConfig {
                target_range_bytes: random.draw_scaled(1 << 10, 64 << 10) as usize,
            },
            state: draw_state_config(random),
            max_data_bytes: u64::MAX,
            max_queued_mutations: random.draw_item(&[8, 1 << 15, 1 << 15]),
            speculation: random.random_bool(0.8).then(|| {
                let min_lead = Duration::from_micros(random.draw_item(&[0, 0, 0, 50]));
                SpeculationConfig {
                    min_lead,
                    min_job_time: Duration::from_micros(random.draw_item(&[0, 0, 0, 100])),
                    slow_worker_count: 2,
                    // No simulated call takes time. So the runs that seldom offer a call treat every call as slow.
                    max_slow_trial_count: u8::from(min_lead.is_zero()),
                }
            }),
            heartbeat_interval: random.draw_millis(400, 3000),
            stall_timeout: random.draw_item(&[Duration::from_millis(500), Duration::from_secs(30)]),
            room_buffer_bytes: random.draw_item(&[256, 4 << 10, 256 << 20]),
            history_bytes_per_s: random.draw_item(&[64 << 10, 128 << 20]),
            max_requests_per_s: random.draw_item(&[8, u32::MAX, u32::MAX]),
            token_lifetime: Duration::from_secs(random.draw_item(&[1, 3, 3600, 3600])),
            call_timeout: Duration::from_secs(random.draw_item(&[1, 300, 300])),
            max_network_delay_us: random.draw_scaled(200, 10_000),
            max_sync_delay_us: random.draw_scaled(200, 20_000),
            preemption_probability: random.draw_item(&[0.0, 0.002, 0.02, 0.1]),
            single_input_probability: random.draw_item(&[0.0, 0.1, 1.0]),
            max_think_time_ms: random.draw_scaled(60, 600),
            faults: Fault::ALL.iter().copied().filter(|_| random.random_bool(fault_probability)).collect(),
            has_faults_during_init: random.random_bool(0.1),
            max_fault_gap_ms: random.draw_scaled(300, 1500),
            load_duration: random.draw_millis(2000, 7000),
            min_connection_surplus: random.draw_item(&[0, 32]),
            has_restore: false,
            has_split: false,
            has_hot_rooms: false,
            link_window_bytes: DEFAULT_LINK_WINDOW_BYTES,
            answer_discard_probability: 0.0,
        };
        match random.random_range(0..8) {
            0 => {
                config.state.max_history_bytes = random.draw_scaled(512, 4 << 10);
                config.focus_on(STREAM_FAULTS, random);
            }
            1 => config.focus_on(QUORUM_FAULTS, random),
            _ => {}
        }
        config.has_hot_rooms = random.random_bool(0.5);
        config.has_restore = random.random_bool(0.1);
        config.has_split = random.random_bool(0.25);
        // The runs with the smallest buffers also have congested links.
        if config.room_buffer_bytes < 1 << 10 {
            (config.link_window_bytes, config.answer_discard_probability) = (1 << 10, 0.03);
        }
        config
    }

    /// Enables most of `faults` and no others, in quick succession.
    fn focus_on(&mut self, faults: &[Fault], random: &mut Random) {
        self.faults = faults.iter().copied().filter(|_| random.random_bool(0.7)).collect();
        self.max_fault_gap_ms = random.draw_scaled(150, 600);
    }

    /// Disables the faults after which an order of `app/integrations.ts` may never be settled. A crash inside a task
    /// fails it for good, and lost records leave requests without their orders.
    pub fn disable_order_losses(&mut self) {
        self.faults.retain(|fault| ![Fault::CrashInProcedure, Fault::ForcedRecovery].contains(fault));
    }

    /// Returns whether no event can leave the history during a run, so that no gap notice is justified.
    pub fn keeps_all_history(&self) -> bool {
        let (actual, default) = (&self.state, StateConfig::default());
        (actual.history_retention_ms, actual.max_history_bytes)
            == (default.history_retention_ms, default.max_history_bytes)
    }
}

fn draw_state_config(random: &mut Random) -> StateConfig {
    let mut state =
        StateConfig { backfill_rows_per_record: random.random_range(1..=2), ..StateConfig::default() };
    match random.random_range(0..4) {
        0 => state.history_retention_ms = random.draw_scaled(100, 2000),
        1 => state.max_history_bytes = random.draw_scaled(512, 8 << 10),
        _ => {}
    }
    if random.random_bool(0.3) {
        state.session_retention_ms = random.draw_scaled(500, 3000);
        state.max_forwarded_call_age_ms = random.draw_scaled(500, 3000);
        state.idempotency_window_ms = crate::clients::RETRY_WINDOW.as_millis() as u64;
        match random.random_range(0..20) {
            0 => state.max_outcome_table_bytes = random.draw_scaled(4 << 10, 16 << 10),
            1..5 => state.max_outcome_bytes_per_subject = random.draw_scaled(2 << 10, 8 << 10),
            _ => {}
        }
    }
    state
}
