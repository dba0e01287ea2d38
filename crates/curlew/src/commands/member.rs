//! `curlew member`: lists and changes the cluster's members.

use curlew_client::HttpClient;
use curlew_protocol::admin::{AdminRequest, LogPage, ReadmitReport};
use curlew_types::Seq;
use serde::de::IgnoredAny;

use super::status::format_members;
use crate::connection::ConnectionOptions;
use crate::output::{print_notice, print_result};

#[derive(clap::Args)]
pub struct Options {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the members
    List,
    /// Add a node, which votes once it has caught up
    Add {
        /// The node's --name
        name: String,
        /// The address at which its peers reach it
        #[arg(value_name = "HOST:PORT")]
        peer_address: String,
        /// Add a member that holds the data and serves reads, but never votes
        #[arg(long)]
        replica: bool,
    },
    /// Make a replica a voter
    Promote {
        /// The node's --name
        name: String,
    },
    /// Make a voter a replica
    Demote {
        /// The node's --name
        name: String,
    },
    /// Let a sealed node join the running epoch, after it has kept its files
    Readmit {
        /// The node's --name
        name: String,
    },
    /// Remove a member
    Remove {
        /// The node's --name
        name: String,
    },
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let connection = options.connection.resolve()?;
    let client = connection.create_http_client()?;
    let (result, request) = match options.action {
        Action::List => return print_members(&client, connection.endpoints.urls().len()).await,
        Action::Add { name, peer_address, replica: true } => (
            format!("added {name} as a replica"),
            AdminRequest::AddReplica { name: name.into(), peer_address },
        ),
        Action::Promote { name } => {
            (format!("promoted {name}"), AdminRequest::PromoteMember { name: name.into() })
        }
        Action::Demote { name } => {
            (format!("demoted {name}"), AdminRequest::DemoteMember { name: name.into() })
        }
        Action::Add { name, peer_address, replica: false } => {
            (format!("added {name}"), AdminRequest::AddMember { name: name.into(), peer_address })
        }
        Action::Readmit { name } => {
            let mut report: ReadmitReport =
                client.send_admin(&AdminRequest::ReadmitMember { name: name.as_str().into() }).await?;
            if report.history.is_some() {
                // A page past the end of the log has only the cluster's branches. The readmission has succeeded without it.
                let request = AdminRequest::ReadLog {
                    from: Some(Seq(i64::MAX as u64)),
                    epoch: None,
                    tables: Vec::new(),
                };
                let page = client.send_admin::<LogPage>(&request).await.ok();
                report.missing_record_count = page.and_then(|page| report.count_records_outside(page));
            }
            return print_result(describe_readmission(&name, &report));
        }
        Action::Remove { name } => {
            (format!("removed {name}"), AdminRequest::RemoveMember { name: name.into() })
        }
    };
    client.send_admin::<IgnoredAny>(&request).await?;
    print_result(result)
}

fn describe_readmission(name: &str, report: &ReadmitReport) -> String {
    let Some(prefix) = &report.kept_prefix else {
        return format!("readmitted {name}; the cluster lacks 0 of its records");
    };
    let comparison = match report.missing_record_count {
        Some(count) => format!("the cluster lacks {count} of its records"),
        None => "the logs no longer show how many of its records the cluster lacks".to_owned(),
    };
    format!(
        "readmitted {name}; {comparison}\n\
         It has kept its files. Read them on its machine, with its data directory as DIR:\n  \
         curlew log --data-dir DIR/{prefix}\n  \
         curlew export TABLE --data-dir DIR/{prefix}"
    )
}

/// Prefers a ready endpoint, because a removed or isolated node sees healthy members as unreachable.
async fn print_members(client: &HttpClient, endpoint_count: usize) -> anyhow::Result<()> {
    let mut results = Vec::new();
    for index in 0..endpoint_count {
        match client.get_endpoint_status(index).await {
            Ok(status) if status.ready => return print_result(format_members(&status.members)),
            result => results.push(result),
        }
    }
    let status = results.into_iter().reduce(Result::or).expect("there is at least one endpoint")?;
    let detail = status.detail.map(|detail| format!(" ({detail})")).unwrap_or_default();
    print_notice(format_args!("{} is not ready{detail}, so its list may be outdated", status.name));
    print_result(format_members(&status.members))
}
