//! A WebSocket on which a scenario sends sequences of frames that no client library sends.

use curlew_gateway::FrameDecoder;
use curlew_protocol::Encoding;
use curlew_protocol::frame::{ClientFrame, PROTOCOL_VERSION, ServerFrame};

use crate::host::{SocketAddress, SocketOwner};
use crate::world::{HostId, World};

pub(crate) struct ScriptedClient {
    /// Every frame that it has received.
    pub frames: Vec<ServerFrame>,
    socket: SocketAddress,
    decoder: FrameDecoder,
}

impl ScriptedClient {
    pub(super) fn receive_bytes(&mut self, bytes: &[u8]) {
        self.frames.extend(self.decoder.decode(bytes).expect("a gateway's frames can be decoded"));
    }
}

impl World {
    /// Connects a client to `gateway`, sends its `hello`, and returns its index.
    pub fn add_scripted_client(&mut self, gateway: HostId, token: String) -> usize {
        let (index, host) = (self.clients.scripted.len(), self.network.add_host());
        let socket = self.create_socket(SocketOwner::Scripted(index), host, gateway);
        self.clients.scripted.push(ScriptedClient {
            frames: Vec::new(),
            socket,
            decoder: FrameDecoder::default(),
        });
        self.open_socket(socket, |core, now| core.open_websocket(now, [127, 0, 0, 1].into(), &[]));
        let hello = ClientFrame::Hello {
            version: PROTOCOL_VERSION,
            token: Some(token),
            features: None,
            max_connections: None,
            epoch: None,
        };
        self.send_scripted_frame(index, hello);
        index
    }

    pub fn send_scripted_frame(&mut self, index: usize, frame: ClientFrame) {
        self.send_on_socket(self.clients.scripted[index].socket, move |gateway, now, id| {
            gateway.core.handle_frame(now, id, Encoding::Json, frame);
        });
    }
}
