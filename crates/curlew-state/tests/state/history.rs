//! Reading the history, and what its limits remove.

use curlew_state::{EventHashes, HistoryPage, SizeLimit, StateConfig, StateLoader, Version};
use curlew_types::parallel::run_serially;
use curlew_types::{Epoch, Event, Gap, GapReason, GapRooms, Position, RoomAddress, Seq};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::json;

use crate::fixture::*;

const BEGINNING: Position = Position::end_of(Seq(0));

fn read_room(version: &Version, room: &str, after: Position) -> HistoryPage {
    version.read_room_history(&[room.into()], after, version.cursor().position, usize::MAX)
}

fn is_covered(gaps: &[Gap], event: &Event) -> bool {
    gaps.iter().any(|gap| {
        let is_listed = match &gap.rooms {
            GapRooms::All => true,
            GapRooms::Listed(rooms) => rooms.contains(&event.room),
        };
        is_listed && event.position.seq <= gap.through
    })
}

#[test]
fn hot_room_evicts_only_its_own_events() {
    let mut fixture = Fixture::with_config(StateConfig { max_history_bytes: 200_000, ..Default::default() });
    for round in 0..5_000 {
        fixture
            .execute(|transaction| {
                transaction.emit_text(if round % 50 == 0 { 2 } else { 1 }, &"x".repeat(100))
            })
            .unwrap();
    }
    let version = fixture.drain();
    assert!((199_000..=200_000).contains(&version.history_bytes()));
    let quiet = read_room(&version, "zone:2", BEGINNING);
    assert_eq!((quiet.gaps, quiet.events.len()), (Vec::new(), 100));

    let hot = read_room(&version, "zone:1", BEGINNING);
    let [Gap { rooms, reason: GapReason::HistoryExpired, through }] = &hot.gaps[..] else {
        panic!("{:?}", hot.gaps)
    };
    assert_eq!(*rooms, GapRooms::Listed(vec!["zone:1".into()]));
    let resumed = read_room(&version, "zone:1", Position::end_of(*through));
    assert_eq!((resumed.gaps, resumed.events), (Vec::new(), hot.events));
}

#[test]
fn events_expire_at_the_retention_and_with_the_epoch() {
    let mut fixture = Fixture::with_config(StateConfig { history_retention_ms: 5_000, ..Default::default() });
    fixture.execute(|transaction| transaction.emit_text(1, "first")).unwrap();
    fixture.idle_for(4_999);
    let first = read_room(&fixture.drain(), "zone:1", BEGINNING).events.remove(0);
    fixture.idle_for(1);
    let page = read_room(&fixture.drain(), "zone:1", BEGINNING);
    assert!(page.events.is_empty() && is_covered(&page.gaps, &first));
    assert_eq!(read_room(&fixture.drain(), "zone:1", first.position).gaps, []);

    fixture.execute(|transaction| transaction.emit_text(1, "second")).unwrap();
    let second = fixture.apply_all().remove(0).events.remove(0);
    fixture.state.set_epoch(Epoch(2), StateConfig::default());
    let page = read_room(&fixture.state.publish(), "zone:1", first.position);
    assert!(page.events.is_empty() && is_covered(&page.gaps, &second));
}

#[test]
fn full_history_of_ordinary_rooms_loses_its_oldest_events() {
    let mut fixture = Fixture::with_config(StateConfig { max_history_bytes: 1 << 20, ..Default::default() });
    for round in 0..20_000 {
        // Zone 0 is the largest room, but has less than 1/256 of the history.
        let zone = if round % 400 == 0 { 0 } else { 1 + round % 2_000 };
        fixture.execute(|transaction| transaction.emit_text(zone, &"x".repeat(100))).unwrap();
    }
    let emitted: Vec<_> = fixture.apply_all().into_iter().flat_map(|record| record.events).collect();
    let version = fixture.drain();
    let page = version.read_history(BEGINNING, version.cursor().position, |_| true, usize::MAX, usize::MAX);
    assert!(page.events.len() > 6_000 && emitted.ends_with(&page.events));
    assert!(matches!(page.gaps[..], [Gap { rooms: GapRooms::All, .. }]));
}

