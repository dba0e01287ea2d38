//! Adapts popular npm packages that read the clock at the top level or in `publish`, where that fails, or that need more of `Intl`.
//!
//! A fixed time for every package would be a wrong answer in one that keeps it. These files do not keep it.

use std::{fs, io};

/// lodash's `shortOut` limits how often a wrapper function gets a `toString`.
const LODASH_EDIT: [&str; 2] = ["var stamp = nativeNow(),", "var stamp = 0,"];
/// luxon validates a time zone by formatting the current time in it, and drops the text.
const LUXON_EDIT: [&str; 2] = ["}).format();", "}).format(0);"];
/// luxon pads a duration's numbers with `Intl.NumberFormat`. A global of that name would be detected by stored bundles,
/// whose other uses of it would then throw.
const LUXON_NUMBER_EDIT: [&str; 2] =
    ["new Intl.NumberFormat(locString, opts)", include_str!("packages/luxon-number-format.js")];

/// The end of each adapted file's path, a text in the file, and its replacement.
const EDITS: [(&str, [&str; 2]); 9] = [
    ("/node_modules/lodash-es/_shortOut.js", LODASH_EDIT),
    ("/node_modules/lodash/_shortOut.js", LODASH_EDIT),
    ("/node_modules/lodash/lodash.js", LODASH_EDIT),
    ("/node_modules/luxon/build/es6/luxon.mjs", LUXON_EDIT),
    ("/node_modules/luxon/build/node/luxon.js", LUXON_EDIT),
    ("/node_modules/luxon/src/zones/IANAZone.js", LUXON_EDIT),
    ("/node_modules/luxon/build/es6/luxon.mjs", LUXON_NUMBER_EDIT),
    ("/node_modules/luxon/build/node/luxon.js", LUXON_NUMBER_EDIT),
    ("/node_modules/luxon/src/impl/locale.js", LUXON_NUMBER_EDIT),
];

/// Returns the adapted code of the module `id`, or `None` if it needs no change.
pub(crate) fn load_adapted_package(id: &str) -> io::Result<Option<String>> {
    let mut edits = EDITS.iter().filter(|(suffix, _)| id.ends_with(suffix)).peekable();
    if edits.peek().is_none() {
        return Ok(None);
    }
    // A replacement becomes one line, so that stack traces have the file's line numbers.
    let apply_edit = |code: String, (_, [text, replacement]): &(_, [&str; 2])| {
        code.replace(text, &replacement.replace('\n', " "))
    };
    Ok(Some(edits.fold(fs::read_to_string(id)?, apply_edit)))
}
