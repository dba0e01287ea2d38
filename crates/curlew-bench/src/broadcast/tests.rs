//! Plants each kind of wrong stream in one listener, after another has read the right one.

use std::time::Duration;

use curlew_protocol::event_run::EventItem;
use curlew_protocol::frame::ServerFrame;
use curlew_types::{GapReason, Payload, Seq};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};

use super::check::Checker;
use super::publisher::PublishOutcome;
use super::schedule::Schedule;
use super::wire::Protocol;
use super::worker::ListenSetup;
use super::{BroadcastSpec, ListenerResults, Transport};
use crate::ViolationKind::{self, *};
use crate::workload::WARM_UP_US;

fn create_setup(transport: Transport) -> ListenSetup {
    let spec = BroadcastSpec { events_per_s: 20.0, transport, ..BroadcastSpec::with_listeners(2) };
    ListenSetup {
        seed: 1,
        spec,
        duration: Duration::from_secs(1),
        protocol: Protocol { transport, is_peer: false },
    }
}

fn encode_frame(frame: &ServerFrame) -> Vec<u8> {
    let (mut payload, mut bytes) = (Vec::new(), Vec::new());
    Transport::MessagePack.get_encoding().encode(frame, &mut payload).unwrap();
    Frame::message(payload, OpCode::Data(Data::Binary), true).format(&mut bytes).unwrap();
    bytes
}

/// Event `index` is in record `index`.
fn create_item(schedule: &Schedule, index: usize) -> EventItem {
    let data = Payload::from_value(&schedule.build_announcement(index as u32)).unwrap();
    EventItem(Seq(index as u64), 0, "posted".into(), data)
}

fn encode_events(schedule: &Schedule, indexes: &[usize]) -> Vec<u8> {
    let items = indexes.iter().map(|&index| create_item(schedule, index)).collect();
    encode_frame(&ServerFrame::Events { room: "channel:0".into(), items, partial: false })
}

fn encode_event(schedule: &Schedule, index: usize) -> Vec<u8> {
    encode_events(schedule, &[index])
}

fn encode_gap(seq: u64) -> Vec<u8> {
    encode_frame(&ServerFrame::Gap {
        rooms: vec!["channel:0".into()],
        reason: GapReason::HistoryExpired,
        seq: Seq(seq),
    })
}

/// Returns the results of the edited stream, which arrives in pieces of 77 bytes, and of the right one.
fn check_streams(edit: impl FnOnce(&mut Vec<Vec<u8>>, &mut [PublishOutcome])) -> ListenerResults {
    let mut checker = Checker::new(&create_setup(Transport::MessagePack));
    let indexes = 0..checker.schedule.events.len();
    let right_frames: Vec<_> = indexes.clone().map(|index| encode_event(&checker.schedule, index)).collect();
    let mut outcomes: Vec<_> = indexes.map(|index| PublishOutcome::Committed(Seq(index as u64))).collect();
    let mut edited_frames = right_frames.clone();
    edit(&mut edited_frames, &mut outcomes);
    let mut streams = vec![checker.create_stream(0, true), checker.create_stream(1, true)];
    for (stream, frames) in streams.iter_mut().zip([right_frames, edited_frames]) {
        let mut pending = Vec::new();
        for piece in frames.concat().chunks(77) {
            pending.extend_from_slice(piece);
            let mut input = &pending[..];
            checker.consume_input(stream, &mut input, WARM_UP_US);
            pending = input.to_vec();
        }
    }
    checker.finish(streams, &outcomes)
}

fn list_violations(edit: impl FnOnce(&mut Vec<Vec<u8>>)) -> Vec<ViolationKind> {
    check_streams(|frames, _| edit(frames)).violations.counts.into_keys().collect()
}

#[test]
fn right_streams_pass_and_every_measured_delivery_is_timed() {
    let schedule = Schedule::new(&create_setup(Transport::MessagePack));
    let expected_count = 2 * schedule.events.iter().filter(|event| event.is_measured()).count() as u64;
    let results = check_streams(|_, _| {});
    assert!(results.violations.count_all() == 0 && expected_count > 0, "{}", results.violations);
    assert_eq!(
        [results.delivery_count, results.latencies.count_samples(), results.late_count.owed],
        [expected_count; 3]
    );
}

