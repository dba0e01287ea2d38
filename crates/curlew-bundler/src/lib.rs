//! Bundles TypeScript and its npm packages into one script, without Node.

mod build;
mod commonjs;
mod conversions;
mod intl_calls;
mod lowering;
mod namespace_objects;
mod normalization;
mod packages;
mod plugin;
mod pruning;
mod receivers;
mod views;

use std::path::{Path, PathBuf};

use crate::build::Target;

/// The file of an application's directory that exports its declarations.
pub const APPLICATION_ENTRY: &str = "app.ts";

/// One script that holds an entry file and everything that it imports.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bundle {
    /// The JavaScript text.
    pub code: String,
    /// The source map as JSON. Its paths are relative to the entry file's directory, and it has no source text.
    pub source_map: String,
    /// The sorted, absolute paths of the files that were read. A change to any of them outdates the bundle.
    pub input_files: Vec<PathBuf>,
}

/// Why no bundle was produced.
#[derive(Debug, thiserror::Error)]
pub enum BundleError {
    /// The entry file, or the file of an alias, cannot be opened.
    #[error("cannot open {}: {error}", path.display())]
    MissingFile {
        /// The path as it was given.
        path: PathBuf,
        /// The operating system's error.
        error: std::io::Error,
    },
    /// The source code has errors.
    #[error("{}", messages.join("\n"))]
    InvalidSource {
        /// One `FILE:LINE:COLUMN: MESSAGE` per error, or only the message if it has no location.
        messages: Vec<String>,
        /// The files that were read before the build failed, as in [`Bundle::input_files`].
        input_files: Vec<PathBuf>,
    },
    /// The bundler's threads cannot be started.
    #[error("cannot start the bundler: {0}")]
    Runtime(std::io::Error),
}

/// Bundles `app.ts` of `app_directory` for the interpreter, with the embedded `@curlew/server`.
///
/// It blocks until the bundle is ready, and may be called inside or outside an asynchronous runtime.
pub fn bundle_application(app_directory: &Path) -> Result<Bundle, BundleError> {
    build::build_bundle(&app_directory.join(APPLICATION_ENTRY), Target::Interpreter("entry"), &[])
}

/// Like [`bundle_application`], with the mutation through which tests read and write tables.
pub fn bundle_tested_application(app_directory: &Path) -> Result<Bundle, BundleError> {
    build::build_bundle(
        &app_directory.join(APPLICATION_ENTRY),
        Target::Interpreter("testing-application-entry"),
        &[],
    )
}

/// Bundles `test_file` with the application that it tests, and blocks like [`bundle_application`].
pub fn bundle_test_file(app_directory: &Path, test_file: &Path) -> Result<Bundle, BundleError> {
    let aliases = [("curlew:tests", test_file)];
    build::build_bundle(
        &app_directory.join(APPLICATION_ENTRY),
        Target::Interpreter("testing-entry"),
        &aliases,
    )
}

/// Bundles `entry` as an ECMAScript module for browsers, and blocks like [`bundle_application`].
///
/// Each of `aliases` resolves an import specifier, such as `@curlew/client`, to a file.
pub fn bundle_browser_script(entry: &Path, aliases: &[(&str, &Path)]) -> Result<Bundle, BundleError> {
    build::build_bundle(entry, Target::Browser, aliases)
}
