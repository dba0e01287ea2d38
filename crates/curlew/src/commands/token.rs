//! `curlew token`: signs a token. It needs the secret, but no running cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use curlew_gateway::token::{TokenKey, read_unix_time_ms};

use crate::connection::read_secret;
use crate::local::registry;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct Options {
    /// The caller's identity, which procedures see as ctx.auth.subject
    #[arg(long)]
    subject: String,
    /// A role to grant; repeat it for several
    #[arg(long = "role", value_name = "ROLE")]
    roles: Vec<String>,
    /// How long the token is valid, such as 30s, 15m or 7d
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    ttl: Duration,
    /// The file with the cluster secret [default: that of a running `curlew dev`]
    #[arg(long, env = "CURLEW_SECRET_FILE", value_name = "FILE")]
    secret_file: Option<PathBuf>,
}

pub fn run(options: Options) -> anyhow::Result<()> {
    let secret_file = match options.secret_file {
        Some(path) => path,
        None => registry::find_local_cluster().context("no --secret-file is given")?.secret_file,
    };
    let key = TokenKey::new(&read_secret(&secret_file)?);
    print_result(key.mint(&options.subject, &options.roles, read_unix_time_ms(), options.ttl)?)
}
