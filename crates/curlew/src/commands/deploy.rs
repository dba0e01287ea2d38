//! `curlew deploy`: bundles an application and commits it.

use std::convert::Infallible;
use std::fmt::Display;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use curlew_bundler::{Bundle, bundle_application};
use curlew_client::{CallOptions, HttpClient, HttpError, Reply};
use curlew_protocol::admin::{DEPLOY_PROCEDURE, DeployArguments, DeployReport, UPGRADE_IN_PROGRESS};
use curlew_protocol::http::ClockReading;
use curlew_types::{
    CANCEL_DEPLOY_PROCEDURE, CallError, DeployProgress, GET_DEPLOY_PROGRESS_PROCEDURE, Payload, SystemCode,
};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use super::call::call_builtin;
use super::explain::explain_bundle;
use crate::connection::{Connection, ConnectionOptions};
use crate::output::{describe_call_error, print_notice, print_result};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
const UPGRADE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const REPORTS_PER_LINE: u64 = 20;
/// After a longer time without a report of progress, the next report may be that of another deploy.
const MAX_PROGRESS_GAP: Duration = Duration::from_secs(5 * 60);

#[derive(clap::Args)]
pub struct Options {
    /// The directory that holds app.ts
    #[arg(value_name = "APP_DIR", required_unless_present_any = ["cancel", "rollback"])]
    app_directory: Option<PathBuf>,
    /// Make the deploy in progress fail, so that it changes nothing
    #[arg(long, conflicts_with_all = ["app_directory", "dry_run", "allow_drop"])]
    cancel: bool,
    /// Return to the previous application, if that loses no data
    #[arg(long, conflicts_with_all = ["app_directory", "cancel"])]
    rollback: bool,
    /// List which handlers compile, and why the others do not, without deploying
    #[arg(long, conflicts_with_all = ["cancel", "rollback"])]
    explain: bool,
    /// Print the changes, and those that can break clients, without making them
    #[arg(long)]
    dry_run: bool,
    /// Allow dropping the data of a table, a TABLE.FIELD, a task, an ACTION.started or a presence; repeat it for several
    #[arg(long, value_name = "NAME")]
    allow_drop: Vec<String>,
    /// How long to wait for a rolling upgrade to be finalized or reverted
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    upgrade_timeout: Duration,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    if options.cancel {
        let client = options.connection.resolve()?.create_http_client()?;
        anyhow::ensure!(
            call_builtin::<bool>(&client, CANCEL_DEPLOY_PROCEDURE, &json!({})).await?,
            "no deploy is in progress"
        );
        return print_result("cancelled");
    }
    let arguments = match &options.app_directory {
        Some(app_directory) if options.explain => return explain_bundle(&bundle_application(app_directory)?),
        Some(app_directory) => create_arguments(bundle_application(app_directory)?),
        None => DeployArguments { rollback: true, ..DeployArguments::default() },
    };
    let arguments = DeployArguments { allow_drop: options.allow_drop, dry_run: options.dry_run, ..arguments };
    let report =
        deploy_after_upgrade(&options.connection.resolve()?, &arguments, options.upgrade_timeout).await?;
    report.changes.iter().try_for_each(print_result)?;
    report
        .breaking_changes
        .iter()
        .try_for_each(|change| print_result(format_args!("can break old clients: {change}")))?;
    if options.dry_run && report.backfill_row_count > 0 {
        let row_count = report.backfill_row_count;
        print_result(format_args!(
            "read {row_count} rows and tasks for the new indexes, references, fields and task arguments; one that breaks them fails the deploy"
        ))?;
    }
    print_notice(if options.dry_run { "dry run: nothing was deployed" } else { "deployed" });
    Ok(())
}

/// Repeats a deploy for up to `timeout` while the cluster refuses it because of an upgrade.
async fn deploy_after_upgrade(
    connection: &Connection,
    arguments: &DeployArguments,
    timeout: Duration,
) -> anyhow::Result<DeployReport> {
    let (started_at, mut has_waited) = (Instant::now(), false);
    loop {
        match send_deploy(connection, arguments).await? {
            Err(error)
                if error.message.starts_with(UPGRADE_IN_PROGRESS) && started_at.elapsed() < timeout =>
            {
                if !std::mem::replace(&mut has_waited, true) {
                    print_notice(format_args!("waiting, because {}", error.message));
                }
                tokio::time::sleep(UPGRADE_RETRY_INTERVAL).await;
            }
            result => return result.map_err(describe_call_error),
        }
    }
}

/// Returns the arguments that deploy `bundle` and drop no data.
pub fn create_arguments(bundle: Bundle) -> DeployArguments {
    DeployArguments { code: bundle.code, source_map: bundle.source_map, ..DeployArguments::default() }
}

