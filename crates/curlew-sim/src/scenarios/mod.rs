//! Scripted schedules. Each builds a situation that breaks a simpler design, asserts that the
//! situation arose, and then runs the same checks as a random seed.

mod aborted_handover;
mod append_in_flight_during_rollback;
mod backfill_under_faults;
mod backups;
mod blocked_executor;
mod call_behind_unique_index;
mod cluster_power_loss;
mod copy_of_sole_voter;
mod credits_of_parked_calls;
mod damage_in_recovery;
mod deposed_leader_answers_admin;
mod history_page_after_election;
mod integrations;
mod join_ahead_of_stream;
mod live_queries;
mod lost_refusal;
mod mixed_versions;
mod move_after_member_change;
mod moving_clients;
mod mutation_without_retry;
mod overload_of_all_servers;
mod power_loss_after_promotion;
mod power_loss_after_recovery;
mod power_loss_after_removal;
mod recovery_ahead_of_reports;
mod recovery_beside_majority;
mod refresh_during_revocation;
mod retry_after_expiry;
mod retry_after_narrowing_deploy;
mod retry_with_expired_token;
mod revocation_behind_partition;
mod rival_histories;
mod rolled_back_founder;
mod second_cluster;
mod session_under_overload;
mod session_under_rate_limit;
mod silent_members_in_recovery;
mod size_limit_under_faults;
mod slow_replication;
mod slow_work;
mod stream_balancing;
mod stream_moves;
mod superseded_checkpoint;
mod unreadable_files;
mod unusable_members;
mod wiped_node_and_deposed_leader;
mod withdrawal_during_switch;
mod wrong_clock_during_restart;

use std::time::Duration;

use curlew_consensus::{Status, Timeouts};
use curlew_replica::SpeculationConfig;
use curlew_state::StateConfig;
use rand::SeedableRng;

use crate::THREAD_STACK_BYTES;
use crate::application::{Mutation, USER_ROLE};
use crate::check::CallIndex;
use crate::config::Config;
use crate::host::Observations;
use crate::random::Random;
use crate::world::{HostId, World};

/// Each scenario runs with this many draws of the delays and of the settings that it does not fix.
const SEED_COUNT: u64 = 10;
/// The index of the scenario's HTTP client. The operator has the first.
const CLIENT: usize = 1;

/// Returns the number of seeds of each scenario. A higher `CURLEW_SCENARIO_SEEDS` finds the scenarios that an unrelated
/// change can break, by giving their seeds another course.
fn read_seed_count() -> u64 {
    std::env::var("CURLEW_SCENARIO_SEEDS")
        .map_or(SEED_COUNT, |count| count.parse().expect("CURLEW_SCENARIO_SEEDS is an integer"))
}

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Returns the settings of a world in which nothing happens at random except short delays.
fn create_calm_config(member_count: usize, seed: u64) -> Config {
    let drawn = Config::draw(&mut Random::seed_from_u64(seed));
    Config {
        speculation: drawn.speculation.map(|config| SpeculationConfig { max_slow_trial_count: 1, ..config }),
        member_count,
        lists_spare: member_count > 1,
        timeouts: Timeouts::with_election_timeout(ms(400)),
        state: StateConfig { backfill_rows_per_record: 1, ..StateConfig::default() },
        stall_timeout: Duration::from_secs(30),
        heartbeat_interval: Duration::from_secs(3),
        token_lifetime: Duration::from_secs(3600),
        call_timeout: Duration::from_secs(300),
        max_network_delay_us: 500,
        max_sync_delay_us: 1000,
        preemption_probability: 0.0,
        min_connection_surplus: 32,
        has_hot_rooms: false,
        link_window_bytes: curlew_gateway::DEFAULT_LINK_WINDOW_BYTES,
        answer_discard_probability: 0.0,
        faults: Vec::new(),
        ..drawn
    }
}

/// Runs `script` on worlds that it sets up itself, and then checks that each recovers.
fn run_from_empty(member_count: usize, script: impl Fn(&mut World) + Send) {
    run_worlds(move |seed| create_calm_config(member_count, seed), script);
}

/// Does the same with the settings that `create_config` returns for each seed.
fn run_worlds(create_config: impl Fn(u64) -> Config + Send, script: impl Fn(&mut World) + Send) {
    let run_seeds = move || {
        for seed in 0..read_seed_count() {
            println!("seed {seed}");
            let mut world = World::new(create_config(seed), seed, true);
            script(&mut world);
            world.check_progress();
        }
    };
    std::thread::scope(|scope| {
        let thread =
            std::thread::Builder::new().stack_size(THREAD_STACK_BYTES).spawn_scoped(scope, run_seeds);
        thread.unwrap().join().unwrap_or_else(|payload| std::panic::resume_unwind(payload));
    });
}

/// Runs `script` on ready clusters. It gets the members, with the leader first.
fn run_scenario<const MEMBER_COUNT: usize>(script: impl Fn(&mut World, [HostId; MEMBER_COUNT]) + Send) {
    run_from_empty(MEMBER_COUNT, move |world| {
        world.set_up_cluster();
        assert_eq!(world.add_http_client(USER_ROLE), CLIENT);
        // The gateways return to their own nodes.
        world.run_for(ms(1000));
        let mut members = std::array::from_fn(|host| host);
        members.swap(0, world.find_leader().unwrap());
        script(world, members);
    });
}

fn accept_job(job: usize, driver: u64) -> Mutation {
    Mutation::AcceptJob { job, driver, delay_ms: 3_600_000 }
}

impl World {
    fn step_until(&mut self, goal: &str, is_reached: impl FnMut(&mut Self) -> bool) {
        self.poll_until(Duration::from_micros(50), goal, is_reached);
    }

    fn start_mutation(&mut self, gateway: HostId, mutation: Mutation) -> CallIndex {
        self.mutate_over_http(CLIENT, gateway, mutation, true)
    }

    /// Waits until `call` has committed, and returns its error code.
    fn wait_for_commit(&mut self, call: CallIndex) -> Option<&str> {
        self.step_until("the call has committed", |world| world.checker.has_committed(call));
        self.checker.get_error_code(call)
    }

    fn get_observations(&self, host: HostId) -> &Observations {
        &self.servers[host].get_replica().unwrap().observations
    }

    fn get_node_status(&self, host: HostId) -> &Status {
        self.servers[host].get_status().unwrap()
    }

    /// Waits until the executor of `host` has proposed one more batch.
    fn wait_for_proposal(&mut self, host: HostId) {
        let count = self.get_observations(host).proposal_count;
        self.step_until("a batch is proposed", |world| world.get_observations(host).proposal_count > count);
    }

    /// Waits until one more call has reached the executor of `host`.
    fn wait_for_forwarded_call(&mut self, host: HostId) {
        let count = self.get_observations(host).received_call_count;
        self.step_until("a call is forwarded", |world| {
            world.get_observations(host).received_call_count > count
        });
    }
}
