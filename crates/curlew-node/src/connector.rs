//! A gateway's end of its links: direct calls to the embedding node, and the peer port of any other.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Once};

use curlew_gateway::{Connector, GatewaySink, InputState, LinkReader, LinkSender, LinkTarget};
use curlew_protocol::link::{LinkRequest, LinkResponse};
pub(crate) use curlew_protocol::wire::decode_messages;
use curlew_protocol::wire::visit_responses;
use curlew_types::{ClusterSecret, NodeName, VersionRange};
use parking_lot::Mutex;

use crate::dispatcher::Dispatcher;
use crate::link_messages::RequestSender;
use crate::links::HandOffLink;
use crate::token_checks::NodeAuthority;
use crate::transport::{PolledConnection, TransportConfig, dial_gateway_link};

/// Opens a gateway's links.
pub(crate) struct NodeConnector {
    /// The embedding node, if there is one.
    pub local_node: Option<Arc<Dispatcher>>,
    pub transport_config: TransportConfig,
    /// Learns the nodes' addresses, if the gateway has only a gateway credential.
    pub node_authority: Option<Arc<NodeAuthority>>,
}

/// Returns the connector of the standalone gateway `name`, for a program that runs a gateway's core itself.
pub fn create_remote_connector(name: NodeName, secret: ClusterSecret) -> Arc<dyn Connector> {
    let transport_config = TransportConfig::new(name, secret);
    Arc::new(NodeConnector { local_node: None, transport_config, node_authority: None })
}

impl Connector for NodeConnector {
    fn connect(&self, target: LinkTarget, sink: Arc<dyn GatewaySink>) -> Box<dyn LinkSender> {
        let LinkTarget::Remote(address) = target else {
            let node = self.local_node.as_ref().expect("only an embedded gateway has a local node");
            return Box::new(HandOffLink::open(node, sink));
        };
        if let Some(authority) = &self.node_authority {
            authority.record_address(Arc::clone(&address));
        }
        let state = Arc::new(Mutex::new(RemoteState::Dialing(Vec::new())));
        let (config, thread_state, thread_sink) =
            (self.transport_config.clone(), Arc::clone(&state), Arc::clone(&sink));
        let open_link = move || match dial_gateway_link(&config, &address) {
            Ok(connection) => {
                let mut state = thread_state.lock();
                let RemoteState::Dialing(queued) = &mut *state else { return };
                let mut sender = RequestSender::new(&connection);
                sender.send_requests(std::mem::take(queued));
                *state = RemoteState::Open(sender);
                thread_sink.attach_reader(Box::new(RemoteReader {
                    address,
                    connection: PolledConnection::new(connection),
                }));
            }
            Err(error) => {
                tracing::debug!(%address, %error, "cannot open a link to a node");
                *thread_state.lock() = RemoteState::Closed;
                thread_sink.close();
            }
        };
        if let Err(error) = std::thread::Builder::new().name("gateway-dial".to_owned()).spawn(open_link) {
            tracing::warn!(%error, "cannot start the thread of a link");
            sink.close();
        }
        Box::new(RemoteLink(state))
    }
}

/// The gateway's end of a link to another process.
struct RemoteLink(Arc<Mutex<RemoteState>>);

enum RemoteState {
    /// Holds the requests that were sent meanwhile. The gateway bounds them.
    Dialing(Vec<LinkRequest>),
    Open(RequestSender),
    Closed,
}

impl LinkSender for RemoteLink {
    fn send(&mut self, requests: Vec<LinkRequest>) {
        match &mut *self.0.lock() {
            RemoteState::Dialing(queued) => queued.extend(requests),
            RemoteState::Open(sender) => sender.send_requests(requests),
            RemoteState::Closed => {}
        }
    }
}

impl Drop for RemoteLink {
    fn drop(&mut self) {
        if let RemoteState::Open(sender) = std::mem::replace(&mut *self.0.lock(), RemoteState::Closed) {
            sender.close();
        }
    }
}

struct RemoteReader {
    address: Arc<str>,
    connection: PolledConnection,
}

impl AsFd for RemoteReader {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.connection.as_fd()
    }
}

impl LinkReader for RemoteReader {
    fn read_responses(&mut self, handle_response: &mut dyn FnMut(LinkResponse)) -> InputState {
        let (mut decoded, mut version_error) = (Ok(()), None);
        let received = self.connection.read_messages(|bytes| {
            if decoded.is_ok() {
                decoded = visit_responses(bytes, |response| {
                    if let LinkResponse::Status(status) = &response {
                        version_error = version_error
                            .or(VersionRange::SUPPORTED.check_version(status.cluster_version).err());
                    }
                    if version_error.is_none() {
                        handle_response(response);
                    }
                });
            }
        });
        let address = &self.address;
        if let Some(error) = version_error {
            // Every shard keeps dialing every node.
            static REPORT: Once = Once::new();
            REPORT.call_once(|| tracing::error!(%address, %error, "this gateway cannot use the node"));
            return InputState::Closed;
        }
        match (decoded, received) {
            (Ok(()), Ok(true)) => return InputState::Pending,
            (Ok(()), Ok(false)) => return InputState::Drained,
            (Ok(()), Err(reason)) => tracing::debug!(%address, %reason, "a link to a node has closed"),
            (Err(error), _) => tracing::warn!(%address, %error, "closing a link after an unreadable message"),
        }
        InputState::Closed
    }

    fn has_partial_response(&self) -> bool {
        self.connection.has_partial_message()
    }
}
