//! Only one module knows the `raft` crate.

use std::collections::BTreeMap;
use std::fs;

/// Returns the code of each module, without its comments and its imports from the other crates of Curlew.
fn read_modules() -> BTreeMap<String, String> {
    let paths =
        fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap().map(|entry| entry.unwrap().path());
    let mut modules = BTreeMap::new();
    for path in paths.filter(|path| path.is_file()) {
        let text = fs::read_to_string(&path).unwrap();
        let is_ignored = |line: &str| line.trim_start().starts_with("//") || line.starts_with("use curlew_");
        let code = text.lines().filter(|line| !is_ignored(line)).collect();
        modules.insert(path.file_stem().unwrap().to_str().unwrap().to_owned(), code);
    }
    modules
}

/// Returns whether a path in `code` passes through the module or crate `name`.
fn uses_module(code: &str, name: &str) -> bool {
    let is_identifier = |character: char| character.is_alphanumeric() || character == '_';
    code.match_indices(&format!("{name}::")).any(|(offset, _)| !code[..offset].ends_with(is_identifier))
}

#[test]
fn only_the_group_uses_raft() {
    let mut modules = read_modules();
    modules.retain(|_, code| uses_module(code, "raft"));
    assert_eq!(Vec::from_iter(modules.keys()), ["group"]);
}
