//! `curlew dev`: runs a local cluster, and deploys the application whenever its files change.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use curlew_bundler::{APPLICATION_ENTRY, Bundle, BundleError, bundle_application};
use curlew_gateway::token::TokenKey;
use curlew_launcher::ClusterConfig;
use curlew_types::ErrorOutcome;
use tokio::net::TcpListener;

use super::codegen::{is_generated_file, write_client_code};
use super::deploy::{create_arguments, send_deploy};
use crate::connection::{Connection, read_secret};
use crate::local::app_page::{API_FILE, AppPage, PAGE_FILE};
use crate::local::page_server::{bind_listener, serve_pages};
use crate::local::{ApplicationLog, Supervisor, announce_console};
use crate::output::{print_notice, print_result};

const DEFAULT_DATA_DIRECTORY: &str = ".curlew";
/// The file in the data directory that holds the page's last port.
const WEB_PORT_FILE: &str = "web-port";
/// Polling a bundle's few inputs works on every file system, and with editors that save by renaming.
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Options {
    /// The directory that holds app.ts
    #[arg(value_name = "APP_DIR", default_value = ".")]
    app_directory: PathBuf,
    /// The number of node processes
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=9))]
    nodes: u8,
    /// Where the data, logs and secret are kept across runs [default: APP_DIR/.curlew]
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// The first node's port, which the other nodes' ports follow [default: the last run's, or a free one]
    #[arg(long, value_name = "P")]
    port: Option<u16>,
    /// The port of the page in APP_DIR/web [default: the last run's, or a free one]
    #[arg(long, value_name = "P")]
    web_port: Option<u16>,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let entry = options.app_directory.join(APPLICATION_ENTRY);
    ensure!(entry.is_file(), "{} does not exist; APP_DIR must hold an application", entry.display());
    let app_directory = options.app_directory.canonicalize()?;
    let directory =
        options.data_directory.map_or_else(|| create_default_data_directory(&app_directory), Ok)?;
    let config = ClusterConfig {
        directory: Some(directory.clone()),
        first_client_port: options.port,
        node_arguments: vec![
            "--log-format=json".into(),
            "--allow-egress=127.0.0.0/8,::1".into(),
            "--env-file-if-exists".into(),
            app_directory.join(".env").into(),
        ],
        recovers_copies: true,
        ..ClusterConfig::new(std::env::current_exe()?, options.nodes.into())
    };
    let has_page = app_directory.join(PAGE_FILE).is_file();
    let listener =
        if has_page { Some(bind_page_listener(options.web_port, &directory).await?) } else { None };
    let page_address = listener.as_ref().map(|listener| listener.local_addr()).transpose()?;
    let supervisor = Supervisor::start(config, Some(&app_directory))?;
    if let Some(address) = page_address {
        let path = directory.join(WEB_PORT_FILE);
        std::fs::write(&path, address.port().to_string())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    announce_console(&supervisor.cluster)?;
    let logs = supervisor.cluster.nodes().iter().map(|node| ApplicationLog::open(node.log_file()));
    let mut logs: Vec<_> = logs.collect::<Result<_, _>>().context("cannot open a node's log")?;
    let urls = supervisor.cluster.urls().join(",");
    let connection = Connection::create_local(&supervisor.cluster)?;
    let key = TokenKey::new(&read_secret(supervisor.cluster.secret_file())?);
    let page = AppPage { app_directory: app_directory.clone(), urls: supervisor.cluster.urls(), key };
    let mut watcher = Watcher {
        app_directory,
        connection,
        versions: BTreeMap::new(),
        last_build: None,
        was_refused: false,
        built_at: Instant::now(),
    };
    let watch = async move {
        watcher.deploy_application().await;
        if let Some(address) = page_address {
            print_notice(format_args!("open the page at http://{address}/"));
        }
        print_result(urls)?;
        loop {
            tokio::time::sleep(WATCH_INTERVAL).await;
            logs.iter_mut()
                .try_for_each(ApplicationLog::print_new_entries)
                .context("cannot read a node's log")?;
            if watcher.needs_build() {
                watcher.deploy_application().await;
            }
        }
    };
    let work = async {
        let Some(listener) = listener else { return watch.await };
        tokio::select! {
            result = watch => result,
            never = serve_pages(listener, |uri| page.get_resource(uri)) => match never {},
        }
    };
    supervisor.run_until_stopped(RETRY_DELAY, work).await
}

