//! `curlew import`: checks every row of a file, and only then commits the rows in batches.
//!
//! The checked batches wait in a temporary file, so the input is read once and may be a pipe.

mod batch;
mod cell;
mod commit;
mod csv;
mod header;
mod keys;
mod source;
#[cfg(test)]
mod tests;
mod time;

use std::fs::File;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use curlew_client::HttpError;
use curlew_protocol::admin::{AdminRequest, Binary, RequiredRow, TableRequest};
use curlew_types::TableSchema;
use futures_util::{StreamExt, TryStreamExt, stream};

use self::batch::{Batch, BatchEncoder, EncodedChunk, Spool};
use self::header::CsvOptions;
use self::keys::{KeyChecker, KeyKind, RowKey};
use self::source::{Format, RowSource};
use crate::admin_session::AdminSession;
use crate::connection::ConnectionOptions;
use crate::output::{print_notice, print_result};
use crate::progress::create_byte_bar;
use crate::table_snapshot::{close_table, open_table};

const PARALLEL_CHUNK_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    /// The table's name
    table: String,
    /// A .csv, .tsv or .jsonl file
    file: PathBuf,
    /// The file's format [default: by its extension]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// Replace existing rows that have the same primary key, instead of refusing the file
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    csv: CsvOptions,
    /// Check the file without importing it
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let Options { table, file: path, replace, .. } = options;
    let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
    let format = options.format.map_or_else(|| Format::from_extension(&path), Ok)?;
    let mut session = AdminSession::new(options.connection.resolve()?)?;
    let (snapshot, schema) = open_table(&mut session, table, false).await?;
    close_table(&session, snapshot.id).await;

    let bar = create_byte_bar("checking", file.metadata()?.len());
    let check_file = async {
        let source = RowSource::open(bar.wrap_read(file), format, &schema, &options.csv)?;
        if let Some(notice) = source.describe_skipped_lines() {
            bar.suspend(|| print_notice(notice));
        }
        let needs_node = snapshot.row_count > 0 || !schema.references.is_empty();
        check_rows(source, &schema, replace, needs_node.then_some(&session)).await
    };
    let spool = check_file.await.with_context(|| format!("nothing was imported from {}", path.display()))?;
    bar.finish_and_clear();
    let row_count = spool.row_count;
    if options.dry_run {
        return print_result(format_args!("{row_count} rows are valid, and none was imported"));
    }
    commit::commit_batches(&session.connection, spool).await?;
    print_result(format_args!("imported {row_count} rows"))
}

/// Returns the batches of `source`, if all rows are valid, differ in their keys, and fit the table of `session`.
async fn check_rows(
    mut source: RowSource,
    schema: &TableSchema,
    replace: bool,
    session: Option<&AdminSession>,
) -> anyhow::Result<Spool> {
    let encoder = Arc::new(BatchEncoder { schema: schema.clone(), header: source.get_header(), replace });
    let chunks = stream::iter(std::iter::from_fn(|| source.read_chunk().transpose())).map(|chunk| {
        let encoder = Arc::clone(&encoder);
        async move {
            let mut encoded = tokio::task::spawn_blocking(move || encoder.encode_chunk(&chunk?)).await??;
            if let Some(session) = session {
                for batch in &encoded.batches {
                    encoded.keys.extend(check_on_node(session, batch).await?);
                }
            }
            anyhow::Ok(encoded)
        }
    });
    let mut chunks = pin!(chunks.buffered(PARALLEL_CHUNK_COUNT));
    let (mut spool, mut key_checker) = (Spool::create()?, KeyChecker::default());
    let mut first_serial_lines = [None; 2];
    while let Some(EncodedChunk { batches, keys, serial_lines }) = chunks.try_next().await? {
        first_serial_lines = [0, 1].map(|index| first_serial_lines[index].or(serial_lines[index]));
        if let [Some(given_line), Some(missing_line)] = first_serial_lines {
            return Err(anyhow!(
                "line {missing_line}: the serial primary key is missing, but line {given_line} has one; an \
                 assigned key could collide with a given one, so give it in every row or in none"
            ));
        }
        keys.into_iter().try_for_each(|key| key_checker.insert(key))?;
        batches.iter().try_for_each(|batch| spool.append(batch))?;
    }
    key_checker.check_keys(schema)?;
    Ok(spool)
}

/// Checks `batch` against the stored rows, and returns the keys that earlier lines must supply.
async fn check_on_node(session: &AdminSession, batch: &Batch) -> anyhow::Result<Vec<RowKey>> {
    let request = TableRequest::CheckImport(Binary(batch.arguments.0.clone()));
    let required_rows: Vec<RequiredRow> = match session.send(AdminRequest::Table(request)).await {
        Err(HttpError::Refused(error)) => return Err(anyhow!(batch.describe_error(&error))),
        result => result?,
    };
    let convert_row =
        |row: &RequiredRow| RowKey::new(KeyKind::Reference, &row.key.0, batch.lines[row.row_index]);
    Ok(required_rows.iter().map(convert_row).collect())
}
