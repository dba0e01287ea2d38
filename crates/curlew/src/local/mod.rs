//! What `curlew dev` and `curlew demo` share: a supervised local cluster that client commands can find.

pub mod app_page;
mod console;
pub mod page_server;
pub mod registry;
mod supervisor;

pub use console::announce_console;
pub use supervisor::Supervisor;
