//! What the log and checkpoints hold: the consensus state, configurations, batches and the state's trees.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use curlew_consensus::{
    Config, Consensus, LocalCheckpoint, Message, Output, StartError, StoredLog, Timeouts,
};
use curlew_state::{Batch, BatchId, CallOrigin, Overlay, State, StateLoader, TreeId, Version};
use curlew_storage::{LogEntry, WalContents};
use curlew_types::{CallId, NodeName, Payload, Term};

use crate::bound_allocation;
use crate::messages::MAX_POSTCARD_RATIO;
use crate::schemas::parse_manifest;

const NODE_NAMES: [&str; 3] = ["n1", "n2", "n3"];

fn start_consensus(index: usize, log: StoredLog) -> Result<Consensus, StartError> {
    let peers = NODE_NAMES.map(|name| (NodeName::from(name), format!("{name}:1"))).into();
    let config = Config {
        leader_priority: 0,
        has_foreign_settings: false,
        max_cluster_version: curlew_types::ClusterVersion::LATEST,
        name: NODE_NAMES[index].into(),
        peers,
        seed: index as u64,
        timeouts: Timeouts::default(),
        read_seq_range: |_| None,
    };
    Consensus::new(config, log, LocalCheckpoint::Absent, Duration::ZERO)
}

/// What a new cluster sent, and the log of its first node.
#[derive(Default)]
pub(crate) struct ClusterTrace {
    pub messages: Vec<Message>,
    state: Bytes,
    entries: BTreeMap<u64, LogEntry>,
}

pub(crate) fn start_cluster() -> ClusterTrace {
    let mut nodes = [0, 1, 2].map(|index| start_consensus(index, StoredLog::Empty).unwrap());
    let (mut trace, mut sync_counts) = (ClusterTrace::default(), [0; 3]);
    nodes[0].initialize(Duration::ZERO, 1);
    for now in (0..2_000).step_by(10).map(Duration::from_millis) {
        for index in 0..nodes.len() {
            nodes[index].handle_timeout(now);
            while let Some(output) = nodes[index].poll_output() {
                match output {
                    Output::Send { to, message } => {
                        let receiver = NODE_NAMES.iter().position(|name| **name == *to).unwrap();
                        nodes[receiver].handle_message(now, &NODE_NAMES[index].into(), message.clone());
                        trace.messages.push(message);
                    }
                    Output::Write { id, batch } => {
                        sync_counts[index] += 1;
                        nodes[index].handle_write_completed(now, id, sync_counts[index]);
                        if index == 0 {
                            trace.state = batch.state.unwrap_or(trace.state);
                            trace
                                .entries
                                .extend(batch.entries.into_iter().map(|entry| (entry.index.0, entry)));
                        }
                    }
                    _ => {}
                }
            }
        }
    }
    assert!(!trace.entries.is_empty(), "the cluster was not created");
    trace
}

/// Starts a node from a state and entries. Checks that it refuses a state of an unknown version, and
/// that it takes for committed only entries of the log.
pub(crate) fn check_consensus_log(bytes: &[u8]) -> bool {
    let Ok((state, entries)) = postcard::from_bytes::<(Bytes, Vec<LogEntry>)>(bytes) else { return false };
    let (version, entry_count) = (state.first().copied(), entries.len() as u64);
    let contents = WalContents { entries, state: Some(state), sync_count: 1, ..WalContents::default() };
    let result = start_consensus(0, StoredLog::Intact(contents));
    if let Some(version @ (0 | 5..)) = version {
        let error = result.as_ref().err().expect("the version is unknown");
        assert!(
            matches!(error, StartError::UnknownEntryKind(_))
                || *error == StartError::UnknownStateVersion(version)
        );
    }
    let Ok(mut consensus) = result else { return false };
    consensus.handle_timeout(Duration::ZERO);
    while consensus.poll_output().is_some() {}
    let status = consensus.get_status();
    assert!(status.commit_index.0 <= entry_count && status.writable.is_none());
    status.membership.get_members().next().is_some()
}

pub(crate) fn create_consensus_log_seeds() -> Vec<Vec<u8>> {
    let ClusterTrace { state, entries, .. } = start_cluster();
    vec![postcard::to_stdvec(&(state, entries.into_values().collect::<Vec<_>>())).unwrap()]
}

