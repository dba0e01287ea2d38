//! Runs the oracle `peer_message` under libFuzzer.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (curlew_oracles::get_oracle("peer_message").check)(input);
});
