//! Checks the rows of an import against their schemas, each other and the stored rows.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{anyhow, bail};
use curlew_client::HttpError;
use curlew_protocol::admin::{AdminRequest, Binary, RequiredRow, TableRequest};
use curlew_types::TableId;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::batch::{Batch, BatchEncoder, EncodedChunk, Spool};
use super::inputs::{Inputs, Location};
use super::keys::{KeyChecker, KeyKind, RowKey};
use super::order::order_by_references;
use super::source::RowSource;
use crate::admin_session::AdminSession;

const PARALLEL_CHUNK_COUNT: usize = 8;

/// Valid batches, in an order in which they can commit.
pub struct CheckedRows {
    pub spool: Spool,
    /// Whether that differs from the reading order.
    pub is_reordered: bool,
    /// The highest serial key that the rows give, by table name.
    pub highest_serials: BTreeMap<String, i64>,
}

pub struct Checker<'a> {
    inputs: Arc<Inputs>,
    /// Without it, the stored rows are not checked.
    session: Option<&'a AdminSession>,
    spool: Spool,
    key_checker: KeyChecker,
    /// Each table's first [`EncodedChunk::serial_locations`].
    serial_locations: BTreeMap<TableId, [Option<Location>; 2]>,
    highest_serials: BTreeMap<String, i64>,
}

impl<'a> Checker<'a> {
    pub fn create(inputs: Arc<Inputs>, session: Option<&'a AdminSession>) -> anyhow::Result<Self> {
        let (spool, key_checker) = (Spool::create()?, KeyChecker::default());
        Ok(Self {
            inputs,
            session,
            spool,
            key_checker,
            serial_locations: BTreeMap::new(),
            highest_serials: BTreeMap::new(),
        })
    }

    pub async fn check_file(&mut self, file_index: usize, mut source: RowSource) -> anyhow::Result<()> {
        let (inputs, file) = (&self.inputs, &self.inputs.files[file_index]);
        let session = self.session.filter(|_| file.has_stored_rows || !file.schema.references.is_empty());
        let encoder =
            Arc::new(BatchEncoder { inputs: Arc::clone(inputs), file_index, header: source.get_header() });
        let chunks = stream::iter(std::iter::from_fn(|| source.read_chunk().transpose())).map(|chunk| {
            let encoder = Arc::clone(&encoder);
            async move {
                let mut encoded =
                    tokio::task::spawn_blocking(move || encoder.encode_chunk(&chunk?)).await??;
                if let Some(session) = session {
                    for batch in &encoded.batches {
                        encoded.keys.extend(check_on_node(session, inputs, batch).await?);
                    }
                }
                anyhow::Ok(encoded)
            }
        });
        let mut chunks = pin!(chunks.buffered(PARALLEL_CHUNK_COUNT));
        let first_locations = self.serial_locations.entry(file.schema.id).or_default();
        while let Some(EncodedChunk { batches, keys, serial_locations, highest_serial }) =
            chunks.try_next().await?
        {
            if let Some(serial) = highest_serial {
                let highest = self.highest_serials.entry(file.schema.name.to_string()).or_insert(serial);
                *highest = serial.max(*highest);
            }
            *first_locations = [0, 1].map(|index| first_locations[index].or(serial_locations[index]));
            if let [Some(given), Some(missing)] =
                first_locations.map(|location| Some(inputs.describe_location(location?)))
            {
                bail!(
                    "{missing}: the serial primary key is missing, but {given} has one; an assigned key could \
                     collide with a given one, so give it in every row or in none"
                );
            }
            keys.into_iter().try_for_each(|key| self.key_checker.insert(key))?;
            batches.iter().try_for_each(|batch| self.spool.append(batch))?;
        }
        Ok(())
    }

    /// Checks the keys of all files against each other, and orders the rows.
    pub async fn finish(mut self) -> anyhow::Result<CheckedRows> {
        let (inputs, highest_serials) = (&self.inputs, self.highest_serials);
        let Some(references) = self.key_checker.check_keys(inputs)? else {
            return Ok(CheckedRows { spool: self.spool, is_reordered: false, highest_serials });
        };
        let mut spool = order_by_references(inputs, &mut self.spool, references)?;
        // A replacing row may take a unique value only after the stored row that has it was replaced.
        if let Some(session) = self.session.filter(|_| inputs.replace) {
            let checks = stream::iter(spool.read_batches()?)
                .map(|batch| async move { check_on_node(session, inputs, &batch?).await });
            checks.buffered(PARALLEL_CHUNK_COUNT).try_for_each(async |_| Ok(())).await?;
        }
        Ok(CheckedRows { spool, is_reordered: true, highest_serials })
    }
}

/// Checks `batch` against the stored rows, and returns the keys that other batches must supply.
async fn check_on_node(
    session: &AdminSession,
    inputs: &Inputs,
    batch: &Batch,
) -> anyhow::Result<Vec<RowKey>> {
    let tables = inputs.files.iter().map(|file| file.schema.id).collect();
    let request = TableRequest::CheckImport { arguments: Binary(batch.arguments.0.clone()), tables };
    let required_rows: Vec<RequiredRow> = match session.send(AdminRequest::Table(request)).await {
        Err(HttpError::Refused(error)) => return Err(anyhow!(batch.describe_error(&error, inputs))),
        result => result?,
    };
    let convert_row = |row: &RequiredRow| {
        RowKey::new(KeyKind::RequiredReference, row.table.0, &row.key.0, batch.locations[row.row_index])
    };
    Ok(required_rows.iter().map(convert_row).collect())
}
