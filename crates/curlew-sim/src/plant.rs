//! Plants bugs in a copy of the workspace, one at a time, to show that the simulator catches them.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

use crate::directed_bugs::DIRECTED_BUGS;
use crate::planted_bugs::{BUGS, Bug};

/// What the simulator's build reads. Other directories, such as `target`, are not copied.
const COPIED_PATHS: [&str; 5] = ["Cargo.toml", "Cargo.lock", "console", "crates", "sdk"];
/// SIGABRT and SIGSEGV.
const CRASH_SIGNALS: [i32; 2] = [6, 11];

fn get_workspace_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Copies the files that differ, so that a reused copy is rebuilt only where it changed.
fn copy_changed_files(source: &Path, destination: &Path) -> Result<()> {
    if !source.is_dir() {
        let contents = fs::read(source).with_context(|| format!("cannot read {}", source.display()))?;
        if fs::read(destination).ok().as_ref() != Some(&contents) {
            fs::write(destination, contents)?;
        }
        return Ok(());
    }
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let name = entry?.file_name();
        if name != "node_modules" {
            copy_changed_files(&source.join(&name), &destination.join(&name))?;
        }
    }
    Ok(())
}

/// Returns `source` with its one occurrence of `search` replaced.
fn replace_once(source: &str, search: &str, replacement: &str) -> Result<String> {
    let match_count = source.matches(search).count();
    ensure!(match_count == 1, "{search:?} occurs {match_count} times instead of once");
    Ok(source.replace(search, replacement))
}

/// Returns every bug, with the arguments that select its test if seeds are not to catch it.
fn list_bugs() -> impl Iterator<Item = (&'static Bug, Option<&'static str>)> {
    let directed = DIRECTED_BUGS.iter().map(|directed| (&directed.bug, Some(directed.test_arguments)));
    BUGS.iter().map(|bug| (bug, None)).chain(directed)
}

/// Plants `bug` in `scratch_directory`, and returns a `cargo` command for that copy.
fn plant_bug(bug: &Bug, scratch_directory: &Path) -> Result<Command> {
    for path in COPIED_PATHS {
        copy_changed_files(&get_workspace_directory().join(path), &scratch_directory.join(path))?;
    }
    for (file, search, replacement) in bug.edits {
        let path = scratch_directory.join("crates").join(file);
        fs::write(&path, replace_once(&fs::read_to_string(&path)?, search, replacement)?)?;
    }
    let mut cargo = Command::new("cargo");
    cargo.current_dir(scratch_directory).env("CARGO_TARGET_DIR", scratch_directory.join("target"));
    Ok(cargo)
}

/// Returns the message of the first failure of the tests that `test_arguments` select, or `None` if they pass.
fn run_tests(mut cargo: Command, test_arguments: &str) -> Result<Option<String>> {
    let output = cargo.arg("test").args(test_arguments.split(' ')).output().context("cannot run cargo")?;
    let report = String::from_utf8_lossy(&output.stdout);
    ensure!(
        report.contains("test result:") && !report.contains("running 0 tests"),
        "no test ran: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    let message = report.lines().skip_while(|line| !line.contains(" panicked at ")).nth(1);
    Ok((!output.status.success()).then(|| format!("its test failed: {}", message.unwrap_or_default())))
}

/// Returns the first line of the first failure, or `None` if every seed passes.
fn run_seed_range(mut cargo: Command, seed_count: u64, thread_count: usize) -> Result<Option<String>> {
    let output = cargo
        .args(["run", "--quiet", "--package", "curlew-sim", "--", "run", "--max-failures", "1"])
        .args(["--count", &seed_count.to_string(), "--threads", &thread_count.to_string()])
        .output()
        .context("cannot run cargo")?;
    // `cargo run` replaces itself with the simulator, which a bug in unsafe code can crash before it reports a seed.
    if output.status.signal().is_some_and(|signal| CRASH_SIGNALS.contains(&signal)) {
        return Ok(Some(format!("the simulator crashed with {}", output.status)));
    }
    let report = String::from_utf8_lossy(&output.stdout);
    ensure!(
        report.contains("seeds passed"),
        "the simulator did not run: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(report.lines().find(|line| line.starts_with("seed ")).map(str::to_owned))
}

/// Plants the bugs called `names`, or all of them. Returns whether each was caught.
pub fn plant_bugs(
    names: &[String],
    scratch_directory: Option<PathBuf>,
    seed_count: u64,
    thread_count: usize,
) -> Result<bool> {
    if let Some(name) = names.iter().find(|name| list_bugs().all(|(bug, _)| bug.name != *name)) {
        bail!(
            "no bug is named {name}; the names are {}",
            Vec::from_iter(list_bugs().map(|(bug, _)| bug.name)).join(", ")
        );
    }
    let temporary_directory = tempfile::tempdir()?;
    let scratch_directory =
        std::path::absolute(scratch_directory.as_deref().unwrap_or(temporary_directory.path()))?;
    fs::create_dir_all(&scratch_directory)?;
    let is_workspace = scratch_directory.canonicalize()? == get_workspace_directory().canonicalize()?;
    ensure!(!is_workspace, "--scratch-directory must not be the workspace itself");
    let mut is_each_caught = true;
    for (bug, test_arguments) in
        list_bugs().filter(|(bug, _)| names.is_empty() || names.iter().any(|name| name == bug.name))
    {
        let result = plant_bug(bug, &scratch_directory).and_then(|cargo| match test_arguments {
            Some(arguments) => run_tests(cargo, arguments),
            None => run_seed_range(cargo, seed_count, thread_count),
        });
        is_each_caught &= matches!(result, Ok(Some(_)));
        match result {
            Ok(Some(failure)) => println!("{}: {failure:.200}", bug.name),
            Ok(None) if test_arguments.is_some() => println!("{}: MISSED by its test", bug.name),
            Ok(None) => println!("{}: MISSED by {seed_count} seeds", bug.name),
            Err(error) => println!("{}: ERROR: {error:#}", bug.name),
        }
    }
    Ok(is_each_caught)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_edit_matches_the_source_once() {
        for (Bug { name, edits }, _) in list_bugs() {
            for (file, search, replacement) in *edits {
                let source = fs::read_to_string(get_workspace_directory().join("crates").join(file)).unwrap();
                let edited = replace_once(&source, search, replacement);
                assert_ne!(edited.unwrap_or_else(|error| panic!("{name} in {file}: {error}")), source);
            }
        }
    }
}
