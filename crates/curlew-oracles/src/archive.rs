//! The files of an archive. An input is a payload, and the oracle adds the header and the checksum.

use curlew_archive::{BaseFile, HeadFile, LogFile, ParityFile, decode_file, encode_file};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::bound_allocation;

const PATH: &str = "timelines/1/head";

fn check_value<T: Serialize + DeserializeOwned + PartialEq>(file: &[u8]) -> bool {
    // An empty entry takes one byte, and 32 in a vector that doubles.
    let Ok(value) = bound_allocation(file, 100, || decode_file::<T>(PATH, file)) else { return false };
    assert!(decode_file(PATH, &encode_file(PATH, &value)) == Ok(value));
    true
}

/// Checks that each kind of file is decoded within bounded memory, and survives another encoding.
pub(crate) fn check_file(payload: &[u8]) -> bool {
    let mut file = [b"CURLEWAR\x01\0\0\0", payload].concat();
    file.extend(xxh3_128_with_seed(&file, xxh3_64(PATH.as_bytes())).to_le_bytes());
    check_value::<BaseFile>(&file)
        | check_value::<HeadFile>(&file)
        | check_value::<LogFile>(&file)
        | check_value::<ParityFile>(&file)
}

pub(crate) fn create_file_seeds() -> Vec<Vec<u8>> {
    let base = ((7_u64, 1_000_u64, "5c1f"), "manifest", vec![1_u128, u128::MAX]);
    [
        postcard::to_stdvec(&base),
        postcard::to_stdvec(&vec!["first", "second"]),
        postcard::to_stdvec(&(vec![("name", 6_u64)], "parity")),
    ]
    .map(Result::unwrap)
    .into()
}