#[test]
fn rooms_whose_events_have_expired_leave_the_index() {
    let mut fixture = Fixture::with_config(StateConfig { history_retention_ms: 500, ..Default::default() });
    let count_entries = |version: Version| version.trees().map(|(_, tree)| tree.len()).sum::<usize>();
    let mut entry_counts = Vec::new();
    for zone in 1..=20_000 {
        fixture.time_ms += 1;
        fixture.overlay.commit_time(fixture.time_ms);
        fixture.execute(|transaction| transaction.emit_text(zone * 7919 % 20_000, "x")).unwrap();
        // Each call also leaves an outcome and its expiry entry.
        entry_counts.push(count_entries(fixture.drain()) - 2 * zone as usize);
    }
    assert!(entry_counts.iter().all(|count| *count < 4 * 500), "{:?}", entry_counts.iter().max());
}

#[test]
fn marker_count_is_bounded_and_every_missing_event_has_a_notice() {
    let mut fixture = Fixture::with_config(StateConfig { max_history_bytes: 100_000, ..Default::default() });
    let mut events = Vec::new();
    // The first event is too small for eviction, and holds the floor until the markers reach their limit.
    for zone in 0..6_000 {
        let text = "x".repeat(if zone == 0 { 1 } else { 1_000 });
        fixture.execute(|transaction| transaction.emit_text(zone, &text)).unwrap();
        events.extend(fixture.apply_all().remove(0).events);
    }
    let version = fixture.drain();
    let page = version.read_history(BEGINNING, version.cursor().position, |_| true, usize::MAX, usize::MAX);
    let [Gap { rooms: GapRooms::All, .. }, Gap { rooms: GapRooms::Listed(rooms), .. }] = &page.gaps[..]
    else {
        panic!("{} gaps", page.gaps.len())
    };
    assert!(rooms.len() <= 4_096);
    assert!(events.iter().all(|event| page.events.contains(event) || is_covered(&page.gaps, event)));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn pages_hold_each_event_or_a_notice(
        (records, max_history_bytes) in prop_oneof![
            (vec((0u64..40, vec((0u32..4, 0usize..150), 0..4), any::<bool>()), 1..60), 0u64..8_000),
            // Chunks of several events, of which some have expired when the chunk is read or evicted.
            (vec((0u64..12, vec((0u32..4, 0usize..50), 0..16), any::<bool>()), 1..200), 40_000u64..200_000),
        ],
        (first_index, last_index) in any::<(prop::sample::Index, prop::sample::Index)>(),
        (max_bytes, max_examined_events) in (0usize..500, 0usize..8),
    ) {
        let mut fixture = Fixture::with_config(StateConfig { max_history_bytes, history_retention_ms: 800, ..Default::default() });
        let mut emitted = Vec::new();
        for (delay_ms, events, should_apply) in records {
            fixture.time_ms += delay_ms;
            fixture.execute(|transaction| events.iter().try_for_each(|(zone, length)| transaction.emit_text(*zone, &"x".repeat(*length)))).unwrap();
            if should_apply {
                emitted.extend(fixture.apply_all());
            }
        }
        emitted.extend(fixture.apply_all());
        let emitted: Vec<Event> = emitted.into_iter().flat_map(|record| record.events).collect();
        let version = fixture.drain();
        prop_assert!(version.history_bytes() <= max_history_bytes);

        let end = version.cursor().position;
        let positions: Vec<_> = emitted.iter().map(|event| event.position).chain([BEGINNING, end]).collect();
        let (first, last) = (*first_index.get(&positions), *last_index.get(&positions));
        let (start, limit) = (first.min(last), first.max(last));
        let retained = version.read_history(BEGINNING, end, |_| true, usize::MAX, usize::MAX).events;
        let rooms: Vec<RoomAddress> = vec!["zone:2".into(), "zone:0".into(), "zone:2".into(), "zone:".into()];
        let is_subscribed = |room: &str| rooms.iter().any(|subscribed| **subscribed == *room);
        for is_by_room in [false, true] {
            let mut after = start;
            while after < limit {
                let page = match is_by_room {
                    true => version.read_room_history(&rooms, after, limit, max_bytes),
                    false => version.read_history(after, limit, is_subscribed, max_bytes, max_examined_events),
                };
                prop_assert!(after < page.through && page.through <= limit);
                let (expected, missing): (Vec<_>, Vec<_>) = emitted
                    .iter()
                    .filter(|event| is_subscribed(&event.room) && after < event.position && event.position <= page.through)
                    .cloned()
                    .partition(|event| retained.binary_search_by_key(&event.position, |event| event.position).is_ok());
                prop_assert_eq!(&page.events, &expected);
                prop_assert!(missing.iter().all(|event| is_covered(&page.gaps, event)));
                prop_assert!(page.gaps.is_empty() || emitted.iter().any(|event| event.position > after && retained.binary_search_by_key(&event.position, |event| event.position).is_err()));
                prop_assert!(page.events.iter().rev().skip(1).map(|event| event.data.0.len()).sum::<usize>() <= max_bytes);
                after = page.through;
            }
        }
    }
}

