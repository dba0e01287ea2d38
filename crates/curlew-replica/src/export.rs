//! Serves the rows of tables from a pinned version, a page at a time.

use std::time::Duration;

use curlew_btree::{Direction, KeyRange};
use curlew_protocol::admin::{Binary, BulkSessionId, RowPage, TableSnapshot, TableSummary};
use curlew_protocol::codec::encode_link_message;
use curlew_state::Version;
use curlew_types::{CallError, TableId, TableSchema};

use crate::bulk_sessions::{BULK_SESSION_TIMEOUT, BulkSessions, create_precondition_error};
use crate::import::find_table;

/// A page ends with the first row that takes it to this size.
const TARGET_PAGE_BYTES: usize = 1 << 20;
/// How often open exports check the pin cap. It bounds the pause that one can cause in the applier.
const PIN_CAP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Describes the tables `table_names` of `version`, or all its tables if that is empty.
pub fn summarize_tables(version: &Version, table_names: &[String]) -> Result<Vec<TableSummary>, CallError> {
    let summarize_table = |schema: &TableSchema| {
        let mut encoded_schema = Vec::new();
        encode_link_message(schema, &mut encoded_schema);
        let row_count = version.get_rows(schema.id).len() as u64;
        TableSummary {
            row_count,
            highest_serial: version.get_highest_serial(schema.id),
            schema: Binary(encoded_schema.into()),
        }
    };
    if table_names.is_empty() {
        return Ok(version.catalog().tables().map(summarize_table).collect());
    }
    table_names.iter().map(|name| find_table(version.catalog(), name).map(summarize_table)).collect()
}

/// Returns the page of rows of `table` that starts at `start_key`.
pub fn read_row_page(version: &Version, table: TableId, start_key: &[u8]) -> RowPage {
    let tree = version.get_rows(table);
    let mut cursor = tree.range(KeyRange::starting_at(start_key), Direction::Ascending);
    let mut rows = Vec::new();
    while let Some((_, row)) = cursor.get_entry().filter(|_| rows.len() < TARGET_PAGE_BYTES) {
        encode_link_message(&serde_bytes::Bytes::new(row), &mut rows);
        cursor.advance();
    }
    let next_key = cursor.get_entry().map(|(key, _)| Binary(key.to_vec().into()));
    RowPage { rows: Binary(rows.into()), next_key }
}

struct Export {
    version: Version,
    /// The last request at which the node's pinned versions were within their memory limit.
    within_limit_at: Duration,
}

pub(crate) struct Exports(BulkSessions<Export>);

impl Exports {
    pub fn new() -> Self {
        Self(BulkSessions::new("export"))
    }

    pub fn open(
        &mut self,
        now: Duration,
        id: BulkSessionId,
        version: Version,
        table_names: &[String],
    ) -> Result<TableSnapshot, CallError> {
        let tables = summarize_tables(&version, table_names)?;
        let seq = version.seq();
        self.0.insert(now, id, Export { version, within_limit_at: now })?;
        Ok(TableSnapshot { id, seq, tables })
    }

    pub fn read_rows(
        &mut self,
        now: Duration,
        id: BulkSessionId,
        table: TableId,
        start_key: &[u8],
    ) -> Result<RowPage, CallError> {
        let export = self.0.renew(now, id)?;
        if !export.version.store().is_pin_limit_exceeded() {
            export.within_limit_at = now;
        } else if now >= export.within_limit_at + BULK_SESSION_TIMEOUT {
            self.0.remove(id);
            return Err(create_precondition_error(
                "the export was read so slowly that its snapshot held too much of the node's memory",
            ));
        }
        if export.version.catalog().get_table_by_id(table).is_none() {
            return Err(create_precondition_error(format!(
                "the export has no table with the id {}",
                table.0
            )));
        }
        Ok(read_row_page(&export.version, table, start_key))
    }

    pub fn close(&mut self, id: BulkSessionId) {
        self.0.remove(id);
    }

    pub fn close_all(&mut self) {
        self.0.clear();
    }

    /// Ends the idle exports, and all of them at the pin cap, where the applier would wait for their
    /// clients. Returns when to call it again.
    pub fn remove_expired(&mut self, now: Duration) -> Option<Duration> {
        if self.0.iter_mut().any(|export| export.version.store().is_pin_cap_reached()) {
            tracing::warn!("ending the open exports, because old versions pin too much memory");
            self.close_all();
        }
        self.0.remove_expired(now).map(|expires_at| expires_at.min(now + PIN_CAP_POLL_INTERVAL))
    }
}
