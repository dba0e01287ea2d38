//! The link that opens a local cluster's web console.

use std::time::Duration;

use curlew_gateway::token::{TokenKey, read_unix_time_ms};
use curlew_launcher::LocalCluster;
use curlew_types::ADMIN_ROLE;

use crate::connection::read_secret;
use crate::output::print_notice;

const TOKEN_TTL: Duration = Duration::from_secs(24 * 60 * 60);

/// Prints the console's URL. Its token is in the fragment, which a browser sends to no server.
pub fn announce_console(cluster: &LocalCluster) -> anyhow::Result<()> {
    let key = TokenKey::new(&read_secret(cluster.secret_file())?);
    let token = key.mint("console", &[ADMIN_ROLE.into()], read_unix_time_ms(), TOKEN_TTL)?;
    print_notice(format_args!("console: {}/console/#token={token}", cluster.urls()[0]));
    Ok(())
}
