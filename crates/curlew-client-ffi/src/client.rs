//! The object that a host language holds: a core with its sockets and its store.

use std::future::{pending, poll_fn};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use curlew_client::{Driver, Endpoints, TokenSource};
use curlew_client_core::{ClientCore, CoreConfig, Notification, RequestOptions};
use curlew_protocol::frame::JoinQuery;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use rustls::RootCertStore;
use tokio::runtime::Runtime;

use crate::notification::append_notification;
use crate::saver::Saver;
use crate::store::FileStore;
use crate::{NativeError, NativeNotification, Value};

/// Bounds the time for which requests wait for the client's lock.
const MAX_BATCH_LENGTH: usize = 256;

/// The settings of a [`NativeClient`]. `docs/guide/clients.md` describes those that all clients have.
#[derive(uniffi::Record)]
#[allow(missing_docs, reason = "the other fields are those of `CoreConfig`")]
pub struct NativeOptions {
    pub urls: Vec<String>,
    #[uniffi(default = None)]
    pub token: Option<String>,
    /// Whether tokens come from answers to `TokenNeeded`, and not from `token`.
    #[uniffi(default = false)]
    pub has_token_provider: bool,
    #[uniffi(default = None)]
    pub subject: Option<String>,
    /// Where mutations are saved before their first send.
    #[uniffi(default = None)]
    pub store_directory: Option<String>,
    /// Whether a saved mutation's outcome stays in the store until `acknowledge_outcome`.
    #[uniffi(default = false)]
    pub saves_outcomes: bool,
    /// The DER certificates that TLS trusts. The default is those in the system's files, which phones lack.
    #[uniffi(default = None)]
    pub trusted_certificates: Option<Vec<Vec<u8>>>,
    #[uniffi(default = None)]
    pub heartbeat_ms: Option<u64>,
    #[uniffi(default = true)]
    pub retries_overloaded: bool,
    #[uniffi(default = 16384)]
    pub max_pending_requests: u32,
    #[uniffi(default = 67108864)]
    pub max_pending_bytes: u32,
}

/// What a call runs.
#[derive(Clone, Copy, PartialEq, uniffi::Enum)]
pub enum CallKind {
    /// A query.
    Query,
    /// A mutation.
    Mutation,
}

/// A mutation that an earlier client saved, and whose outcome this one reports.
#[derive(uniffi::Record)]
pub struct RestoredCall {
    /// The id of its `Returned` or `Failed`.
    pub id: u64,
    /// The procedure.
    pub name: String,
    /// Its arguments.
    pub args: Value,
}

struct State {
    driver: Driver,
    saver: Option<Saver>,
    restored_calls: Vec<RestoredCall>,
}

/// A connection to a cluster. It makes progress only while one thread calls `wait_for_notifications`. No other method
/// waits. A `timeout_ms` of 0 is infinite.
#[derive(uniffi::Object)]
pub struct NativeClient {
    state: Mutex<State>,
    waker: AtomicWaker,
    needs_token: Arc<AtomicBool>,
    /// It is `None` only in `drop`.
    runtime: Option<Runtime>,
}