/// Reads all that follows the fixture's deploy.
fn read_all(version: &Version) -> HistoryPage {
    version.read_history(
        Position::end_of(Seq(1)),
        version.cursor().position,
        |_| true,
        usize::MAX,
        usize::MAX,
    )
}

/// Applies `batch_count` batches, in each of which zone 0 gets `hot_count` events and ten other zones get one.
fn emit_beside_hot_room(fixture: &mut Fixture, batch_count: u32, hot_count: u32) -> Vec<Event> {
    let mut events = Vec::new();
    for batch_index in 0..batch_count {
        let mut zones =
            (0..hot_count).map(|_| 0).chain((0..10).map(|index| 1 + (batch_index * 10 + index) % 900));
        fixture
            .execute(|transaction| zones.try_for_each(|zone| transaction.emit_text(zone, &"x".repeat(100))))
            .unwrap();
        events.extend(fixture.apply_all().remove(0).events);
    }
    events
}

#[test]
fn long_flood_of_one_room_keeps_the_other_rooms_events_in_bounded_memory() {
    const MAX_BYTES: u64 = 8 << 20;
    let mut fixture =
        Fixture::with_config(StateConfig { max_history_bytes: MAX_BYTES, ..Default::default() });
    let mut expected = emit_beside_hot_room(&mut fixture, 2_000, 200);
    expected.retain(|event| &*event.room != "zone:0");
    assert!(fixture.state.get_memory_usage().live_bytes < MAX_BYTES as usize / 4 * 5);
    for version in [fixture.drain(), load_copy(&fixture.drain()).publish()] {
        let (hot, quiet): (Vec<_>, Vec<_>) =
            read_all(&version).events.into_iter().partition(|event| &*event.room == "zone:0");
        assert!(
            quiet == expected && hot.len() > 20_000,
            "{} quiet and {} hot events",
            quiet.len(),
            hot.len()
        );
        let page = read_room(&version, "zone:7", BEGINNING);
        assert!(
            page.gaps.is_empty()
                && page.events.iter().eq(expected.iter().filter(|event| &*event.room == "zone:7"))
        );
    }
}

#[test]
fn loaded_history_has_the_same_events_and_notices_and_continues() {
    let mut fixture = Fixture::with_config(StateConfig { max_history_bytes: 300_000, ..Default::default() });
    emit_beside_hot_room(&mut fixture, 300, 0);
    emit_beside_hot_room(&mut fixture, 30, 100);
    let expected = read_all(&fixture.drain());
    assert_eq!(expected.gaps.len(), 2);
    fixture.state = load_copy(&fixture.drain());
    assert_eq!(read_all(&fixture.state.publish()), expected);

    let emitted = [expected.events, emit_beside_hot_room(&mut fixture, 50, 10)].concat();
    let page = read_all(&fixture.drain());
    assert!(fixture.drain().history_bytes() <= 300_000 && page.events.last() == emitted.last());
    assert!(emitted.iter().all(|event| page.events.contains(event) || is_covered(&page.gaps, event)));
}

