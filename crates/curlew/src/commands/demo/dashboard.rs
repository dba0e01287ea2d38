//! Bundles the embedded dashboard, and answers its requests with the cluster's URLs and a token.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use curlew_bundler::bundle_browser_script;
use curlew_types::ClusterSecret;
use hyper::Uri;
use serde_json::json;

use crate::connection::TokenSigner;
use crate::embedded_sources::{CLIENT_DIRECTORY, write_sources};
use crate::local::page_server::{PageResult, create_not_found};

const PAGE_DIRECTORY: &str = "examples/dispatch/dashboard";
const DISPATCHER_ROLE: &str = "dispatcher";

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
        let (page_directory, client_directory) =
            (directory.join(PAGE_DIRECTORY), directory.join(CLIENT_DIRECTORY));
        write_sources(PAGE_DIRECTORY, &page_directory)?;
        write_sources(CLIENT_DIRECTORY, &client_directory)?;
        // It serves the type checker, and extends a file that is not embedded.
        fs::remove_file(page_directory.join("tsconfig.json"))?;
        let aliases = [("@curlew/client", &*client_directory.join("index.ts"))];
        Ok(Self {
            page: fs::read(page_directory.join("index.html"))?.into(),
            style_sheet: fs::read(page_directory.join("style.css"))?.into(),
            script: bundle_browser_script(&page_directory.join("main.ts"), &aliases)?.code.into(),
            urls,
            signer: TokenSigner::new(secret, DISPATCHER_ROLE),
        })
    }

    pub fn get_resource(&self, uri: &Uri) -> PageResult {
        match uri.path() {
            "/" => Ok(("text/html", self.page.clone())),
            "/style.css" => Ok(("text/css", self.style_sheet.clone())),
            "/main.js" => Ok(("text/javascript", self.script.clone())),
            "/config.json" => {
                let config = json!({ "urls": self.urls, "token": self.signer.mint_token() });
                Ok(("application/json", config.to_string().into()))
            }
            _ => Err(create_not_found()),
        }
    }
}
