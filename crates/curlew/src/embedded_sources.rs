//! The source files that `build.rs` embeds in the binary.

use std::fs;
use std::path::Path;

use anyhow::Context;

/// Each file's path in the repository, and its text.
const SOURCES: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/embedded_sources.rs"));

pub const CLIENT_DIRECTORY: &str = "sdk/typescript/src";

/// Copies the files under `source_directory` of the repository into `output_directory`.
pub fn write_sources(source_directory: &str, output_directory: &Path) -> anyhow::Result<()> {
    for (path, text) in SOURCES {
        if let Ok(relative_path) = Path::new(path).strip_prefix(source_directory) {
            write_file(&output_directory.join(relative_path), text)?;
        }
    }
    Ok(())
}

/// Creates any missing directory. A file that already has `text` is left alone, so that no watcher reacts.
pub fn write_file(path: &Path, text: &str) -> anyhow::Result<()> {
    if fs::read(path).is_ok_and(|bytes| bytes == text.as_bytes()) {
        return Ok(());
    }
    (path.parent().map_or(Ok(()), fs::create_dir_all))
        .and_then(|()| fs::write(path, text))
        .with_context(|| format!("cannot write {}", path.display()))
}
