//! Runs a fixed range of seeds, and checks that a seed replays exactly.

use std::ops::Range;
use std::process::Command;

use curlew_sim::{Sweep, run_seeds};

fn check_seeds(seeds: Range<u64>, thread_count: usize) -> Sweep {
    let sweep = run_seeds(seeds.clone(), thread_count, 1);
    let failures: Vec<_> = sweep.failures.iter().map(ToString::to_string).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert_eq!(sweep.passed_count, seeds.end - seeds.start);
    sweep
}

macro_rules! test_seed_ranges {
    ($($name:ident: $seeds:expr,)*) => {
        $(#[test]
        fn $name() {
            check_seeds($seeds, 1);
        })*
    };
}

test_seed_ranges! {
    seeds_from_0_keep_every_promise: 0..200,
    seeds_from_200_keep_every_promise: 200..400,
    seeds_from_400_keep_every_promise: 400..600,
    seeds_from_600_keep_every_promise: 600..800,
    seeds_from_800_keep_every_promise: 800..1000,
    seeds_from_1000_keep_every_promise: 1000..1200,
    seeds_from_1200_keep_every_promise: 1200..1400,
    seeds_from_1400_keep_every_promise: 1400..1600,
    seeds_from_1600_keep_every_promise: 1600..1800,
    seeds_from_1800_keep_every_promise: 1800..2000,
}

#[test]
fn seeds_replay_exactly_on_other_threads_and_in_another_process() {
    let (serial, parallel) = (check_seeds(0..24, 1), check_seeds(0..24, 3));
    assert_eq!((serial.trace_hash, &serial.coverage), (parallel.trace_hash, &parallel.coverage));
    assert_ne!(serial.trace_hash, check_seeds(1..25, 3).trace_hash);

    let output = run_binary(&["run", "--count", "24", "--threads", "2"]);
    assert!(output.contains(&format!("trace hash {:016x}", serial.trace_hash)), "{output}");
}

#[test]
fn tracing_does_not_change_a_run() {
    let output = run_binary(&["replay", "5", "--messages"]);
    assert!(output.ends_with(&format!("trace hash {:016x}\n", check_seeds(5..6, 1).trace_hash)));
}

fn run_binary(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_curlew-sim")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