#[test]
fn a_missed_event_is_found_and_counts_as_late() {
    assert_eq!(list_violations(|frames| drop(frames.remove(5))), [MissingEvent]);
    let results = check_streams(|frames, _| drop(frames.pop()));
    assert_eq!((results.violations.counts[&MissingEvent], results.late_count.late), (1, 1));
}

#[test]
fn a_repeated_event_is_found() {
    assert_eq!(list_violations(|frames| frames.insert(9, frames[5].clone())), [DuplicateEvent]);
}

#[test]
fn a_reordered_event_is_found() {
    assert_eq!(list_violations(|frames| frames.swap(5, 6)), [ReorderedEvent, MissingEvent]);
}

#[test]
fn an_event_with_any_corrupted_byte_of_its_data_is_found() {
    assert_eq!(list_violations(|frames| frames[5][100] ^= 1), [PhantomEvent, MissingEvent]);
    let frame = encode_event(&Schedule::new(&create_setup(Transport::MessagePack)), 5);
    // The event's index in its record is the one byte that the schedule does not determine.
    let index_offset = frame.windows(7).position(|bytes| bytes == b"\xa6posted").unwrap() - 1;
    for offset in (4..frame.len()).filter(|&offset| offset != index_offset) {
        assert!(!list_violations(|frames| frames[5][offset] ^= 1).is_empty(), "offset {offset}");
    }
}

#[test]
fn every_item_of_a_frame_is_checked() {
    let schedule = Schedule::new(&create_setup(Transport::MessagePack));
    let check_run = |indexes: &[usize]| {
        list_violations(|frames| drop(frames.splice(5..=8, [encode_events(&schedule, indexes)])))
    };
    assert_eq!(check_run(&[5, 6, 7, 8]), []);
    assert_eq!(check_run(&[5, 6, 8]), [MissingEvent]);
    assert_eq!(check_run(&[5, 6, 6, 7, 8]), [DuplicateEvent]);
    assert_eq!(check_run(&[5, 7, 6, 8]), [ReorderedEvent, MissingEvent]);
}

#[test]
fn a_gap_notice_excuses_only_the_events_that_it_covers_and_precedes() {
    let replace_events = |seq| move |frames: &mut Vec<_>| drop(frames.splice(5..=7, [encode_gap(seq)]));
    assert_eq!(list_violations(replace_events(7)), []);
    assert_eq!(list_violations(replace_events(6)), [MissingEvent]);
    let send_late_notice = |frames: &mut Vec<_>| {
        frames.remove(5);
        frames.insert(6, encode_gap(5));
    };
    assert_eq!(list_violations(send_late_notice), [MissingEvent]);
}

#[test]
fn an_event_must_agree_with_its_call_s_outcome() {
    for (outcome, expected_kinds) in [
        (PublishOutcome::Unknown, &[][..]),
        (PublishOutcome::Refused, &[RefusedCallHasEffects]),
        (PublishOutcome::Committed(Seq(999)), &[PhantomEvent]),
    ] {
        let violations = check_streams(|_, outcomes| outcomes[5] = outcome).violations;
        assert_eq!(violations.counts.into_keys().collect::<Vec<_>>(), expected_kinds);
    }
}

#[test]
fn mutated_and_arbitrary_bytes_are_parsed_within_their_length() {
    let mut rng = SmallRng::seed_from_u64(1);
    let frame = encode_event(&Schedule::new(&create_setup(Transport::MessagePack)), 0);
    let sse_event = b"event: gap\nid: 1-5\ndata: {\"rooms\":[\"channel:0\"],\"seq\":5}\n\n".to_vec();
    for round in 0..4_000 {
        let (transport, valid) =
            if round % 2 == 0 { (Transport::Sse, &sse_event) } else { (Transport::MessagePack, &frame) };
        let mut bytes = valid.clone();
        (0..1 << (round / 2 % 9)).for_each(|_| bytes[rng.random_range(0..valid.len())] = rng.random());
        if let Ok(Some((_, length))) = create_setup(transport).protocol.parse_message(&bytes) {
            assert!((1..=bytes.len()).contains(&length));
        }
    }
}
