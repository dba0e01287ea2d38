//! `curlew recover`: forces a new epoch on the members that survive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, ensure};
use curlew_protocol::admin::{AdminRequest, LogReader, RecoverReport};
use curlew_types::{Cursor, NodeName, Seq};
use futures_util::future::select_ok;
use serde::Deserialize;

use crate::admin_session::AdminSession;
use crate::connection::ConnectionOptions;
use crate::output::{print_notice, print_result};
use crate::table_snapshot::{close_snapshot, open_snapshot};

/// How long the command waits for the new epoch to serve its log. Its members may need far longer to catch up.
const LOG_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_KEY_RANGE_COUNT: usize = 10;

/// The serial keys of rows, by table name.
type SerialKeys = BTreeMap<String, BTreeSet<i64>>;

/// A line of the log.
#[derive(Deserialize)]
struct Record {
    seq: Seq,
    mutations: Vec<Mutation>,
}

#[derive(Deserialize)]
struct Mutation {
    table: String,
    key: serde_json::Value,
}

#[derive(clap::Args)]
pub struct Options {
    /// Confirm that acknowledged writes may be lost
    #[arg(long)]
    accept_data_loss: bool,
    /// The members whose writes are given up; every other member must answer
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    lost: Vec<NodeName>,
    /// The member whose epoch continues, if earlier recoveries have left several
    #[arg(long, value_name = "NAME")]
    from: Option<NodeName>,
    /// Continue without the records that only a member's damaged files hold
    #[arg(long)]
    skip_damaged: bool,
    /// Confirm that copied data directories are the latest, so that no serial key is skipped and no action is paused
    #[arg(long)]
    latest_copies: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    ensure!(
        options.accept_data_loss,
        "recovery loses every write that only the missing nodes hold; confirm it with --accept-data-loss"
    );
    ensure!(options.lost.iter().all(|name| !name.is_empty()), "--lost has an empty name");
    let connection = options.connection.resolve()?;
    let client = connection.create_http_client()?;
    let lost_names = options.lost.join(", ");
    let report = client
        .send_admin::<RecoverReport>(&AdminRequest::Recover {
            lost: options.lost,
            from: options.from,
            skip_damaged: options.skip_damaged,
            latest_copies: options.latest_copies,
        })
        .await?;
    if !lost_names.is_empty() {
        print_notice(format_args!(
            "The cluster keeps fewer copies until these members rejoin: {lost_names}. Start each on an empty \
             directory, or start it on its own data and run `curlew member readmit NAME`."
        ));
    }
    // A node of release 0.4.0 does not set `may_lack_records`.
    if report.may_lack_records || !lost_names.is_empty() {
        print_notice(super::pause::PAUSED_ACTIONS_NOTICE);
    }
    print_result("recovery has started a new epoch")?;
    if !report.promoted.is_empty() {
        print_result(format_args!(
            "no voter was left, so these replicas are now voters: {}",
            report.promoted.join(", ")
        ))?;
    }
    let Some(last_seq) = report.last_seq else { return Ok(()) };
    print_result(format_args!("its log reaches seq {last_seq}"))?;
    if let Some(confirmed_end) = report.confirmed_end {
        describe_unconfirmed_records(&AdminSession::new(connection)?, confirmed_end, last_seq).await;
    }
    Ok(())
}

/// Names the records after `confirmed_end` and their serial keys. The recovery has succeeded, so a failure is only a notice.
async fn describe_unconfirmed_records(session: &AdminSession, confirmed_end: Cursor, last_seq: Seq) {
    let first_seq = confirmed_end.position.seq.next();
    print_notice(format_args!(
        "Records {first_seq} to {last_seq} were not known to be committed, and now are. Lost members that went on \
         running may have replaced them. Read them with `curlew log --from {first_seq}`."
    ));
    // A member that has fetched a checkpoint lacks those records.
    let reads = (0..session.connection.endpoints.urls().len()).map(|index| {
        Box::pin(read_serial_keys(session.create_probe(index, LOG_TIMEOUT), confirmed_end, last_seq))
    });
    match tokio::time::timeout(LOG_TIMEOUT, select_ok(reads))
        .await
        .context("no member serves its log yet")
        .flatten()
    {
        Ok((keys, _)) => {
            for (table, keys) in keys {
                print_notice(format_args!(
                    "They write these serial keys of {table:?}: {}. The lost members may have given the new ones to other rows.",
                    format_keys(&keys)
                ));
            }
        }
        Err(error) => print_notice(format_args!(
            "The lost members may have given their new serial keys to other rows. Cannot list those keys: {error:#}"
        )),
    }
}

async fn read_serial_keys(
    mut session: AdminSession,
    confirmed_end: Cursor,
    last_seq: Seq,
) -> anyhow::Result<SerialKeys> {
    let (mut reader, mut keys) = (LogReader::resume_after(confirmed_end, false), SerialKeys::new());
    let mut read_seq = confirmed_end.position.seq;
    while read_seq < last_seq && reader.get_delay().is_some() {
        for line in reader.accept_page(session.send(reader.create_request()).await?)?.lines() {
            let record: Record = serde_json::from_str(line)?;
            read_seq = record.seq;
            for Mutation { table, key } in record.mutations.into_iter().filter(|_| read_seq <= last_seq) {
                keys.entry(table).or_default().extend(key.as_i64());
            }
        }
    }
    if !keys.is_empty() {
        let snapshot = open_snapshot(&mut session, Vec::new(), false).await?;
        close_snapshot(&session, snapshot.id).await;
        let schemas = snapshot.tables.iter().map(|table| &table.schema);
        keys.retain(|name, _| {
            schemas.clone().any(|schema| *schema.name == **name && schema.has_serial_key())
        });
    }
    Ok(keys)
}

/// Lists the highest runs of consecutive `keys`, which hold the inserted rows.
fn format_keys(keys: &BTreeSet<i64>) -> String {
    let keys = Vec::from_iter(keys.iter().copied());
    let runs = Vec::from_iter(keys.chunk_by(|key, next| key + 1 == *next));
    let (omitted, listed) = runs.split_at(runs.len().saturating_sub(MAX_KEY_RANGE_COUNT));
    let omitted_count: usize = omitted.iter().map(|run| run.len()).sum();
    let ranges = listed.iter().map(|run| match run {
        [first, .., last] => format!("{first} to {last}"),
        _ => run[0].to_string(),
    });
    let remainder = (omitted_count > 0).then(|| format!("and {omitted_count} lower ones"));
    Vec::from_iter(ranges.chain(remainder)).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_highest_runs_of_keys_are_listed() {
        assert_eq!(format_keys(&[3, 7, 8, 9].into()), "3, 7 to 9");
        let text = format_keys(&(1..=12).map(|index| index * 2).chain([1]).collect());
        assert_eq!(text, "6, 8, 10, 12, 14, 16, 18, 20, 22, 24, and 3 lower ones");
    }
}
