//! Checks the rows of an import against their schemas, each other and the stored rows.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use anyhow::bail;
use curlew_client::HttpError;
use curlew_protocol::admin::{AdminRequest, Binary, RequiredRow, TableRequest};
use curlew_types::{CallError, ErrorOutcome, TableId};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::batch::{Batch, BatchEncoder, EncodedChunk, Spool};
use super::inputs::{Inputs, Location};
use super::keys::{KeyChecker, RowKey};
use super::order::RowOrder;
use super::source::RowSource;
use crate::admin_session::AdminSession;
use crate::output::print_notice;

const PARALLEL_CHUNK_COUNT: usize = 8;

/// Valid batches, in an order in which they can commit.
pub struct CheckedRows {
    pub spool: Spool,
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
        let (spool, key_checker) = (Spool::create(false)?, KeyChecker::default());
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
        let session = self.session.filter(|_| file.has_stored_rows || file.schema.is_tracked());
        let encoder =
            Arc::new(BatchEncoder { inputs: Arc::clone(inputs), file_index, header: source.get_header() });
        let chunks = stream::iter(std::iter::from_fn(|| source.read_chunk().transpose())).map(|chunk| {
            let encoder = Arc::clone(&encoder);
            async move {
                let mut encoded =
                    tokio::task::spawn_blocking(move || encoder.encode_chunk(&chunk?)).await??;
                if let Some(session) = session {
                    let mut checked = CheckedBatch::default();
                    encoded.batches.reverse();
                    if let Some((batch, error)) =
                        checked.check_batches(session, inputs, &mut encoded.batches).await?
                    {
                        bail!(batch.describe_error(&error, inputs));
                    }
                    encoded.batches = checked.batches;
                    encoded.keys.extend(checked.keys);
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
            return Ok(CheckedRows { spool: self.spool, highest_serials });
        };
        let mut order = RowOrder::create(&mut self.spool, references)?;
        loop {
            let (mut spool, split_row_count) = order.write_batches(inputs, &mut self.spool)?;
            if let Some(session) = self.session {
                let Some(checked_spool) =
                    check_ordered_batches(session, inputs, &mut spool, &mut order).await?
                else {
                    continue;
                };
                spool = checked_spool;
            }
            if split_row_count > 0 {
                print_notice(format_args!(
                    "{split_row_count} rows form cycles of references that are too large for one record, so they \
                     refer to missing rows until the import completes"
                ));
            }
            return Ok(CheckedRows { spool, highest_serials });
        }
    }
}

/// Returns the batches of `spool`, split until each is within the limits of a call. With `None`, it has split
/// components of `order`, which must write the batches again.
async fn check_ordered_batches(
    session: &AdminSession,
    inputs: &Inputs,
    spool: &mut Spool,
    order: &mut RowOrder,
) -> anyhow::Result<Option<Spool>> {
    let checks = stream::iter(spool.read_batches()?).map(|batch| async move {
        let (mut checked, mut remaining, mut rejections) =
            (CheckedBatch::default(), vec![batch?], Vec::new());
        while let Some(rejection) = checked.check_batches(session, inputs, &mut remaining).await? {
            rejections.push(rejection);
        }
        anyhow::Ok((checked.batches, rejections))
    });
    let mut checks = pin!(checks.buffered(PARALLEL_CHUNK_COUNT));
    let (mut checked_spool, mut is_complete) = (Spool::create(true)?, true);
    while let Some((batches, rejections)) = checks.try_next().await? {
        for (batch, error) in rejections {
            if batch.locations.len() == 1 || order.is_split(batch.locations[0]) {
                bail!(batch.describe_error(&error, inputs));
            }
            order.split_component(&batch.locations);
            is_complete = false;
        }
        batches.iter().try_for_each(|batch| checked_spool.append(batch))?;
    }
    Ok(is_complete.then_some(checked_spool))
}

/// The parts of a batch that a node has accepted.
#[derive(Default)]
struct CheckedBatch {
    batches: Vec<Batch>,
    /// The keys that other batches must supply.
    keys: Vec<RowKey>,
}

impl CheckedBatch {
    /// Runs the batches of the stack `remaining` on a node, and splits each rejected one: its halves may be within the
    /// limits of a call, and a `publish` function's error names no row. Stops at a rejected batch that cannot be split.
    async fn check_batches(
        &mut self,
        session: &AdminSession,
        inputs: &Inputs,
        remaining: &mut Vec<Batch>,
    ) -> anyhow::Result<Option<(Batch, CallError)>> {
        while let Some(batch) = remaining.pop() {
            let tables = inputs.files.iter().map(|file| file.schema.id).collect();
            let request = TableRequest::CheckImport {
                arguments: Binary(batch.arguments.0.clone()),
                tables,
                is_divisible: batch.is_divisible(),
            };
            match session.send::<Vec<RequiredRow>>(AdminRequest::Table(request)).await {
                Err(HttpError::Refused(error)) if error.outcome == ErrorOutcome::Rejected => {
                    let Some([first, second]) = batch.split_rows(inputs)? else {
                        return Ok(Some((batch, error)));
                    };
                    remaining.extend([second, first]);
                }
                result => {
                    let convert_row =
                        |row: &RequiredRow| RowKey::from_required_row(row, batch.locations[row.row_index]);
                    self.keys.extend(result?.iter().map(convert_row));
                    self.batches.push(batch);
                }
            }
        }
        Ok(None)
    }
}
