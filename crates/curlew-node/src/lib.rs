//! One node's process: threads, the real disk and the peer transport around a replica.

mod blamed_inputs;
mod connector;
#[cfg(target_os = "linux")]
mod core_reservation;
mod crash_report;
mod credential_budget;
mod direct_writer;
pub mod disk;
mod dispatcher;
mod egress;
mod environment_file;
mod epoch_files;
mod error;
mod heap_reserve;
mod jwks;
mod link_ends;
mod link_messages;
mod link_poller;
mod links;
mod log_queue;
mod logging;
mod machine_thread;
mod mailbox;
mod memory_limit;
mod metrics;
mod options;
mod peer_loop;
mod process;
pub mod public_keys;
mod rechecker;
mod remote_sink;
mod secret_file;
mod shared_machine;
mod shutdown;
mod spawn;
mod tls;
mod token_checks;
mod top_level_budgets;
pub mod transport;
mod workers;

pub use connector::create_remote_connector;
pub use epoch_files::find_user_state_directory;
pub use error::NodeError;
pub use logging::finish_logging;
pub use options::{GatewayOptions, NodeOptions};
pub use process::{run_gateway, run_node, run_parallel};
