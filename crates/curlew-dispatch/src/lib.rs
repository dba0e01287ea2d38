//! The dispatch application (`examples/dispatch`) for `curlew demo` and the benchmark: its source, the types of
//! its rows and arguments, and generated data.

mod generate;
mod rows;
mod text;

use std::path::Path;

use curlew_types::Payload;
use serde::Serialize;

pub use self::generate::{ZoneArea, generate_driver_name};
pub use self::rows::{
    Degrees, DriverId, DriverRow, JobId, JobPhase, JobRow, Location, Order, Rows, ZoneId, ZoneRow,
};

macro_rules! embed_sources {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!("../../../examples/dispatch/", $name)))),*]
    };
}

/// The name and the text of each source file of the application.
pub const SOURCES: &[(&str, &str)] = embed_sources!(
    "app.ts",
    "admin.ts",
    "announcements.ts",
    "board.ts",
    "cities.ts",
    "drivers.ts",
    "jobs.ts",
    "presence.ts",
    "rooms.ts",
    "summaries.ts",
    "tables.ts",
    "tracking.ts"
);

/// Writes each `(name, text)` of `files` into `directory`.
pub fn write_files(directory: &Path, files: &[(&str, impl AsRef<[u8]>)]) -> std::io::Result<()> {
    std::fs::create_dir_all(directory)?;
    files.iter().try_for_each(|(name, text)| std::fs::write(directory.join(name), text))
}

/// Encodes a call's arguments.
pub fn encode_arguments(arguments: &impl Serialize) -> Payload {
    Payload::from_value(arguments).expect("arguments are plain structs")
}
