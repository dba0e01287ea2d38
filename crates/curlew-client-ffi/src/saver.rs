//! Runs the core's writes on another thread, so that a slow disk delays no event or query.

use std::io;
use std::task::{Context, Poll};

use curlew_client::Driver;
use futures_util::FutureExt;
use tokio::task::JoinHandle;

use crate::NativeNotification;
use crate::store::FileStore;

const UNSAVED_ERROR: &str = "a mutation failed unsaved, before the client had proved to be the store's owner";

struct SaveRequest {
    id: u64,
    /// The core's count at the time of the request.
    deferred_failure_count: u64,
}

struct Write {
    task: JoinHandle<(FileStore, io::Result<()>)>,
    requests: Vec<SaveRequest>,
}

/// The store is in `store` or in `write`.
pub(crate) struct Saver {
    store: Option<FileStore>,
    write: Option<Write>,
    /// The requests that wait for the next write.
    requests: Vec<SaveRequest>,
    last_request_id: u64,
    /// Why the last write failed, if it did, or `UNSAVED_ERROR` once the client has closed with an unsaved mutation.
    last_error: Option<String>,
}

impl Saver {
    pub(crate) fn new(store: FileStore) -> Self {
        Self { store: Some(store), write: None, requests: Vec::new(), last_request_id: 0, last_error: None }
    }

    pub(crate) fn request_save(&mut self, deferred_failure_count: u64) -> u64 {
        self.last_request_id += 1;
        self.requests.push(SaveRequest { id: self.last_request_id, deferred_failure_count });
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
        let close_error = driver.core_mut().has_closed_with_unsaved_mutations().then_some(UNSAVED_ERROR);
        if close_error.is_some() && self.last_error.is_none() {
            self.set_error(close_error.map(Into::into), output);
        }
        if let Some(write) = &mut self.write {
            let Poll::Ready(joined) = write.task.poll_unpin(context) else { return false };
            let (store, result) = joined.expect("a write does not panic");
            let (requests, now) = (std::mem::take(&mut write.requests), driver.now());
            driver.core_mut().finish_save(now, result.is_ok());
            (self.store, self.write) = (Some(store), None);
            self.set_error(
                result.err().map(|error| error.to_string()).or(close_error.map(Into::into)),
                output,
            );
            self.answer_requests(requests, driver, output);
            return true;
        }
        let is_deferred = driver.core_mut().has_deferred_mutations();
        let requests = if is_deferred { Vec::new() } else { std::mem::take(&mut self.requests) };
        let Some(changes) = driver.core_mut().start_save() else {
            // Everything is saved, unless the last write failed and its backoff runs.
            self.answer_requests(requests, driver, output);
            return false;
        };
        let mut store = self.store.take().expect("no write has the store");
        let task = tokio::task::spawn_blocking(move || {
            let result = store.write_changes(changes);
            (store, result)
        });
        self.write = Some(Write { task, requests });
        true
    }

    fn set_error(&mut self, error: Option<String>, output: &mut Vec<NativeNotification>) {
        if std::mem::replace(&mut self.last_error, error.clone()) != error {
            output.push(NativeNotification::StoreStatus { error });
        }
    }

    fn answer_requests(
        &self,
        requests: Vec<SaveRequest>,
        driver: &mut Driver,
        output: &mut Vec<NativeNotification>,
    ) {
        let failure_count = driver.core_mut().get_deferred_failure_count();
        output.extend(requests.into_iter().map(|SaveRequest { id, deferred_failure_count }| {
            let error = (deferred_failure_count != failure_count).then(|| UNSAVED_ERROR.into());
            NativeNotification::SaveEnded { id, error: error.or_else(|| self.last_error.clone()) }
        }));
    }
}
