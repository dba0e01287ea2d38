//! `curlew new`: creates a small application with tests and a page.

use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, ensure};

use super::{codegen, vendor};
use crate::embedded_sources::write_sources;
use crate::local::app_page::API_FILE;
use crate::output::{print_notice, print_result};

const STARTER_DIRECTORY: &str = "examples/starter";

#[derive(clap::Args)]
pub struct Options {
    /// The directory to create. If it exists, it may hold only hidden files, such as .git
    #[arg(value_name = "APP_DIR")]
    app_directory: PathBuf,
}

pub fn run(Options { app_directory }: Options) -> anyhow::Result<()> {
    let name = app_directory.display();
    match app_directory.read_dir() {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        entries => {
            for entry in entries.with_context(|| format!("cannot list {name}"))? {
                let is_hidden = entry?.file_name().as_encoded_bytes().starts_with(b".");
                ensure!(
                    is_hidden,
                    "{name} is not empty; `curlew vendor` adds types to an existing application"
                );
            }
        }
    }
    write_sources(STARTER_DIRECTORY, &app_directory)?;
    vendor::write_packages(&app_directory)?;
    codegen::write_client_code(&app_directory, &app_directory.join(API_FILE))?;
    print_result(format_args!("created {name}"))?;
    print_notice("In that directory, run `curlew test` and `curlew dev`.");
    Ok(())
}
