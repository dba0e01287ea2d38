//! Sets up a server's log, which goes to standard error.

use std::io::{self, IsTerminal};

use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

/// The value of `--log-format`.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum LogFormat {
    /// One line for each entry, for people
    Text,
    /// One JSON object for each entry
    Json,
}

pub(crate) fn initialize_logging(format: LogFormat, level: &str) {
    let filter = EnvFilter::try_new(level).unwrap_or_else(|_| EnvFilter::new("info"));
    // At their verbose levels, libraries log the frames and headers that they parse, which hold tokens.
    let hide_library_details = filter_fn(|metadata| {
        *metadata.level() <= tracing::Level::INFO || metadata.target().starts_with("curlew")
    });
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    match format {
        LogFormat::Text => {
            builder.with_ansi(io::stderr().is_terminal()).finish().with(hide_library_details).init()
        }
        LogFormat::Json => builder.json().flatten_event(true).finish().with(hide_library_details).init(),
    }
    // A panic is a broken invariant. The other threads must not carry on and spread it.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        match format {
            LogFormat::Text => print_panic(info),
            LogFormat::Json => tracing::error!(target: "panic", "{info}"),
        }
        std::process::abort();
    }));
}
