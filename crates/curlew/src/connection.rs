//! The flags that every client command takes: which cluster to reach, and as whom.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use anyhow::Context;
use curlew_client::{
    CallOptions, Client, ClientOptions, CoreConfig, Driver, Endpoints, HttpClient, TokenIssuer, TokenSource,
};
use curlew_gateway::token::{TokenKey, read_unix_time_ms};
use curlew_types::{ADMIN_ROLE, ClusterSecret, Payload};

use crate::local::registry;

/// How long a token that a command mints for its own use is valid.
pub const MINTED_TOKEN_TTL: Duration = Duration::from_secs(60 * 60);
/// How long a series of requests keeps one issue time. It is well below [`MINTED_TOKEN_TTL`].
const SESSION_TOKEN_INTERVAL_MS: u64 = 600_000;
const CLOCK_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionOptions {
    /// Nodes or gateways, as http://HOST:PORT[,...] [default: a running `curlew dev`]
    #[arg(long, env = "CURLEW_URL", value_delimiter = ',', global = true)]
    url: Vec<String>,
    /// The caller's token [env: CURLEW_TOKEN]
    #[arg(long, conflicts_with = "secret_file", global = true)]
    token: Option<String>,
    /// Act as an admin, with the cluster secret in this file [env: CURLEW_SECRET_FILE]
    #[arg(long, value_name = "FILE", global = true)]
    secret_file: Option<PathBuf>,
    /// Act as the user with this subject instead of as an admin; it needs the cluster secret
    #[arg(long = "as", value_name = "SUBJECT", conflicts_with = "token", global = true)]
    acting_subject: Option<String>,
    /// A role of the user in --as; repeat it for several
    #[arg(long = "role", value_name = "ROLE", requires = "acting_subject", global = true)]
    acting_roles: Vec<String>,
    /// Trust the PEM certificates in this file for https:// URLs, instead of the system's
    #[arg(long, env = "CURLEW_CA_FILE", value_name = "FILE", global = true)]
    ca_file: Option<PathBuf>,
    /// How long to retry a request, at most 5m
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration, global = true)]
    timeout: Duration,
}

impl ConnectionOptions {
    /// Applies the environment and finds a running `curlew dev`, whose secret is used only for its own URLs.
    pub fn resolve(self) -> anyhow::Result<Connection> {
        // The variables are read here so that either flag overrides both of them.
        let read_variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let (token, mut secret_file) = match (self.token, self.secret_file) {
            (None, None) => {
                (read_variable("CURLEW_TOKEN"), read_variable("CURLEW_SECRET_FILE").map(PathBuf::from))
            }
            flags => flags,
        };
        let mut urls: Vec<String> = self.url.into_iter().filter(|url| !url.is_empty()).collect();
        if urls.is_empty() {
            let local = registry::find_local_cluster().context("pass --url or set CURLEW_URL")?;
            urls = local.urls;
            secret_file.get_or_insert(local.secret_file);
        }
        let credential = match (self.acting_subject, token, secret_file.clone()) {
            (Some(subject), _, secret_file) => {
                let path = secret_file.context("--as needs --secret-file, or a running `curlew dev`")?;
                let signer = TokenSigner::create_for_user(&read_secret(&path)?, subject, self.acting_roles)?;
                Credential::Signer(Box::new(signer))
            }
            (None, Some(token), _) => Credential::Token(token.trim().to_owned()),
            (None, None, Some(path)) => {
                Credential::Signer(Box::new(TokenSigner::new(&read_secret(&path)?, ADMIN_ROLE)))
            }
            (None, None, None) => Credential::Anonymous,
        };
        let endpoints = Endpoints::parse_with_ca_file(urls, self.ca_file.as_deref())?;
        Ok(Connection { endpoints, credential, secret_file, timeout: self.timeout })
    }
}

/// Reads the cluster secret in `secret_file`.
pub fn read_secret(secret_file: &Path) -> anyhow::Result<ClusterSecret> {
    let read_and_parse = || anyhow::Ok(ClusterSecret::parse(&std::fs::read_to_string(secret_file)?)?);
    read_and_parse().with_context(|| format!("cannot read the secret file {}", secret_file.display()))
}

