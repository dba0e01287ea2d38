//! A table at one sequence number, which a node pins while it is open.

use anyhow::Context;
use curlew_protocol::admin::{AdminRequest, BulkSessionId, TableRequest, TableSnapshot};
use curlew_protocol::codec::decode_link_message;
use curlew_types::TableSchema;
use serde::de::IgnoredAny;

use crate::admin_session::AdminSession;

/// Opens `table`, on the first endpoint without a read barrier if `local` is set.
pub async fn open_table(
    session: &mut AdminSession,
    table: String,
    local: bool,
) -> anyhow::Result<(TableSnapshot, TableSchema)> {
    if local {
        session.pin_endpoint();
    }
    let snapshot: TableSnapshot =
        session.send(AdminRequest::Table(TableRequest::Open { table, local })).await?;
    session.pin_endpoint();
    let schema = decode_link_message(&snapshot.schema.0)
        .context("cannot read the table's schema; use the same release of curlew as the cluster")?;
    Ok((snapshot, schema))
}

pub async fn close_table(session: &AdminSession, id: BulkSessionId) {
    // If this fails, the node closes the snapshot when it has been idle.
    let _ = session.send::<IgnoredAny>(AdminRequest::Table(TableRequest::Close(id))).await;
}
