//! A shard's links. It reads those to other processes itself, which saves a wake-up for each response.

use std::collections::HashMap;
use std::os::fd::AsRawFd;
use std::time::Duration;

use curlew_protocol::link::LinkRequest;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use crate::core::{Core, LinkId};
use crate::{InputState, LinkReader, LinkSender};

/// A connection's token has this bit set, because a key's version is odd. A link's id is above it.
const CONNECTION_TOKEN_BIT: u32 = 32;

struct Link {
    sender: Box<dyn LinkSender>,
    reader: Option<Box<dyn LinkReader>>,
    /// Whether the node has closed its side. No further event reports the end of its data.
    is_read_closed: bool,
}

#[derive(Default)]
pub(super) struct Links {
    links: HashMap<LinkId, Link>,
    /// The links whose readers may have input.
    readable: Vec<LinkId>,
}

impl Links {
    pub fn add_link(&mut self, id: LinkId, sender: Box<dyn LinkSender>) {
        self.links.insert(id, Link { sender, reader: None, is_read_closed: false });
    }

    pub fn remove_link(&mut self, id: LinkId) {
        self.links.remove(&id);
    }

    pub fn send_requests(&mut self, id: LinkId, requests: Vec<LinkRequest>) {
        self.links.get_mut(&id).expect("the core sends on open links only").sender.send(requests);
    }

    /// Starts to poll `reader`, unless link `id` was closed meanwhile.
    pub fn attach_reader(
        &mut self,
        registry: &Registry,
        id: LinkId,
        reader: Box<dyn LinkReader>,
    ) -> std::io::Result<()> {
        let Some(link) = self.links.get_mut(&id) else { return Ok(()) };
        let token = Token((id.0 << (CONNECTION_TOKEN_BIT + 1)) as usize);
        registry.register(&mut SourceFd(&reader.as_fd().as_raw_fd()), token, Interest::READABLE)?;
        link.reader = Some(reader);
        Ok(())
    }

    /// Notes `event`, and returns `true`, unless it is a connection's.
    pub fn handle_event(&mut self, event: &mio::event::Event) -> bool {
        let high_bits = event.token().0 as u64 >> CONNECTION_TOKEN_BIT;
        let (id, is_link) = (LinkId(high_bits >> 1), high_bits & 1 == 0);
        if is_link && let Some(link) = self.links.get_mut(&id) {
            link.is_read_closed |= event.is_read_closed() || event.is_error();
            self.readable.extend((!self.readable.contains(&id)).then_some(id));
        }
        is_link
    }

    pub fn has_input(&self) -> bool {
        !self.readable.is_empty()
    }

    /// Reads each link that may have input once, and passes the result to `core`.
    pub fn read_links(&mut self, now: Duration, core: &mut Core) {
        self.readable.retain(|&id| {
            let Some(Link { reader: Some(reader), is_read_closed, .. }) = self.links.get_mut(&id) else {
                return false;
            };
            let mut response_count = 0;
            let state = reader.read_responses(&mut |response| {
                response_count += 1;
                core.handle_link_response(now, id, response);
            });
            if response_count == 0 && reader.has_partial_response() {
                core.handle_partial_response(now, id);
            }
            match state {
                InputState::Drained => *is_read_closed,
                InputState::Pending => true,
                InputState::Closed => {
                    core.handle_link_closed(now, id);
                    false
                }
            }
        });
    }
}