/// Returns the cluster's answer to a deploy, and shows its progress meanwhile. The outer error means
/// that there is no answer.
pub async fn send_deploy(
    connection: &Connection,
    arguments: &DeployArguments,
) -> anyhow::Result<Result<DeployReport, CallError>> {
    let arguments = Payload::from_value(arguments)?;
    let idempotency_key = Some(format!("{:032x}", rand::random::<u128>()));
    let options = CallOptions { idempotency_key, ..CallOptions::default() };
    let (mut display, mut may_have_run) = (ProgressDisplay::default(), false);
    let mut undecided_at = ClockReading::now();
    loop {
        let (client, report_count) = (connection.create_http_client()?, display.report_count);
        let deploy_client = client.clone().with_retry_start(undecided_at).with_unused_key(!may_have_run);
        let reply = tokio::select! {
            reply = deploy_client.call(DEPLOY_PROCEDURE, &arguments, &options) => reply,
            never = display.poll_progress(&client, &mut undecided_at) => match never {},
        };
        // A backfill outlasts any timeout. The same key waits for the same deploy.
        let has_outcome = reply.as_ref().is_ok_and(|reply| reply.cursor.is_some());
        if has_outcome || display.report_count == report_count || !is_undecided(&reply) {
            let result = match reply {
                Ok(reply) if has_outcome || !may_have_run => reply.result,
                Err(error) if !may_have_run => return Err(error.into()),
                Ok(reply) => reply.result.map_err(report_earlier_attempt),
                Err(error) => Err(report_earlier_attempt(error)),
            };
            return Ok(match result {
                Ok(report) => Ok(report.to_value()?),
                Err(error) => Err(error),
            });
        }
        may_have_run = true;
    }
}

/// The failure of a later request says nothing about the deploy that the first one started.
fn report_earlier_attempt(cause: impl Display) -> CallError {
    CallError::system(SystemCode::OutcomeUnknown, format!("the deploy may still be in progress ({cause})"))
}

fn is_undecided(reply: &Result<Reply, HttpError>) -> bool {
    reply.as_ref().map_or(true, |reply| reply.result.as_ref().is_err_and(|error| error.http_status() >= 429))
}

/// A progress bar on a terminal, and otherwise a line now and then.
#[derive(Default)]
struct ProgressDisplay {
    bar: Option<ProgressBar>,
    report_count: u64,
}

impl ProgressDisplay {
    /// Advances `undecided_at`, the last time at which the deploy is known to have had no outcome.
    async fn poll_progress(&mut self, client: &HttpClient, undecided_at: &mut ClockReading) -> Infallible {
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            let polled_at = ClockReading::now();
            // The deploy's own call reports any failure to reach the cluster.
            if let Ok(Some(progress)) = call_builtin(client, GET_DEPLOY_PROGRESS_PROCEDURE, &json!({})).await
                && undecided_at.elapsed() < MAX_PROGRESS_GAP
            {
                *undecided_at = polled_at;
                self.show_progress(progress);
            }
        }
    }

    fn show_progress(&mut self, DeployProgress { step, read_row_count, total_row_count }: DeployProgress) {
        // Rows that were inserted since the deploy began are read too.
        let total_row_count = total_row_count.max(read_row_count);
        let bar = self.bar.get_or_insert_with(|| {
            let style = ProgressStyle::with_template(
                "adding {msg} {wide_bar} {human_pos}/{human_len} rows, {eta} left",
            );
            ProgressBar::no_length().with_style(style.expect("the template is valid"))
        });
        if bar.is_hidden() && self.report_count.is_multiple_of(REPORTS_PER_LINE) {
            print_notice(format_args!("adding {step}: {read_row_count} of {total_row_count} rows"));
        }
        bar.set_message(step);
        bar.set_length(total_row_count);
        bar.set_position(read_row_count);
        self.report_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use curlew_client::Endpoints;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    /// Returns once the client has handled a report, which its second request shows.
    async fn serve_progress(listener: TcpListener) {
        let mut stream = BufReader::new(listener.accept().await.unwrap().0);
        stream.read_until(b'}', &mut Vec::new()).await.unwrap();
        let body = json!({ "result": { "step": "index", "readRowCount": 1, "totalRowCount": 2 } });
        stream
            .write_all(format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}").as_bytes())
            .await
            .unwrap();
        drop(stream);
        listener.accept().await.unwrap();
    }

    #[tokio::test]
    async fn progress_extends_the_retries_of_a_deploy_unless_it_follows_a_long_gap() {
        for (gap_s, should_extend) in [(120, true), (660, false)] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let endpoints = Endpoints::parse([format!("http://{}", listener.local_addr().unwrap())]).unwrap();
            let client = HttpClient::new(endpoints, None).unwrap();
            let (mut display, started_at) = (ProgressDisplay::default(), ClockReading::now());
            let mut undecided_at =
                ClockReading { wall: started_at.wall - Duration::from_secs(gap_s), ..started_at };
            tokio::select! {
                () = serve_progress(listener) => {}
                never = display.poll_progress(&client, &mut undecided_at) => match never {},
            }
            assert_eq!(
                (undecided_at.wall >= started_at.wall, display.report_count > 0),
                (should_extend, should_extend)
            );
        }
    }
}
