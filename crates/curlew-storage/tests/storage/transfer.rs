//! Checkpoint transfers over an unreliable network, with restarts and damage at both ends.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_storage::{
    Checkpoint, CheckpointStore, MemoryDisk, ReceiverConfig, ReceiverStep, StorageError, TransferReceiver,
    TransferRequest, TransferResponse, TransferServer,
};
use curlew_types::LogIndex;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::fixture::{Trees, check_no_garbage, create_random, create_store, get_range_file_name, open_store};

const CONFIG: ReceiverConfig =
    ReceiverConfig { chunk_bytes: 64, window_chunks: 8, retry_timeout: Duration::from_secs(1) };
const PIN_TIMEOUT: Duration = Duration::from_secs(60);

struct Harness {
    random: ChaCha8Rng,
    now: Duration,
    trees: Trees,
    source_disk: MemoryDisk,
    source: CheckpointStore,
    server: TransferServer,
    disk: MemoryDisk,
    store: CheckpointStore,
    receiver: TransferReceiver,
    /// The responses in flight, by arrival time and a tie-breaker.
    responses: BTreeMap<(Duration, u64), TransferResponse>,
    /// The probability of each of loss, duplication and corruption.
    fault_probability: f64,
    /// If it is not zero, responses queue on a link that takes this long for each.
    link_interval: Duration,
    sent_bytes: u64,
}

impl Harness {
    fn new(seed: u64) -> Self {
        let mut random = create_random(seed);
        let trees = Trees::generate(&mut random, 400);
        let (source_disk, source) = create_store(seed, &trees);
        let disk = MemoryDisk::new(random.random());
        let store = open_store(&disk);
        Self {
            server: TransferServer::new(&source, PIN_TIMEOUT),
            receiver: TransferReceiver::new(&store, LogIndex(0), CONFIG, Duration::ZERO),
            random,
            now: Duration::ZERO,
            trees,
            source_disk,
            source,
            disk,
            store,
            responses: BTreeMap::new(),
            fault_probability: 0.0,
            link_interval: Duration::ZERO,
            sent_bytes: 0,
        }
    }

    fn restart_receiver(&mut self) {
        self.store = open_store(&self.disk);
        self.receiver = TransferReceiver::new(&self.store, LogIndex(0), CONFIG, self.now);
    }

    /// Passes `message` through its encoding, and sometimes corrupts or loses it.
    fn transmit<Message: serde::Serialize + serde::de::DeserializeOwned>(
        &mut self,
        message: &Message,
    ) -> Option<Message> {
        let mut bytes = postcard::to_stdvec(message).unwrap();
        if self.random.random_bool(self.fault_probability / 4.0) {
            let offset = self.random.random_range(0..bytes.len());
            bytes[offset] = self.random.random();
        }
        postcard::from_bytes(&bytes).ok().filter(|_| !self.random.random_bool(self.fault_probability))
    }

    fn send_request(&mut self, request: &TransferRequest) {
        let Some(request) = self.transmit(request) else { return };
        let response = self.server.handle_request(self.now, &request).unwrap();
        if let TransferResponse::Chunk { data, .. } = &response {
            self.sent_bytes += data.len() as u64;
        }
        for _ in 0..1 + usize::from(self.random.random_bool(self.fault_probability)) {
            let arrival = match self.responses.last_key_value() {
                Some(((last_arrival, _), _)) if !self.link_interval.is_zero() => {
                    *last_arrival + self.link_interval
                }
                _ => self.now + self.link_interval + Duration::from_millis(self.random.random_range(1..50)),
            };
            let (key, response) = ((arrival, self.random.random()), self.transmit(&response));
            self.responses.extend(response.map(|response| (key, response)));
        }
    }

