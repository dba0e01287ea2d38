//! `curlew pause` and `curlew resume`: stop and start procedures and tasks.

use curlew_client::HttpClient;
use curlew_types::{DESCRIBE_PROCEDURE, PAUSE_PROCEDURE, PauseArguments, RESUME_PROCEDURE};
use serde::Deserialize;
use serde_json::json;

use super::call::call_builtin;
use crate::connection::ConnectionOptions;
use crate::output::{print_notice, print_result};

/// What `restore` says, and a `recover` that may have lost records.
pub const PAUSED_ACTIONS_NOTICE: &str = "If the application has actions, they are paused. Run `curlew resume` if this cluster is to send their requests.";

#[derive(clap::Args)]
pub struct PauseOptions {
    /// The exported names of queries, mutations, tasks, actions, endpoints or presences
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
    /// Names that `curlew pause --list` prints [default: every paused action, except those that were already paused at a restore]
    #[arg(value_name = "NAME")]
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
    let names = if options.names.is_empty() { choose_resumed_actions(&client).await? } else { options.names };
    change_names(&client, RESUME_PROCEDURE, names, ("resumed", "was not paused")).await
}

/// Returns the actions for `curlew resume` without a name, and reports those that it omits.
async fn choose_resumed_actions(client: &HttpClient) -> anyhow::Result<Vec<String>> {
    let description = fetch_description(client).await?;
    let mut names = description.list_paused_actions();
    // A deploy may have dropped an action since the restore, or given its name to another declaration.
    names.extend(description.restore_pauses.into_iter().filter(|name| !description.actions.contains(name)));
    if names.is_empty() {
        print_notice("No action is paused. To resume anything else, name it.");
    }
    for name in names.extract_if(.., |name| description.retained_pauses.contains(name)) {
        print_notice(format_args!(
            "{name} stays paused, because an admin has paused it. To resume it, name it."
        ));
    }
    Ok(names)
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Description {
    paused: Vec<String>,
    restore_pauses: Vec<String>,
    retained_pauses: Vec<String>,
    actions: Vec<String>,
}

impl Description {
    fn list_paused_actions(&self) -> Vec<String> {
        self.paused.iter().filter(|name| self.actions.contains(name)).cloned().collect()
    }
}

async fn fetch_description(client: &HttpClient) -> anyhow::Result<Description> {
    call_builtin(client, DESCRIBE_PROCEDURE, &json!({})).await
}

pub async fn fetch_paused_names(client: &HttpClient) -> anyhow::Result<Vec<String>> {
    Ok(fetch_description(client).await?.paused)
}

pub async fn fetch_paused_actions(client: &HttpClient) -> anyhow::Result<Vec<String>> {
    Ok(fetch_description(client).await?.list_paused_actions())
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
