//! `curlew log`: prints retained committed records.

use std::time::{Duration, Instant};

use curlew_protocol::admin::{AdminRequest, LogPage};
use curlew_types::Seq;

use crate::connection::{ConnectionOptions, MINTED_TOKEN_TTL};
use crate::output::print_result;

const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Options {
    /// The first record to print [default: the oldest retained one]
    #[arg(long, value_name = "SEQ")]
    from: Option<u64>,
    /// Keep printing records as they commit
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let connection = options.connection.resolve()?;
    let (mut client, mut client_created_at) = (connection.create_http_client()?, Instant::now());
    let mut from = options.from.map(Seq);
    // Without `--follow` the output ends where the log ended at the start, however fast it grows.
    let mut initial_applied_seq = None;
    loop {
        if client_created_at.elapsed() > MINTED_TOKEN_TTL / 2 {
            (client, client_created_at) = (connection.create_http_client()?, Instant::now());
        }
        let page: LogPage = client.send_admin(&AdminRequest::ReadLog { from }).await?;
        if !page.lines.is_empty() {
            print_result(page.lines.join("\n"))?;
        }
        from = Some(page.next);
        if !options.follow && page.next > *initial_applied_seq.get_or_insert(page.applied_seq) {
            return Ok(());
        }
        if page.next > page.applied_seq {
            tokio::time::sleep(FOLLOW_INTERVAL).await;
        }
    }
}
