//! `curlew deploy`: bundles an application and commits it.

use std::path::PathBuf;

use curlew_bundler::{Bundle, bundle_application};
use curlew_client::CallOptions;
use curlew_protocol::admin::{DEPLOY_PROCEDURE, DeployArguments, DeployReport};
use curlew_types::{CallError, Payload};

use crate::connection::{Connection, ConnectionOptions};
use crate::output::{describe_call_error, print_notice, print_result};

#[derive(clap::Args)]
pub struct Options {
    /// The directory that holds app.ts
    #[arg(value_name = "APP_DIR")]
    app_directory: PathBuf,
    /// Print the changes without making them
    #[arg(long)]
    dry_run: bool,
    /// Allow dropping the data of a table, a TABLE.FIELD or a task; repeat it for several
    #[arg(long, value_name = "NAME")]
    allow_drop: Vec<String>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let bundle = bundle_application(&options.app_directory)?;
    let arguments = DeployArguments {
        allow_drop: options.allow_drop,
        dry_run: options.dry_run,
        ..create_arguments(bundle)
    };
    let report =
        send_deploy(&options.connection.resolve()?, &arguments).await?.map_err(describe_call_error)?;
    report.changes.iter().try_for_each(print_result)?;
    print_notice(if options.dry_run { "dry run: nothing was deployed" } else { "deployed" });
    Ok(())
}

/// Returns the arguments that deploy `bundle` and drop no data.
pub fn create_arguments(bundle: Bundle) -> DeployArguments {
    DeployArguments {
        code: bundle.code,
        source_map: bundle.source_map,
        allow_drop: Vec::new(),
        dry_run: false,
    }
}

/// Returns the cluster's answer to a deploy. The outer error means that there is none.
pub async fn send_deploy(
    connection: &Connection,
    arguments: &DeployArguments,
) -> anyhow::Result<Result<DeployReport, CallError>> {
    let client = connection.create_http_client()?;
    let reply =
        client.call(DEPLOY_PROCEDURE, &Payload::from_value(arguments)?, &CallOptions::default()).await?;
    Ok(match reply.result {
        Ok(report) => Ok(report.to_value()?),
        Err(error) => Err(error),
    })
}