/// Prefers the last run's port, at which the tabs that are still open ask for their tokens.
async fn bind_page_listener(port: Option<u16>, data_directory: &Path) -> anyhow::Result<TcpListener> {
    let last_port = std::fs::read_to_string(data_directory.join(WEB_PORT_FILE)).ok();
    if port.is_none()
        && let Some(last_port) = last_port.and_then(|text| text.parse().ok())
        && let Ok(listener) = bind_listener(last_port).await
    {
        return Ok(listener);
    }
    bind_listener(port.unwrap_or(0)).await
}

/// The directory ignores itself, so that its secret is not committed with the application.
fn create_default_data_directory(app_directory: &Path) -> anyhow::Result<PathBuf> {
    let directory = app_directory.join(DEFAULT_DATA_DIRECTORY);
    std::fs::create_dir_all(&directory)
        .and_then(|()| std::fs::write(directory.join(".gitignore"), "*\n"))
        .with_context(|| format!("cannot write to {}; choose another --data-dir", directory.display()))?;
    Ok(directory)
}

/// A file's modification time and length, or `None` if it is missing.
type FileVersion = Option<(SystemTime, u64)>;

fn read_version(path: &Path) -> FileVersion {
    let metadata = path.metadata().ok()?;
    Some((metadata.modified().ok()?, metadata.len()))
}

struct Watcher {
    app_directory: PathBuf,
    connection: Connection,
    /// The version that each watched path had before the last build read it.
    versions: BTreeMap<PathBuf, FileVersion>,
    /// The last bundle or error message. An equal one is neither deployed nor reported again.
    last_build: Option<Result<Bundle, String>>,
    /// Whether the cluster refused the last deploy. It may accept the same bundle once the data has changed.
    was_refused: bool,
    built_at: Instant,
}

impl Watcher {
    /// A failed build is repeated, because the file that it lacks may be created in any directory.
    fn needs_build(&self) -> bool {
        (matches!(self.last_build, Some(Err(_))) && self.built_at.elapsed() >= RETRY_DELAY)
            || self.versions.iter().any(|(path, version)| read_version(path) != *version)
    }

    async fn deploy_application(&mut self) {
        let was_saved = (self.versions.iter())
            .any(|(path, version)| path.is_file() && version.is_some() && read_version(path) != *version);
        let build = self.build_bundle();
        self.built_at = Instant::now();
        if self.last_build.as_ref() == Some(&build) && !(self.was_refused && was_saved) {
            return;
        }
        self.was_refused = false;
        match &build {
            Ok(bundle) => self.was_refused = !self.deploy_bundle(bundle.clone()).await,
            Err(message) => print_notice(format_args!("deploy failed: {message}")),
        }
        self.last_build = Some(build);
    }

    fn build_bundle(&mut self) -> Result<Bundle, String> {
        self.versions.iter_mut().for_each(|(path, version)| *version = read_version(path));
        let result = bundle_application(&self.app_directory);
        let input_files = match &result {
            Ok(Bundle { input_files, .. }) | Err(BundleError::InvalidSource { input_files, .. }) => {
                &input_files[..]
            }
            Err(_) => &[],
        };
        // A directory changes when a missing import is created in it. A new path starts as missing, which
        // causes one more build: the file may have changed after this one read it.
        for path in input_files.iter().chain([&self.app_directory.join(APPLICATION_ENTRY)]) {
            for watched in path.ancestors().take(2) {
                self.versions.entry(watched.into()).or_default();
            }
        }
        result.map_err(|error| error.to_string())
    }

    fn update_page_api(&self) {
        let path = self.app_directory.join(API_FILE);
        if is_generated_file(&path)
            && let Err(error) = write_client_code(&self.app_directory, &path)
        {
            print_notice(format_args!("cannot update {API_FILE}: {error:#}"));
        }
    }

    /// Retries until the cluster accepts or rejects `bundle`, and returns whether it accepted it.
    async fn deploy_bundle(&self, bundle: Bundle) -> bool {
        let arguments = create_arguments(bundle);
        loop {
            let failure = match send_deploy(&self.connection, &arguments).await {
                Ok(Ok(report)) => {
                    report.changes.iter().for_each(print_notice);
                    self.update_page_api();
                    print_notice("deployed");
                    return true;
                }
                Ok(Err(error)) if error.outcome != ErrorOutcome::Unknown && error.http_status() < 429 => {
                    print_notice(format_args!("deploy failed: {error}"));
                    return false;
                }
                Ok(Err(error)) => error.into(),
                Err(error) => error,
            };
            print_notice(format_args!("retrying the deploy: {failure:#}"));
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
