//! Commits the checked batches through one session, which runs each once and in order, across failovers too.

use std::collections::VecDeque;

use anyhow::bail;
use curlew_protocol::admin::IMPORT_PROCEDURE;
use curlew_types::ErrorOutcome;

use super::batch::Spool;
use crate::connection::Connection;
use crate::progress::create_row_bar;

/// Enough to keep every stage of a commit busy. Another caller's record waits behind at most this many.
const MAX_PENDING_BATCHES: usize = 8;

pub async fn commit_batches(connection: &Connection, spool: Spool) -> anyhow::Result<()> {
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
        match reply.await.result {
            Ok(_) if report.is_empty() => bar.inc(batch.lines.len() as u64),
            Ok(_) => report.push(format!("{} were imported", batch.describe_lines())),
            Err(error) => {
                if report.is_empty() {
                    report.push(format!("the import stopped: {}", batch.describe_error(&error)));
                    report.push(format!(
                        "the {} rows before line {} were imported",
                        bar.position(),
                        batch.lines[0]
                    ));
                }
                let verb = if error.outcome == ErrorOutcome::Unknown { "may have been" } else { "were not" };
                report.push(format!("{} {verb} imported", batch.describe_lines()));
            }
        }
    }
    if !report.is_empty() {
        bail!("{}\nno later line was imported", report.join("\n"));
    }
    Ok(())
}
