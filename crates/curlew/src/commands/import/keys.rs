//! Finds two rows of an import that share a primary or unique key, and the rows that references lead to.
//!
//! The keys' hashes are partitioned into temporary files, and only one partition is in memory at a time.

use std::fs::File;
use std::io::{BufWriter, Read, Seek, Write};

use anyhow::{Context, bail};
use curlew_protocol::admin::RequiredRow;
use curlew_types::{IndexId, TableId};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::batch::TEMPORARY_FILE_CONTEXT;
use super::inputs::{Inputs, Location};

const PARTITION_COUNT: usize = 128;
const HASH_BYTES: usize = 16;
const KEY_BYTES: usize = HASH_BYTES + 1 + 4 + 8;

/// Equal keys sort in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyKind {
    Unique,
    Primary,
    /// The primary key of a row that this one refers to.
    Reference,
    /// The same, also for a field's default, if that row is neither stored nor in this row's batch.
    RequiredReference,
    /// The primary key of a stored row whose unique fields this row takes.
    Displaced,
}

/// The fields are in sorting order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowKey {
    hash: [u8; HASH_BYTES],
    kind: KeyKind,
    location: Location,
    /// The id of the unique index for `Unique` and `Displaced`, and otherwise of the key's table. No index has a table's id.
    owner_id: u32,
}

impl RowKey {
    pub fn new(kind: KeyKind, owner_id: u32, key: &[u8], location: Location) -> Self {
        Self { hash: xxh3_128_with_seed(key, owner_id.into()).to_ne_bytes(), kind, location, owner_id }
    }

    /// Creates the key of a row that the row at `location` depends on.
    pub fn from_required_row(row: &RequiredRow, location: Location) -> Self {
        let key = Self::new(KeyKind::RequiredReference, row.table.0, &row.key.0, location);
        match row.unique_index {
            Some(index) => Self { kind: KeyKind::Displaced, owner_id: index.0, ..key },
            None => key,
        }
    }

    fn write_to(&self, file: &mut impl Write) -> std::io::Result<()> {
        let fields: [&[u8]; 4] =
            [&self.hash, &[self.kind as u8], &self.location.0.to_ne_bytes(), &self.owner_id.to_ne_bytes()];
        fields.into_iter().try_for_each(|field| file.write_all(field))
    }

    fn decode(bytes: &[u8; KEY_BYTES]) -> Self {
        let kinds = [
            KeyKind::Unique,
            KeyKind::Primary,
            KeyKind::Reference,
            KeyKind::RequiredReference,
            KeyKind::Displaced,
        ];
        Self {
            hash: bytes.as_chunks().0[0],
            kind: kinds[usize::from(bytes[HASH_BYTES])],
            location: Location(u64::from_ne_bytes(bytes[HASH_BYTES + 1..].as_chunks().0[0])),
            owner_id: u32::from_ne_bytes(bytes.as_rchunks().1[KEY_BYTES / 4 - 1]),
        }
    }
}

/// The imported row `source` must not commit before the imported row `target`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowReference {
    pub source: Location,
    pub target: Location,
    /// Whether `source` takes unique fields from `target`, instead of referring to it.
    pub is_displacement: bool,
}

pub struct KeyChecker([Option<BufWriter<File>>; PARTITION_COUNT]);

impl Default for KeyChecker {
    fn default() -> Self {
        Self(std::array::from_fn(|_| None))
    }
}

impl KeyChecker {
    pub fn insert(&mut self, key: RowKey) -> anyhow::Result<()> {
        let file = match &mut self.0[usize::from(key.hash[0]) % PARTITION_COUNT] {
            Some(file) => file,
            empty => empty.insert(BufWriter::new(tempfile::tempfile().context(TEMPORARY_FILE_CONTEXT)?)),
        };
        key.write_to(file).context(TEMPORARY_FILE_CONTEXT)
    }

    /// Fails with the first row that repeats a key or lacks its target. If a batch may need a row of a later
    /// batch, returns all references between the imported rows.
    pub fn check_keys(&mut self, inputs: &Inputs) -> anyhow::Result<Option<Vec<RowReference>>> {
        let (mut first_violation, mut needs_later_row) = (None::<[RowKey; 2]>, false);
        self.visit_groups(|group| {
            let first = group[0];
            for (index, &key) in group.iter().enumerate() {
                let is_violation = match key.kind {
                    KeyKind::Unique | KeyKind::Primary => index > 0,
                    KeyKind::Reference => false,
                    KeyKind::RequiredReference | KeyKind::Displaced => {
                        needs_later_row |= key.location < first.location;
                        first.kind != KeyKind::Primary
                    }
                };
                if is_violation && first_violation.is_none_or(|[other, _]| key.location < other.location) {
                    first_violation = Some([key, first]);
                }
            }
        })?;
        if let Some([key, first]) = first_violation {
            bail!("{}: {}", inputs.describe_location(key.location), describe_violation(inputs, key, first));
        }
        if !needs_later_row {
            return Ok(None);
        }
        let mut references = Vec::new();
        self.visit_groups(|group| {
            let keys = group.iter().filter(|key| {
                matches!(key.kind, KeyKind::Reference | KeyKind::RequiredReference | KeyKind::Displaced)
                    && group[0].kind == KeyKind::Primary
            });
            let is_repeated = |key: &RowKey| {
                key.kind == KeyKind::RequiredReference
                    && group.binary_search(&RowKey { kind: KeyKind::Reference, ..*key }).is_ok()
            };
            references.extend(keys.filter(|key| !is_repeated(key)).map(|key| RowReference {
                source: key.location,
                target: group[0].location,
                is_displacement: key.kind == KeyKind::Displaced,
            }));
        })?;
        Ok(Some(references))
    }

    /// Calls `visit_group` with each sorted group of equal keys.
    fn visit_groups(&mut self, mut visit_group: impl FnMut(&[RowKey])) -> anyhow::Result<()> {
        let mut bytes = Vec::new();
        for file in self.0.iter_mut().flatten() {
            file.rewind().context(TEMPORARY_FILE_CONTEXT)?;
            bytes.clear();
            file.get_mut().read_to_end(&mut bytes)?;
            let mut keys: Vec<RowKey> = bytes.as_chunks().0.iter().map(RowKey::decode).collect();
            keys.sort_unstable();
            keys.chunk_by(|left, right| left.hash == right.hash).for_each(&mut visit_group);
        }
        Ok(())
    }
}

/// `first` is the first of the keys that equal `key`.
fn describe_violation(inputs: &Inputs, key: RowKey, first: RowKey) -> String {
    let other_row = inputs.describe_location(first.location);
    // A deploy during the check can add an index that the schema lacks.
    let index = inputs.get_schema(key.location).get_index_by_id(IndexId(key.owner_id));
    let index_name = index.map_or("of a later deploy", |index| &index.name);
    match key.kind {
        KeyKind::Unique => format!("{other_row} has the same fields in the unique index {index_name}"),
        KeyKind::Displaced => format!(
            "another row has the same fields in the unique index {index_name}, and the import does not replace it"
        ),
        KeyKind::Primary => format!("{other_row} has the same primary key"),
        KeyKind::Reference | KeyKind::RequiredReference => {
            let table =
                inputs.find_table(TableId(key.owner_id)).expect("a required row is of an imported table");
            format!("it refers to a row that is in neither {} nor the file", table.name)
        }
    }
}