    /// Steps until `is_done` accepts a step, and returns that step.
    fn run_until(
        &mut self,
        is_done: impl Fn(&Self, &ReceiverStep) -> bool,
    ) -> Result<ReceiverStep, StorageError> {
        for _ in 0..1_000_000 {
            let step = self.receiver.step(self.now)?;
            match &step {
                ReceiverStep::Send(request) => self.send_request(request),
                ReceiverStep::Waiting { deadline } => match self.responses.first_entry() {
                    Some(entry) if entry.key().0 <= *deadline => {
                        self.now = self.now.max(entry.key().0);
                        self.receiver.handle_response(self.now, entry.remove());
                    }
                    _ => self.now = *deadline,
                },
                _ => {}
            }
            if is_done(self, &step) {
                return Ok(step);
            }
        }
        panic!("the transfer does not advance");
    }

    fn run_to_half(&mut self) {
        self.run_until(|harness, _| {
            let progress = harness.receiver.get_progress(harness.now);
            progress.stored_bytes * 2 > progress.total_bytes
        })
        .unwrap();
    }

    fn run_until_unavailable(&mut self) {
        self.run_until(|_, step| matches!(step, ReceiverStep::SourceUnavailable)).unwrap();
    }

    fn run_to_commit(&mut self) -> Result<Checkpoint, StorageError> {
        self.run_until_complete()?;
        Ok(self.receiver.commit()?.unwrap())
    }

    fn run_until_complete(&mut self) -> Result<ReceiverStep, StorageError> {
        self.run_until(|_, step| matches!(step, ReceiverStep::Complete(_)))
    }

    /// Finishes the transfer, checks its durable result, and returns the sent bytes per checkpoint byte.
    fn finish_transfer(&mut self) -> f64 {
        let checkpoint = self.run_to_commit().unwrap();
        check_no_garbage(&self.disk, &checkpoint);
        self.disk.crash();
        self.trees.check_checkpoint(&open_store(&self.disk).get_current().unwrap());
        self.sent_bytes as f64 / checkpoint.get_manifest().get_total_bytes() as f64
    }
}

#[test]
fn a_reliable_link_carries_each_byte_once() {
    assert_eq!(Harness::new(1).finish_transfer(), 1.0);
}

#[test]
fn a_link_slower_than_the_timeout_is_not_flooded() {
    let mut harness = Harness::new(1);
    harness.link_interval = CONFIG.retry_timeout * 3;
    assert!(harness.finish_transfer() < 1.5);
}

#[test]
fn lost_duplicated_reordered_and_corrupt_messages_are_tolerated() {
    for seed in 0..200 {
        let mut harness = Harness::new(seed);
        harness.fault_probability = 0.1;
        harness.finish_transfer();
        assert_eq!(harness.server.take_damage(), None);
    }
}

#[test]
fn a_crash_at_every_operation_resumes_and_exposes_no_partial_checkpoint() {
    for operation_count in 0.. {
        let mut harness = Harness::new(operation_count / 50);
        harness.disk.fail_after_operations(operation_count);
        if harness.run_to_commit().is_ok() {
            return assert!(operation_count > 50);
        }
        harness.disk.crash();
        harness.restart_receiver();
        harness.store.get_current().inspect(|checkpoint| harness.trees.check_checkpoint(checkpoint));
        harness.finish_transfer();
    }
}

#[test]
fn stored_files_survive_a_restart_a_newer_manifest_and_a_change_of_source() {
    let mut harness = Harness::new(1);
    harness.run_to_half();
    harness.disk.restart_process();
    harness.restart_receiver();
    harness.run_to_half();
    harness.trees.set_entry((0, vec![1]), Some("changed".into()));
    harness.trees.write_checkpoint(&harness.source).unwrap();
    // The new server has no pin of the old manifest.
    harness.server = TransferServer::new(&harness.source, PIN_TIMEOUT);
    harness.run_until_unavailable();
    harness.receiver.restart(harness.now, LogIndex(harness.trees.version));
    assert!(harness.finish_transfer() < 1.4);
}

