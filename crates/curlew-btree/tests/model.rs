//! Compares the tree and its snapshots with the standard library's ordered map.

use std::collections::BTreeMap;

use curlew_btree::{Cursor, Direction, KeyRange, OrderError, Snapshot, SortedRun, Tree};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

type Entries = Vec<(Vec<u8>, Vec<u8>)>;

#[derive(Clone, Debug)]
enum Operation {
    Insert(Vec<u8>, Vec<u8>),
    Remove(Vec<u8>),
    Scan(Vec<u8>, Option<Vec<u8>>),
    TakeSnapshot,
}

/// Few distinct keys, so that operations collide, and of both short and long lengths.
fn generate_key() -> impl Strategy<Value = Vec<u8>> {
    (vec(0u8..6, 0..4), prop_oneof![Just(0), Just(20)]).prop_map(|(mut key, padding_bytes)| {
        key.resize(key.len() + padding_bytes, 0xff);
        key
    })
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        20 => (generate_key(), vec(any::<u8>(), 0..40)).prop_map(|(key, value)| Operation::Insert(key, value)),
        10 => generate_key().prop_map(Operation::Remove),
        10 => (generate_key(), proptest::option::of(generate_key())).prop_map(|(start, end)| Operation::Scan(start, end)),
        1 => Just(Operation::TakeSnapshot),
    ]
}

fn collect_entries(cursor: Cursor<'_>) -> Entries {
    let mut entries = Vec::new();
    cursor.for_each(|key, value| entries.push((key.to_vec(), value.to_vec())));
    entries
}

fn build_run(entries: &[(Vec<u8>, Vec<u8>)]) -> SortedRun {
    let mut run = SortedRun::new();
    for (key, value) in entries {
        run.push(key, value).unwrap();
    }
    run
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn tree_and_snapshots_match_the_model(operations in vec(generate_operation(), 0..1500)) {
        let mut tree = Tree::new();
        let mut model = BTreeMap::<Vec<u8>, Vec<u8>>::new();
        let mut snapshots = Vec::new();
        for operation in operations {
            match operation {
                Operation::Insert(key, value) => {
                    prop_assert_eq!(tree.insert(&key, &value), model.insert(key, value).is_some());
                }
                Operation::Remove(key) => prop_assert_eq!(tree.remove(&key), model.remove(&key).is_some()),
                Operation::Scan(start, end) => {
                    prop_assert_eq!(tree.get(&start), model.get(&start).map(Vec::as_slice));
                    let mut expected: Entries = model.clone().into_iter().collect();
                    expected.retain(|(key, _)| *key >= start && end.as_ref().is_none_or(|end| key < end));
                    let range = KeyRange { start: &start, end: end.as_deref() };
                    prop_assert_eq!(&collect_entries(tree.range(range, Direction::Ascending)), &expected);
                    expected.reverse();
                    prop_assert_eq!(&collect_entries(tree.range(range, Direction::Descending)), &expected);
                }
                Operation::TakeSnapshot => snapshots.push((tree.take_snapshot(), model.clone())),
            }
            prop_assert_eq!(tree.len(), model.len());
        }
        drop(tree);
        for (snapshot, model) in snapshots {
            let expected: Entries = model.into_iter().collect();
            prop_assert_eq!(collect_entries(snapshot.range(KeyRange::ALL, Direction::Ascending)), expected);
        }
    }

    #[test]
    fn runs_load_in_any_order(model in btree_map(generate_key(), vec(any::<u8>(), 0..40), 0..200), run_length in 1usize..50) {
        let expected: Entries = model.into_iter().collect();
        let runs = expected.chunks(run_length).rev().map(build_run).chain([SortedRun::new()]).collect();
        let tree = Tree::from_sorted_runs(runs).unwrap();
        prop_assert_eq!(collect_entries(tree.range(KeyRange::ALL, Direction::Ascending)), expected);
    }
}

#[test]
fn unsorted_keys_and_overlapping_runs_are_refused() {
    let entries = [(vec![1], vec![]), (vec![3], vec![])];
    assert_eq!(build_run(&entries).push(&[3], &[]), Err(OrderError::UnsortedKey));
    let runs = vec![build_run(&entries), build_run(&entries[1..])];
    assert_eq!(Tree::from_sorted_runs(runs).err(), Some(OrderError::OverlappingRuns));
}

#[test]
fn snapshot_is_unchanged_while_another_thread_writes() {
    let mut tree = Tree::new();
    let write_all = |tree: &mut Tree, value: u8| {
        for key in 0..5_000u32 {
            tree.insert(&key.to_be_bytes(), &[value]);
        }
    };
    write_all(&mut tree, 1);
    let snapshot: Snapshot = tree.take_snapshot();
    std::thread::scope(|scope| {
        scope.spawn(move || write_all(&mut tree, 2));
        scope.spawn(|| {
            snapshot.range(KeyRange::ALL, Direction::Ascending).for_each(|_, value| assert_eq!(value, [1]))
        });
    });
    assert_eq!(snapshot.len(), 5_000);
}