/// Deploys `code` with the sample manifest, commits one call, and returns the batches and the result.
pub(crate) fn create_history(code: &str, source_map: &str) -> (Vec<Vec<u8>>, Version) {
    let mut state = State::new();
    let mut overlay = Overlay::new(state.publish());
    let mut batches = Vec::new();
    for number in 1..=2 {
        let call = CallOrigin {
            subject: Some("ann".into()),
            address_group: None,
            call_id: CallId::Generated(number.into()),
            order: None,
            first_sent_ms: 1,
            procedure: "run".into(),
            fingerprint: 0,
        };
        if number == 1 {
            let deploy = overlay.prepare_deploy(parse_manifest(), &[]).unwrap();
            overlay.commit_deploy(1, call, &deploy, code, source_map, Payload::NULL);
        } else {
            let mut transaction = overlay.begin(1);
            let table = transaction.catalog().get_table("jobs").unwrap().id;
            transaction.insert(table, crate::schemas::create_object_seeds().last().unwrap()).unwrap();
            // Without nested objects the result ends with the row, so the record refers to it.
            let row = transaction.update(table, b"\x92\xa3a\0b\xcd\x01\x2c", b"\x81\xa5stops\x90").unwrap();
            let result = crate::schemas::CATALOG.get_table("jobs").unwrap().row_to_payload(row);
            transaction.emit("zone", &[1], "said", b"\xa2hi").unwrap();
            transaction.commit_call(call, Ok(result));
        }
        let batch = overlay.take_batch(BatchId { term: Term(1), number }).unwrap().bytes;
        state.apply_batch(&batch).unwrap();
        assert!(overlay.advance(state.publish()));
        batches.push(batch);
    }
    (batches, state.publish())
}

/// Checks that a batch survives a round trip, and that an undecodable one changes no state.
pub(crate) fn check_batch(bytes: &[u8]) -> bool {
    match bound_allocation(bytes, MAX_POSTCARD_RATIO, || Batch::decode(bytes)) {
        Ok(batch) => {
            assert_eq!(Batch::decode_ids(bytes), Ok((batch.id, batch.predecessor)));
            assert_eq!(Batch::decode(&batch.encode()), Ok(batch));
            true
        }
        Err(error) => {
            let mut state = State::new();
            let expected_hash = state.publish().compute_hash();
            assert_eq!(state.apply_batch(bytes), Err(error));
            assert_eq!(state.publish().compute_hash(), expected_hash);
            false
        }
    }
}

pub(crate) fn create_batch_seeds() -> Vec<Vec<u8>> {
    create_history("code", "map").0
}

type Entry = (TreeId, Bytes, Bytes);

fn list_entries(version: &Version) -> Vec<Entry> {
    let list_tree_entries =
        |id| version.copy_entries(id).into_iter().map(move |(key, value)| (id, key.into(), value.into()));
    version.list_stored_trees().into_iter().flat_map(list_tree_entries).collect()
}

fn load_version(entries: &[Entry]) -> Option<Version> {
    let loader = StateLoader::new();
    for (tree, key, value) in entries {
        loader.add_run(*tree, [(key, value)]).ok()?;
    }
    Some(loader.finish().ok()?.publish())
}

/// Loads a state from its trees' entries, and checks that a copy of that state is the same.
pub(crate) fn check_state(bytes: &[u8]) -> bool {
    let entries = postcard::from_bytes::<Vec<Entry>>(bytes);
    let Some(version) = entries.ok().and_then(|entries| load_version(&entries)) else { return false };
    let copy = load_version(&list_entries(&version)).unwrap();
    assert_eq!((copy.compute_hash(), copy.cursor()), (version.compute_hash(), version.cursor()));
    assert_eq!(copy.catalog(), version.catalog());
    true
}

pub(crate) fn create_state_seeds() -> Vec<Vec<u8>> {
    vec![postcard::to_stdvec(&list_entries(&create_history("code", "map").1)).unwrap()]
}

/// Returns one sequence of tree operations for each key style and allocator.
pub(crate) fn create_btree_seeds() -> Vec<Vec<u8>> {
    let operations =
        [[9, 4, 0, 0, 40].as_slice(), &[22, 0, 0, 0], &[13, 0, 0, 9, 6], &[17, 2, 0, 3, 50], &[27, 0, 0, 0]];
    (0..32).map(|mode| [&[mode, 0, 0, 0], &operations.concat()[..]].concat()).collect()
}
