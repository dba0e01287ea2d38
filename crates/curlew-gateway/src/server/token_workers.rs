//! The threads that consult the token authority, so that neither a signature check nor a network round trip
//! runs on a thread that serves clients.

use std::io;

use crossbeam_channel::Sender;
use curlew_types::{CallError, SystemCode};

use crate::GatewayConfig;
use crate::token::{Identity, read_unix_time_ms};

const THREAD_COUNT: usize = 4;
const MAX_WAITING_TOKEN_COUNT: usize = 8192;

type Responder = Box<dyn FnOnce(Result<Identity, CallError>) + Send>;

/// The threads end when the last clone is dropped.
#[derive(Clone)]
pub(super) struct TokenWorkers(Sender<(String, Responder)>);

impl TokenWorkers {
    pub fn start(config: &GatewayConfig) -> io::Result<Self> {
        let (sender, receiver) = crossbeam_channel::bounded::<(String, Responder)>(MAX_WAITING_TOKEN_COUNT);
        for _ in 0..THREAD_COUNT {
            let (receiver, verifier, guard) =
                (receiver.clone(), config.tokens.clone(), config.crash_guard.clone());
            super::spawn_thread("gateway-tokens".to_owned(), move || {
                for (token, respond) in receiver {
                    let verify_token = || verifier.verify(&token, read_unix_time_ms());
                    respond(guard.admit_input(Some(&token)).and_then(|input| input.run(verify_token)));
                }
            })?;
        }
        Ok(Self(sender))
    }

    /// Calls `respond` exactly once, on any thread.
    pub fn submit_token(
        &self,
        token: String,
        respond: impl FnOnce(Result<Identity, CallError>) + Send + 'static,
    ) {
        if let Err(error) = self.0.try_send((token, Box::new(respond))) {
            let (_, respond) = error.into_inner();
            respond(Err(CallError::system(
                SystemCode::Overloaded,
                "too many tokens await verification; retry",
            )));
        }
    }

    pub async fn verify_token(&self, token: &str) -> Result<Identity, CallError> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        // The send fails only if the HTTP client has gone.
        self.submit_token(token.to_owned(), |result| drop(sender.send(result)));
        receiver.await.expect("every token gets a response")
    }
}
