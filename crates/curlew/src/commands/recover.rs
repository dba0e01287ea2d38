//! `curlew recover`: forces a new epoch on the members that survive.

use anyhow::ensure;
use curlew_protocol::admin::AdminRequest;
use serde::de::IgnoredAny;

use crate::connection::ConnectionOptions;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct Options {
    /// Confirm that acknowledged writes may be lost
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    ensure!(
        options.accept_data_loss,
        "recovery loses every write that only the missing nodes hold; confirm it with --accept-data-loss"
    );
    let client = options.connection.resolve()?.create_http_client()?;
    client.send_admin::<IgnoredAny>(&AdminRequest::Recover {}).await?;
    print_result("recovery has started a new epoch")
}
