//! Random schedules of every fault. `CURLEW_CONSENSUS_SEEDS=FIRST..END` chooses other seeds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::cluster::{Cluster, get_name, milliseconds, seconds};
use super::node::{Checkpoint, Image};
use super::operator::{list_unreachable, readmit_member, recover_as_advised, start_recovery};
use crate::{AdminError, Consensus};

const DEFAULT_SEED_COUNT: u64 = 60;

/// How many disks may be lost at once.
#[derive(Clone, Copy, PartialEq)]
enum Severity {
    /// Fewer than half, so the cluster must heal by itself and lose nothing.
    Minority,
    /// Any number. The cluster must stay consistent, and may need `recover`.
    Unlimited,
    /// Any number, including old copies, while an operator runs `recover` at random.
    ForcedRecoveries,
}

struct Run {
    cluster: Cluster,
    severity: Severity,
    images: BTreeMap<usize, Image>,
    /// The nodes that lost their disk and are not yet ready again.
    faulty_disk_indexes: Vec<usize>,
    /// Until this time a membership change may still shrink the cluster.
    shrinking_until: Duration,
}

impl Run {
    fn get_voter_count(&self) -> usize {
        let count_voters = |index| self.cluster.get_status(index).membership.get_voters().count();
        self.cluster.get_running().into_iter().map(count_voters).filter(|count| *count > 0).min().unwrap_or(0)
    }

    fn inject_disk_fault(&mut self, index: usize) {
        let faulty_count = self.faulty_disk_indexes.iter().filter(|target| **target != index).count() + 1;
        let is_minority =
            faulty_count * 2 < self.get_voter_count() && self.cluster.now >= self.shrinking_until;
        if self.severity == Severity::Minority && !is_minority {
            return;
        }
        let (choice, node) = (self.cluster.rng.random_range(0..8), &mut self.cluster.nodes[index]);
        match (choice, self.images.get(&index)) {
            (0, _) => node.wipe(),
            (1 | 2, _) => node.damage_log(choice == 1),
            (3, _) => {
                node.crash();
                node.checkpoint = Checkpoint::Damaged;
            }
            // A recovery from a majority of old copies may lose entries.
            (_, Some(image)) if self.severity != Severity::Unlimited => {
                node.restore_image(image, choice > 4 && self.severity == Severity::Minority)
            }
            _ => {
                node.crash();
                node.restore_image(&node.capture_image(), false);
            }
        }
        self.faulty_disk_indexes.retain(|target| *target != index);
        self.faulty_disk_indexes.push(index);
        self.cluster.restart(index);
    }

    fn inject_fault(&mut self) {
        let cluster = &mut self.cluster;
        let node_count = cluster.nodes.len();
        let any_index = cluster.rng.random_range(0..node_count);
        let index = cluster.find_leader().filter(|_| cluster.rng.random_bool(0.3)).unwrap_or(any_index);
        let duration = milliseconds(cluster.rng.random_range(1..1500));
        match cluster.rng.random_range(0..28) {
            0 => cluster.kill(index),
            1 => cluster.nodes[index].crash(),
            2 | 3 => cluster.restart(index),
            4..=6 => cluster
                .get_others(&cluster.get_running())
                .into_iter()
                .for_each(|index| cluster.restart(index)),
            7 => cluster.isolate(&[index, any_index]),
            8 => cluster.blocked_links.extend((0..node_count).map(|other| (other, index))),
            9 => _ = cluster.blocked_links.insert((index, any_index)),
            10..=12 => heal_transient_faults(cluster),
            13 => (cluster.loss_rate, cluster.duplication_rate) = (cluster.rng.random_range(0.0..0.3), 0.1),
            14 => cluster.nodes[index].paused_until = cluster.now + duration,
            15 => cluster.nodes[index].sync_latency = duration / 2,
            16 => cluster.nodes[index].disk.set_capacity_bytes(Some(0)),
            17 | 18 => _ = self.images.insert(index, cluster.nodes[index].capture_image()),
            19..=21 => self.inject_disk_fault(index),
            22 => {
                let address = format!("host{index}");
                cluster.start_admin(any_index, |consensus, now, id| {
                    consensus.add_member(now, id, get_name(index), address)
                });
            }
            23 if self.faulty_disk_indexes.is_empty() => {
                self.shrinking_until = cluster.now + seconds(15);
                cluster.start_admin(any_index, |consensus, now, id| {
                    consensus.remove_member(now, id, get_name(index))
                });
            }
            25 | 26
                if self.severity == Severity::ForcedRecoveries && cluster.nodes[index].process.is_some() =>
            {
                let (lost, from) =
                    (list_unreachable(cluster, index), cluster.rng.random_bool(0.3).then_some(any_index));
                start_recovery(cluster, index, &lost, from);
                if cluster.rng.random_bool(0.5) {
                    // The next faults then hit the steps after the survey.
                    self.run_load(milliseconds(1900));
                }
            }
            27 if self.severity == Severity::ForcedRecoveries => {
                cluster.start_admin(index, |consensus, now, id| {
                    consensus.readmit_member(now, id, get_name(any_index))
                });
            }
            24 => _ = cluster.call(index, Consensus::begin_shutdown),
            _ => cluster.latency.end = cluster.latency.start + duration / 20,
        }
    }

