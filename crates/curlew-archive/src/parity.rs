//! Rebuilds one unusable log file from the other files of its group, and the exclusive or of them all.

use bytes::Bytes;
use curlew_types::Seq;
use serde::{Deserialize, Serialize};

use crate::error::{ArchiveError, Result};
use crate::files::{LogFile, decode_file, encode_file};
use crate::names::{LogName, TimelineName};
use crate::store::Store;

/// The parity of a group of consecutive log files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ParityFile {
    /// Each file's name and size.
    members: Vec<(String, u64)>,
    /// The exclusive or of their contents, as long as the longest.
    parity: Bytes,
}

fn combine_bytes(parity: &mut Vec<u8>, contents: &[u8]) {
    parity.resize(parity.len().max(contents.len()), 0);
    parity.iter_mut().zip(contents).for_each(|(byte, other)| *byte ^= other);
}

/// The log files that have been written since the last [`ParityFile`].
#[derive(Default)]
pub struct ParityGroup {
    members: Vec<(LogName, u64)>,
    parity: Vec<u8>,
}

impl ParityGroup {
    /// Adds the next log file of `timeline`.
    pub fn add_file(&mut self, timeline: TimelineName, name: LogName, file: &LogFile) {
        let contents = encode_file(&timeline.format_log_path(&name), file);
        combine_bytes(&mut self.parity, &contents);
        self.members.push((name, contents.len() as u64));
    }

    /// Returns how many files it has.
    pub fn count_files(&self) -> usize {
        self.members.len()
    }

    /// Empties the group. Unless it was empty, returns the path and the contents of its file.
    pub fn take_file(&mut self, timeline: TimelineName) -> Option<(String, ParityFile)> {
        let Self { members, parity } = std::mem::take(self);
        let name = LogName { first_seq: members.first()?.0.first_seq, ..members.last()?.0 };
        let members = members.iter().map(|(name, size_bytes)| (name.to_string(), *size_bytes)).collect();
        Some((timeline.format_parity_path(&name), ParityFile { members, parity: parity.into() }))
    }
}

impl TimelineName {
    /// Returns its parity files that reach record `seq`. Each is named like a log file with the records of its group.
    pub(crate) async fn list_parity_files(&self, store: &Store, seq: Seq) -> Result<Vec<LogName>> {
        let files =
            store.list_files_after(&self.format_parity_directory(), &LogName::format_offset(seq)).await?;
        Ok(files.iter().filter_map(|file| LogName::parse(&file.name)).collect())
    }

    /// Returns the log file with record `seq`, if the rest of its group is intact.
    pub async fn rebuild_log_file(&self, store: &Store, seq: Seq) -> Option<(LogName, LogFile)> {
        let groups = self.list_parity_files(store, seq).await.ok()?;
        let group = groups.iter().find(|group| group.first_seq <= seq)?;
        let file: ParityFile = store.read_file(&self.format_parity_path(group)).await.ok()?;
        let (mut contents, mut rebuilt) = (file.parity.to_vec(), None);
        for (name, size_bytes) in &file.members {
            let name = LogName::parse(name)?;
            if (name.first_seq..=name.last_seq).contains(&seq) {
                rebuilt = Some((name, usize::try_from(*size_bytes).ok()?));
            } else {
                combine_bytes(
                    &mut contents,
                    &store.read_optional_bytes(&self.format_log_path(&name)).await.ok()??,
                );
            }
        }
        // The checksum fails if another file of the group is damaged too.
        let (name, size_bytes) = rebuilt?;
        Some((name, decode_file(&self.format_log_path(&name), contents.get(..size_bytes)?).ok()?))
    }

    /// Reads the log file `name`. If it had to be rebuilt, it also returns why.
    pub async fn read_log_file(
        &self,
        store: &Store,
        name: LogName,
    ) -> Result<(LogFile, Option<ArchiveError>)> {
        match store.read_file(&self.format_log_path(&name)).await {
            Err(error) if error.is_file_failure() => match self.rebuild_log_file(store, name.first_seq).await
            {
                Some((rebuilt_name, file)) if rebuilt_name == name => Ok((file, Some(error))),
                _ => Err(error),
            },
            file => Ok((file?, None)),
        }
    }
}