/// Mints tokens for one identity.
#[derive(Clone)]
pub struct TokenSigner {
    /// Clones share it.
    key: Arc<RwLock<TokenKey>>,
    subject: String,
    roles: Vec<String>,
    /// How far this host's clock is known to be ahead of the cluster time. Clones share it.
    clock_lead_ms: Arc<AtomicU64>,
}

impl TokenSigner {
    /// Creates a signer for the built-in `role`, whose name is also the subject.
    pub fn new(secret: &ClusterSecret, role: &'static str) -> Self {
        Self {
            key: Arc::new(TokenKey::new(secret).into()),
            subject: role.into(),
            roles: vec![role.into()],
            clock_lead_ms: Arc::default(),
        }
    }

    /// Fails if `subject` or `roles` pass the limits of a token.
    fn create_for_user(secret: &ClusterSecret, subject: String, roles: Vec<String>) -> anyhow::Result<Self> {
        let key = TokenKey::new(secret);
        key.mint(&subject, &roles, read_unix_time_ms(), MINTED_TOKEN_TTL)?;
        Ok(Self { key: Arc::new(key.into()), subject, roles, clock_lead_ms: Arc::default() })
    }

    /// Signs with the present contents of `secret_file` from now on, if it is readable.
    fn reload_secret(&self, secret_file: &Path) {
        // A pipe has no contents for a second read, and may block it.
        if secret_file.is_file()
            && let Ok(secret) = read_secret(secret_file)
        {
            *self.key.write().expect("no holder of the lock panics") = TokenKey::new(&secret);
        }
    }

    pub fn mint_token(&self) -> String {
        self.mint_token_at(read_unix_time_ms())
    }

    fn mint_token_at(&self, local_time_ms: u64) -> String {
        let lead_ms = self.clock_lead_ms.load(Ordering::Relaxed);
        // Only the issue time moves back, because a gateway also checks the expiry against its own clock.
        let ttl = MINTED_TOKEN_TTL + Duration::from_millis(lead_ms);
        let key = self.key.read().expect("no holder of the lock panics");
        let token = key.mint(&self.subject, &self.roles, local_time_ms.saturating_sub(lead_ms), ttl);
        token.expect("the signer's identity is within the limits of a token")
    }
}

impl std::fmt::Debug for TokenSigner {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("TokenSigner").field("subject", &self.subject).finish_non_exhaustive()
    }
}

impl TokenIssuer for TokenSigner {
    fn reissue_token(&self, time_ms: u64) -> String {
        self.clock_lead_ms.store(read_unix_time_ms().saturating_sub(time_ms), Ordering::Relaxed);
        self.mint_token()
    }
}

enum Credential {
    Anonymous,
    Token(String),
    Signer(Box<TokenSigner>),
}

/// A cluster's endpoints and the caller's credential.
pub struct Connection {
    pub endpoints: Endpoints,
    pub timeout: Duration,
    credential: Credential,
    secret_file: Option<PathBuf>,
}

impl Connection {
    /// Creates an admin's connection to a cluster that this process started.
    pub fn create_local(cluster: &curlew_launcher::LocalCluster) -> anyhow::Result<Self> {
        let options = ConnectionOptions {
            url: cluster.urls(),
            token: None,
            acting_subject: None,
            acting_roles: Vec::new(),
            ca_file: cluster.ca_file().map(PathBuf::from),
            secret_file: Some(cluster.secret_file().into()),
            timeout: Duration::from_secs(60),
        };
        options.resolve()
    }

    /// Creates a client. With a secret file, it can be used for [`MINTED_TOKEN_TTL`].
    pub fn create_http_client(&self) -> anyhow::Result<HttpClient> {
        let client = HttpClient::new(self.endpoints.clone(), self.create_token().as_deref())?
            .with_timeout(self.timeout);
        Ok(match &self.credential {
            Credential::Signer(signer) => client.with_token_issuer(Arc::new(TokenSigner::clone(signer))),
            _ => client,
        })
    }

