//! Runs the oracle `key_set` under libFuzzer.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (curlew_oracles::get_oracle("key_set").check)(input);
});
