//! Runs the oracle `consensus_log` under libFuzzer.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (curlew_oracles::get_oracle("consensus_log").check)(input);
});
