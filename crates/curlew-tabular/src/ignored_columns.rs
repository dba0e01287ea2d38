//! Refuses an `--ignore-column` that one file needs, and that would also drop a field of another file's table.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::bail;
use curlew_types::TableSchema;

use crate::cell::quote_cell;
use crate::header::{Heading, find_columns, normalize_name};
use crate::{Observations, RowDecoder};

/// The columns that the files of one import have left out so far.
#[derive(Default)]
pub struct IgnoredColumns<'a> {
    /// A file with each normalized heading, by whether that heading is a field of the file's table.
    paths: BTreeMap<(String, bool), &'a Path>,
}

impl<'a> IgnoredColumns<'a> {
    /// Adds those of the file at `path`. Fails if one heading is a field in one file, and no field in another.
    pub fn add_file(
        &mut self,
        path: &'a Path,
        table: &TableSchema,
        decoder: &RowDecoder,
        observations: &Observations,
    ) -> anyhow::Result<()> {
        let mut added = Vec::new();
        // A file without rows loses no value, but needs the flag for its surplus columns.
        let surplus_headings =
            decoder.header.iter().flat_map(|header| &header.headings).filter_map(|heading| match heading {
                Heading::Ignored(text) if find_columns(table, text).is_empty() => Some(text),
                _ => None,
            });
        for heading in observations.ignored_headings.iter().chain(surplus_headings) {
            let (name, is_field) = (normalize_name(heading), !find_columns(table, heading).is_empty());
            if let Some(&other_path) = self.paths.get(&(name.clone(), !is_field)) {
                let (field_path, surplus_path) =
                    if is_field { (path, other_path) } else { (other_path, path) };
                bail!(
                    "--ignore-column applies to every file, and {} is a field of the table of {}, but not of that of {}; \
                     give that column another name in the second file and ignore that name, or import the files separately",
                    quote_cell(heading),
                    field_path.display(),
                    surplus_path.display()
                );
            }
            added.push(((name, is_field), path));
        }
        self.paths.extend(added);
        Ok(())
    }
}
