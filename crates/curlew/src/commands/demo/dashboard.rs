//! Bundles the embedded dashboard, and serves it on loopback with the cluster's URLs and a token.

use std::convert::Infallible;
use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use curlew_bundler::bundle_browser_script;
use curlew_types::ClusterSecret;
use futures_util::StreamExt;
use http_body_util::Full;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HOST, X_CONTENT_TYPE_OPTIONS};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};

use crate::connection::TokenSigner;

/// Each file's path in the repository, and its text.
const SOURCES: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/dashboard_sources.rs"));
const PAGE_DIRECTORY: &str = "examples/dispatch/dashboard";
const CLIENT_ENTRY: &str = "sdk/typescript/src/index.ts";
const DISPATCHER_ROLE: &str = "dispatcher";
const MAX_CONNECTIONS: usize = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub async fn bind_listener(port: u16) -> anyhow::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
        .await
        .with_context(|| format!("cannot listen on port {port}"))
}

pub struct Dashboard {
    page: Bytes,
    style_sheet: Bytes,
    script: Bytes,
    urls: Vec<String>,
    signer: TokenSigner,
}

impl Dashboard {
    /// Writes the sources into `directory`, and bundles them.
    pub fn build(directory: &Path, urls: Vec<String>, secret: &ClusterSecret) -> anyhow::Result<Self> {
        for (relative_path, text) in SOURCES {
            let path = directory.join(relative_path);
            fs::create_dir_all(path.parent().unwrap_or(directory))
                .and_then(|()| fs::write(&path, text))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let page_directory = directory.join(PAGE_DIRECTORY);
        let aliases = [("@curlew/client", &*directory.join(CLIENT_ENTRY))];
        Ok(Self {
            page: fs::read(page_directory.join("index.html"))?.into(),
            style_sheet: fs::read(page_directory.join("style.css"))?.into(),
            script: bundle_browser_script(&page_directory.join("main.ts"), &aliases)?.code.into(),
            urls,
            signer: TokenSigner::new(secret, DISPATCHER_ROLE),
        })
    }

    pub async fn serve(&self, listener: TcpListener) -> Infallible {
        let connections = futures_util::stream::repeat(()).then(|()| listener.accept());
        let serve_accepted = async |accepted: std::io::Result<(TcpStream, _)>| match accepted {
            Ok((stream, _)) => self.serve_connection(stream).await,
            Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
        };
        connections.for_each_concurrent(MAX_CONNECTIONS, &serve_accepted).await;
        unreachable!("the stream of connections is endless")
    }

    async fn serve_connection(&self, stream: TcpStream) {
        let service = service_fn(|request| std::future::ready(self.build_response(&request)));
        // An error concerns only this browser connection.
        let _ = http1::Builder::new()
            .timer(TokioTimer::new())
            .serve_connection(TokioIo::new(stream), service)
            .await;
    }

    fn build_response<B>(&self, request: &Request<B>) -> hyper::http::Result<Response<Full<Bytes>>> {
        let host = request.headers().get(HOST).and_then(|host| host.to_str().ok());
        let (status, content_type, body) = match (request.method(), request.uri().path()) {
            _ if !host.is_some_and(is_loopback_host) => {
                (StatusCode::FORBIDDEN, "text/plain", "the Host header must be 127.0.0.1 or localhost".into())
            }
            (&Method::GET, "/") => (StatusCode::OK, "text/html", self.page.clone()),
            (&Method::GET, "/style.css") => (StatusCode::OK, "text/css", self.style_sheet.clone()),
            (&Method::GET, "/main.js") => (StatusCode::OK, "text/javascript", self.script.clone()),
            (&Method::GET, "/config.json") => {
                let config = json!({ "urls": self.urls, "token": self.signer.mint_token() });
                (StatusCode::OK, "application/json", config.to_string().into())
            }
            _ => (StatusCode::NOT_FOUND, "text/plain", "not found".into()),
        };
        Response::builder()
            .status(status)
            .header(CONTENT_TYPE, format!("{content_type}; charset=utf-8"))
            .header(CACHE_CONTROL, "no-store")
            .header(X_CONTENT_TYPE_OPTIONS, "nosniff")
            .body(Full::new(body))
    }
}

/// Another site whose name resolves to loopback (DNS rebinding) must not be able to read the token.
fn is_loopback_host(host: &str) -> bool {
    matches!(host.rsplit_once(':').map_or(host, |(name, _)| name), "127.0.0.1" | "localhost")
}