#[test]
fn small_and_large_events_in_turn_take_little_more_memory_than_their_size() {
    let mut fixture = Fixture::new();
    let mut emitted = Vec::new();
    for length in (0..120).map(|round| [10, 250_000, 300, 200_000][round % 4]) {
        fixture
            .execute(|transaction| {
                (0..3).try_for_each(|zone| transaction.emit_text(zone, &"x".repeat(length)))
            })
            .unwrap();
        emitted.extend(fixture.apply_all().remove(0).events);
    }
    let version = fixture.drain();
    assert!(read_all(&version).events == emitted);
    assert!(fixture.state.get_memory_usage().live_bytes < version.history_bytes() as usize / 4 * 5);
}

#[test]
fn history_grows_with_the_memory_that_the_data_and_the_outcomes_leave() {
    let config = StateConfig {
        max_history_bytes: 100_000,
        max_outcome_table_bytes: 1 << 20,
        max_large_outcome_bytes: 0,
        ..Default::default()
    };
    let mut fixture = Fixture::with_config(config);
    for (memory_gib, expected_bytes) in [(4, 100_000), (16, 200_000), (512, 350_000), (8, 100_000)] {
        let limit = SizeLimit { max_data_bytes: 1 << 20, memory_bytes: memory_gib << 30 };
        fixture.overlay.commit_size_limit(fixture.time_ms, limit);
        emit_beside_hot_room(&mut fixture, 300, 0);
        assert!((expected_bytes - 1_000..=expected_bytes).contains(&fixture.drain().history_bytes()));
    }
    for _ in 0..10 {
        fixture
            .execute(|transaction| transaction.insert_json("notes", json!({ "text": "x".repeat(100_000) })))
            .unwrap();
    }
    fixture
        .overlay
        .commit_size_limit(fixture.time_ms, SizeLimit { max_data_bytes: 0, memory_bytes: 512 << 30 });
    emit_beside_hot_room(&mut fixture, 300, 0);
    assert!((99_000..=100_000).contains(&fixture.drain().history_bytes()));
}

#[test]
fn checkpoint_of_an_old_version_has_a_notice_for_each_event_that_left_while_it_was_written() {
    let mut fixture = Fixture::with_config(StateConfig { max_history_bytes: 300_000, ..Default::default() });
    let emitted = emit_beside_hot_room(&mut fixture, 50, 30);
    let (version, loader) = (fixture.drain(), StateLoader::new());
    for tree in version.list_stored_trees() {
        emit_beside_hot_room(&mut fixture, 20, 30);
        loader.add_run(tree, version.copy_entries(tree)).unwrap();
    }
    let loaded = loader.finish().unwrap().publish();
    let page = read_all(&loaded);
    assert!(!page.events.is_empty() && page.events.iter().all(|event| emitted.contains(event)));
    assert!(!page.gaps.is_empty() && page.gaps.iter().all(|gap| gap.through <= version.seq()));
    assert!(emitted.iter().all(|event| page.events.contains(event) || is_covered(&page.gaps, event)));
    assert_eq!(loaded.compute_hash(), version.compute_hash());
}

#[test]
fn pages_of_very_many_rooms_end_early_and_miss_no_event() {
    let mut fixture = Fixture::with_config(StateConfig { max_history_bytes: 1 << 20, ..Default::default() });
    let expected = emit_beside_hot_room(&mut fixture, 300, 1);
    let (version, rooms) =
        (fixture.drain(), Vec::from_iter((0..4_000).map(|zone| format!("zone:{zone}").into())));
    let (mut after, mut pages) = (BEGINNING, Vec::new());
    while after < version.cursor().position {
        let page = version.read_room_history(&rooms, after, version.cursor().position, usize::MAX);
        assert!(page.through > after);
        after = page.through;
        pages.push(page.events);
    }
    assert!(pages.len() > 1 && pages.concat() == expected);
}

