//! Runs the core's writes on another thread, so that a slow disk delays no event or query.

use std::io;
use std::task::{Context, Poll};

use curlew_client::Driver;
use futures_util::FutureExt;
use tokio::task::JoinHandle;

use crate::NativeNotification;
use crate::store::FileStore;

struct Write {
    task: JoinHandle<(FileStore, io::Result<()>)>,
    request_ids: Vec<u64>,
}

/// The store is in `store` or in `write`.
pub(crate) struct Saver {
    store: Option<FileStore>,
    write: Option<Write>,
    /// The requests that wait for the next write.
    request_ids: Vec<u64>,
    last_request_id: u64,
    /// Why the last write failed, if it did.
    last_error: Option<String>,
}

impl Saver {
    pub(crate) fn new(store: FileStore) -> Self {
        Self {
            store: Some(store),
            write: None,
            request_ids: Vec::new(),
            last_request_id: 0,
            last_error: None,
        }
    }

    pub(crate) fn request_save(&mut self) -> u64 {
        self.last_request_id += 1;
        self.request_ids.push(self.last_request_id);
        self.last_request_id
    }

    pub(crate) fn is_writing(&self) -> bool {
        self.write.is_some()
    }

    /// Ends or starts a write. Returns whether it did, and so must be polled again.
    pub(crate) fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        driver: &mut Driver,
        output: &mut Vec<NativeNotification>,
    ) -> bool {
        if let Some(write) = &mut self.write {
            let Poll::Ready(joined) = write.task.poll_unpin(context) else { return false };
            let (store, result) = joined.expect("a write does not panic");
            let (request_ids, now) = (std::mem::take(&mut write.request_ids), driver.now());
            driver.core_mut().finish_save(now, result.is_ok());
            (self.store, self.write) = (Some(store), None);
            let error = result.err().map(|error| error.to_string());
            if std::mem::replace(&mut self.last_error, error.clone()) != error {
                output.push(NativeNotification::StoreStatus { error });
            }
            self.answer_requests(request_ids, output);
            return true;
        }
        let is_deferred = driver.core_mut().has_deferred_mutations();
        let request_ids = if is_deferred { Vec::new() } else { std::mem::take(&mut self.request_ids) };
        let Some(changes) = driver.core_mut().start_save() else {
            // Everything is saved, unless the last write failed and its backoff runs.
            self.answer_requests(request_ids, output);
            return false;
        };
        let mut store = self.store.take().expect("no write has the store");
        let task = tokio::task::spawn_blocking(move || {
            let result = store.write_changes(changes);
            (store, result)
        });
        self.write = Some(Write { task, request_ids });
        true
    }

    fn answer_requests(&self, ids: Vec<u64>, output: &mut Vec<NativeNotification>) {
        output.extend(
            ids.into_iter().map(|id| NativeNotification::SaveEnded { id, error: self.last_error.clone() }),
        );
    }
}
