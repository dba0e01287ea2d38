//! Runs every oracle on its seeds, on fixed-seed mutations of them, and on the inputs that once failed.

use std::cell::Cell;
use std::path::Path;

use curlew_oracles::{get_oracle, list_oracles};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{RngSeed, TestError, TestRunner};

#[derive(Clone, Debug)]
enum Edit {
    Replace(u8),
    Add(i8),
    Insert(Vec<u8>),
    Remove(usize),
    Repeat(usize),
    Truncate,
}

fn apply_edit(mut bytes: Vec<u8>, (index, edit): (Index, Edit)) -> Vec<u8> {
    let mut tail = bytes.split_off(index.index(bytes.len() + 1));
    match edit {
        Edit::Replace(byte) => tail.iter_mut().take(1).for_each(|first| *first = byte),
        Edit::Add(delta) => {
            tail.iter_mut().take(1).for_each(|first| *first = first.wrapping_add_signed(delta))
        }
        Edit::Insert(inserted) => bytes.extend(inserted),
        Edit::Remove(length) => drop(tail.drain(..length.min(tail.len()))),
        Edit::Repeat(length) => bytes.extend(tail.iter().take(length)),
        Edit::Truncate => tail.clear(),
    }
    [bytes, tail].concat()
}

fn generate_input(seeds: Vec<Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    let edit = prop_oneof![
        3 => any::<u8>().prop_map(Edit::Replace),
        3 => (-2..=2_i8).prop_map(Edit::Add),
        1 => vec(prop_oneof![any::<u8>(), Just(0xff)], 1..10).prop_map(Edit::Insert),
        1 => (1..9_usize).prop_map(Edit::Remove),
        1 => (1..33_usize).prop_map(Edit::Repeat),
        1 => Just(Edit::Truncate),
    ];
    let mutated = (select(seeds), vec((any::<Index>(), edit), 1..4))
        .prop_map(|(seed, edits)| edits.into_iter().fold(seed, apply_edit));
    prop_oneof![9 => mutated, 1 => any::<Vec<u8>>()]
}

fn run_oracle(name: &str) {
    let oracle = get_oracle(name);
    let seeds = (oracle.create_seeds)();
    for (index, seed) in seeds.iter().enumerate() {
        assert!((oracle.check)(seed), "seed {index} is refused");
    }
    let regressions = Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions").join(name);
    for entry in regressions.read_dir().into_iter().flatten() {
        (oracle.check)(&std::fs::read(entry.unwrap().path()).unwrap());
    }

    let cases = 2_000;
    let config = ProptestConfig {
        cases,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    };
    let accepted_count = Cell::new(0);
    let result = TestRunner::new(config).run(&generate_input(seeds), |input| {
        accepted_count.update(|count| count + u32::from((oracle.check)(&input)));
        Ok(())
    });
    if let Err(TestError::Fail(reason, input)) = &result {
        panic!("{reason}\nthe input is b\"{}\"", input.escape_ascii());
    }
    result.unwrap();
    assert!(
        (10..cases - 10).contains(&accepted_count.get()),
        "{} inputs were accepted",
        accepted_count.get()
    );
}

macro_rules! define_tests {
    ($($name:ident: $check:path, $create_seeds:path;)*) => {
        $(
            #[test]
            fn $name() {
                run_oracle(stringify!($name));
            }
        )*

        #[test]
        fn every_oracle_has_a_fuzz_target() {
            let manifest = include_str!("../../../fuzz/Cargo.toml");
            $(assert!(manifest.contains(concat!("\"fuzz_targets/", stringify!($name), ".rs\"")), stringify!($name));)*
        }
    };
}

list_oracles!(define_tests);
