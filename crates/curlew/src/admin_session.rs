//! The requests of a backup, restore, export or import, which must all reach one node.

use std::sync::Arc;
use std::time::Duration;

use curlew_client::{HttpClient, HttpError};
use curlew_gateway::token::read_unix_time_ms;
use curlew_protocol::admin::AdminRequest;
use curlew_protocol::link::NodeStatus;
use curlew_types::{Epoch, SystemCode};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;

use crate::connection::Connection;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// Clones share their connections.
#[derive(Clone)]
pub struct AdminSession {
    pub connection: Arc<Connection>,
    client: HttpClient,
    started_at_ms: u64,
}

impl AdminSession {
    /// Creates a session that tries each endpoint until it is pinned.
    pub fn new(connection: Connection) -> anyhow::Result<Self> {
        let client = connection.create_http_client()?;
        Ok(Self { client, connection: Arc::new(connection), started_at_ms: read_unix_time_ms() })
    }

    /// Makes the next request start at endpoint `index`.
    pub fn select_endpoint(&self, index: usize) {
        self.client.select_endpoint(index);
    }

    /// Returns the endpoint at which the next request starts.
    pub fn get_endpoint_index(&self) -> usize {
        self.client.get_endpoint_index()
    }

    /// Returns the first endpoint after `index` to say that it serves `epoch`. Lost members serve another.
    pub async fn find_other_endpoint(&self, index: usize, epoch: Epoch) -> Option<usize> {
        let endpoint_count = self.connection.endpoints.urls().len();
        let mut requests = FuturesUnordered::from_iter((1..endpoint_count).map(async |offset| {
            // Repeated calls then visit every endpoint, and not only the two fastest.
            tokio::time::sleep(PROBE_INTERVAL * (offset as u32 - 1)).await;
            let other_index = (index + offset) % endpoint_count;
            let status = self.get_endpoint_status(other_index).await.ok()?;
            (status.ready && status.epoch == epoch).then_some(other_index)
        }));
        loop {
            if let Some(other_index) = requests.next().await? {
                return Some(other_index);
            }
        }
    }

    /// Returns a session that starts at the current endpoint, and then moves independently of this one.
    pub fn create_independent(&self) -> Self {
        Self { client: self.client.create_independent(), ..self.clone() }
    }

    /// Sends all further requests to the endpoint that answered last, or else to the first.
    pub fn pin_endpoint(&mut self) {
        self.client = self.client.pin_endpoint();
    }

    /// Returns a session with only the endpoint `index`, whose requests fail after `timeout`.
    pub fn create_probe(&self, index: usize, timeout: Duration) -> Self {
        let client = self.client.pin_endpoint().with_timeout(timeout);
        client.select_endpoint(index);
        Self { client, ..self.clone() }
    }

    /// Returns the status of the endpoint `index`, in one attempt.
    pub async fn get_endpoint_status(&self, index: usize) -> Result<NodeStatus, HttpError> {
        let token = self.connection.create_session_token(self.started_at_ms);
        self.client.with_token(token.as_deref())?.get_endpoint_status(index).await
    }

    /// Sends `request`. A session may outlast a minted token, so each request has a new one.
    /// It runs in its own task, so it completes while the caller is blocked on a pipe or a file.
    pub async fn send<T: DeserializeOwned + Send + 'static>(
        &self,
        request: AdminRequest,
    ) -> Result<T, HttpError> {
        match self.send_with_token(request.clone()).await {
            Err(HttpError::Refused(error))
                if error.system_code() == Some(SystemCode::InvalidToken) && self.connection.has_secret() =>
            {
                self.connection.reload_secret();
                self.send_with_token(request).await
            }
            result => result,
        }
    }

    async fn send_with_token<T: DeserializeOwned + Send + 'static>(
        &self,
        request: AdminRequest,
    ) -> Result<T, HttpError> {
        let token = self.connection.create_session_token(self.started_at_ms);
        let client = self.client.with_token(token.as_deref())?;
        // Dropping the set cancels the request.
        let mut tasks = JoinSet::from_iter([async move { client.send_admin(&request).await }]);
        match tasks.join_next().await.expect("the set has one task") {
            Ok(result) => result,
            // The runtime is shutting down, and cancels the caller next.
            Err(error) if error.is_cancelled() => std::future::pending().await,
            Err(error) => std::panic::resume_unwind(error.into_panic()),
        }
    }
}
