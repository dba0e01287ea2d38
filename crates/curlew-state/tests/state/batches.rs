//! The chain of batches, and decoding what is stored.

use curlew_state::{Batch, BatchError, BatchId, LoadError, Overlay, StateLoader};
use curlew_types::{CallError, ClusterVersion, Payload, Seq, Term};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::json;

use crate::fixture::*;
use crate::tasks::{KEYED, schedule_task};

fn create_batch(overlay: &mut Overlay, number: u64, driver: &str) -> Vec<u8> {
    let call = create_call(curlew_types::CallId::Key(driver.into()), START_MS);
    let mut transaction = overlay.begin(START_MS);
    transaction.insert_json("notes", json!({ "text": driver })).unwrap();
    transaction.emit_text(1, driver).unwrap();
    schedule_task(&mut transaction, KEYED).unwrap();
    transaction.commit_call(call, Ok(Payload::NULL));
    overlay.take_batch(BatchId { term: Term(2), number }).unwrap().bytes
}

/// The second batch of a dropped overlay has the sequence number that follows another's first batch.
#[test]
fn batch_from_another_chain_is_skipped_and_its_overlay_is_discarded() {
    let mut fixture = Fixture::new();
    let mut other_overlay = Overlay::new(fixture.drain());
    let logged = create_batch(&mut other_overlay, 1, "ann");
    create_batch(&mut fixture.overlay, 2, "bob");
    let stale = create_batch(&mut fixture.overlay, 3, "cyd");

    assert!(!fixture.state.apply_batch(&logged).unwrap().is_skipped);
    let version = fixture.state.publish();
    for batch in [&stale, &logged] {
        let applied = fixture.state.apply_batch(batch).unwrap();
        assert!(applied.is_skipped && applied.records.is_empty());
    }
    assert_eq!(fixture.state.publish().compute_hash(), version.compute_hash());
    assert!(!fixture.overlay.advance(version));
    assert!(!fixture.state.apply_batch(&create_batch(&mut fixture.overlay, 4, "bob")).unwrap().is_skipped);
}

#[test]
fn verify_marker_is_alone_in_its_batch_and_time_never_goes_back() {
    let mut fixture = Fixture::new();
    fixture.overlay.commit_time(START_MS + 5);
    fixture.overlay.commit_verify_marker(START_MS, 77);
    fixture.execute(|transaction| assert_eq!(transaction.time_ms(), START_MS + 5));
    fixture.take_batches();
    let markers: Vec<Vec<_>> = std::iter::from_fn(|| fixture.apply_next_batch())
        .map(|records| records.iter().map(|record| record.verify_marker).collect())
        .collect();
    assert_eq!(markers, [[None], [Some(77)], [None]]);
    assert_eq!(fixture.drain().time_ms(), START_MS + 5);
}

#[test]
fn a_cut_batch_holds_the_records_through_its_last_seq() {
    let mut fixture = Fixture::new();
    let failure =
        CallError { admin_message: Some("detail".into()), ..CallError::app("a", "b", Some(Payload::NULL)) };
    let call = fixture.create_next_call();
    fixture.overlay.begin(START_MS).commit_call(call, Err(failure.clone()));
    fixture.execute(|transaction| schedule_task(transaction, KEYED).unwrap());
    let bytes = create_batch(&mut fixture.overlay, 1, "ann");
    let records = Batch::decode(&bytes).unwrap().records;
    assert_eq!(records[0].result, Err(failure));
    for count in 0..=records.len() {
        let cut = Batch::cut_after(&bytes, Seq(records[0].seq.0 + count as u64 - 1)).unwrap();
        assert_eq!(Batch::decode(&cut).unwrap().records, records[..count]);
    }
}

#[test]
fn a_transaction_that_was_rolled_back_gives_the_record_of_a_new_one() {
    let [first, second] = [1, 2].map(|run_count| {
        let mut fixture = Fixture::new();
        fixture.execute(|transaction| schedule_task(transaction, KEYED).unwrap());
        let task = fixture.overlay.get_due_task(START_MS).unwrap();
        let mut transaction = fixture.overlay.begin_task(START_MS, &task);
        for _ in 0..run_count {
            transaction.roll_back();
            transaction.insert_json("notes", json!({ "text": "a" })).unwrap();
            transaction.emit_text(1, "a").unwrap();
            schedule_task(&mut transaction, Default::default()).unwrap();
        }
        transaction.commit_task(Ok(Payload::NULL));
        fixture.take_batches();
        fixture.batches
    });
    assert_eq!(first, second);
}

