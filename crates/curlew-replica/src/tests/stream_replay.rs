//! Streams that are behind share the pages of the history.

use std::time::Duration;

use curlew_protocol::link::{LinkRequest, LinkResponse};
use curlew_protocol::permits::PermitResponse;
use curlew_state::{BatchId, Overlay, State, StateConfig};
use curlew_types::{ClusterVersion, LogIndex, Payload, Seq};

use super::router::{create_view, run_router};
use super::{EPOCH, START_MS, create_call, deploy_source};
use crate::{LinkId, Output, ReplicaConfig, Router, RouterInput};

const SOURCE: &str = r#"
    import { room, t } from "@curlew/server";
    export const feed = room({ key: t.int(), events: { note: t.int() }, access: "public" });
"#;
const STREAM_COUNT: u64 = 16;
/// Each record has an event for each stream, so the history has 16 pages.
const RECORD_COUNT: u64 = 2_048;

#[test]
fn sixteen_streams_replay_their_own_events_in_about_the_steps_of_one() {
    let mut state = State::new();
    state.set_epoch(EPOCH, StateConfig::default());
    let mut state = deploy_source(state, SOURCE, "", 0);
    let mut overlay = Overlay::new(state.publish());
    for number in 1..=RECORD_COUNT {
        let mut transaction = overlay.begin(START_MS);
        (0..STREAM_COUNT as u8).for_each(|key| transaction.emit("feed", &[key], "note", &[1]).unwrap());
        transaction.commit_call(create_call("post", number.into()).to_origin(), Ok(Payload::NULL));
    }
    let batches = (2..).map_while(|number| overlay.take_batch(BatchId { number, ..BatchId::default() }));
    batches.for_each(|batch| drop(state.apply_batch(&batch.bytes).unwrap()));
    let version = state.publish();
    let get_start_seq = |index: u64| 1 + index / 2 * 201;
    let mut inputs = vec![
        RouterInput::Consensus(create_view(Duration::ZERO)),
        RouterInput::Applied { version: version.clone(), index: LogIndex(2), records: None },
    ];
    for index in 0..STREAM_COUNT {
        let requests = vec![
            LinkRequest::Subscribe { id: 1, rooms: vec![format!("feed:{index}").into()] },
            LinkRequest::StartStream {
                after: Some(version.get_record_cursor(Seq(get_start_seq(index)))),
                is_movable: false,
            },
        ];
        inputs.extend([
            RouterInput::LinkOpened(LinkId(index)),
            RouterInput::LinkRequests(LinkId(index), requests),
        ]);
    }
    let mut router =
        Router::new(&ReplicaConfig::new("n1".into(), [("n1".into(), "n1".into())].into(), [0; 32]));
    let mut seqs = vec![Vec::new(); STREAM_COUNT as usize];
    for _ in 0..18 {
        for output in run_router(&mut router, Duration::ZERO, std::mem::take(&mut inputs)) {
            if let Output::Link(LinkId(index), LinkResponse::Events { gaps, events, .. }) = output {
                assert!(gaps.is_empty() && events.iter().all(|event| event.room == format!("feed:{index}")));
                seqs[index as usize].extend(events.iter().map(|event| event.position.seq.0));
            }
        }
    }
    for (index, seqs) in (0..).zip(seqs) {
        assert_eq!(seqs, Vec::from_iter(get_start_seq(index) + 1..=RECORD_COUNT + 1), "stream {index}");
    }
}

/// A gateway of 0.4.0 cannot ask for permits.
#[test]
fn a_restricted_link_gets_its_subscribed_rooms_only_until_the_upgrade_is_finalized() {
    let (mut state, link) = (State::new(), LinkId(1));
    state.set_epoch(EPOCH, StateConfig::default());
    let mut overlay = Overlay::new(state.publish());
    overlay.commit_time(START_MS);
    let mut batch = overlay.take_batch(BatchId { number: 1, ..BatchId::default() }).unwrap().bytes.to_vec();
    // The batch format of 0.4.0.
    batch[0] = 6;
    state.apply_batch(&batch).unwrap();
    let mut state = deploy_source(state, SOURCE, "", 1);
    let mut router = Router::new(&ReplicaConfig::new("n1".into(), [].into(), [0; 32]));
    let create_subscription = |id| LinkRequest::Subscribe { id, rooms: vec!["feed:0".into()] };
    let start = LinkRequest::StartStream { after: None, is_movable: false };
    let inputs = vec![
        RouterInput::Consensus(create_view(Duration::ZERO)),
        RouterInput::Applied { version: state.publish(), index: LogIndex(2), records: None },
        RouterInput::LinkOpened(link),
        RouterInput::LinkRestricted(link),
        RouterInput::LinkRequests(link, vec![create_subscription(1), start]),
    ];
    run_router(&mut router, Duration::ZERO, inputs);
    run_router(&mut router, Duration::ZERO, Vec::new());
    let mut received = Vec::new();
    for number in 3..6 {
        let mut overlay = Overlay::new(state.publish());
        if number == 4 {
            overlay.commit_cluster_version(START_MS, ClusterVersion::SECOND);
        } else {
            let mut transaction = overlay.begin(START_MS);
            transaction.emit("feed", &[0], "note", &[1]).unwrap();
            transaction.commit_call(create_call("post", number.into()).to_origin(), Ok(Payload::NULL));
        }
        state
            .apply_batch(&overlay.take_batch(BatchId { number, ..BatchId::default() }).unwrap().bytes)
            .unwrap();
        let mut inputs =
            vec![RouterInput::Applied { version: state.publish(), index: LogIndex(number), records: None }];
        if number == 5 {
            inputs.insert(0, RouterInput::LinkRequests(link, vec![create_subscription(2)]));
        }
        let outputs = run_router(&mut router, Duration::ZERO, inputs);
        received.extend(outputs.into_iter().filter_map(|output| match output {
            Output::Link(_, LinkResponse::Events { events, .. }) if !events.is_empty() => Some(None),
            Output::Link(_, LinkResponse::Permit(response)) => Some(Some(response)),
            _ => None,
        }));
    }
    assert_eq!(
        received,
        [None, Some(PermitResponse::RequiredForAll), Some(PermitResponse::Required { id: 2 })]
    );
}
