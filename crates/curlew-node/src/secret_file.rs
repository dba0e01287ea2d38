//! Reads `--secret-file`, and follows its changes so that the secret rotates without a restart.

use std::path::Path;
use std::time::Duration;

use curlew_types::{ClusterSecret, SecretError};

use crate::NodeError;
use crate::spawn::spawn_thread;
use crate::transport::TransportConfig;

/// A change takes effect when two successive reads agree, so a half-written file never does.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn read_secret(
    path: &Path,
    parse: fn(&str) -> Result<ClusterSecret, SecretError>,
) -> Result<ClusterSecret, NodeError> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
    text.and_then(|text| parse(&text).map_err(|error| error.to_string()))
        .map_err(|reason| NodeError::Secret { path: path.to_owned(), reason })
}

/// Keeps `config.secret` equal to the file at `path`.
pub(crate) fn watch_secret(path: &Path, config: &TransportConfig) {
    let (path, TransportConfig { secret, open_sessions, .. }) = (path.to_owned(), config.clone());
    spawn_thread("secret-file", move || {
        let (mut previous_contents, mut handled_contents) = (None, None);
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let result = read_secret(&path, ClusterSecret::parse_for_gateway);
            let contents =
                Some(result.as_ref().map(ClusterSecret::expose_text).map_err(NodeError::to_string));
            if std::mem::replace(&mut previous_contents, contents.clone()) != contents
                || std::mem::replace(&mut handled_contents, contents.clone()) == contents
            {
                continue;
            }
            match result {
                Err(error) => tracing::warn!(%error, "keeping the previous secret"),
                Ok(new_secret) if new_secret.is_gateway_credential() != secret.is_gateway_credential() => {
                    tracing::warn!(
                        "keeping the previous secret: a change to or from a gateway credential needs a restart"
                    );
                }
                Ok(new_secret) if secret.is_extended_by(&new_secret) => {
                    tracing::warn!(
                        "keeping the previous secret: the file has other text beside it; start a further secret's line \
                         with `accept `, and a comment's line with `#`"
                    );
                }
                Ok(new_secret) if secret.replace(&new_secret) => {
                    open_sessions.close_retired_sessions(&secret);
                    tracing::info!(generation = secret.get_generation(), "reloaded the secret");
                }
                Ok(_) => {}
            }
        }
    });
}
