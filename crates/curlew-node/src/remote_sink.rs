//! Writes a node's responses to a gateway in another process, without overfilling the link's queue.
//!
//! The event stream's window keeps it within one half of the queue. Answers may fill the other half, and are
//! replaced by their [substitutes](LinkResponse::create_substitute) beyond it.

use std::sync::Arc;

use curlew_gateway::LinkSink;
use curlew_protocol::link::{LinkResponse, RequestId};
use curlew_protocol::wire::append_response;
use parking_lot::Mutex;

use crate::credential_budget::CredentialBudget;
use crate::link_messages::{encode_and_send_messages, send_messages};
use crate::transport::MessageSender;

/// An answer of at most this size is always sent, because its substitute would save little.
const MAX_SMALL_ANSWER_BYTES: usize = 128;
/// The threads that send answers of at least this size do so one at a time.
const MIN_EXCLUSIVE_ANSWER_BYTES: usize = 64 << 10;
/// An admin's result is sent in parts once it exceeds the queue's limit divided by this.
const ADMIN_PARTS_PER_QUEUE: usize = 16;

pub(crate) struct RemoteSink {
    sender: MessageSender,
    /// The budget that a link of the gateway credential shares with the others.
    budget: Option<Arc<CredentialBudget>>,
    /// Keeps several threads from each counting on the same free capacity.
    large_answer_lock: Mutex<()>,
}

impl RemoteSink {
    pub fn new(sender: MessageSender, budget: Option<Arc<CredentialBudget>>) -> Self {
        Self { sender, budget, large_answer_lock: Mutex::new(()) }
    }

    /// Returns whether an answer of `size_bytes` may follow the queue and `unsent_bytes`. It takes at most half of
    /// what is free, so that large answers are discarded before small ones.
    fn has_capacity_for(&self, size_bytes: usize, unsent_bytes: usize) -> bool {
        if self.budget.as_ref().is_some_and(|budget| !budget.has_output_capacity(&self.sender, size_bytes)) {
            return false;
        }
        let limit_bytes = self.sender.get_max_queue_bytes() / 2;
        match self.sender.get_queued_bytes() {
            0 => size_bytes <= limit_bytes,
            queued_bytes => queued_bytes + unsent_bytes + 2 * size_bytes <= limit_bytes,
        }
    }

    /// Sends the result `text` of admin request `id` from a thread that waits for the link after each part.
    /// A link carries only one such request.
    fn send_in_parts(&self, id: RequestId, text: String, part_bytes: usize) {
        let sender = self.sender.clone();
        let send_parts = move || {
            let mut rest = text.as_str();
            while rest.len() > part_bytes && !sender.is_closed() {
                let part;
                (part, rest) = rest.split_at(rest.floor_char_boundary(part_bytes));
                send_messages(&sender, &[LinkResponse::AdminPart(part.to_owned())]);
                sender.wait_until_drained();
            }
            send_messages(&sender, &[LinkResponse::Admin { id, result: Ok(rest.to_owned()) }]);
        };
        if let Err(error) = std::thread::Builder::new().name("link-parts".to_owned()).spawn(send_parts) {
            tracing::warn!(%error, "cannot start the thread that sends a large admin result");
            self.close();
        }
    }
}

impl LinkSink for RemoteSink {
    fn deliver(&self, mut responses: Vec<LinkResponse>) {
        let part_bytes = self.sender.get_max_queue_bytes() / ADMIN_PARTS_PER_QUEUE;
        responses.retain_mut(|response| match response {
            LinkResponse::Admin { id, result: Ok(text) } if text.len() > part_bytes => {
                self.send_in_parts(*id, std::mem::take(text), part_bytes);
                false
            }
            _ => true,
        });
        let mut guard = None;
        encode_and_send_messages(&self.sender, &responses, |response, bytes| {
            let unsent_bytes = bytes.len();
            append_response(response, bytes);
            let size_bytes = bytes.len() - unsent_bytes;
            if size_bytes > MAX_SMALL_ANSWER_BYTES
                && let Some(substitute) = response.create_substitute()
            {
                if size_bytes >= MIN_EXCLUSIVE_ANSWER_BYTES {
                    guard.get_or_insert_with(|| self.large_answer_lock.lock());
                }
                if !self.has_capacity_for(size_bytes, unsent_bytes) {
                    bytes.truncate(unsent_bytes);

                    append_response(&substitute, bytes);
                }
            }
        });
        self.budget.iter().for_each(|budget| budget.limit_output(&self.sender));
    }

    fn close(&self) {
        self.sender.close();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use curlew_types::Payload;

    use super::*;
    use crate::transport::test_node::{create_config, start_node};
    use crate::transport::{Connection, MAX_MESSAGE_BYTES, TransportConfig, dial_gateway_link};
    use curlew_protocol::wire::decode_responses;

    /// Returns a sink with a queue of 4 MiB, and the node's and the gateway's end of its link.
    fn open_link() -> (RemoteSink, Connection, Connection) {
        let (sender, receiver) = mpsc::channel();
        let config = TransportConfig { max_queue_bytes: 4 << 20, ..create_config() };
        let address = start_node(config, move |connection| sender.send(connection).unwrap());
        let gateway_end = dial_gateway_link(&create_config(), &address).unwrap();
        let node_end = receiver.recv().unwrap();
        (RemoteSink::new(node_end.get_sender(), None), node_end, gateway_end)
    }

    fn receive_responses(connection: &mut Connection) -> Vec<LinkResponse> {
        decode_responses(&connection.receive_message().expect("the link has closed")).unwrap()
    }

    #[test]
    fn a_congested_link_discards_large_replies_and_still_carries_smaller_ones() {
        let (sink, _node_end, mut gateway_end) = open_link();
        let create_reply = |id, size_bytes| {
            let result = Ok(Payload::from_value(&"x".repeat(size_bytes)).unwrap());
            LinkResponse::Reply { id, result, cursor: None, queue_delay_us: 0, stage_times: None }
        };
        (0..200).for_each(|id| sink.deliver(vec![create_reply(id, 400_000)]));
        sink.deliver(vec![create_reply(200, 10_000)]);
        let responses = Vec::from_iter((0..=200).flat_map(|_| receive_responses(&mut gateway_end)));
        let is_discarded = |id: u64| responses[id as usize] == LinkResponse::AnswerDiscarded { id };
        assert!((0..200).all(|id| is_discarded(id) || responses[id as usize] == create_reply(id, 400_000)));
        assert!(!is_discarded(0) && (0..200).any(is_discarded));
        assert_eq!(responses[200], create_reply(200, 10_000));
    }

    #[test]
    fn an_admin_result_larger_than_a_message_arrives_whole() {
        let (sink, _node_end, mut gateway_end) = open_link();
        let (expected_text, mut text) = ("€".repeat(MAX_MESSAGE_BYTES / 3 + 1), String::new());
        sink.deliver(vec![LinkResponse::Admin { id: 1, result: Ok(expected_text.clone()) }]);
        loop {
            match receive_responses(&mut gateway_end).remove(0) {
                LinkResponse::AdminPart(part) => text += &part,
                LinkResponse::Admin { id: 1, result: Ok(part) } => {
                    break assert!(text + &part == expected_text);
                }
                response => panic!("unexpected response {response:?}"),
            }
        }
    }
}
