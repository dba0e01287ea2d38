//! The file in which a data directory remembers the secret and the addresses with which it last served.
//!
//! Member names do not tell two clusters apart. An operator changes the secret or the addresses, but rarely both in one
//! restart, so a directory that has neither in common with its node's settings may be another cluster's.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use curlew_storage::NODE_FILE_PREFIX;
use curlew_types::ClusterSecret;
use serde::{Deserialize, Serialize};

use crate::dispatcher::Dispatcher;
use crate::spawn::spawn_thread;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Settings {
    addresses: BTreeSet<String>,
    /// The start of a key that is derived from each accepted secret for this purpose alone.
    secret_ids: BTreeSet<u64>,
}

pub(crate) struct SettingsFile {
    path: PathBuf,
    addresses: BTreeSet<String>,
    secret: ClusterSecret,
    stored: Option<Settings>,
}

impl SettingsFile {
    /// Reads the file in `directory`. A missing or damaged one binds the directory to no settings.
    pub fn open<'a>(
        directory: &Path,
        addresses: impl Iterator<Item = &'a String>,
        secret: ClusterSecret,
    ) -> Self {
        let path = directory.join(format!("{NODE_FILE_PREFIX}settings.json"));
        let stored = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        Self { path, addresses: addresses.cloned().collect(), secret, stored }
    }

    /// Returns whether the stored settings share neither a secret nor an address with the current ones.
    pub fn is_foreign(&self) -> bool {
        let current = self.build_settings();
        self.stored.as_ref().is_some_and(|stored| {
            stored.addresses.is_disjoint(&current.addresses)
                && stored.secret_ids.is_disjoint(&current.secret_ids)
        })
    }

    /// Keeps the file equal to the settings while the node serves. The secret can change at any time.
    pub fn watch_settings(mut self, dispatcher: Arc<Dispatcher>) {
        spawn_thread("settings-file", move || {
            let mut has_failed = false;
            loop {
                if dispatcher.receiver.get_serving_version(dispatcher.read_clocks().monotonic).is_some()
                    && let Err(error) = self.store_settings()
                    && !std::mem::replace(&mut has_failed, true)
                {
                    tracing::warn!(%error, file = %self.path.display(), "cannot store the settings; retrying");
                }
                std::thread::sleep(POLL_INTERVAL);
            }
        });
    }

    fn build_settings(&self) -> Settings {
        let keys = self.secret.derive_accepted_keys("data directory");
        let secret_ids = keys.iter().filter_map(|key| key.first_chunk().copied().map(u64::from_le_bytes));
        Settings { addresses: self.addresses.clone(), secret_ids: secret_ids.collect() }
    }

    /// Writes in place, which a full disk allows too. A torn file counts as none.
    fn store_settings(&mut self) -> io::Result<()> {
        let current = self.build_settings();
        if self.stored.as_ref() != Some(&current) {
            let bytes = serde_json::to_vec(&current)?;
            let mut file = File::options().create(true).write(true).truncate(false).open(&self.path)?;
            file.write_all(&bytes)?;
            file.set_len(bytes.len() as u64)?;
            file.sync_all()?;
            self.stored = Some(current);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_is_foreign_only_if_the_secret_and_every_address_differ() {
        let directory = tempfile::tempdir().unwrap();
        let [old, new] = [1, 2].map(|byte| ClusterSecret::generate([byte; 32]));
        let both =
            ClusterSecret::parse(&format!("{}\naccept {}", new.expose_text(), old.expose_text())).unwrap();
        let open_file = |addresses: [&str; 2], secret: &ClusterSecret| {
            SettingsFile::open(directory.path(), addresses.map(String::from).iter(), secret.clone())
        };
        let (first, moved) = (["a:1", "b:1"], ["c:1", "d:1"]);
        let mut file = open_file(first, &old);
        assert!(!open_file(moved, &new).is_foreign());
        file.store_settings().unwrap();
        assert!(open_file(moved, &new).is_foreign());
        for (addresses, secret) in [(first, &new), (["c:1", "b:1"], &new), (moved, &old), (moved, &both)] {
            assert!(!open_file(addresses, secret).is_foreign(), "{addresses:?}");
        }

        // The running node reloads its secret.
        old.replace(&new);
        file.store_settings().unwrap();
        assert!(!open_file(moved, &new).is_foreign());
        fs::write(&file.path, "{").unwrap();
        assert!(!open_file(moved, &ClusterSecret::generate([3; 32])).is_foreign());
    }
}