    /// Makes later tokens valid at once although this host's clock is ahead. Only HTTP reports the cluster time with
    /// a refusal, so this precedes each WebSocket.
    async fn detect_clock_lead(&self) -> anyhow::Result<()> {
        if self.has_secret() {
            let client = self.create_http_client()?.with_timeout(CLOCK_PROBE_TIMEOUT);
            // A gateway checks the token, and then refuses the empty name. The WebSocket reports any other failure.
            _ = client.call("", &Payload::EMPTY_OBJECT, &CallOptions::default()).await;
        }
        Ok(())
    }

    /// Returns whether the command signs its own tokens.
    pub fn has_secret(&self) -> bool {
        matches!(self.credential, Credential::Signer(_))
    }

    /// Reads the secret file again, because the secret may have been rotated.
    pub fn reload_secret(&self) {
        if let (Credential::Signer(signer), Some(path)) = (&self.credential, &self.secret_file) {
            signer.reload_secret(path);
        }
    }

    pub fn create_token(&self) -> Option<String> {
        self.create_session_token(read_unix_time_ms())
    }

    /// Creates a token for one request of a series that began at `started_at_ms`. Its issue time advances in
    /// intervals, so only the first request of each waits for a clock that is slightly ahead.
    pub fn create_session_token(&self, started_at_ms: u64) -> Option<String> {
        let elapsed_ms = read_unix_time_ms().saturating_sub(started_at_ms);
        let time_ms = started_at_ms + elapsed_ms - elapsed_ms % SESSION_TOKEN_INTERVAL_MS;
        match &self.credential {
            Credential::Anonymous => None,
            Credential::Token(token) => Some(token.clone()),
            Credential::Signer(signer) => Some(signer.mint_token_at(time_ms)),
        }
    }

    /// Creates a client that starts with the first endpoint.
    pub async fn create_websocket_client(&self) -> anyhow::Result<Client> {
        self.detect_clock_lead().await?;
        let (token, core) = (self.create_token_source(), self.create_core_config());
        Ok(Client::new(self.endpoints.clone(), ClientOptions { token, core, ..ClientOptions::default() }))
    }

    /// As [`Self::create_websocket_client`], but it reads its socket only while it is polled.
    pub async fn create_websocket_driver(&self) -> anyhow::Result<Driver> {
        self.detect_clock_lead().await?;
        Ok(Driver::new(self.endpoints.clone(), self.create_token_source(), self.create_core_config()))
    }

    fn create_core_config(&self) -> CoreConfig {
        CoreConfig { first_endpoint_index: Some(0), call_timeout: self.timeout, ..CoreConfig::default() }
    }

