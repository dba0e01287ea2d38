//! Commits the checked batches through one session, which runs each once and in order, across failovers too.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, bail};
use curlew_protocol::admin::{IMPORT_PROCEDURE, ImportArguments};
use curlew_types::{ErrorOutcome, Payload};

use super::batch::Spool;
use super::inputs::Inputs;
use crate::connection::Connection;
use crate::progress::create_row_bar;

/// Enough to keep every stage of a commit busy. Another caller's record waits behind at most this many.
const MAX_PENDING_BATCHES: usize = 8;

/// Advances each table's serial counter to its entry in `highest_serials`, so that no concurrent insert is assigned
/// the key of a row that is yet to be imported. It must succeed before the first batch is sent.
pub async fn reserve_serials(
    connection: &Connection,
    highest_serials: BTreeMap<String, i64>,
) -> anyhow::Result<()> {
    if highest_serials.is_empty() {
        return Ok(());
    }
    let arguments =
        ImportArguments { reserved_serials: highest_serials.into_iter().collect(), ..Default::default() };
    let client = connection.create_websocket_client();
    let reply = client.mutate(IMPORT_PROCEDURE, Payload::from_value(&arguments)?).await;
    reply.result.map(drop).context("nothing was imported: cannot reserve the serial keys")
}

/// `is_reordered` says whether the referenced rows were moved to the start of `spool`.
pub async fn commit_batches(
    connection: &Connection,
    inputs: &Inputs,
    mut spool: Spool,
    is_reordered: bool,
) -> anyhow::Result<()> {
    let client = connection.create_websocket_client();
    let bar = create_row_bar("importing", spool.row_count);
    let (mut batches, mut pending, mut report) = (spool.read_batches()?, VecDeque::new(), Vec::new());
    loop {
        while report.is_empty()
            && pending.len() < MAX_PENDING_BATCHES
            && let Some(batch) = batches.next().transpose()?
        {
            pending.push_back((client.mutate(IMPORT_PROCEDURE, batch.arguments.clone()), batch));
        }
        let Some((reply, batch)) = pending.pop_front() else { break };
        let lines = || inputs.describe_locations(&batch.locations);
        match reply.await.result {
            Ok(_) if report.is_empty() => bar.inc(batch.locations.len() as u64),
            Ok(_) => report.push(format!("{} were imported", lines())),
            Err(error) => {
                if report.is_empty() {
                    report.push(format!("the import stopped: {}", batch.describe_error(&error, inputs)));
                    let location = inputs.describe_location(batch.locations[0]);
                    report.push(format!("the {} rows before {location} were imported", bar.position()));
                }
                let verb = if error.outcome == ErrorOutcome::Unknown { "may have been" } else { "were not" };
                report.push(format!("{} {verb} imported", lines()));
            }
        }
    }
    if !report.is_empty() {
        report.push("no later line was imported".into());
        if inputs.files.len() > 1 {
            let names: Vec<_> = inputs.files.iter().map(|file| file.path.display().to_string()).collect();
            report.push(format!("the order of the files was {}", names.join(", ")));
        }
        if is_reordered {
            report.push("the rows that other rows refer to were ordered before all others".into());
        }
        bail!(
            "{}\nto complete the import, run it again with only the lines that were not imported",
            report.join("\n")
        );
    }
    Ok(())
}
