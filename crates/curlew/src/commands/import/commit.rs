//! Commits the checked batches through one session, which runs each once and in order, across failovers too.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, bail};
use curlew_protocol::admin::{IMPORT_PROCEDURE, ImportArguments};
use curlew_types::{ErrorOutcome, Payload};

use super::batch::Spool;
use super::inputs::Inputs;
use super::report::{BatchOutcome, Report, create_report};
use crate::connection::Connection;
use crate::output::print_notice;
use crate::progress::create_row_bar;
use crate::stop_signals::StopSignals;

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
    let client = connection.create_websocket_client().await?;
    let reply = client.mutate(IMPORT_PROCEDURE, Payload::from_value(&arguments)?).await;
    reply.result.map(drop).context("nothing was imported: cannot reserve the serial keys")
}

/// Commits `spool`, or stops at the first failure or signal and reports the outcome of every line.
pub async fn commit_batches(
    connection: &Connection,
    inputs: &Inputs,
    mut spool: Spool,
) -> anyhow::Result<()> {
    let (outcomes, stop_reason) = send_batches(connection, inputs, &mut spool).await?;
    let Some(stop_reason) = stop_reason else { return Ok(()) };
    let stop_reason = format!("the import stopped: {stop_reason}");
    let Some(Report { ranges, summary }) =
        create_report(inputs, &mut spool, &outcomes).context(stop_reason.clone())?
    else {
        return Ok(());
    };
    ranges.iter().for_each(print_notice);
    let advice = if outcomes.contains(&BatchOutcome::Unknown) {
        ", and those of the uncertain lines that the table lacks"
    } else {
        ""
    };
    bail!(
        "{stop_reason}\n{summary}\nto complete the import, run it again with only the lines that were not \
         imported{advice}"
    )
}

/// Returns the outcome of each batch that it sent, and why it stopped.
async fn send_batches(
    connection: &Connection,
    inputs: &Inputs,
    spool: &mut Spool,
) -> anyhow::Result<(Vec<BatchOutcome>, Option<String>)> {
    let (client, mut signals) = (connection.create_websocket_client().await?, StopSignals::register()?);
    let bar = create_row_bar("importing", spool.row_count);
    let (mut batches, mut pending) = (spool.read_batches()?.peekable(), VecDeque::new());
    let (mut outcomes, mut stop_reason) = (Vec::new(), None);
    loop {
        while stop_reason.is_none() && pending.len() < MAX_PENDING_BATCHES {
            // A session continues after a rejection, and another writer's row may have taken the rejected key.
            if let Some(Ok(batch)) = batches.peek()
                && pending.iter().any(|(_, earlier)| batch.may_refer_to(earlier, inputs))
            {
                break;
            }
            match batches.next() {
                Some(Ok(batch)) => {
                    pending.push_back((
                        Box::pin(client.mutate(IMPORT_PROCEDURE, batch.arguments.clone())),
                        batch,
                    ));
                }
                Some(Err(error)) => stop_reason = Some(format!("cannot read the temporary file: {error:#}")),
                None => break,
            }
        }
        let Some((reply, batch)) = pending.front_mut() else { break };
        let result = tokio::select! {
            biased;
            signal = signals.wait_for_signal() => {
                if stop_reason.is_some() {
                    break;
                }
                stop_reason = Some(format!("it received {signal}"));
                bar.suspend(|| print_notice("waiting for the rows that were sent; another signal ends the wait"));
                continue;
            }
            reply = reply => reply.result,
        };
        outcomes.push(match result {
            Ok(_) => {
                bar.inc(batch.locations.len() as u64);
                BatchOutcome::Imported
            }
            Err(error) => {
                stop_reason.get_or_insert_with(|| batch.describe_error(&error, inputs));
                if error.outcome == ErrorOutcome::Unknown {
                    BatchOutcome::Unknown
                } else {
                    BatchOutcome::NotImported
                }
            }
        });
        pending.pop_front();
    }
    outcomes.extend(pending.iter().map(|_| BatchOutcome::Unknown));
    Ok((outcomes, stop_reason))
}