#[test]
fn a_batch_that_ends_within_a_record_is_refused() {
    let mut fixture = Fixture::new();
    let expected_hash = fixture.drain().compute_hash();
    let bytes = create_batch(&mut fixture.overlay, 1, "ann");
    let header_bytes = Batch::cut_after(&bytes, fixture.state.publish().seq()).unwrap().len();
    assert!(header_bytes + 1 < bytes.len());
    for length in header_bytes + 1..bytes.len() {
        let error = Batch::decode(&bytes[..length]).unwrap_err();
        assert_eq!(fixture.state.apply_batch(&bytes[..length]), Err(error), "length {length}");
    }
    assert_eq!(fixture.state.publish().compute_hash(), expected_hash);
}

#[test]
fn unknown_format_versions_are_refused() {
    assert_eq!(Batch::decode(&[9; 40]), Err(BatchError::UnknownVersion(9)));
    assert_eq!(StateLoader::new().finish().err(), Some(LoadError::Malformed("metadata")));
    assert_eq!(load_metadata(&[9]), Err(LoadError::UnknownVersion(9)));
}

/// The first release reads only version 2, and would take the later effects for damage.
#[test]
fn batches_have_version_7_and_earlier_ones_are_still_read() {
    let mut overlay = curlew_state::Overlay::new(curlew_state::State::new().publish());
    overlay.commit_time(START_MS);
    let bytes = overlay.take_batch(curlew_state::BatchId { number: 1, ..Default::default() }).unwrap().bytes;
    assert_eq!(bytes[0], 7);
    for version in [2, 3, 4, 5, 6] {
        let old_bytes = [&[version], &bytes[1..]].concat();
        assert_eq!(Batch::decode(&old_bytes).unwrap(), Batch::decode(&bytes).unwrap());
    }
}

#[test]
fn a_new_cluster_has_the_latest_version_and_an_old_one_keeps_its_format_until_it_is_finalized() {
    let version = Fixture::new().drain();
    assert_eq!(version.get_cluster_version(), ClusterVersion::LATEST);
    assert_eq!(load_copy(&version).publish().get_cluster_version(), ClusterVersion::LATEST);

    let mut fixture = Fixture::at_first_cluster_version(Default::default());
    assert_eq!(fixture.drain().get_cluster_version(), ClusterVersion::FIRST);
    fixture.overlay.commit_cluster_version(fixture.time_ms, ClusterVersion::SECOND);
    fixture.take_batches();
    // The batch of this record is still open when the version rises.
    fixture.execute(|_| ());
    fixture.apply_next_batch();
    fixture.execute(|_| ());
    assert_eq!(fixture.drain().get_cluster_version(), ClusterVersion::SECOND);
    assert_eq!(Vec::from_iter(fixture.batches.iter().map(|batch| batch[0])), [6, 6, 6, 6, 7]);
}

fn load_metadata(value: &[u8]) -> Result<(), LoadError> {
    let loader = StateLoader::new();
    loader.add_run(0, [([], value)])?;
    loader.finish().map(drop)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn arbitrary_bytes_decode_to_no_more_than_their_size(tail in vec(any::<u8>(), 0..200)) {
        let bytes = [&[1], &tail[..]].concat();
        prop_assert!(Batch::decode(&bytes).map_or(0, |batch| batch.records.len()) <= bytes.len());
        prop_assert!(matches!(load_metadata(&[&[2], &tail[..]].concat()), Ok(()) | Err(LoadError::Malformed("metadata"))));
    }

    #[test]
    fn undecodable_batch_changes_nothing(
        mutations in vec(any::<(prop::sample::Index, u8)>(), 0..4),
        removed_bytes in 0usize..3,
    ) {
        let mut fixture = Fixture::new();
        let hash = fixture.drain().compute_hash();
        let mut bytes = create_batch(&mut fixture.overlay, 1, "ann");
        for (index, byte) in mutations {
            *index.get_mut(&mut bytes) = byte;
        }
        bytes.truncate(bytes.len() - removed_bytes);
        if let Err(error) = Batch::decode(&bytes) {
            prop_assert_eq!(fixture.state.apply_batch(&bytes), Err(error));
            prop_assert_eq!(fixture.state.publish().compute_hash(), hash);
        }
    }
}
