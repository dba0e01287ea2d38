//! The Rust client's driver for the conformance suite. `sdk/typescript/test/conformance/driver.ts`
//! specifies its input and output.

mod tagged_value;

use std::collections::HashMap;
use std::error::Error;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use curlew_client::{
    Client, ClientOptions, ConnectionState, CoreConfig, Endpoints, Reply, RequestOptions, Subscription,
    SubscriptionItem, TokenSource, Watch, WatchItem,
};
use curlew_protocol::frame::JoinQuery;
use curlew_types::{CallError, Payload, ValueError};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::{mpsc, oneshot};

use crate::tagged_value::{TaggedInput, TaggedOutput};

static CONFIG: LazyLock<Config> = LazyLock::new(|| {
    serde_json::from_str(&std::env::args().nth(1).expect("CONFIG is given")).expect("CONFIG is valid")
});

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Config {
    urls: Vec<String>,
    timeout_ms: u64,
    token: Option<String>,
    subject: Option<String>,
    heartbeat_ms: Option<u64>,
    #[serde(default)]
    has_tagged_values: bool,
}

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "lowercase")]
enum Command {
    Query { id: u64, name: String, args: Value, retry: Option<bool> },
    Mutate { id: u64, name: String, args: Value, retry: Option<bool> },
    Echo { id: u64, big: String, bytes: Vec<u8>, count: i64 },
    Join { id: u64, rooms: Vec<String>, name: String, args: Value },
    Watch { id: u64, name: String, args: Value },
    Leave { id: u64 },
    Token { token: Option<String> },
}

#[derive(Serialize)]
struct EchoArguments {
    big: i64,
    bytes: Bytes,
    count: i64,
}

fn read_arguments(args: &Value) -> Result<Payload, ValueError> {
    if CONFIG.has_tagged_values { Payload::from_value(&TaggedInput(args)) } else { Payload::from_value(args) }
}

fn create_options(retry: Option<bool>) -> RequestOptions {
    RequestOptions { retry: retry.unwrap_or(true) }
}

fn convert_payload(payload: &Payload) -> Value {
    if CONFIG.has_tagged_values {
        return payload.to_value::<TaggedOutput>().expect("a node sends valid values").0;
    }
    serde_json::from_str(&payload.to_json().expect("a node sends valid values")).expect("it is JSON")
}

fn print_result(id: u64, result: Result<Option<&Payload>, &CallError>) {
    let output = match result {
        Ok(result) => json!({"type": "result", "id": id, "result": result.map(convert_payload)}),
        Err(CallError { source_kind, code, outcome, data, .. }) => {
            let data = data.as_ref().map(convert_payload);
            let error = json!({"source": source_kind, "code": code, "outcome": outcome, "data": data});
            json!({"type": "error", "id": id, "error": error})
        }
    };
    println!("{output}");
}

fn spawn_call(id: u64, reply: impl Future<Output = Reply> + Send + 'static) {
    tokio::spawn(async move { print_result(id, reply.await.result.as_ref().map(Some)) });
}

async fn print_subscription(id: u64, join: impl Future<Output = Result<Subscription, CallError>>) {
    let subscription = join.await;
    print_result(id, subscription.as_ref().map(Subscription::result));
    let Ok(mut subscription) = subscription else { return };
    while let Some(item) = subscription.next_item().await {
        let item = match item {
            SubscriptionItem::Event(event) => json!({"event": convert_payload(&event.data)}),
            SubscriptionItem::Gap { reason, .. } => json!({"gap": reason}),
            SubscriptionItem::Removed { error, .. } => json!({"removed": error.code}),
        };
        println!("{}", json!({"type": "item", "id": id, "item": item}));
    }
}

async fn print_watch(id: u64, mut watch: Watch) {
    while let Some(item) = watch.next_item().await {
        let snapshot = match item {
            WatchItem::Snapshot(snapshot) => snapshot,
            WatchItem::Ended(error) => return print_result(id, Err(&error)),
        };
        let mut item = json!({"seq": snapshot.seq(), "isLive": snapshot.is_live});
        match snapshot.result {
            Ok(result) => item["result"] = convert_payload(&result),
            Err(error) => item["error"] = json!(error.code),
        }
        println!("{}", json!({"type": "item", "id": id, "item": item}));
    }
}

async fn print_states(client: Client) {
    let mut states = client.watch_state();
    while states.changed().await.is_ok() {
        let (status, detail) = match &*states.borrow_and_update() {
            ConnectionState::Connecting => continue,
            ConnectionState::Connected { node, .. } => ("connected", node.to_string()),
            ConnectionState::Reconnecting { reason } => ("reconnecting", reason.clone()),
            ConnectionState::Closed { error } => ("closed", error.code.to_string()),
        };
        println!("{}", json!({"type": "state", "status": status, "detail": detail}));
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let (token_request_sender, mut token_requests) = mpsc::unbounded_channel();
    let provider = TokenSource::from_provider(move || {
        let (sender, receiver) = oneshot::channel::<Option<String>>();
        let _ = token_request_sender.send(sender);
        println!("{}", json!({"type": "tokenRequest"}));
        async { receiver.await.ok().flatten().ok_or("offline") }
    });
    let options = ClientOptions {
        token: CONFIG.token.clone().map_or(provider, TokenSource::Fixed),
        core: CoreConfig {
            subject: CONFIG.subject.as_deref().map(Into::into),
            call_timeout: Duration::from_millis(CONFIG.timeout_ms),
            heartbeat_interval: CONFIG.heartbeat_ms.map(Duration::from_millis),
            ..CoreConfig::default()
        },
        ..ClientOptions::default()
    };
    let client = Client::new(Endpoints::parse(&CONFIG.urls)?, options);
    tokio::spawn(print_states(client.clone()));

    let mut subscriptions = HashMap::new();
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        match serde_json::from_str(&line)? {
            Command::Query { id, name, args, retry } => spawn_call(
                id,
                client.query_with_options(&name, read_arguments(&args)?, create_options(retry)),
            ),
            Command::Mutate { id, name, args, retry } => spawn_call(
                id,
                client.mutate_with_options(&name, read_arguments(&args)?, create_options(retry)),
            ),
            Command::Echo { id, big, bytes, count } => {
                let args = EchoArguments { big: big.parse()?, bytes: bytes.into(), count };
                spawn_call(id, client.query("echo", Payload::from_value(&args)?));
            }
            Command::Join { id, rooms, name, args } => {
                let query = JoinQuery { name: name.into(), args: read_arguments(&args)? };
                let join = client.join(rooms.iter().map(|room| room.as_str().into()).collect(), Some(query));
                subscriptions.insert(id, tokio::spawn(print_subscription(id, join)));
            }
            Command::Watch { id, name, args } => {
                tokio::spawn(print_watch(id, client.watch(&name, read_arguments(&args)?)));
            }
            Command::Leave { id } => subscriptions.remove(&id).ok_or("id is not a subscription")?.abort(),
            Command::Token { token } => drop(token_requests.try_recv()?.send(token)),
        }
    }
    Ok(())
}
