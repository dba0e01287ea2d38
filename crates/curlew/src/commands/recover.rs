//! `curlew recover`: forces a new epoch on the members that survive.

use anyhow::ensure;
use curlew_protocol::admin::{AdminRequest, RecoverReport};
use curlew_types::NodeName;

use crate::connection::ConnectionOptions;
use crate::output::{print_notice, print_result};

#[derive(clap::Args)]
pub struct Options {
    /// Confirm that acknowledged writes may be lost
    #[arg(long)]
    accept_data_loss: bool,
    /// The members whose writes are given up; every other member must answer
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    lost: Vec<NodeName>,
    /// The member whose epoch continues, if earlier recoveries have left several
    #[arg(long, value_name = "NAME")]
    from: Option<NodeName>,
    /// Continue without the records that only a member's damaged files hold
    #[arg(long)]
    skip_damaged: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    ensure!(
        options.accept_data_loss,
        "recovery loses every write that only the missing nodes hold; confirm it with --accept-data-loss"
    );
    ensure!(options.lost.iter().all(|name| !name.is_empty()), "--lost has an empty name");
    let client = options.connection.resolve()?.create_http_client()?;
    let lost_names = options.lost.join(", ");
    let report = client
        .send_admin::<RecoverReport>(&AdminRequest::Recover {
            lost: options.lost,
            from: options.from,
            skip_damaged: options.skip_damaged,
        })
        .await?;
    if !lost_names.is_empty() {
        print_notice(format_args!(
            "The cluster keeps fewer copies until these members rejoin: {lost_names}. Start each on an empty \
             directory, or start it on its own data and run `curlew member readmit NAME`."
        ));
        print_notice(super::pause::PAUSED_ACTIONS_NOTICE);
    }
    print_result("recovery has started a new epoch")?;
    if !report.promoted.is_empty() {
        print_result(format_args!(
            "no voter was left, so these replicas are now voters: {}",
            report.promoted.join(", ")
        ))?;
    }
    match report.last_seq {
        Some(seq) => print_result(format_args!("its log reaches seq {seq}")),
        None => Ok(()),
    }
}
