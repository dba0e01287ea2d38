//! Applies `patches/*.patch` to the `quickjs.c` of `rquickjs-sys`, and compiles the result.
//!
//! The object is linked whole and before the archive of `rquickjs-sys`. The linker therefore takes only the regular
//! expression, Unicode and number libraries from that archive. Taking its `quickjs.o` too would be a link error.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};

const ENGINE_PACKAGE: &str = "rquickjs-sys";
const SOURCE_FILE_NAME: &str = "quickjs.c";
const PATCH_DIRECTORY: &str = "patches";

fn main() -> Result<()> {
    println!("cargo::rerun-if-changed={PATCH_DIRECTORY}");
    println!("cargo::rerun-if-changed=Cargo.toml");
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    let source_directory = find_engine_package(&output_directory)?.join("quickjs");
    let patched_path = output_directory.join(SOURCE_FILE_NAME);
    fs::write(&patched_path, apply_patches(fs::read_to_string(source_directory.join(SOURCE_FILE_NAME))?)?)?;

    // The definitions are those with which `rquickjs-sys` compiles the other files.
    cc::Build::new()
        .file(patched_path)
        .include(source_directory)
        .define("_GNU_SOURCE", None)
        .define("NDEBUG", None)
        .warnings(false)
        .link_lib_modifier("+whole-archive")
        .try_compile("curlew_quickjs")?;
    Ok(())
}

/// Returns the directory into which Cargo has unpacked [`ENGINE_PACKAGE`].
///
/// It asks about a package with that one dependency, because the workspace's metadata would need every package of
/// `Cargo.lock` to be downloaded.
fn find_engine_package(output_directory: &Path) -> Result<PathBuf> {
    let own_manifest = fs::read_to_string("Cargo.toml")?;
    let dependency = own_manifest.lines().find(|line| line.starts_with(ENGINE_PACKAGE));
    let dependency = dependency.with_context(|| format!("Cargo.toml has no line for {ENGINE_PACKAGE}"))?;
    let manifest_path = output_directory.join("Cargo.toml");
    let header = "[workspace]\n[package]\nname = 'locator'\nedition = '2024'\n[lib]\npath = 'lib.rs'";
    fs::write(&manifest_path, format!("{header}\n[dependencies]\n{dependency}\n"))?;

    let output = Command::new(env::var("CARGO")?)
        .args(["metadata", "--offline", "--format-version=1", "--filter-platform", &env::var("TARGET")?])
        .arg("--manifest-path")
        .arg(manifest_path)
        .output()?;
    ensure!(output.status.success(), "cargo metadata failed: {}", String::from_utf8_lossy(&output.stderr));
    let metadata: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    let mut packages = metadata["packages"].as_array().into_iter().flatten();
    let directory = packages
        .find(|package| package["name"] == ENGINE_PACKAGE)
        .and_then(|package| Path::new(package["manifest_path"].as_str()?).parent());
    Ok(directory.with_context(|| format!("cargo metadata does not list {ENGINE_PACKAGE}"))?.to_owned())
}

/// Applies the patches to `source` in the order of their names. Each hunk must match exactly once.
fn apply_patches(mut source: String) -> Result<String> {
    let mut paths =
        fs::read_dir(PATCH_DIRECTORY)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "patch"));
    paths.sort();
    for path in paths {
        let text = fs::read_to_string(&path)?;
        let patch =
            diffy::Patch::from_str(&text).with_context(|| format!("cannot parse {}", path.display()))?;
        // `diffy` takes the match nearest to a hunk's line number, which every earlier patch shifts.
        for hunk in patch.hunks() {
            let get_old_line = |line: &diffy::Line<'_, str>| match line {
                diffy::Line::Context(text) | diffy::Line::Delete(text) => text.to_string(),
                diffy::Line::Insert(_) => String::new(),
            };
            let match_count =
                source.matches(&String::from_iter(hunk.lines().iter().map(get_old_line))).count();
            ensure!(
                match_count == 1,
                "hunk {} of {} matches {match_count} times",
                hunk.old_range(),
                path.display()
            );
        }
        source = diffy::apply(&source, &patch).with_context(|| format!("cannot apply {}", path.display()))?;
    }
    Ok(source)
}
