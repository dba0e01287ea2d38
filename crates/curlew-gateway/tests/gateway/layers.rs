//! The parts of the core own their state.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

fn list_paths(directory: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path())
}

/// Returns the code of a file or a directory, without its comments and its imports from the other crates of Curlew.
fn read_code(path: &Path) -> String {
    if path.is_dir() {
        return list_paths(path).map(|path| read_code(&path)).collect();
    }
    let is_ignored =
        |line: &str| ["//", "use curlew_"].iter().any(|prefix| line.trim_start().starts_with(prefix));
    fs::read_to_string(path).unwrap().lines().filter(|line| !is_ignored(line)).collect()
}

/// Returns the code of each module of the core.
fn read_modules() -> BTreeMap<String, String> {
    let paths = list_paths(Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/src/core")));
    let modules =
        paths.map(|path| (path.file_stem().unwrap().to_str().unwrap().to_owned(), read_code(&path)));
    modules.filter(|(name, _)| name != "mod").collect()
}

fn is_identifier(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

#[test]
fn no_module_uses_the_core_or_adds_methods_to_the_shard() {
    for (name, code) in read_modules() {
        assert!(!code.split(|character| !is_identifier(character)).any(|word| word == "Core"), "{name}");
        assert_eq!(code.contains("impl ShardState"), name == "shard", "{name}");
    }
}
