//! A connection for calls that are awaited, to Curlew or to the peer.

use curlew_client::{Client, Reply};
use curlew_types::Payload;
use futures_util::future::Either;

use crate::cluster::ClusterAccess;
use crate::valkey::connection::{Call, Connection, build_error};

/// Its calls outlast an outage, and its first query sees every answered write.
pub(crate) enum Caller {
    Curlew(Client),
    /// A connection to the primary. None of the procedures that are called this way reads its subject.
    Valkey(Connection),
}

impl Caller {
    /// Connects to the URL at `first_index`, modulo their number, or else to any.
    pub fn connect(access: &ClusterAccess, first_index: Option<usize>, subject: &str, role: &str) -> Self {
        match &access.valkey {
            Some(valkey) => Self::Valkey(Connection::open(&valkey.addresses, 0)),
            None => Self::Curlew(access.connect_client_at(first_index, subject, role)),
        }
    }

    /// Queues a query at once.
    pub fn query(&self, name: &'static str, arguments: Payload) -> impl Future<Output = Reply> + use<> {
        match self {
            Self::Curlew(client) => Either::Left(client.query(name, arguments)),
            Self::Valkey(connection) => Either::Right(call_valkey(connection, false, name, arguments)),
        }
    }

    /// Queues a mutation at once.
    pub fn mutate(&self, name: &'static str, arguments: Payload) -> impl Future<Output = Reply> + use<> {
        match self {
            Self::Curlew(client) => Either::Left(client.mutate(name, arguments)),
            Self::Valkey(connection) => Either::Right(call_valkey(connection, true, name, arguments)),
        }
    }
}

fn call_valkey(
    connection: &Connection,
    is_mutation: bool,
    name: &'static str,
    arguments: Payload,
) -> impl Future<Output = Reply> + use<> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let handle_reply = Box::new(move |reply| drop(sender.send(reply)));
    connection.submit_call(Call { is_mutation, name, arguments, subject: String::new(), handle_reply });
    async { receiver.await.unwrap_or_else(|error| build_error(&error).into()) }
}
