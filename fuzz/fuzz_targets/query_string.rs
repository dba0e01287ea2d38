//! Runs the oracle `query_string` under libFuzzer.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (curlew_oracles::get_oracle("query_string").check)(input);
});