#[uniffi::export]
impl NativeClient {
    /// Opens the store, if there is one, which blocks.
    #[uniffi::constructor]
    pub fn new(options: NativeOptions) -> Result<Self, NativeError> {
        let endpoints = match options.trusted_certificates {
            None => Endpoints::parse(&options.urls),
            Some(certificates) => {
                let mut roots = RootCertStore::empty();
                roots.add_parsable_certificates(certificates.into_iter().map(Into::into));
                Endpoints::parse_with_roots(&options.urls, roots)
            }
        };
        let endpoints =
            endpoints.map_err(|error| NativeError::InvalidOption { reason: error.to_string() })?;
        let needs_token = Arc::new(AtomicBool::new(false));
        let token_source = if options.has_token_provider {
            let needs_token = needs_token.clone();
            TokenSource::from_provider(move || {
                needs_token.store(true, Ordering::Relaxed);
                pending::<Result<String, String>>()
            })
        } else {
            options.token.map_or(TokenSource::Anonymous, TokenSource::Fixed)
        };
        let config = CoreConfig {
            subject: options.subject.map(Into::into),
            retries_overloaded: options.retries_overloaded,
            heartbeat_interval: options.heartbeat_ms.map(Duration::from_millis),
            max_pending_requests: options.max_pending_requests as usize,
            max_pending_bytes: options.max_pending_bytes as usize,
            saves_outcomes: options.saves_outcomes,
            ..CoreConfig::default()
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut driver = runtime.block_on(async { Driver::new(endpoints, token_source, config) });
        let store =
            options.store_directory.map(|directory| FileStore::open(Path::new(&directory))).transpose()?;
        let mut restored_calls = Vec::new();
        if let Some(state) = store.as_ref().map(FileStore::get_state) {
            let now = driver.now();
            driver.core_mut().restore_state(now, state.clone())?;
            let mutations =
                state.mutations.iter().map(|(&id, mutation)| (id, &mutation.name, &mutation.args));
            let outcomes = state.outcomes.iter().map(|(&id, outcome)| (id, &outcome.name, &outcome.args));
            restored_calls.extend(mutations.chain(outcomes).map(|(id, name, args)| RestoredCall {
                id,
                name: name.to_string(),
                args: Value::from_payload(args),
            }));
            restored_calls.sort_by_key(|call| call.id);
        }
        // They may be another user's. If they are not, their outcomes stay saved for the next client.
        if driver.core_mut().has_other_issuer() {
            restored_calls.clear();
        }
        let state = Mutex::new(State { driver, saver: store.map(Saver::new), restored_calls });
        Ok(Self { state, waker: AtomicWaker::new(), needs_token, runtime: Some(runtime) })
    }

    /// Returns the mutations that the store held, in order, at the first call. A token of another issuer gets none.
    pub fn take_restored_calls(&self) -> Vec<RestoredCall> {
        std::mem::take(&mut self.state.lock().restored_calls)
    }

    /// Queues a call, and returns the id of its `Returned` or `Failed`.
    pub fn submit_call(
        &self,
        kind: CallKind,
        name: String,
        args: Value,
        timeout_ms: u64,
        retry: bool,
    ) -> Result<u64, NativeError> {
        let submit = if kind == CallKind::Query {
            ClientCore::query_with_options
        } else {
            ClientCore::mutate_with_options
        };
        let args = args.to_payload();
        Ok(self.update_core(|core, now| {
            core.set_call_timeout(convert_timeout(timeout_ms));
            submit(core, now, name.into(), args, RequestOptions { retry })
        })?)
    }

    /// Reports that the application has read the outcome of call `id`.
    pub fn acknowledge_outcome(&self, id: u64) {
        self.update_core(|core, now| core.acknowledge_outcome(now, id));
    }

    /// Queues a join, and returns the id of its `Joined` or `Failed`, and of its items.
    pub fn submit_join(
        &self,
        rooms: Vec<String>,
        query_name: Option<String>,
        args: Value,
        timeout_ms: u64,
    ) -> Result<u64, NativeError> {
        let query = query_name.map(|name| JoinQuery { name: name.into(), args: args.to_payload() });
        Ok(self.update_core(|core, now| {
            core.set_call_timeout(convert_timeout(timeout_ms));
            core.join(now, rooms.into_iter().map(Into::into).collect(), query)
        })?)
    }

    /// Ends a subscription, or cancels its join.
    pub fn leave_rooms(&self, id: u64) {
        self.update_core(|core, _| core.leave(id));
    }

    /// Starts a live query, and returns the id of each `Snapshot`, and of its `Failed`.
    pub fn start_watch(&self, name: String, args: Value) -> Result<u64, NativeError> {
        let args = args.to_payload();
        Ok(self.update_core(|core, now| core.watch(now, name.into(), args))?)
    }

    /// Ends a live query.
    pub fn stop_watch(&self, id: u64) {
        self.update_core(|core, _| core.unwatch(id));
    }

    /// Returns the id of a `SaveEnded`, which follows once every mutation so far is on the disk.
    /// Returns nothing if the client has no store, or has released it.
    pub fn request_save(&self) -> Option<u64> {
        let mut state = self.state.lock();
        let failure_count = state.driver.core_mut().get_deferred_failure_count();
        let id = state.saver.as_mut().map(|saver| saver.request_save(failure_count));
        drop(state);
        self.waker.wake();
        id
    }

    /// Answers `TokenNeeded`.
    pub fn provide_token(&self, token: String) {
        self.update_core(|core, now| core.handle_token(now, Ok(token)));
    }

    /// Answers `TokenNeeded`, which is repeated after a backoff.
    pub fn report_token_failure(&self, reason: String) {
        self.update_core(|core, now| core.handle_token(now, Err(reason)));
    }

    /// Replaces the connection at once, because the application was suspended or the network changed.
    pub fn reconnect(&self, reason: String) {
        self.update_core(|core, now| core.reconnect(now, &reason));
    }

    /// Stops permanently. Saved mutations stay in the store.
    pub fn shut_down(&self) {
        self.update_core(|core, _| core.close());
    }

    /// Runs the connection until there are notifications. An empty list says that the client is closed, has ended its
    /// last write and has released its store.
    pub fn wait_for_notifications(&self) -> Vec<NativeNotification> {
        let runtime = self.runtime.as_ref().expect("the client is not being dropped");
        runtime.block_on(poll_fn(|context| self.poll_notifications(context)))
    }
}

impl NativeClient {
    fn update_core<T>(&self, update: impl FnOnce(&mut ClientCore, Duration) -> T) -> T {
        let mut state = self.state.lock();
        state.driver.check_for_suspension();
        let now = state.driver.now();
        let output = update(state.driver.core_mut(), now);
        drop(state);
        self.waker.wake();
        output
    }