#[test]
fn the_source_keeps_a_checkpoint_until_its_pin_expires() {
    let mut harness = Harness::new(1);
    harness.run_to_half();
    let (newest, ..) = Trees::generate(&mut harness.random, 500).write_checkpoint(&harness.source).unwrap();
    harness.server.expire_pins(harness.now).unwrap();
    assert_eq!(harness.server.get_lowest_pinned_index(), Some(LogIndex(harness.trees.version)));
    assert_eq!(harness.finish_transfer(), 1.0);
    harness.server.expire_pins(harness.now + PIN_TIMEOUT).unwrap();
    assert_eq!(harness.server.get_lowest_pinned_index(), None);
    check_no_garbage(&harness.source_disk, &newest);
}

#[test]
fn the_source_detects_its_own_damage_and_a_new_checkpoint_repairs_it() {
    let faults: [fn(&MemoryDisk, &str); 3] = [
        |disk, name| disk.flip_bit(name, 400),
        |disk, name| disk.truncate_file(name, 70),
        MemoryDisk::delete_file,
    ];
    for inject_fault in faults {
        let mut harness = Harness::new(1);
        let name = get_range_file_name(&harness.source.get_current().unwrap(), 5);
        inject_fault(&harness.source_disk, &name);
        harness.run_until_unavailable();
        assert_eq!(harness.server.take_damage().unwrap().file_name, name);
        harness.trees.write_checkpoint(&harness.source).unwrap();
        harness.finish_transfer();
    }
}

#[test]
fn a_damaged_receiver_fetches_only_its_damaged_file() {
    let mut harness = Harness::new(1);
    let checkpoint = harness.run_to_commit().unwrap();
    harness.disk.flip_bit(&get_range_file_name(&checkpoint, 3), 400);
    harness.store.discard_current().unwrap();
    harness.restart_receiver();
    harness.sent_bytes = 0;
    harness.finish_transfer();
    assert_eq!(harness.sent_bytes, checkpoint.get_manifest().ranges[3].file_bytes);
}

#[test]
fn a_transfer_continues_when_a_full_disk_has_space_again() {
    let mut harness = Harness::new(1);
    let mut capacity_bytes = 0;
    harness.disk.set_capacity_bytes(Some(capacity_bytes));
    while let Err(error) = harness.run_to_commit() {
        assert!(error.is_disk_full());
        capacity_bytes += 100;
        harness.disk.set_capacity_bytes(Some(capacity_bytes));
    }
    assert!(capacity_bytes > 1000);
    assert_eq!(harness.finish_transfer(), 1.0);
}

#[test]
fn a_transfer_never_replaces_a_newer_local_checkpoint() {
    let mut harness = Harness::new(1);
    harness.run_to_half();
    let newer_trees = Trees::generate(&mut harness.random, 500);
    newer_trees.write_checkpoint(&harness.store).unwrap();
    harness.run_until_complete().unwrap();
    assert!(harness.receiver.commit().unwrap().is_none());
    harness.run_until_unavailable();
    newer_trees.check_checkpoint(&open_store(&harness.disk).get_current().unwrap());
}

#[test]
fn a_transfer_replaces_a_superseded_checkpoint_with_a_higher_index_only_at_its_commit() {
    let mut harness = Harness::new(1);
    let superseded_trees = Trees::generate(&mut harness.random, 500);
    superseded_trees.write_checkpoint(&harness.store).unwrap();
    assert!(superseded_trees.version > harness.trees.version);
    harness.receiver.set_current_superseded(true);
    harness.run_until_complete().unwrap();
    superseded_trees.check_checkpoint(&harness.store.get_current().unwrap());
    assert!(harness.receiver.commit().unwrap().is_some());
    harness.trees.check_checkpoint(&open_store(&harness.disk).get_current().unwrap());
}

#[test]
fn a_checkpoint_is_loadable_when_complete_and_current_only_after_the_commit() {
    let mut harness = Harness::new(1);
    harness.run_to_half();
    assert!(harness.receiver.commit().unwrap().is_none());
    harness.run_until_complete().unwrap();
    harness.trees.check_checkpoint(harness.receiver.get_target().unwrap());
    assert!(harness.store.get_current().is_none() && open_store(&harness.disk).get_current().is_none());
    assert_eq!(harness.finish_transfer(), 1.0);
}
