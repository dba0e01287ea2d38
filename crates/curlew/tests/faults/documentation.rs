//! Keeps `docs/reference/guarantees.md` true to the tests that exist.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// Adds the names of the `#[test]` and `#[tokio::test]` functions under `directory`.
fn collect_test_names(directory: &Path, names: &mut BTreeSet<String>) {
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            collect_test_names(&path, names);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let mut is_test = false;
            for line in fs::read_to_string(&path).unwrap().lines().map(str::trim) {
                is_test |= line == "#[test]" || line.starts_with("#[tokio::test");
                if let Some(signature) = line.trim_start_matches("async ").strip_prefix("fn ")
                    && std::mem::take(&mut is_test)
                {
                    names.extend(signature.split('(').next().map(String::from));
                }
            }
        }
    }
}

#[test]
fn the_guarantees_name_only_tests_that_exist_and_every_fault_test() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let page = fs::read_to_string(root.join("docs/reference/guarantees.md")).unwrap();
    // The page writes a test as `SUITE::NAME`, in backticks.
    let code_spans = page.split('`').skip(1).step_by(2);
    let references: Vec<(&str, &str)> = code_spans.filter_map(|span| span.split_once("::")).collect();
    let suites: BTreeSet<&str> = references.iter().map(|(suite, _)| *suite).chain(["faults"]).collect();
    for suite in suites {
        let directory: PathBuf = match suite {
            "faults" | "end_to_end" => root.join("crates/curlew/tests").join(suite),
            _ => root.join(format!("crates/curlew-{suite}")),
        };
        let mut existing = BTreeSet::new();
        collect_test_names(&directory, &mut existing);
        let named: BTreeSet<String> = references
            .iter()
            .filter(|(other, _)| *other == suite)
            .map(|(_, name)| name.to_string())
            .collect();
        assert_eq!(named.difference(&existing).next(), None, "{suite} has no such test");
        if suite == "faults" {
            assert_eq!(existing.difference(&named).next(), None, "the page does not name this test");
        }
    }
}
