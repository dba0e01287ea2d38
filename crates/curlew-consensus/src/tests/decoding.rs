//! Arbitrary and mutated bytes never panic a decoder.

use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use super::cluster::Cluster;
use crate::membership::{LogPosition, Membership};
use crate::message::{Body, GroupMessage, WireEntry};
use crate::writes::StoredState;
use crate::{AppliedState, Message, Output};

/// Valid encodings of a configuration, an applied state, an append and a stored state.
static SAMPLES: LazyLock<[Vec<u8>; 4]> = LazyLock::new(|| {
    let mut cluster = Cluster::start(3, 1);
    let process = cluster.nodes[0].process.as_mut().unwrap();
    let (consensus, applied) = (&mut process.consensus, &process.state.applied);
    let entries = vec![WireEntry { term: 2, is_membership: true, data: applied.membership.encode() }];
    let message = GroupMessage::Append {
        previous: LogPosition::default(),
        previous_digest: Some(3),
        commit_index: 1,
        entries,
        may_defer_write: false,
    };
    let append = Message {
        sender: consensus.get_node().context.sender,
        body: Body::Group { to_id: 1, to_boot_id: 2, term: 2, message },
    };
    consensus.advance_time(Default::default()).writes.mark_state_changed();
    let Some(Output::Write { batch, .. }) = consensus.poll_output() else {
        panic!("the state was not written")
    };
    [
        applied.membership.encode().to_vec(),
        postcard::to_stdvec(applied).unwrap(),
        postcard::to_stdvec(&append).unwrap(),
        batch.state.unwrap().to_vec(),
    ]
});

/// Returns which of the four decoders accept `bytes`.
fn decode_all(bytes: &[u8]) -> [bool; 4] {
    [
        Membership::decode(bytes).is_some(),
        postcard::from_bytes::<AppliedState>(bytes).is_ok(),
        postcard::from_bytes::<Message>(bytes).is_ok_and(|mut message| {
            message.list_entry_data_mut().map(|data| data.len()).sum::<usize>() <= bytes.len()
        }),
        matches!(StoredState::decode(bytes), Ok(Some(_))),
    ]
}

#[test]
fn forks_of_a_version_1_configuration_become_its_retired_epochs() {
    let member = ("host0", Some(9_u64), None::<u64>, false, 21_u64);
    let forks = vec![([7_u64, 0, 100], [2_u64, 10]), ([7, 1, 200], [4, 20])];
    let no_names = Vec::<String>::new();
    let stored = ([7_u64, 2, 300], [5_u64, 21], vec![("n0", member)], &no_names, &no_names, forks);
    let applied =
        AppliedState::decode_version_1(&postcard::to_stdvec(&(30_u64, 5_u64, &stored)).unwrap()).unwrap();
    assert_eq!(applied.get_lineage().retired_epochs, [100, 200].map(curlew_types::Epoch));
    let membership = Membership::decode(&postcard::to_stdvec(&stored).unwrap()).unwrap();
    assert_eq!(membership, *applied.membership);
    assert!(membership.starts_epoch() && membership.is_voter(9));
    // A replay must not advance the serial keys that the release did not.
    assert_eq!(membership.count_lossy_recoveries(), 0);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn truncated_encodings_are_refused(kind in 0..4usize, length: Index) {
        let sample = &SAMPLES[kind];
        prop_assert!(decode_all(sample)[kind]);
        prop_assert!(!decode_all(&sample[..length.index(sample.len())])[kind]);
    }

    #[test]
    fn mutated_and_arbitrary_bytes_are_refused_or_round_trip(kind in 0..5usize, noise: Vec<u8>, edits: [(Index, u8); 3]) {
        let mut bytes = SAMPLES.get(kind).cloned().unwrap_or([noise, vec![0]].concat());
        for (offset, byte) in edits {
            *offset.get_mut(&mut bytes) = byte;
        }
        if decode_all(&bytes)[2] {
            let message: Message = postcard::from_bytes(&bytes).unwrap();
            prop_assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&message).unwrap()), Ok(message));
        }
    }
}
