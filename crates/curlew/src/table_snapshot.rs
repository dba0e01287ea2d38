//! Tables at one sequence number, which a node pins while they are open.

use anyhow::Context;
use curlew_protocol::admin::{AdminRequest, BulkSessionId, TableRequest, TableSnapshot, TableSummary};
use curlew_protocol::codec::decode_link_message;
use curlew_types::{Seq, TableSchema};
use serde::de::IgnoredAny;

use crate::admin_session::AdminSession;

pub struct Snapshot {
    pub id: BulkSessionId,
    pub seq: Seq,
    pub tables: Vec<SnapshotTable>,
}

pub struct SnapshotTable {
    pub schema: TableSchema,
    pub row_count: u64,
    pub highest_serial: i64,
}

/// Opens `tables`, or all tables if it is empty. With `local`, it reads the first endpoint without a read barrier.
pub async fn open_snapshot(
    session: &mut AdminSession,
    tables: Vec<String>,
    local: bool,
) -> anyhow::Result<Snapshot> {
    if local {
        session.pin_endpoint();
    }
    let TableSnapshot { id, seq, tables } =
        session.send(AdminRequest::Table(TableRequest::Open { tables, local })).await?;
    session.pin_endpoint();
    Ok(Snapshot { id, seq, tables: decode_tables(tables)? })
}

pub fn decode_tables(tables: Vec<TableSummary>) -> anyhow::Result<Vec<SnapshotTable>> {
    let decode_table = |TableSummary { row_count, highest_serial, schema }| {
        let schema = decode_link_message(&schema.0)
            .context("cannot read the table's schema; use the same release of curlew as the cluster")?;
        anyhow::Ok(SnapshotTable { schema, row_count, highest_serial })
    };
    tables.into_iter().map(decode_table).collect()
}

/// Returns the name of a table's file without its extension. A table's name may hold `/`, so it is escaped.
pub fn format_file_stem(table_name: &str) -> String {
    let escape_character = |character: char| match character {
        '%' | '/' | '\\' | '.' => format!("%{:02X}", u32::from(character)),
        _ => character.to_string(),
    };
    table_name.chars().map(escape_character).collect()
}

pub async fn close_snapshot(session: &AdminSession, id: BulkSessionId) {
    // If this fails, the node closes the snapshot when it has been idle.
    let _ = session.send::<IgnoredAny>(AdminRequest::Table(TableRequest::Close(id))).await;
}
