//! `curlew pause` and `curlew resume`: stop and start procedures and tasks.

use curlew_client::HttpClient;
use curlew_types::{DESCRIBE_PROCEDURE, PAUSE_PROCEDURE, PauseArguments, RESUME_PROCEDURE};
use serde::Deserialize;
use serde_json::json;

use super::call::call_builtin;
use crate::connection::ConnectionOptions;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct PauseOptions {
    /// The exported names of queries, mutations or tasks
    #[arg(value_name = "NAME", required_unless_present = "list")]
    names: Vec<String>,
    /// Print the paused names instead, one a line
    #[arg(long, conflicts_with = "names")]
    list: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
pub struct ResumeOptions {
    /// Names that `curlew pause --list` prints
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run_pause(options: PauseOptions) -> anyhow::Result<()> {
    let client = options.connection.resolve()?.create_http_client()?;
    if options.list {
        return fetch_paused_names(&client).await?.into_iter().try_for_each(print_result);
    }
    change_names(&client, PAUSE_PROCEDURE, options.names, ("paused", "was already paused")).await
}

pub async fn run_resume(options: ResumeOptions) -> anyhow::Result<()> {
    let client = options.connection.resolve()?.create_http_client()?;
    change_names(&client, RESUME_PROCEDURE, options.names, ("resumed", "was not paused")).await
}

pub async fn fetch_paused_names(client: &HttpClient) -> anyhow::Result<Vec<String>> {
    #[derive(Deserialize)]
    struct Description {
        #[serde(default)]
        paused: Vec<String>,
    }
    Ok(call_builtin::<Description>(client, DESCRIBE_PROCEDURE, &json!({})).await?.paused)
}

/// Calls `procedure` for each of `names`, and stops at the first failure.
async fn change_names(
    client: &HttpClient,
    procedure: &str,
    names: Vec<String>,
    (changed_text, unchanged_text): (&str, &str),
) -> anyhow::Result<()> {
    for name in names {
        if call_builtin(client, procedure, &PauseArguments { name: name.clone() }).await? {
            print_result(format_args!("{changed_text} {name}"))?;
        } else {
            print_result(format_args!("{name} {unchanged_text}"))?;
        }
    }
    Ok(())
}
