//! Bundles the embedded dashboard and tracking page, and answers their requests with the cluster's URLs and a token.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use bytes::Bytes;
use curlew_bundler::bundle_browser_script;
use curlew_gateway::token::{TokenKey, read_unix_time_ms};
use curlew_types::ClusterSecret;
use hyper::{StatusCode, Uri};
use serde_json::json;

use crate::connection::MINTED_TOKEN_TTL;
use crate::embedded_sources::{CLIENT_DIRECTORY, write_sources};
use crate::local::page_server::{PageResult, create_not_found};

const PAGE_DIRECTORY: &str = "examples/dispatch/dashboard";
/// The URL path, the media type and the source file of each static resource.
const RESOURCES: [(&str, &str, &str); 5] = [
    ("/", "text/html", "index.html"),
    ("/main.js", "text/javascript", "main.ts"),
    ("/track", "text/html", "track.html"),
    ("/track.js", "text/javascript", "track.ts"),
    ("/style.css", "text/css", "style.css"),
];

pub struct Dashboard {
    /// The media type and the body, by URL path.
    resources: HashMap<&'static str, (&'static str, Bytes)>,
    urls: Vec<String>,
    key: TokenKey,
}

impl Dashboard {
    /// Writes the sources into `directory`, and bundles them.
    pub fn build(directory: &Path, urls: Vec<String>, secret: &ClusterSecret) -> anyhow::Result<Self> {
        let (page_directory, client_directory) =
            (directory.join(PAGE_DIRECTORY), directory.join(CLIENT_DIRECTORY));
        write_sources(PAGE_DIRECTORY, &page_directory)?;
        write_sources(CLIENT_DIRECTORY, &client_directory)?;
        // It serves the type checker, and extends a file that is not embedded.
        fs::remove_file(page_directory.join("tsconfig.json"))?;
        let aliases = [("@curlew/client", &*client_directory.join("index.ts"))];
        let mut resources = HashMap::new();
        for (url_path, media_type, file_name) in RESOURCES {
            let source = page_directory.join(file_name);
            let body = if file_name.ends_with(".ts") {
                bundle_browser_script(&source, &aliases)?.code.into()
            } else {
                fs::read(source)?.into()
            };
            resources.insert(url_path, (media_type, body));
        }
        Ok(Self { resources, urls, key: TokenKey::new(secret) })
    }

    pub fn get_resource(&self, uri: &Uri) -> PageResult {
        match uri.path() {
            "/config.json" => self.create_config(uri.query().unwrap_or_default()),
            path => self.resources.get(path).cloned().ok_or_else(create_not_found),
        }
    }

    /// The token is that of a job's customer if `query` has the parameter `job`, and otherwise a dispatcher's.
    fn create_config(&self, query: &str) -> PageResult {
        let (subject, role) = match form_urlencoded::parse(query.as_bytes()).find(|(name, _)| name == "job") {
            Some((_, job)) => {
                let job_id: i64 = job
                    .parse()
                    .map_err(|_| (StatusCode::BAD_REQUEST, format!("job is {job:?}, expected an integer")))?;
                (format!("job:{job_id}"), "customer")
            }
            None => ("dispatcher".to_owned(), "dispatcher"),
        };
        let token = self.key.mint(&subject, &[role.to_owned()], read_unix_time_ms(), MINTED_TOKEN_TTL);
        let token = token.expect("the pages' subjects and roles are within the limits");
        Ok(("application/json", json!({ "urls": self.urls, "token": token }).to_string().into()))
    }
}
