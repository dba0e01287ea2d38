//! Lists and copies the files of a data directory, which has no subdirectories.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

/// Returns the files in `directory` whose names start with `prefix`.
pub fn list_files(directory: &Path, prefix: &str) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory)?.collect::<Result<Vec<_>, _>>()?;
    let matching = entries.iter().filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    Ok(matching.map(fs::DirEntry::path).collect())
}

/// Makes `target` equal to `source`. A file that both have is overwritten in place, and keeps its inode.
pub fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    fs::create_dir_all(target)?;
    for path in list_files(target, "")? {
        if !source.join(path.strip_prefix(target)?).exists() {
            fs::remove_file(path)?;
        }
    }
    for path in list_files(source, "")? {
        fs::write(target.join(path.strip_prefix(source)?), fs::read(&path)?)?;
    }
    Ok(())
}
