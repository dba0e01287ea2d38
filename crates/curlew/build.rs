//! Lists the source files that `curlew demo`, `new` and `vendor` embed.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

/// Relative to the repository's root.
const SOURCE_DIRECTORIES: [&str; 4] =
    ["examples/dispatch/dashboard", "examples/starter", "sdk/server/src", "sdk/typescript/src"];
const SOURCE_EXTENSIONS: [&str; 5] = ["css", "html", "json", "md", "ts"];

fn list_sources(root: &Path, relative_directory: &Path, entries: &mut Vec<String>) -> io::Result<()> {
    for entry in fs::read_dir(root.join(relative_directory))? {
        let relative_path = relative_directory.join(entry?.file_name());
        let path = root.join(&relative_path);
        if path.is_dir() && !path.ends_with("node_modules") {
            list_sources(root, &relative_path, entries)?;
        } else if path
            .extension()
            .is_some_and(|extension| SOURCE_EXTENSIONS.iter().any(|known| extension == *known))
        {
            entries.push(format!("({relative_path:?}, include_str!({path:?}))"));
        }
    }
    Ok(())
}

fn main() -> io::Result<()> {
    let read_path = |name| PathBuf::from(env::var_os(name).expect("cargo sets it for build scripts"));
    let root = read_path("CARGO_MANIFEST_DIR").join("../..");
    let mut entries = Vec::new();
    for directory in SOURCE_DIRECTORIES {
        println!("cargo::rerun-if-changed={}", root.join(directory).display());
        list_sources(&root, Path::new(directory), &mut entries)?;
    }
    entries.sort();
    fs::write(read_path("OUT_DIR").join("embedded_sources.rs"), format!("&[{}]", entries.join(",\n")))
}
