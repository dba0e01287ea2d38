//! Reads `--env-file`, and follows its changes so that an application's secrets rotate without a restart.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use curlew_replica::{Output, RouterInput};
use curlew_types::{ClusterSecret, Environment};
use parking_lot::RwLock;
use ring::hmac;

use crate::dispatcher::Dispatcher;
use crate::spawn::spawn_thread;
use crate::{NodeError, NodeOptions};

/// A change takes effect when two successive reads agree, so a half-written file never does.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The variables of every interpreter of the process.
static ENVIRONMENT: LazyLock<RwLock<Arc<Environment>>> = LazyLock::new(RwLock::default);

pub(crate) fn get_environment() -> Arc<Environment> {
    Arc::clone(&ENVIRONMENT.read())
}

pub(crate) struct EnvironmentFile {
    path: PathBuf,
    is_optional: bool,
}

impl EnvironmentFile {
    /// Loads the file that `options` name, if any.
    pub fn load(options: &NodeOptions) -> Result<Option<Self>, NodeError> {
        let Some(path) = options.env_file.clone().or(options.env_file_if_exists.clone()) else {
            return Ok(None);
        };
        let file = Self { path: path.clone(), is_optional: options.env_file.is_none() };
        *ENVIRONMENT.write() =
            Arc::new(file.read_variables().map_err(|reason| NodeError::Environment { path, reason })?);
        Ok(Some(file))
    }

    fn read_variables(&self) -> Result<Environment, String> {
        match std::fs::read_to_string(&self.path) {
            Ok(text) => text.parse(),
            Err(error) if self.is_optional && error.kind() == ErrorKind::NotFound => {
                Ok(Environment::default())
            }
            Err(error) => Err(error.to_string()),
        }
    }

    /// Keeps the variables equal to the file, and tells the router their hash.
    pub fn watch_changes(self, secret: ClusterSecret, dispatcher: Arc<Dispatcher>) {
        spawn_thread("env-file", move || {
            let mut handled = Ok(Environment::clone(&get_environment()));
            let (mut previous, mut reported_hash) = (handled.clone(), None);
            loop {
                let hash = compute_hash(&secret, &get_environment());
                if std::mem::replace(&mut reported_hash, hash) != hash {
                    dispatcher.wake_threads(
                        dispatcher.deliver_input(Output::Router(RouterInput::SetEnvironmentHash(hash))),
                    );
                }
                std::thread::sleep(POLL_INTERVAL);
                if std::mem::replace(&mut previous, self.read_variables()) != previous || previous == handled
                {
                    continue;
                }
                handled = previous.clone();
                match &handled {
                    Ok(environment) => {
                        *ENVIRONMENT.write() = Arc::new(environment.clone());
                        tracing::info!("reloaded --env-file");
                    }
                    Err(reason) => {
                        tracing::warn!(reason, "cannot read --env-file; keeping the previous variables")
                    }
                }
            }
        });
    }
}

/// Returns `None` without variables. The hash has a secret key, so nobody can test a guessed value against it.
fn compute_hash(secret: &ClusterSecret, environment: &Environment) -> Option<u32> {
    let variables =
        Some(Vec::from_iter(environment.list_variables())).filter(|variables| !variables.is_empty())?;
    let key = hmac::Key::new(hmac::HMAC_SHA256, &secret.derive_key("environment"));
    hmac::sign(&key, &postcard::to_stdvec(&variables).ok()?)
        .as_ref()
        .first_chunk()
        .copied()
        .map(u32::from_le_bytes)
}
