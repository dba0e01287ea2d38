//! Stores a compiler mismatch as an empty file, so that a node still knows it after every member has stopped.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use curlew_script::Compiler;
use curlew_storage::NODE_FILE_PREFIX;

/// Gives `compiler` the mismatch that `data_directory` has for `release_number`, and stores a later one there. For a
/// disabled `compiler`, it removes the stored mismatch instead.
pub(crate) fn attach_mismatch_file(compiler: &Compiler, data_directory: &Path, release_number: &str) {
    let path = data_directory.join(format!("{NODE_FILE_PREFIX}compiler-mismatch-{release_number}"));
    if !compiler.is_enabled() {
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != ErrorKind::NotFound
        {
            tracing::warn!(%error, path = %path.display(), "cannot remove the stored compiler mismatch");
        }
    } else if path.exists() {
        tracing::warn!(path = %path.display(), "a compiler mismatch is stored, so this node runs everything in QuickJS");
        compiler.record_mismatch();
    } else {
        let data_directory = data_directory.to_owned();
        compiler.set_mismatch_listener(move || {
            if let Err(error) = create_durable_file(&path, &data_directory) {
                tracing::warn!(%error, path = %path.display(), "cannot store the compiler mismatch");
            }
        });
    }
}

fn create_durable_file(path: &Path, directory: &Path) -> io::Result<()> {
    File::create(path)?;
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mismatch_survives_restarts_of_its_release_until_one_with_a_disabled_compiler() {
        let directory = tempfile::tempdir().unwrap();
        let start_compiler = |is_enabled, release_number| {
            let compiler = Compiler::new(is_enabled);
            attach_mismatch_file(&compiler, directory.path(), release_number);
            compiler
        };
        assert!(start_compiler(true, "1.0.0").is_enabled());
        start_compiler(true, "1.0.0").record_mismatch();
        for _ in 0..2 {
            let compiler = start_compiler(true, "1.0.0");
            assert!(compiler.has_mismatch() && !compiler.is_enabled());
        }
        assert!(start_compiler(true, "1.0.1").is_enabled());
        assert!(!start_compiler(false, "1.0.0").has_mismatch());
        assert!(start_compiler(true, "1.0.0").is_enabled());
    }
}
