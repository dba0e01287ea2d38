//! `curlew export`: prints a table as JSON Lines. The node sends stored rows, and this process formats them.

use std::pin::pin;
use std::sync::Arc;

use curlew_protocol::admin::{AdminRequest, Binary, RowPage, TableRequest, TableSnapshot};
use curlew_protocol::codec::take_link_message;
use curlew_types::TableSchema;
use curlew_types::inline::Inline;
use futures_util::{TryStreamExt, stream};

use crate::admin_session::AdminSession;
use crate::connection::ConnectionOptions;
use crate::output::{print_notice, write_result};
use crate::progress::create_row_bar;
use crate::table_snapshot::{close_table, open_table};

const PARALLEL_PAGE_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    /// The table's name
    table: String,
    /// Read the addressed node's copy as it is, even without a majority
    #[arg(long)]
    local: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let mut session = AdminSession::new(options.connection.resolve()?)?;
    let (snapshot, schema) = open_table(&mut session, options.table, options.local).await?;
    let result = print_rows(&session, &snapshot, Arc::new(schema)).await;
    close_table(&session, snapshot.id).await;
    result.inspect(|()| {
        print_notice(format_args!("exported {} rows at seq {}", snapshot.row_count, snapshot.seq))
    })
}

async fn print_rows(
    session: &AdminSession,
    snapshot: &TableSnapshot,
    schema: Arc<TableSchema>,
) -> anyhow::Result<()> {
    let pages = stream::try_unfold(Some(Binary::default()), |start_key| async {
        let Some(start_key) = start_key else { return anyhow::Ok(None) };
        let request = TableRequest::ReadRows { id: snapshot.id, start_key };
        let page: RowPage = session.send(AdminRequest::Table(request)).await?;
        Ok(Some((page.rows, page.next_key)))
    });
    let texts = pages.map_ok(|rows| {
        let schema = Arc::clone(&schema);
        async { tokio::task::spawn_blocking(move || format_rows(&schema, &rows.0)).await? }
    });
    let mut texts = pin!(texts.try_buffered(PARALLEL_PAGE_COUNT));
    let bar = create_row_bar("exporting", snapshot.row_count);
    while let Some((text, row_count)) = texts.try_next().await? {
        bar.suspend(|| write_result(&text))?;
        bar.inc(row_count);
    }
    Ok(())
}

/// Returns the lines of a page, and their count.
fn format_rows(schema: &TableSchema, mut rows: &[u8]) -> anyhow::Result<(Vec<u8>, u64)> {
    let (mut text, mut object, mut row_count) = (Vec::with_capacity(3 * rows.len()), Vec::new(), 0);
    while !rows.is_empty() {
        object.clear();
        schema.write_object(&take_link_message::<bytes::Bytes>(&mut rows)?, &mut object);
        serde_json::to_writer(&mut text, &Inline(&object))?;
        text.push(b'\n');
        row_count += 1;
    }
    Ok((text, row_count))
}
