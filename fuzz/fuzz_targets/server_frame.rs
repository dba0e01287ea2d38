//! Runs the oracle `server_frame` under libFuzzer.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (curlew_oracles::get_oracle("server_frame").check)(input);
});
