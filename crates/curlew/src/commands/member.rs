//! `curlew member`: lists and changes the cluster's members.

use curlew_protocol::admin::AdminRequest;
use serde::de::IgnoredAny;

use super::status::format_members;
use crate::connection::ConnectionOptions;
use crate::output::print_result;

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
    },
    /// Remove a member
    Remove {
        /// The node's --name
        name: String,
    },
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let client = options.connection.resolve()?.create_http_client()?;
    let (result, request) = match options.action {
        Action::List => return print_result(format_members(&client.get_status().await?.members)),
        Action::Add { name, peer_address } => {
            (format!("added {name}"), AdminRequest::AddMember { name: name.into(), peer_address })
        }
        Action::Remove { name } => {
            (format!("removed {name}"), AdminRequest::RemoveMember { name: name.into() })
        }
    };
    client.send_admin::<IgnoredAny>(&request).await?;
    print_result(result)
}