    /// Returns the tokens for a WebSocket client. With a secret file, they never run out.
    fn create_token_source(&self) -> TokenSource {
        match &self.credential {
            Credential::Anonymous => TokenSource::Anonymous,
            Credential::Token(token) => TokenSource::Fixed(token.clone()),
            Credential::Signer(signer) => {
                let (signer, secret_file) = (signer.clone(), self.secret_file.clone());
                TokenSource::from_provider(move || {
                    secret_file.as_deref().inspect(|path| signer.reload_secret(path));
                    std::future::ready(Ok::<_, Infallible>(signer.mint_token()))
                })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use curlew_protocol::admin::AdminRequest;
    use futures_util::FutureExt;
    use serde_json::json;

    use super::*;
    use crate::admin_session::AdminSession;

    const CLOCK_LEAD_MS: u64 = 600_000;

    fn is_early(key: &TokenKey, token: &str) -> bool {
        let time_ms = read_unix_time_ms() - CLOCK_LEAD_MS;
        key.verify(token, time_ms).unwrap().auth.get_issue_time_ms() > time_ms + 3_000
    }

    /// Returns an admin's connection to a mock gateway whose cluster time is `CLOCK_LEAD_MS` behind this host's clock.
    fn connect_to_slow_gateway(secret: &ClusterSecret) -> Connection {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), TokenKey::new(secret));
        let endpoints = Endpoints::parse([format!("http://{}", listener.local_addr().unwrap())]).unwrap();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().map(Result::unwrap) {
                let lines = BufReader::new(&stream).lines().map(Result::unwrap);
                let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
                let token = head.iter().find_map(|line| line.strip_prefix("authorization: Bearer ")).unwrap();
                let data = json!({ "timeMs": read_unix_time_ms() - CLOCK_LEAD_MS });
                let error = json!({
                    "source": "system", "code": "unavailable", "message": "", "outcome": "not_executed", "data": data,
                });
                let (status, body) = if is_early(&key, token) {
                    (503, json!({ "error": error }))
                } else {
                    (200, json!({ "result": 1 }))
                };
                let (body, headers) = (body.to_string(), "Connection: close");
                write!(
                    stream,
                    "HTTP/1.1 {status} \r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}",
                    body.len()
                )
                .unwrap();
                // Closing a socket with unread input would reset it.
                _ = std::io::copy(&mut stream, &mut std::io::sink());
            }
        });
        let credential = Credential::Signer(Box::new(TokenSigner::new(secret, ADMIN_ROLE)));
        Connection { endpoints, credential, secret_file: None, timeout: Duration::from_secs(20) }
    }

    #[test]
    fn reissued_token_is_valid_on_a_gateway_whose_clock_is_far_ahead_of_the_cluster_time() {
        let (secret, now_ms) = (ClusterSecret::generate([1; 32]), read_unix_time_ms());
        let cluster_time_ms = now_ms - 2 * MINTED_TOKEN_TTL.as_millis() as u64;
        let token = TokenSigner::new(&secret, ADMIN_ROLE).reissue_token(cluster_time_ms);
        let identity = TokenKey::new(&secret).verify(&token, now_ms).unwrap();
        assert!(identity.auth.get_issue_time_ms() <= cluster_time_ms + (read_unix_time_ms() - now_ms));
    }

    #[test]
    fn session_token_keeps_its_issue_time_for_an_interval() {
        let secret = ClusterSecret::generate([1; 32]);
        let connection = connect_to_slow_gateway(&secret);
        let get_issue_time_ms = |started_at_ms| {
            let token = connection.create_session_token(started_at_ms).unwrap();
            TokenKey::new(&secret).verify(&token, read_unix_time_ms()).unwrap().auth.get_issue_time_ms()
        };
        let now_ms = read_unix_time_ms();
        for interval_count in [0, 1, 20] {
            let expected_ms = now_ms - 20_000;
            let started_at_ms = expected_ms - interval_count * SESSION_TOKEN_INTERVAL_MS;
            assert_eq!(get_issue_time_ms(started_at_ms), expected_ms, "{interval_count} intervals");
        }
    }

    #[tokio::test]
    async fn websocket_client_gets_tokens_of_the_cluster_time_without_an_earlier_refusal() {
        let secret = ClusterSecret::generate([1; 32]);
        let connection = connect_to_slow_gateway(&secret);
        drop(connection.create_websocket_client().await.unwrap());
        assert!(!is_early(&TokenKey::new(&secret), &connection.create_token().unwrap()));
    }

    #[tokio::test]
    async fn signer_with_a_fast_clock_reissues_its_tokens_at_the_cluster_time() {
        let secret = ClusterSecret::generate([1; 32]);
        let connection = connect_to_slow_gateway(&secret);
        let client = connection.create_http_client().unwrap();
        let reply = client.call("getOne", &Payload::EMPTY_OBJECT, &CallOptions::default()).await.unwrap();
        assert_eq!(reply.result.unwrap().to_value::<u8>().unwrap(), 1);
        assert!(!is_early(&TokenKey::new(&secret), &connection.create_token().unwrap()));
    }

    #[test]
    fn a_session_request_does_not_panic_when_its_runtime_shuts_down() {
        // The runtime never runs the request, so nothing connects.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let endpoints = Endpoints::parse_with_ca_file(["http://127.0.0.1:0"], None).unwrap();
        let connection = Connection {
            endpoints,
            credential: Credential::Anonymous,
            secret_file: None,
            timeout: Duration::from_secs(1),
        };
        let session = AdminSession::new(connection).unwrap();
        let mut request = Box::pin(session.send::<()>(AdminRequest::Verify {}));
        let context = runtime.enter();
        assert!(request.as_mut().now_or_never().is_none());
        drop(context);
        drop(runtime);
        assert!(request.now_or_never().is_none());
    }
}
