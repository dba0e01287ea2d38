//! `curlew import`: checks every row of its files, and only then commits the rows in batches.
//!
//! The checked batches wait in a temporary file, so each input is read once and may be a pipe.

mod batch;
mod check;
mod commit;
mod encoder;
mod inputs;
mod keys;
mod order;
mod report;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use curlew_tabular::{Format, IgnoredColumns, ReadOptions, RowSource};

use self::check::{CheckedRows, Checker};
use self::inputs::Inputs;
use crate::admin_session::AdminSession;
use crate::connection::ConnectionOptions;
use crate::output::{print_notice, print_result};
use crate::progress::create_byte_bar;

#[derive(clap::Args)]
pub struct Options {
    /// One or more pairs of a table's name and a .csv, .tsv or .jsonl file, or one directory whose files are named after their tables
    #[arg(required = true, value_name = "TABLE FILE | DIRECTORY")]
    sources: Vec<PathBuf>,
    /// The files' format [default: by each file's extension]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// Update existing rows that have the same primary key, instead of refusing the file; fields that the file lacks keep their values
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    read_options: ReadOptions,
    /// Check the files without importing them
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let session = AdminSession::new(options.connection.resolve()?)?;
    // Only the snapshot is pinned to a node. Any node can check a batch.
    let inputs = Arc::new(
        Inputs::resolve(&mut session.clone(), &options.sources, options.format, options.replace).await?,
    );
    let CheckedRows { spool, highest_serials } = check_files(&session, &inputs, &options.read_options)
        .await
        .with_context(|| match &inputs.files[..] {
            [file] => format!("nothing was imported from {}", file.path.display()),
            _ => "nothing was imported".into(),
        })?;
    let row_count = spool.row_count;
    if options.dry_run {
        return print_result(format_args!("{row_count} rows are valid, and none was imported"));
    }
    commit::reserve_serials(&session.connection, highest_serials).await?;
    commit::commit_batches(&session.connection, &inputs, spool).await?;
    print_result(format_args!("imported {row_count} rows"))
}

async fn check_files(
    session: &AdminSession,
    inputs: &Arc<Inputs>,
    options: &ReadOptions,
) -> anyhow::Result<CheckedRows> {
    let mut checker = Checker::create(Arc::clone(inputs), Some(session))?;
    let mut ignored_columns = IgnoredColumns::default();
    for (file_index, input) in inputs.files.iter().enumerate() {
        let check_file = async {
            let file = File::open(&input.path).context("cannot open the file")?;
            let bar = create_byte_bar("checking", file.metadata()?.len());
            let options =
                options.select_for_table(&input.schema, inputs.files.iter().map(|file| &file.schema));
            let source = RowSource::open(
                bar.wrap_read(file),
                input.format,
                &input.schema,
                options,
                inputs.allows_partial_rows(file_index),
            )?;
            let print_file_notice =
                |notice| bar.suspend(|| print_notice(format_args!("{}: {notice}", input.path.display())));
            source.describe_skipped_lines().into_iter().for_each(print_file_notice);
            let decoder = source.get_decoder().clone();
            let observations = checker.check_file(file_index, source).await?;
            observations.list_notices().for_each(print_file_notice);
            ignored_columns.add_file(&input.path, &input.schema, &decoder, &observations)
        };
        match check_file.await {
            Err(error) if inputs.files.len() > 1 => {
                return Err(error.context(input.path.display().to_string()));
            }
            result => result?,
        }
    }
    checker.finish().await
}