    fn poll_notifications(&self, context: &mut Context<'_>) -> Poll<Vec<NativeNotification>> {
        self.waker.register(context.waker());
        let (mut notifications, mut output) = (Vec::new(), Vec::new());
        let has_ended = self.state.lock().poll_inputs(context, &mut notifications, &mut output);
        notifications.into_iter().for_each(|notification| append_notification(&mut output, notification));
        output.extend(
            self.needs_token.swap(false, Ordering::Relaxed).then_some(NativeNotification::TokenNeeded),
        );
        if output.is_empty() && !has_ended { Poll::Pending } else { Poll::Ready(output) }
    }
}

impl Drop for NativeClient {
    fn drop(&mut self) {
        // Dropping the runtime would wait for a DNS lookup that is in progress.
        self.runtime.take().expect("the client is dropped once").shutdown_background();
    }
}

impl State {
    /// Returns whether the client is closed and has released its store.
    fn poll_inputs(
        &mut self,
        context: &mut Context<'_>,
        notifications: &mut Vec<Notification>,
        output: &mut Vec<NativeNotification>,
    ) -> bool {
        self.driver.check_for_suspension();
        loop {
            while notifications.len() < MAX_BATCH_LENGTH
                && let Poll::Ready(notification) = self.driver.poll_notification(context)
            {
                notifications.push(notification);
            }
            if !self.saver.as_mut().is_some_and(|saver| saver.poll_write(context, &mut self.driver, output)) {
                break;
            }
        }
        if notifications.len() == MAX_BATCH_LENGTH {
            context.waker().wake_by_ref();
            return false;
        }
        let has_ended =
            self.driver.core_mut().is_closed() && !self.saver.as_ref().is_some_and(Saver::is_writing);
        self.saver.take_if(|_| has_ended);
        has_ended
    }
}

fn convert_timeout(timeout_ms: u64) -> Duration {
    if timeout_ms == 0 { Duration::MAX } else { Duration::from_millis(timeout_ms) }
}

#[cfg(test)]
mod tests {
    use curlew_client_core::{Identity, SavedMutation, StateChange};

