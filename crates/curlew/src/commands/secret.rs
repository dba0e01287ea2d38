//! `curlew secret`: prints a new cluster secret, or the gateway credential of an existing one.

use std::path::PathBuf;

use curlew_types::ClusterSecret;

use crate::connection::read_secret;
use crate::output::print_result;

#[derive(clap::Args)]
pub struct Options {
    /// Print a credential for `curlew gateway` that cannot vote, administer or mint tokens, derived from the cluster secret in FILE
    #[arg(long, value_name = "FILE")]
    gateway: Option<PathBuf>,
}

pub fn run(options: Options) -> anyhow::Result<()> {
    let secret = match options.gateway {
        Some(secret_file) => read_secret(&secret_file)?.to_gateway_credential(),
        None => ClusterSecret::generate(rand::random()),
    };
    print_result(secret.expose_text())
}
