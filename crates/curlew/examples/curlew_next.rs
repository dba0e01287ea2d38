//! The node and the gateway of a made-up next release, for tests of rolling upgrades. `scripts/test build_next_version`
//! builds it, and `docs/internals/versions.md` lists what it changes.

#[path = "../src/allocator.rs"]
mod allocator;

use clap::Parser;

#[derive(Parser)]
enum Command {
    Node(Box<curlew_node::NodeOptions>),
    Gateway(Box<curlew_node::GatewayOptions>),
}

fn main() -> anyhow::Result<()> {
    let result = match Command::parse() {
        Command::Node(options) => {
            allocator::retain_freed_memory();
            options.read_memory_bytes().map(allocator::release_memory_near_limit).transpose()?;
            curlew_node::run_node(*options)
        }
        Command::Gateway(options) => curlew_node::run_gateway(*options),
    };
    curlew_node::finish_logging(None);
    Ok(result?)
}
