//! `curlew log`: prints retained committed records.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use curlew_client::HttpError;
use curlew_protocol::admin::{AdminRequest, LogPage, LogReader};
use curlew_replica::LogQuery;
use curlew_types::{Cursor, Seq, SystemCode};
use futures_util::future::join_all;

use crate::admin_session::AdminSession;
use crate::connection::ConnectionOptions;
use crate::data_directory::DirectoryLog;
use crate::output::write_result;

const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Options {
    /// The first record to print [default: the oldest retained one]
    #[arg(long, value_name = "SEQ")]
    from: Option<u64>,
    /// Continue after the record with this cursor, and fail if the cluster was restored or recovered since
    #[arg(long, value_name = "CURSOR", conflicts_with = "from")]
    after: Option<Cursor>,
    /// Print only the changes of this table; repeat it for several
    #[arg(long = "table", value_name = "NAME")]
    tables: Vec<String>,
    /// Keep printing records as they commit
    #[arg(long)]
    follow: bool,
    /// Read a stopped node's data directory, or DIR/PREFIX of the files that a node has kept, instead of a cluster
    #[arg(long, value_name = "DIR", conflicts_with = "follow")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let mut reader = match options.after {
        Some(cursor) => LogReader::resume_after(cursor, options.follow),
        None => LogReader::new(options.from.map(Seq), options.follow),
    }
    .with_tables(options.tables);
    if let Some(path) = &options.data_dir {
        let mut log = DirectoryLog::load(path)?;
        while let (Some(_), AdminRequest::ReadLog { from, tables, .. }) =
            (reader.get_delay(), reader.create_request())
        {
            write_result(reader.accept_page(log.read_page(&LogQuery { from, tables })?)?.as_bytes())?;
        }
        return Ok(());
    }
    let session = AdminSession::new(options.connection.resolve()?)?;
    if options.from.is_none() && options.after.is_none() {
        select_longest_log(&session).await;
    }
    let (mut reconnect_deadline, mut has_searched) = (None, false);
    while let Some(delay) = reader.get_delay() {
        tokio::time::sleep(delay).await;
        let page = match session.send(reader.create_request()).await {
            Err(HttpError::Refused(error))
                if error.system_code() == Some(SystemCode::LogCompacted) && !has_searched =>
            {
                select_longest_log(&session).await;
                has_searched = true;
                continue;
            }
            // The client gives up at once if no URL accepts a connection, as while all nodes restart.
            Err(HttpError::Unreachable { .. })
                if reconnect_deadline.is_some_and(|deadline| Instant::now() < deadline) =>
            {
                tokio::time::sleep(RECONNECT_DELAY).await;
                continue;
            }
            result => result?,
        };
        write_result(reader.accept_page(page)?.as_bytes())?;
        (reconnect_deadline, has_searched) = (Some(Instant::now() + session.connection.timeout), false);
    }
    Ok(())
}

/// Selects the endpoint whose log starts first, among those in the epoch of the first that answers. A node that has
/// fetched a checkpoint lacks the records before it.
async fn select_longest_log(session: &AdminSession) {
    let (first_index, endpoint_count) =
        (session.get_endpoint_index(), session.connection.endpoints.urls().len());
    if endpoint_count == 1 {
        return;
    }
    let requests = (first_index..first_index + endpoint_count).map(async |index| {
        let request = LogReader::new(None, false).create_request();
        let page: LogPage = session.create_probe(index, PROBE_TIMEOUT).send(request).await.ok()?;
        Some((index, page.epoch, page.next.0.saturating_sub(page.lines.len() as u64)))
    });
    let logs = Vec::from_iter(join_all(requests).await.into_iter().flatten());
    let candidates = logs.iter().filter(|(_, epoch, _)| *epoch == logs[0].1);
    if let Some((index, ..)) = candidates.min_by_key(|(_, _, first_seq)| *first_seq) {
        session.select_endpoint(*index);
    }
}