#[test]
fn flood_into_a_full_history_evicts_under_a_hundredth_of_the_other_rooms_events() {
    let mut fixture = Fixture::with_config(StateConfig { max_history_bytes: 4 << 20, ..Default::default() });
    let count_quiet_events =
        |version: Version| read_all(&version).events.iter().filter(|event| &*event.room != "zone:0").count();
    let emitted_count = emit_beside_hot_room(&mut fixture, 3_500, 0).len();
    let full_count = count_quiet_events(fixture.drain());
    assert!(full_count < emitted_count);
    for hot_count in [200, 10] {
        emit_beside_hot_room(&mut fixture, 20_000 / hot_count, hot_count);
        let quiet_count = count_quiet_events(fixture.drain());
        assert!(
            quiet_count > full_count / 100 * 99,
            "hot_count {hot_count} left {quiet_count} of {full_count} events"
        );
    }
}

#[test]
fn the_recent_events_of_a_flood_exceed_the_limit_within_bounds_and_displace_no_other_room() {
    const MAX_BYTES: u64 = 4 << 20;
    let mut fixture =
        Fixture::with_config(StateConfig { max_history_bytes: MAX_BYTES, ..Default::default() });
    emit_beside_hot_room(&mut fixture, 3_500, 0);
    let count_quiet_events =
        |version: Version| read_all(&version).events.iter().filter(|event| &*event.room != "zone:0").count();
    let full_count = count_quiet_events(fixture.drain());
    fixture.state.set_keeping_recent_events(true);
    // The flood emits about 125 KB a second at first, and then all at once.
    for delay_ms in [1_000, 0] {
        for _ in 0..30 {
            let after = fixture.drain().cursor().position;
            for _ in 0..2 {
                fixture.time_ms += delay_ms;
                emit_beside_hot_room(&mut fixture, 1, 1_000);
            }
            let version = fixture.drain();
            let page = read_room(&version, "zone:0", after);
            assert_eq!((page.gaps, page.events.len()), (Vec::new(), 2_000));
            assert!(version.history_bytes() <= MAX_BYTES / 4 * 5);
            assert!(count_quiet_events(version) > full_count / 100 * 99);
        }
    }
    fixture.time_ms += 5_000;
    emit_beside_hot_room(&mut fixture, 1, 0);
    assert!(fixture.drain().history_bytes() <= MAX_BYTES);
}

#[test]
fn event_hashes_match_for_histories_of_different_lengths_and_differ_for_a_changed_event() {
    const HISTORY_TREE: u32 = 9;
    let [short, long] = [100_000, 1_000_000].map(|max_history_bytes| {
        let mut fixture = Fixture::with_config(StateConfig { max_history_bytes, ..Default::default() });
        emit_beside_hot_room(&mut fixture, 300, 0);
        let version = fixture.drain();
        emit_beside_hot_room(&mut fixture, (max_history_bytes / 100_000) as u32, 0);
        version
    });
    let compare_events = |left: &Version, right: &Version| {
        let hashes = [left, right].map(|version| version.compute_event_hashes(run_serially));
        let (after_seq, hashes) = EventHashes::select_common_window(left.seq(), &hashes.each_ref()).unwrap();
        (left.seq().0 - after_seq.0, hashes[0] == hashes[1])
    };
    let (record_count, are_equal) = compare_events(&short, &long);
    assert!(
        are_equal && record_count as usize * 10 > read_all(&short).events.len() / 8 * 7,
        "{record_count} records"
    );

    for changed_index in [None, Some(0), Some(1_500), Some(2_999)] {
        let loader = StateLoader::new();
        for tree in long.list_stored_trees() {
            let mut entries = long.copy_entries(tree);
            if let Some(index) = changed_index.filter(|_| tree == HISTORY_TREE) {
                *entries[index].1.last_mut().unwrap() ^= 1;
            }
            loader.add_run(tree, entries).unwrap();
        }
        let copy = loader.finish().unwrap().publish();
        assert_eq!(compare_events(&long, &copy), (long.seq().0, changed_index.is_none()));
    }
}
