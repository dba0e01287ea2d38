//! The TLS flags' effect: loading and reloading the certificate, and refusing plain text on a network.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::CertificateStore;
use signal_hook::consts::SIGHUP;
use signal_hook::iterator::Signals;

use crate::NodeError;
use crate::options::TlsOptions;
use crate::spawn::spawn_thread;

/// Reading the files, unlike watching them, also follows replaced symbolic links and network file systems.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the certificate for clients of `address`, if any, and keeps it up to date.
pub(crate) fn prepare_tls(
    options: &TlsOptions,
    address: SocketAddr,
) -> Result<Option<Arc<CertificateStore>>, NodeError> {
    let (Some(chain_file), Some(key_file)) = (&options.tls_cert, &options.tls_key) else {
        let is_allowed = options.allow_plaintext || address.ip().to_canonical().is_loopback();
        return if is_allowed { Ok(None) } else { Err(NodeError::Plaintext(address)) };
    };
    let store = Arc::new(CertificateStore::load(chain_file, key_file)?);
    let (mut signals, signaled_store, polled_store) = (Signals::new([SIGHUP])?, store.clone(), store.clone());
    spawn_thread("tls-signals", move || signals.forever().for_each(|_| log_reload(signaled_store.reload())));
    spawn_thread("tls-files", move || {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            polled_store.poll_files().into_iter().for_each(log_reload);
        }
    });
    Ok(Some(store))
}

fn log_reload(result: Result<(), curlew_gateway::CertificateError>) {
    match result {
        Ok(()) => tracing::info!("reloaded the TLS certificate"),
        Err(error) => tracing::warn!(%error, "keeping the previous TLS certificate"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_text_beyond_loopback_needs_the_flag() {
        let is_allowed = |address: &str, allow_plaintext| {
            let options = TlsOptions { tls_cert: None, tls_key: None, allow_plaintext };
            prepare_tls(&options, address.parse().unwrap()).is_ok()
        };
        for address in ["127.0.0.1:1", "127.8.0.1:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
            assert!(is_allowed(address, false), "{address}");
        }
        for address in ["0.0.0.0:1", "[::]:1", "192.0.2.1:1"] {
            assert!(!is_allowed(address, false) && is_allowed(address, true), "{address}");
        }
    }
}
