//! The Rust client's driver for `scripts/time_features.py`, which specifies its input and output.
//!
//! Its third argument selects the transport: `websocket`, or `http` with Server-Sent Events.

use std::error::Error;
use std::time::{Duration, Instant};

use curlew_client::{
    CallOptions, Client, ClientOptions, Endpoints, HttpClient, Subscription, SubscriptionItem, TokenSource,
};
use curlew_types::Payload;
use futures_util::future::try_join_all;
use serde::Deserialize;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Query,
    Mutate,
    Join,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Case {
    kind: Kind,
    name: String,
    args: Value,
    rooms: Vec<String>,
    event_count: usize,
    call_count: usize,
    duration_ms: u64,
}

enum Transport {
    WebSocket(Client),
    Http { client: HttpClient, streams: reqwest::Client, url: String, token: String },
}

enum Listener {
    WebSocket(Subscription),
    EventStream { response: reqwest::Response, unread: Vec<u8> },
}

impl Transport {
    async fn join_rooms(&self, rooms: &[String]) -> Result<Listener> {
        match self {
            Self::WebSocket(client) => {
                let rooms = rooms.iter().map(|room| room.as_str().into()).collect();
                Ok(Listener::WebSocket(client.join(rooms, None).await?))
            }
            Self::Http { streams, url, token, .. } => {
                let request = streams.get(format!("{url}/v1/events?room={}", rooms.join("&room=")));
                let response = request.bearer_auth(token).send().await?.error_for_status()?;
                let mut listener = Listener::EventStream { response, unread: Vec::new() };
                listener.receive_events("joined", 1).await?;
                Ok(listener)
            }
        }
    }

    async fn send_call(&self, case: &Case) -> Result<()> {
        if case.kind == Kind::Join {
            return self.join_rooms(&case.rooms).await.map(drop);
        }
        let reply = match self {
            Self::Http { client, .. } => {
                let args = Payload::from_json(case.args.to_string())?;
                client.call(&case.name, &args, &CallOptions::default()).await?
            }
            Self::WebSocket(client) if case.kind == Kind::Query => {
                client.query(&case.name, Payload::from_value(&case.args)?).await
            }
            Self::WebSocket(client) => client.mutate(&case.name, Payload::from_value(&case.args)?).await,
        };
        Ok(reply.result.map(drop)?)
    }
}

impl Listener {
    /// Waits for `count` events. In an event stream, those are the ones of the type `event_type`.
    async fn receive_events(&mut self, event_type: &str, mut count: usize) -> Result<()> {
        let type_line = format!("event: {event_type}");
        while count > 0 {
            match self {
                Self::WebSocket(subscription) => match subscription.next_item().await {
                    Some(SubscriptionItem::Event(_)) => count -= 1,
                    other => return Err(format!("expected an event, got {other:?}").into()),
                },
                Self::EventStream { response, unread } => {
                    unread.extend_from_slice(&response.chunk().await?.ok_or("the event stream ended")?);
                    let end = unread.iter().rposition(|&byte| byte == b'\n').unwrap_or(0);
                    count -=
                        str::from_utf8(&unread[..end])?.lines().filter(|line| *line == type_line).count();
                    unread.drain(..end);
                }
            }
        }
        Ok(())
    }
}

async fn time_rounds(transport: &Transport, case: &Case) -> Result<Vec<f64>> {
    let mut listener =
        if case.event_count > 0 { Some(transport.join_rooms(&case.rooms).await?) } else { None };
    let mut times_ms = Vec::new();
    let end = Instant::now() + Duration::from_millis(case.duration_ms);
    while times_ms.len() < 3 || Instant::now() < end {
        let start = Instant::now();
        try_join_all((0..case.call_count).map(|_| transport.send_call(case))).await?;
        if let Some(listener) = &mut listener {
            listener.receive_events("message", case.call_count * case.event_count).await?;
        }
        times_ms.push(start.elapsed().as_secs_f64() * 1e3);
    }
    Ok(times_ms)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Ok([_, url, token, transport]) = <[String; 4]>::try_from(Vec::from_iter(std::env::args())) else {
        return Err("expected the arguments URL TOKEN TRANSPORT".into());
    };
    let endpoints = Endpoints::parse([&url])?;
    let transport = if transport == "http" {
        let client = HttpClient::new(endpoints, Some(&token))?;
        Transport::Http { client, streams: reqwest::Client::builder().no_proxy().build()?, url, token }
    } else {
        let options = ClientOptions { token: TokenSource::Fixed(token), ..ClientOptions::default() };
        Transport::WebSocket(Client::new(endpoints, options))
    };
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        println!("{:?}", time_rounds(&transport, &serde_json::from_str(&line)?).await?);
    }
    Ok(())
}
