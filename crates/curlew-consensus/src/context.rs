//! What every part of a node may use: the settings, the time, the peers and the outputs.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::NodeName;
use rand_chacha::ChaCha8Rng;

use crate::api::Output;
use crate::config::Config;
use crate::membership::RaftId;
use crate::message::{Body, GroupMessage, Message, Sender};
use crate::peers::Peers;
use crate::stalls::Stalls;

pub(crate) struct Context {
    pub config: Config,
    pub rng: ChaCha8Rng,
    /// The latest time that the caller passed in.
    pub now: Duration,
    /// `now` without the time for which this process was paused. Timers that suspect a peer run on
    /// it, so that a node does not blame others for its own silence.
    pub run_time: Duration,
    pub sender: Sender,
    pub peers: Peers,
    pub stalls: Stalls,
    pub outputs: VecDeque<Output>,
    /// Something changed that the slow protocols should react to before the next tick.
    pub needs_maintenance: bool,
}

impl Context {
    pub fn get_now_us(&self) -> u64 {
        self.now.as_micros() as u64
    }

    pub fn draw_raft_id(&mut self) -> RaftId {
        rand::Rng::random_range(&mut self.rng, 1..=RaftId::MAX)
    }

    /// Sends `body` to a peer, or to this node itself.
    pub fn send(&mut self, to: &NodeName, body: Body) {
        self.outputs
            .push_back(Output::Send { to: to.clone(), message: Message { sender: self.sender, body } });
    }

    /// Sends a message to the running boot of `to_id`, or drops it if no peer has reported that id.
    pub fn send_to_id(&mut self, to_id: RaftId, term: u64, message: GroupMessage) {
        if let Some((name, to_boot_id)) = self.peers.find_boot(to_id) {
            self.send(&name, Body::Group { to_id, to_boot_id, term, message });
        }
    }

    /// Probes every peer at the next flush, which also makes them probe this node if its id changed.
    pub fn probe_now(&mut self) {
        self.peers.expire_probe_timer();
        self.needs_maintenance = true;
    }
}
