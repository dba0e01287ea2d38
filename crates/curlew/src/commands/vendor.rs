//! `curlew vendor`: writes this version's `@curlew/server` and `@curlew/client` into an application.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use curlew_bundler::APPLICATION_ENTRY;

use crate::embedded_sources::{CLIENT_DIRECTORY, write_sources};
use crate::output::print_result;

/// Relative to the application's directory.
pub const CLIENT_PACKAGE_DIRECTORY: &str = "vendor/curlew-client";
/// Each package's directory in the repository and in the application.
const PACKAGES: [(&str, &str); 2] =
    [("sdk/server/src", "vendor/curlew-server"), (CLIENT_DIRECTORY, CLIENT_PACKAGE_DIRECTORY)];

#[derive(clap::Args)]
pub struct Options {
    /// The directory that holds app.ts
    #[arg(value_name = "APP_DIR", default_value = ".")]
    app_directory: PathBuf,
}

pub fn run(Options { app_directory }: Options) -> anyhow::Result<()> {
    let entry = app_directory.join(APPLICATION_ENTRY);
    ensure!(entry.is_file(), "{} does not exist; APP_DIR must hold an application", entry.display());
    write_packages(&app_directory)?;
    PACKAGES.iter().try_for_each(|(_, directory)| print_result(format_args!("wrote {directory}")))
}

pub fn write_packages(app_directory: &Path) -> anyhow::Result<()> {
    PACKAGES.iter().try_for_each(|(source, output)| write_sources(source, &app_directory.join(output)))
}
