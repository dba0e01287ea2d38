//! Adapts popular npm packages that read the clock at the top level, where that throws.
//!
//! A fixed time for every package would be a wrong answer in one that keeps it. These files only throttle with it.

use std::{fs, io};

/// The files of lodash that define `shortOut`, which limits how often a wrapper function gets a `toString`.
const LODASH_FILES: [&str; 3] = [
    "/node_modules/lodash-es/_shortOut.js",
    "/node_modules/lodash/_shortOut.js",
    "/node_modules/lodash/lodash.js",
];

/// Returns the adapted code of the module `id`, or `None` if it needs no change.
pub(crate) fn load_adapted_package(id: &str) -> io::Result<Option<String>> {
    if !LODASH_FILES.iter().any(|suffix| id.ends_with(suffix)) {
        return Ok(None);
    }
    Ok(Some(fs::read_to_string(id)?.replace("var stamp = nativeNow(),", "var stamp = 0,")))
}
