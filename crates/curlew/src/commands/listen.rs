//! `curlew listen`: prints the events of rooms, and resumes on another node when its own fails.

use std::collections::BTreeSet;
use std::convert::Infallible;

use curlew_client::{Client, ConnectionState, RoomEvent, SubscriptionItem};
use curlew_types::inline::Inline;
use curlew_types::{RoomAddress, Seq};
use serde_json::json;

use crate::connection::ConnectionOptions;
use crate::output::{describe_call_error, print_notice, write_result};

#[derive(clap::Args)]
pub struct Options {
    /// Room addresses, such as zone:42
    #[arg(value_name = "ROOM", required = true)]
    rooms: Vec<String>,
    /// Exit after this many events
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let client = options.connection.resolve()?.create_websocket_client();
    let rooms = options.rooms.into_iter().map(RoomAddress::from).collect();
    tokio::select! {
        result = print_events(&client, rooms, options.count) => result,
        never = report_connection_states(&client) => match never {},
    }
}

async fn print_events(
    client: &Client,
    rooms: Vec<RoomAddress>,
    mut remaining_count: Option<u64>,
) -> anyhow::Result<()> {
    let mut remaining_rooms: BTreeSet<RoomAddress> = rooms.iter().cloned().collect();
    let mut subscription = client.join(rooms, None).await.map_err(describe_call_error)?;
    let start: Seq = subscription.start_cursor().position.seq;
    print_notice(format_args!("joined at seq {start}"));
    while remaining_count != Some(0)
        && let Some(item) = subscription.next_item().await
    {
        let line = match item {
            SubscriptionItem::Event(RoomEvent { room, name, data, cursor, .. }) => {
                remaining_count = remaining_count.map(|count| count - 1);
                let data = serde_json::to_value(Inline(&data.0))?;
                json!({ "room": room, "name": name, "data": data, "seq": cursor.position.seq, "cursor": cursor })
            }
            SubscriptionItem::Gap { rooms, reason, seq } => {
                json!({ "gap": { "rooms": rooms, "reason": reason, "seq": seq } })
            }
            SubscriptionItem::Removed { room, error } => {
                remaining_rooms.remove(&room);
                if remaining_rooms.is_empty() {
                    return Err(describe_call_error(error).context(format!("no longer in the room {room:?}")));
                }
                json!({ "left": { "room": room, "code": error.code } })
            }
        };
        write_result(format!("{line}\n").as_bytes())?;
    }
    Ok(())
}

async fn report_connection_states(client: &Client) -> Infallible {
    let mut states = client.watch_state();
    let mut last_notice = String::new();
    while states.changed().await.is_ok() {
        let notice = match &*states.borrow_and_update() {
            ConnectionState::Connected { node, .. } => format!("connected to {node}"),
            ConnectionState::Reconnecting { reason } => format!("reconnecting: {reason}"),
            ConnectionState::Connecting | ConnectionState::Closed { .. } => continue,
        };
        if notice != last_notice {
            print_notice(&notice);
            last_notice = notice;
        }
    }
    // The subscription reports why the client stopped.
    std::future::pending().await
}