    use super::*;

    /// Its claims are `{"iss":"new","sub":"ann"}`.
    const TOKEN: &str = "header.eyJpc3MiOiJuZXciLCJzdWIiOiJhbm4ifQ.signature";

    /// Returns a client on a store of the issuer `old`, and its silent node and its directory. Without `token`, it has
    /// a provider.
    fn open_unverified_client(token: Option<&str>, changes: Vec<StateChange>) -> (NativeClient, impl Sized) {
        let directory = tempfile::tempdir().unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let identity = Identity {
            subject: Some("ann".into()),
            epoch: Default::default(),
            issuer: Some("old".into()),
            cluster_subject: Some("ann".into()),
        };
        FileStore::open(directory.path())
            .unwrap()
            .write_changes(std::iter::once(StateChange::Identity(identity)).chain(changes).collect())
            .unwrap();
        let client = NativeClient::new(NativeOptions {
            urls: vec![format!("http://{}", listener.local_addr().unwrap())],
            token: token.map(Into::into),
            has_token_provider: token.is_none(),
            subject: token.is_none().then(|| "ann".into()),
            store_directory: Some(directory.path().to_str().unwrap().into()),
            saves_outcomes: false,
            trusted_certificates: None,
            heartbeat_ms: None,
            retries_overloaded: true,
            max_pending_requests: 16,
            max_pending_bytes: 1 << 20,
        })
        .unwrap();
        (client, (listener, directory))
    }

    fn list_saved_call() -> Vec<StateChange> {
        let mutation = SavedMutation {
            name: "add".into(),
            args: curlew_types::Payload::EMPTY_OBJECT,
            timeout: Duration::MAX,
            first_send: None,
            unproven_issuer: None,
        };
        vec![StateChange::Mutation(1, Some(mutation))]
    }

    #[test]
    fn an_unverified_client_lists_no_restored_call() {
        let (client, _resources) = open_unverified_client(Some(TOKEN), list_saved_call());
        assert!(client.take_restored_calls().is_empty());
    }

    #[test]
    #[should_panic(expected = "known issue: another service's user reads a saved call")]
    fn a_client_whose_provider_gives_another_issuer_lists_no_restored_call() {
        let (client, _resources) = open_unverified_client(None, list_saved_call());
        let calls = client.take_restored_calls();
        client.provide_token(TOKEN.into());
        assert!(calls.is_empty(), "known issue: another service's user reads a saved call");
    }

    #[test]
    fn a_save_fails_if_its_deferred_mutation_is_never_saved() {
        let (client, _resources) = open_unverified_client(Some(TOKEN), Vec::new());
        let args = Value::from_payload(&curlew_types::Payload::from_value(&0).unwrap());
        client.submit_call(CallKind::Mutation, "add".into(), args, 0, true).unwrap();
        let earlier_id = client.request_save().unwrap();
        client.shut_down();
        let later_id = client.request_save().unwrap();
        let batches = std::iter::repeat_with(|| client.wait_for_notifications());
        let notifications: Vec<_> = batches.take_while(|batch| !batch.is_empty()).flatten().collect();
        // It answers the saves that are requested after the store is released.
        let last_status =
            notifications.iter().rfind(|item| matches!(item, NativeNotification::StoreStatus { .. }));
        assert!(matches!(last_status, Some(NativeNotification::StoreStatus { error: Some(_) })));
        let saves: Vec<_> = notifications
            .into_iter()
            .filter_map(|notification| match notification {
                NativeNotification::SaveEnded { id, error } => Some((id, error.is_none())),
                _ => None,
            })
            .collect();
        assert_eq!(saves, [(earlier_id, false), (later_id, false)]);
    }
}
