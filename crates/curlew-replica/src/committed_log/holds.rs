//! The archives' holds on the log. Each is also an empty file, `node-hold-ID-INDEX`, so that it survives a restart.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use curlew_storage::{Disk, NODE_FILE_PREFIX};
use curlew_types::LogIndex;

/// How long a hold lasts after it was last set, or after the node's start.
const HOLD_TIMEOUT: Duration = Duration::from_secs(3600);
/// A further hold replaces the one that would expire first.
const MAX_HOLD_COUNT: usize = 16;
/// A file follows its advancing hold this often. One that is behind only keeps more log after a restart.
const STORE_INTERVAL: Duration = Duration::from_secs(60);

struct Hold {
    first_index: LogIndex,
    expires_at: Duration,
    /// The index in its file's name, and when that was written.
    stored: Option<(LogIndex, Duration)>,
}

#[derive(Default)]
pub(super) struct Holds {
    holds: BTreeMap<u32, Hold>,
    disk: Option<Arc<dyn Disk>>,
    is_loaded: bool,
}

fn format_file_name(id: u32, index: LogIndex) -> String {
    format!("{NODE_FILE_PREFIX}hold-{id:08x}-{:016x}", index.0)
}

fn parse_file_name(name: &str) -> Option<(u32, LogIndex)> {
    let (id, index) = name.strip_prefix(NODE_FILE_PREFIX)?.strip_prefix("hold-")?.split_once('-')?;
    Some((u32::from_str_radix(id, 16).ok()?, LogIndex(u64::from_str_radix(index, 16).ok()?)))
}

impl Holds {
    pub fn set_disk(&mut self, disk: Arc<dyn Disk>) {
        self.disk = Some(disk);
    }

    /// Returns the disk once its holds are loaded.
    fn load_files(&mut self, now: Duration) -> Option<Arc<dyn Disk>> {
        let disk = self.disk.clone()?;
        if !self.is_loaded {
            let mut names = disk
                .list_files()
                .inspect_err(|error| tracing::warn!(%error, "cannot list the log's holds"))
                .ok()?;
            // Of two files with one id, the lower index stays.
            names.sort_unstable();
            for (id, first_index) in names.iter().filter_map(|name| parse_file_name(name)) {
                let hold = self.holds.entry(id).or_insert(Hold {
                    first_index,
                    expires_at: now + HOLD_TIMEOUT,
                    stored: None,
                });
                if hold.stored.is_some() {
                    _ = disk.remove_file(&format_file_name(id, first_index));
                }
                hold.stored.get_or_insert((first_index, now));
            }
            self.is_loaded = true;
        }
        Some(disk)
    }

    /// Returns the first entry that a hold keeps. While the stored holds are unknown, that is every entry.
    pub fn find_first_held_index(&mut self, now: Duration) -> Option<LogIndex> {
        if self.load_files(now).is_none() {
            return Some(LogIndex(0));
        }
        self.holds.values().map(|hold| hold.first_index).min()
    }

    /// Sets the hold `id`. It fails only for a sync of the directory, after which the node must stop.
    pub fn set_hold(&mut self, now: Duration, id: u32, first_index: LogIndex) -> io::Result<()> {
        let disk = self.load_files(now);
        let stored = self.holds.get(&id).and_then(|hold| hold.stored);
        self.holds.insert(id, Hold { first_index, expires_at: now + HOLD_TIMEOUT, stored });
        if self.holds.len() > MAX_HOLD_COUNT
            && let Some((&oldest_id, _)) = self.holds.iter().min_by_key(|(_, hold)| hold.expires_at)
        {
            self.remove_hold(oldest_id);
        }
        let is_current = |(index, stored_at)| {
            index == first_index || (index < first_index && now < stored_at + STORE_INTERVAL)
        };
        let (Some(disk), Some(hold)) =
            (disk.filter(|_| !stored.is_some_and(is_current)), self.holds.get_mut(&id))
        else {
            return Ok(());
        };
        let name = format_file_name(id, first_index);
        let result = match stored {
            Some((index, _)) => disk.rename_file(&format_file_name(id, index), &name),
            None => disk.create_file(&name).map(drop),
        };
        if let Err(error) = result {
            tracing::warn!(%error, "cannot store a hold on the log, and will try again at its renewal");
            hold.stored.take_if(|_| error.kind() == io::ErrorKind::NotFound);
            return Ok(());
        }
        hold.stored = Some((first_index, now));
        match disk.sync_directory() {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            result => result,
        }
    }

    pub fn remove_expired(&mut self, now: Duration) {
        let expired = self.holds.iter().filter(|(_, hold)| hold.expires_at <= now);
        Vec::from_iter(expired.map(|(id, _)| *id)).into_iter().for_each(|id| self.remove_hold(id));
    }

    fn remove_hold(&mut self, id: u32) {
        if let Some(((index, _), disk)) =
            self.holds.remove(&id).and_then(|hold| hold.stored).zip(self.disk.as_ref())
        {
            // A file that stays holds the log for an hour after the next start.
            _ = disk.remove_file(&format_file_name(id, index));
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_storage::MemoryDisk;

    use super::*;

    fn start_holds(disk: &Arc<dyn Disk>) -> Holds {
        let mut holds = Holds::default();
        holds.set_disk(Arc::clone(disk));
        holds
    }

    #[test]
    fn a_restart_finds_a_hold_at_or_before_its_last_index() {
        let disk = MemoryDisk::new(0).to_shared();
        let mut holds = start_holds(&disk);
        for (time_s, index, expected_index) in [(0, 10, 10), (2, 20, 10), (4, 5, 5), (64, 30, 30)] {
            holds.set_hold(Duration::from_secs(time_s), 7, LogIndex(index)).unwrap();
            assert_eq!(holds.find_first_held_index(Duration::from_secs(time_s)), Some(LogIndex(index)));
            assert_eq!(
                start_holds(&disk).find_first_held_index(Duration::ZERO),
                Some(LogIndex(expected_index))
            );
            assert_eq!(disk.list_files().unwrap().len(), 1);
        }
    }

    #[test]
    fn an_expired_or_replaced_hold_leaves_no_file() {
        let disk = MemoryDisk::new(0).to_shared();
        let mut holds = start_holds(&disk);
        for id in 0..=MAX_HOLD_COUNT as u32 {
            holds.set_hold(Duration::from_secs(id.into()), id, LogIndex(id.into())).unwrap();
        }
        let mut holds = start_holds(&disk);
        assert_eq!(holds.find_first_held_index(Duration::ZERO), Some(LogIndex(1)));
        holds.remove_expired(HOLD_TIMEOUT);
        assert_eq!(holds.find_first_held_index(HOLD_TIMEOUT), None);
        assert!(disk.list_files().unwrap().is_empty());
    }

    #[test]
    fn everything_is_held_until_the_stored_holds_are_known() {
        assert_eq!(Holds::default().find_first_held_index(Duration::ZERO), Some(LogIndex(0)));
    }
}
