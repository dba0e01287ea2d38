//! What `curlew dev` and `curlew demo` share: a supervised local cluster that client commands can find.

pub mod app_page;
mod application_log;
mod console;
pub mod page_server;
pub mod registry;
mod supervisor;

pub use application_log::ApplicationLog;
pub use console::announce_console;
pub use supervisor::Supervisor;