    fn run_load(&mut self, duration: Duration) {
        let cluster = &mut self.cluster;
        let deadline = cluster.now + duration;
        while cluster.now < deadline && !cluster.is_outside_fault_model {
            // Deposed leaders get proposals and barriers too.
            let running = cluster.get_running();
            running.iter().for_each(|&index| _ = cluster.propose(index));
            if let Some(&index) = running.choose(&mut cluster.rng) {
                cluster.request_barrier(index);
                if cluster.rng.random_bool(0.1) {
                    let retention_bytes = cluster.rng.random_range(0..2000);
                    cluster.write_checkpoint(index, retention_bytes);
                }
                cluster.call(index, |consensus, _| consensus.evict_entries(2000));
            }
            let pause = Duration::from_micros(cluster.rng.random_range(100..30_000));
            cluster.run_for(pause);
            // A rolled-back node can be ready under an id that a later, lost disk has already replaced.
            let is_repaired = |index| {
                cluster.is_ready(index)
                    && cluster.get_status(index).membership.members[&get_name(index)].learner_id.is_none()
            };
            self.faulty_disk_indexes.retain(|&index| !is_repaired(index));
        }
    }
}

fn heal_transient_faults(cluster: &mut Cluster) {
    cluster.heal();
    cluster.latency.end = milliseconds(2);
    for node in &mut cluster.nodes {
        node.sync_latency = milliseconds(1);
        node.disk.set_capacity_bytes(None);
    }
}

/// Readmits the members of the leader's epoch whose statuses ask for that.
fn readmit_as_advised(cluster: &mut Cluster) {
    for index in 0..cluster.nodes.len() {
        if let Some(leader) = cluster.find_leader()
            && cluster.get_status(leader).membership.members.contains_key(&get_name(index))
            && cluster
                .get_status(index)
                .not_ready_reason
                .is_some_and(|reason| reason.contains("member readmit"))
        {
            let result = readmit_member(cluster, leader, index);
            assert!(result.is_ok(), "n{index}: {result:?}\n{}", cluster.describe());
            cluster.count("readmitted");
        }
    }
}

fn run_seed(seed: u64, severity: Severity) -> Cluster {
    let node_count = [5, 3, 5, 4][seed as usize % 4];
    let mut cluster = Cluster::start(node_count, seed);
    cluster.add_node(0..node_count);
    cluster.accepts_data_loss = severity == Severity::ForcedRecoveries;
    let mut run = Run {
        cluster,
        severity,
        images: BTreeMap::new(),
        faulty_disk_indexes: Vec::new(),
        shrinking_until: Duration::ZERO,
    };
    for _ in 0..60 {
        run.inject_fault();
        let max_duration_ms = *[5, 100, 1000].choose(&mut run.cluster.rng).unwrap();
        let duration = milliseconds(run.cluster.rng.random_range(0..max_duration_ms));
        run.run_load(duration);
    }

    let mut cluster = run.cluster;
    heal_transient_faults(&mut cluster);
    for index in 0..cluster.nodes.len() {
        if cluster.nodes[index]
            .process
            .as_ref()
            .is_none_or(|process| process.consensus.get_node().election.is_shutting_down())
        {
            cluster.restart(index);
        }
    }
    // Pending admin operations end first.
    cluster.run_for(seconds(11));
    if severity == Severity::ForcedRecoveries {
        readmit_as_advised(&mut cluster);
    }
    if !cluster.run_until(seconds(20), Cluster::is_converged) && severity != Severity::Minority {
        cluster.accepts_data_loss = true;
        match recover_as_advised(&mut cluster, 0) {
            Err(AdminError::NothingToRecover) => return cluster,
            result => assert_eq!(result, Ok(()), "{}", cluster.describe()),
        }
        cluster.count("forced recovery");
    }
    if cluster.is_outside_fault_model {
        cluster.count("outside the fault model");
        return cluster;
    }
    // Every node recomputes the hash of the whole history, so a lost entry shows as a disagreement.
    cluster.wait_until_converged();
    cluster.commit(1);
    cluster.wait_until_converged();
    let barrier_id = cluster.request_barrier(cluster.get_leader());
    cluster.wait_until("the barrier completes", |cluster| cluster.barrier_results.contains_key(&barrier_id));
    cluster
}

fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("CURLEW_CONSENSUS_SEEDS") else { return 0..DEFAULT_SEED_COUNT };
    let (first, end) = text.split_once("..").expect("CURLEW_CONSENSUS_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

fn check_seeds(severity: Severity, expected_paths: &[&str]) {
    let (mut counts, mut failed_seeds) = (BTreeMap::new(), Vec::new());
    for seed in get_seeds() {
        match catch_unwind(AssertUnwindSafe(|| run_seed(seed, severity))) {
            Ok(cluster) => {
                cluster.counts.into_iter().for_each(|(path, count)| *counts.entry(path).or_insert(0) += count)
            }
            Err(_) => {
                eprintln!("seed {seed} failed");
                failed_seeds.push(seed);
            }
        }
    }
    eprintln!("{counts:?}");
    assert_eq!(failed_seeds, [0; 0]);
    if get_seeds().count() as u64 >= DEFAULT_SEED_COUNT {
        expected_paths.iter().for_each(|path| assert!(counts.contains_key(path), "no seed reached: {path}"));
    }
}

#[test]
fn minority_disk_faults_lose_nothing() {
    let paths = [
        "checkpoint installed",
        "confirmed by a fence",
        "id given up",
        "rejoined after damage",
        "rejoined from a copy",
    ];
    check_seeds(Severity::Minority, &paths);
}

#[test]
fn unlimited_disk_faults_never_fork_the_log() {
    check_seeds(Severity::Unlimited, &["forced recovery", "state discarded"]);
}

#[test]
fn forced_recoveries_amid_faults_end_in_one_history() {
    check_seeds(Severity::ForcedRecoveries, &["state discarded", "state replaced", "readmitted"]);
}

#[test]
fn seed_replays_exactly() {
    let [first, second] = [7, 7].map(|seed| run_seed(seed, Severity::Minority));
    assert_eq!((first.now, first.hashes, first.counts), (second.now, second.hashes, second.counts));
}
