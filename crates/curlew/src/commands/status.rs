//! `curlew status`: shows the cluster as the first node that answers sees it.

use curlew_protocol::link::{MemberStatus, NodeStatus, Role};

use crate::connection::ConnectionOptions;
use crate::output::{format_table, print_result};

#[derive(clap::Args)]
pub struct Options {
    /// Print the body of GET /v1/status
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let status = options.connection.resolve()?.create_http_client()?.get_status().await?;
    if options.json {
        return print_result(serde_json::to_string(&status)?);
    }
    let NodeStatus { name, term, applied_seq, .. } = &status;
    let readiness = match &status.detail {
        _ if status.ready => "ready".into(),
        Some(detail) => format!("not ready ({detail})"),
        None => "not ready".into(),
    };
    let (role, leader) = (format_role(status.role), status.leader.as_deref().unwrap_or("none"));
    print_result(format_args!(
        "{name}: {role}, {readiness}, leader {leader}, term {term}, applied seq {applied_seq}\n"
    ))?;
    print_result(format_members(&status.members))
}

fn format_role(role: Role) -> String {
    format!("{role:?}").to_lowercase()
}

/// Formats `members` as a table with a header.
pub fn format_members(members: &[MemberStatus]) -> String {
    let format_flag = |flag: bool| String::from(if flag { "yes" } else { "no" });
    let mut rows = vec![["NAME", "ROLE", "VOTER", "READY", "APPLIED SEQ", "PEER ADDRESS"].map(String::from)];
    rows.extend(members.iter().map(|member| {
        [
            member.name.to_string(),
            member.role.map_or(if member.lost { "lost" } else { "unreachable" }.into(), format_role),
            format_flag(member.voter),
            format_flag(member.ready),
            member.applied_seq.map_or("-".into(), |seq| seq.to_string()),
            if member.peer_address.is_empty() { "-".into() } else { member.peer_address.clone() },
        ]
    }));
    format_table(&rows)
}
