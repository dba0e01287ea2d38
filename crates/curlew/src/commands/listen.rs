//! `curlew listen`: prints the events of rooms, and resumes on another node when its own fails.

use std::collections::BTreeSet;

use curlew_client::{ConnectionState, Notification, RoomEvent, SubscriptionItem};
use curlew_types::RoomAddress;
use curlew_types::inline::Inline;
use curlew_types::json::escape_line_separators;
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

/// The socket is read only between two lines, so a slow output delays the stream and nothing is buffered.
pub async fn run(options: Options) -> anyhow::Result<()> {
    let connection = options.connection.resolve()?;
    let mut driver = connection.create_websocket_driver().await?;
    let mut remaining_rooms = BTreeSet::from_iter(options.rooms.into_iter().map(RoomAddress::from));
    let now = driver.now();
    driver
        .core_mut()
        .join(now, remaining_rooms.iter().cloned().collect(), None)
        .map_err(describe_call_error)?;
    let (mut event_count, mut has_joined, mut last_notice) = (0, false, String::new());
    while !has_joined || options.count != Some(event_count) {
        match driver.next_notification().await {
            Notification::Joined { result, .. } => {
                let start = result.map_err(describe_call_error)?.cursor.position.seq;
                print_notice(format_args!("joined at seq {start}"));
                has_joined = true;
            }
            Notification::Item { item, .. } => {
                event_count += u64::from(matches!(item, SubscriptionItem::Event(_)));
                print_item(item, &mut remaining_rooms)?;
            }
            Notification::State(state) => report_connection_state(&state, &mut last_notice),
            Notification::Reply { .. } | Notification::Moved { .. } | Notification::Watches { .. } => {}
        }
    }
    Ok(())
}

/// Fails when `item` removes the last of `remaining_rooms`.
fn print_item(item: SubscriptionItem, remaining_rooms: &mut BTreeSet<RoomAddress>) -> anyhow::Result<()> {
    let line = match item {
        SubscriptionItem::Event(RoomEvent { room, name, data, cursor, .. }) => {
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
    let mut line = format!("{line}\n").into_bytes();
    escape_line_separators(&mut line, 0);
    write_result(&line)
}

fn report_connection_state(state: &ConnectionState, last_notice: &mut String) {
    let notice = match state {
        ConnectionState::Connected { node, .. } => format!("connected to {node}"),
        ConnectionState::Reconnecting { reason } => format!("reconnecting: {reason}"),
        // The subscription reports why the client stopped.
        ConnectionState::Connecting | ConnectionState::Closed { .. } => return,
    };
    if notice != *last_notice {
        print_notice(&notice);
        *last_notice = notice;
    }
}
