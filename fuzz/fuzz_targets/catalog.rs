//! Runs the oracle `catalog` under libFuzzer.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (curlew_oracles::get_oracle("catalog").check)(input);
});
