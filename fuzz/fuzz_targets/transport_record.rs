//! Runs the oracle `transport_record` under libFuzzer.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (curlew_oracles::get_oracle("transport_record").check)(input);
});
