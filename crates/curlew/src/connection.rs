//! The flags that every client command takes: which cluster to reach, and as whom.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use curlew_client::{Client, ClientOptions, CoreConfig, Driver, Endpoints, HttpClient, TokenSource};
use curlew_gateway::token::{TokenKey, read_unix_time_ms};
use curlew_types::{ADMIN_ROLE, ClusterSecret};

use crate::local::registry;

/// How long a token that a command mints for its own use is valid.
pub const MINTED_TOKEN_TTL: Duration = Duration::from_secs(60 * 60);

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
        let credential = match (self.acting_subject, token, secret_file) {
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
        Ok(Connection { endpoints, credential, timeout: self.timeout })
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
    key: TokenKey,
    subject: String,
    roles: Vec<String>,
}

impl TokenSigner {
    /// Creates a signer for the built-in `role`, whose name is also the subject.
    pub fn new(secret: &ClusterSecret, role: &'static str) -> Self {
        Self { key: TokenKey::new(secret), subject: role.into(), roles: vec![role.into()] }
    }

    /// Fails if `subject` or `roles` pass the limits of a token.
    fn create_for_user(secret: &ClusterSecret, subject: String, roles: Vec<String>) -> anyhow::Result<Self> {
        let key = TokenKey::new(secret);
        key.mint(&subject, &roles, read_unix_time_ms(), MINTED_TOKEN_TTL)?;
        Ok(Self { key, subject, roles })
    }

    pub fn mint_token(&self) -> String {
        let token = self.key.mint(&self.subject, &self.roles, read_unix_time_ms(), MINTED_TOKEN_TTL);
        token.expect("the signer's identity is within the limits of a token")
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
        Ok(HttpClient::new(self.endpoints.clone(), self.create_token().as_deref())?
            .with_timeout(self.timeout))
    }

    pub fn create_token(&self) -> Option<String> {
        match &self.credential {
            Credential::Anonymous => None,
            Credential::Token(token) => Some(token.clone()),
            Credential::Signer(signer) => Some(signer.mint_token()),
        }
    }

    /// Creates a client that starts with the first endpoint.
    pub fn create_websocket_client(&self) -> Client {
        let (token, core) = (self.create_token_source(), self.create_core_config());
        Client::new(self.endpoints.clone(), ClientOptions { token, core, ..ClientOptions::default() })
    }

    /// As [`Self::create_websocket_client`], but it reads its socket only while it is polled.
    pub fn create_websocket_driver(&self) -> Driver {
        Driver::new(self.endpoints.clone(), self.create_token_source(), self.create_core_config())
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
                let signer = signer.clone();
                TokenSource::from_provider(move || {
                    std::future::ready(Ok::<_, Infallible>(signer.mint_token()))
                })
            }
        }
    }
}
