//! The files of an import, their tables, and the locations of their rows.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use curlew_tabular::Format;
use curlew_types::{TableId, TableSchema};
use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;
use serde::{Deserialize, Serialize};

use crate::admin_session::AdminSession;
use crate::output::print_notice;
use crate::table_snapshot::{SnapshotTable, close_snapshot, format_file_stem, open_snapshot};

const LINE_BITS: u32 = 44;

/// The index of a row's file above the line on which the row starts, so that rows sort in reading order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Location(pub u64);

impl Location {
    pub fn new(file_index: usize, line: u64) -> Self {
        Self((file_index as u64) << LINE_BITS | line)
    }

    pub fn get_file_index(self) -> usize {
        (self.0 >> LINE_BITS) as usize
    }

    fn get_line(self) -> u64 {
        self.0 % (1 << LINE_BITS)
    }
}

pub struct InputFile {
    pub path: PathBuf,
    pub format: Format,
    pub schema: TableSchema,
    pub has_stored_rows: bool,
    /// The table's highest serial key when the import began.
    pub initial_serial: i64,
}

impl InputFile {
    /// Returns whether stored rows or `publish` may make one of its rows invalid.
    pub fn needs_node_check(&self) -> bool {
        self.has_stored_rows || self.schema.is_tracked()
    }
}

pub struct Inputs {
    /// In reading order: a table follows those that it refers to, unless they refer to each other.
    pub files: Vec<InputFile>,
    pub replace: bool,
}

impl Inputs {
    /// `sources` is one directory, or pairs of a table's name and a file.
    pub async fn resolve(
        session: &mut AdminSession,
        sources: &[PathBuf],
        format: Option<Format>,
        replace: bool,
    ) -> anyhow::Result<Self> {
        let (pairs, remainder) = sources.as_chunks::<2>();
        ensure!(
            remainder.is_empty() || (pairs.is_empty() && remainder[0].is_dir()),
            "expected pairs of TABLE and FILE, or one directory"
        );
        let names = pairs.iter().map(|[table, _]| table.to_string_lossy().into_owned()).collect();
        let snapshot = open_snapshot(session, names, false).await?;
        close_snapshot(session, snapshot.id).await;
        let paths = match remainder {
            [directory] => list_directory(directory, &snapshot.tables, format)
                .with_context(|| format!("nothing was imported from {}", directory.display()))?,
            _ => pairs.iter().map(|[_, path]| path.clone()).zip(&snapshot.tables).collect(),
        };
        let create_file = |(path, table): (PathBuf, &SnapshotTable)| {
            let format = format.map_or_else(|| Format::from_extension(&path), Ok)?;
            anyhow::Ok(InputFile {
                path,
                format,
                schema: table.schema.clone(),
                has_stored_rows: table.row_count > 0,
                initial_serial: table.highest_serial,
            })
        };
        let files: Vec<_> = paths.into_iter().map(create_file).collect::<Result<_, _>>()?;
        Ok(Self { files: sort_by_references(files), replace })
    }

    /// Returns whether a stored row may supply the required fields that a row of the file lacks.
    pub fn allows_partial_rows(&self, file_index: usize) -> bool {
        self.replace && self.files[file_index].has_stored_rows
    }

    pub fn get_schema(&self, location: Location) -> &TableSchema {
        &self.files[location.get_file_index()].schema
    }

    pub fn find_table(&self, table: TableId) -> Option<&TableSchema> {
        self.files.iter().map(|file| &file.schema).find(|schema| schema.id == table)
    }

    pub fn has_table(&self, table: TableId) -> bool {
        self.find_table(table).is_some()
    }

    /// Names the file only if there are several.
    pub fn describe_location(&self, location: Location) -> String {
        format!("line {}{}", location.get_line(), self.describe_file(location))
    }

    /// Names the lines from `first` to `last`, which are in one file.
    pub fn describe_range(&self, first: Location, last: Location) -> String {
        format!("lines {} to {}{}", first.get_line(), last.get_line(), self.describe_file(last))
    }

    fn describe_file(&self, location: Location) -> String {
        match self.files.len() {
            1 => String::new(),
            _ => format!(" of {}", self.files[location.get_file_index()].path.display()),
        }
    }
}

/// Pairs each file of `directory` with the table that it is named after. With `format`, any extension counts.
fn list_directory<'a>(
    directory: &Path,
    tables: &'a [SnapshotTable],
    format: Option<Format>,
) -> anyhow::Result<Vec<(PathBuf, &'a SnapshotTable)>> {
    let mut paths: Vec<_> =
        directory.read_dir()?.map(|entry| Ok(entry?.path())).collect::<anyhow::Result<_>>()?;
    paths.sort_unstable();
    let mut files = Vec::new();
    for path in paths {
        let stem = path.file_stem().unwrap_or_default().to_string_lossy();
        if stem.starts_with('.')
            || path.is_dir()
            || (format.is_none() && Format::from_extension(&path).is_err())
        {
            print_notice(format_args!(
                "skipping {}, which is not a .csv, .tsv or .jsonl file",
                path.display()
            ));
            continue;
        }
        let table = tables.iter().find(|table| format_file_stem(&table.schema.name) == stem);
        let table = table.with_context(|| {
            format!("the application has no table named {stem:?}, for {}", path.display())
        })?;
        files.push((path, table));
    }
    ensure!(
        !files.is_empty(),
        "the directory has no .csv, .tsv or .jsonl file; pass --format for other extensions"
    );
    Ok(files)
}

/// The files of one table keep their order.
fn sort_by_references(mut files: Vec<InputFile>) -> Vec<InputFile> {
    let find_node = |files: &[InputFile], table| files.iter().position(|file| file.schema.id == table);
    let references = files.iter().flat_map(|file| &file.schema.references);
    let edges = references
        .filter_map(|reference| find_node(&files, reference.table).zip(find_node(&files, reference.target)));
    let mut nodes = kosaraju_scc(&DiGraph::<(), (), usize>::from_edges(edges)).concat();
    nodes.retain(|node| find_node(&files, files[node.index()].schema.id) == Some(node.index()));
    let tables: Vec<TableId> = nodes.iter().map(|node| files[node.index()].schema.id).collect();
    files.sort_by_key(|file| tables.iter().position(|table| *table == file.schema.id));
    files
}
