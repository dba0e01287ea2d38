//! `curlew secret`: prints a new cluster secret.

use curlew_types::ClusterSecret;

use crate::output::print_result;

pub fn run() -> anyhow::Result<()> {
    print_result(ClusterSecret::generate(rand::random()).expose_text())
}
