//! `curlew log`: prints retained committed records.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use curlew_client::HttpError;
use curlew_protocol::admin::{AdminRequest, LogReader};
use curlew_replica::LogQuery;
use curlew_types::{Cursor, Seq};

use crate::connection::{ConnectionOptions, MINTED_TOKEN_TTL};
use crate::data_directory::DirectoryLog;
use crate::output::write_result;

const RECONNECT_DELAY: Duration = Duration::from_millis(100);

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
    let connection = options.connection.resolve()?;
    let (mut client, mut client_created_at) = (connection.create_http_client()?, Instant::now());
    let mut reconnect_deadline = None;
    while let Some(delay) = reader.get_delay() {
        tokio::time::sleep(delay).await;
        if client_created_at.elapsed() > MINTED_TOKEN_TTL / 2 {
            (client, client_created_at) = (connection.create_http_client()?, Instant::now());
        }
        let page = match client.send_admin(&reader.create_request()).await {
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
        reconnect_deadline = Some(Instant::now() + connection.timeout);
    }
    Ok(())
}
