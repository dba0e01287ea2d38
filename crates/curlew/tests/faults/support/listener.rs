//! A listener of the counter's room, whose events must be exactly the consecutive counts.

use curlew_client::{Client, Subscription, SubscriptionItem};
use curlew_protocol::frame::JoinQuery;
use curlew_types::GapReason;
use serde_json::json;

use super::{TIMEOUT, decode_payload, encode_arguments};

pub struct Listener {
    subscription: Subscription,
    /// The result of the join's query, and then the last event's count.
    pub count: u64,
}

impl Listener {
    pub async fn join(client: &Client) -> Self {
        let query = JoinQuery { name: "getCount".into(), args: encode_arguments(&json!({})) };
        let subscription = client.join(vec!["counter".into()], Some(query)).await.unwrap();
        let count = decode_payload(subscription.result().unwrap()).as_u64().unwrap();
        Self { subscription, count }
    }

    async fn read_item(&mut self) -> SubscriptionItem {
        let item = tokio::time::timeout(TIMEOUT, self.subscription.next_item()).await;
        item.ok().flatten().unwrap_or_else(|| panic!("nothing arrived after count {}", self.count))
    }

    /// Reads the events through `last_count`. Anything but the next count fails the test.
    pub async fn expect_events_through(&mut self, last_count: u64) {
        while self.count < last_count {
            match self.read_item().await {
                SubscriptionItem::Event(event) => assert_eq!(decode_payload(&event.data), self.count + 1),
                item => panic!("expected count {}, got {item:?}", self.count + 1),
            }
            self.count += 1;
        }
    }

    /// Reads the gap notice of a new epoch, which must precede every further event.
    pub async fn expect_epoch_gap(&mut self) {
        self.expect_gap(GapReason::EpochChanged).await;
    }

    pub async fn expect_gap(&mut self, expected_reason: GapReason) {
        let item = self.read_item().await;
        assert!(
            matches!(item, SubscriptionItem::Gap { reason, .. } if reason == expected_reason),
            "{item:?}"
        );
    }
}
