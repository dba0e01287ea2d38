//! A pipelined connection to Valkey, on which a mutation is answered only once a majority has synced it.

use std::net::SocketAddr;
use std::time::Duration;

use curlew_client::Reply;
use curlew_types::{CallError, Cursor, Epoch, Payload, Seq, SystemCode};
use redis::aio::MultiplexedConnection;
use redis::io::tcp::TcpSettings;
use redis::{AsyncConnectionConfig, IntoConnectionInfo, PushInfo, RedisResult, Value};
use tokio::sync::mpsc;

/// Valkey has one history, so its cursors all have this epoch.
pub const EPOCH: Epoch = Epoch(1);
/// As long as the call timeout of Curlew's client.
const BATCH_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_BATCH_SIZE: usize = 1_024;
/// The calls that may wait for one connection, as many as for one of Curlew's.
const MAX_QUEUED_COUNT: usize = 16_384;

/// A call of one of the functions in `functions.lua`.
pub struct Call {
    pub is_mutation: bool,
    pub name: &'static str,
    pub arguments: Payload,
    pub subject: String,
    pub handle_reply: Box<dyn FnOnce(Reply) + Send>,
}

pub type HandlePush = Box<dyn Fn(PushInfo) + Send + Sync>;

/// Connects without timeouts. With `handle_push`, the connection may both subscribe and make calls.
pub async fn open_connection(
    address: SocketAddr,
    handle_push: Option<HandlePush>,
) -> RedisResult<MultiplexedConnection> {
    let mut config = AsyncConnectionConfig::new().set_connection_timeout(None).set_response_timeout(None);
    if let Some(handle_push) = handle_push {
        config = config.set_push_sender(move |push| {
            handle_push(push);
            Ok::<(), ()>(())
        });
    }
    let info = format!("redis://{address}/?protocol=resp3").into_connection_info()?;
    let client = redis::Client::open(info.set_tcp_settings(TcpSettings::default().set_nodelay(true)))?;
    client.get_multiplexed_async_connection_with_config(&config).await
}

/// A handle of a connection's task. Its calls run in order.
#[derive(Clone)]
pub struct Connection(mpsc::Sender<Call>);

impl Connection {
    /// Connects in the background to the server at `index` of `addresses`.
    pub fn open(addresses: &[SocketAddr], index: usize) -> Self {
        let (sender, calls) = mpsc::channel(MAX_QUEUED_COUNT);
        tokio::spawn(send_batches(addresses[index], addresses.len() / 2, calls));
        Self(sender)
    }

    pub fn submit_call(&self, call: Call) {
        if let Err(error) = self.0.try_send(call) {
            let refusal = CallError::system(SystemCode::Overloaded, error.to_string());
            (error.into_inner().handle_reply)(refusal.into());
        }
    }
}

/// Sends all waiting calls at once, followed by one `WAITAOF` for `replica_count` replicas. The server runs
/// nothing more of a connection while it waits, so sending the next batch earlier would gain nothing.
async fn send_batches(address: SocketAddr, replica_count: usize, mut calls: mpsc::Receiver<Call>) {
    let mut connection = open_connection(address, None).await;
    let mut batch = Vec::new();
    while calls.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
        let mut pipeline = redis::Pipeline::with_capacity(batch.len() + 1);
        for call in &batch {
            pipeline.cmd(if call.is_mutation { "FCALL" } else { "FCALL_RO" });
            pipeline.arg(call.name).arg(0).arg(&call.arguments.0[..]).arg(&call.subject);
        }
        if batch.iter().any(|call| call.is_mutation) {
            pipeline.cmd("WAITAOF").arg(1).arg(replica_count).arg(0).ignore();
        }
        let values: Result<Vec<Value>, CallError> = match &mut connection {
            Ok(open) => match tokio::time::timeout(BATCH_TIMEOUT, pipeline.query_async(open)).await {
                Ok(values) => values.map_err(|error| build_error(&error)),
                Err(elapsed) => {
                    connection = open_connection(address, None).await;
                    Err(CallError::system(SystemCode::OutcomeUnknown, elapsed.to_string()))
                }
            },
            Err(error) => Err(build_error(error)),
        };
        match values {
            Ok(values) => {
                batch.drain(..).zip(values).for_each(|(call, value)| (call.handle_reply)(decode_reply(value)))
            }
            Err(error) => batch.drain(..).for_each(|call| (call.handle_reply)(error.clone().into())),
        }
    }
}

/// Returns an error that the checker reports, because nothing in the workload explains it.
pub fn build_error(cause: &impl std::fmt::Display) -> CallError {
    CallError::app("valkey_error", cause.to_string(), None)
}

fn decode_reply(value: Value) -> Reply {
    match redis::from_redis_value::<(u64, String, Vec<u8>)>(value) {
        Ok((seq, code, bytes)) => Reply {
            result: if code.is_empty() {
                Ok(Payload(bytes.into()))
            } else {
                Err(CallError::app(code, "", None))
            },
            cursor: Some(Cursor::end_of(EPOCH, Seq(seq))),
        },
        Err(error) => build_error(&error).into(),
    }
}
