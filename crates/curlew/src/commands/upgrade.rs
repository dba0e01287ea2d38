//! `curlew upgrade`: shows each process's release, and raises the cluster version.

use curlew_protocol::admin::{AdminRequest, UpgradeStatus};
use curlew_types::{NodeName, Release};

use crate::connection::ConnectionOptions;
use crate::output::{format_table, print_notice, print_result};

#[derive(clap::Args)]
pub struct Options {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the cluster version, and the release of each member and gateway
    Status,
    /// Raise the cluster version, after which no process can return to the previous release
    Finalize,
}

fn format_row(name: &NodeName, kind: &str, release: Option<&Release>) -> [String; 4] {
    let (number, versions) = release
        .map_or(("-".into(), "-".into()), |release| (release.number.clone(), release.versions.to_string()));
    [name.to_string(), kind.into(), number, versions]
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let client = options.connection.resolve()?.create_http_client()?;
    if let Action::Finalize = options.action {
        let status: UpgradeStatus = client.send_admin(&AdminRequest::FinalizeUpgrade {}).await?;
        return print_result(format_args!("cluster version {}", status.cluster_version));
    }
    let status: UpgradeStatus = client.send_admin(&AdminRequest::GetUpgradeStatus {}).await?;
    let mut rows = vec![["NAME", "KIND", "RELEASE", "CLUSTER VERSIONS"].map(String::from)];
    rows.extend(status.members.iter().map(|(name, release)| format_row(name, "member", release.as_ref())));
    rows.extend(status.gateways.iter().map(|(name, release)| format_row(name, "gateway", Some(release))));
    print_result(format_args!("cluster version {}", status.cluster_version))?;
    print_result(format_table(&rows))?;
    match status.choose_final_version() {
        Ok(version) if version == status.cluster_version => {}
        Ok(version) => print_notice(format_args!(
            "`curlew upgrade finalize` would raise the cluster version to {version}"
        )),
        Err(message) => print_notice(message),
    }
    Ok(())
}
