//! Writes each oracle's seeds to `OUTPUT_DIRECTORY/NAME/`, where the fuzzer starts from them.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let output_directory =
        PathBuf::from(env::args_os().nth(1).expect("usage: write_corpus OUTPUT_DIRECTORY"));
    for oracle in curlew_oracles::ORACLES {
        let directory = output_directory.join(oracle.name);
        fs::create_dir_all(&directory)?;
        for (index, seed) in (oracle.create_seeds)().iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
