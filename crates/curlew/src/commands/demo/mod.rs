//! `curlew demo`: five nodes, the dispatch example, simulated couriers and a live dashboard.

mod couriers;
mod dashboard;

use std::time::Duration;

use anyhow::Context;
use curlew_launcher::ClusterConfig;

use self::dashboard::Dashboard;
use crate::connection::read_secret;
use crate::local::page_server::{bind_listener, serve_pages};
use crate::local::{Supervisor, announce_console};
use crate::output::{print_notice, print_result};

const CLUSTER_SIZE: usize = 5;
/// Long enough to watch the cluster work without the node.
const RESTART_DELAY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Options {
    /// The dashboard's port [default: a free one]
    #[arg(long, value_name = "P")]
    port: Option<u16>,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let listener = bind_listener(options.port.unwrap_or(0)).await?;
    let dashboard_url = format!("http://{}/", listener.local_addr()?);
    let supervisor = Supervisor::start(ClusterConfig::new(std::env::current_exe()?, CLUSTER_SIZE), None)?;
    let cluster = &supervisor.cluster;

    let app_directory = cluster.directory().join("dispatch");
    curlew_dispatch::write_files(&app_directory, curlew_dispatch::SOURCES)
        .context("cannot write the example's source files")?;
    cluster.deploy(&app_directory)?;
    let (urls, secret) = (cluster.urls(), read_secret(cluster.secret_file())?);
    let dashboard = Dashboard::build(&cluster.directory().join("dashboard"), urls.clone(), &secret)?;

    announce_console(cluster)?;
    print_notice("Open the dashboard. To see a failover, kill -9 the leader that `curlew status` names.");
    print_result(dashboard_url)?;
    let work = async {
        tokio::select! {
            result = couriers::run_couriers(&urls, &secret) => match result? {},
            never = serve_pages(listener, |uri| dashboard.get_resource(uri)) => match never {},
        }
    };
    supervisor.run_until_stopped(RESTART_DELAY, work).await
}
