//! The dispatch application (`examples/dispatch`) as the benchmark sees it: edits, events and rooms.

use std::fmt;
use std::hash::{BuildHasher, Hash};
use std::str::FromStr;

pub use curlew_dispatch::{Degrees, DriverId, JobId, JobPhase, ZoneId};
pub(crate) use curlew_dispatch::{
    DriverRow, JobRow, Location, Order, Rows, SOURCES, ZoneRow, encode_arguments, write_files,
};
use serde::{Deserialize, Serialize};

/// A file of [`SOURCES`], a text in it, and what replaces the first occurrence of that text.
pub(crate) type SourceEdit = (&'static str, &'static str, &'static str);

/// A source file that a profile adds to the application, which exports all of it.
pub(crate) struct Extension {
    pub file_name: &'static str,
    pub text: &'static str,
}

impl Extension {
    pub fn extend_sources(&self, sources: &mut Vec<(&'static str, String)>) {
        let (_, entry) = sources.iter_mut().find(|(name, _)| *name == "app.ts").expect("app.ts is a source");
        entry.push_str(&format!("export * from \"./{}\";\n", self.file_name.trim_end_matches(".ts")));
        sources.push((self.file_name, self.text.to_owned()));
    }
}

/// Makes the access function of `zone` read its row of `zones`, and `drivers`, which most writes change.
pub(crate) const TABLE_ACCESS_EDITS: &[SourceEdit] = &[
    (
        "rooms.ts",
        "\"@curlew/server\";\n",
        "\"@curlew/server\";\nimport { drivers, zones } from \"./tables\";\n",
    ),
    (
        "rooms.ts",
        "access: [\"dispatcher\"],\n",
        "access: (ctx, id) => ctx.db.get(zones, id) !== null && ctx.db.get(drivers, ctx.auth.subject) === null,\n",
    ),
];

/// The workload has no presence, whose records its checker does not know. `scripts/measure_integrations.py` measures it.
const PRESENCE_REMOVAL: SourceEdit = ("app.ts", "export * from \"./presence\";\n", "");

/// The workload writes no zone summaries, which only the dashboard reads.
const SUMMARY_REMOVALS: [SourceEdit; 2] =
    [("jobs.ts", "updateZoneSummary(ctx, changed);", ""), ("admin.ts", "updateZoneSummary(ctx, row);", "")];

/// Returns the name and the text of each of [`SOURCES`], without presence and zone summaries, and after `edits`.
pub(crate) fn edit_sources(edits: &[SourceEdit]) -> Vec<(&'static str, String)> {
    let mut files = Vec::from_iter(SOURCES.iter().map(|&(name, text)| (name, text.to_owned())));
    for &(name, search, replacement) in edits.iter().chain([&PRESENCE_REMOVAL]).chain(&SUMMARY_REMOVALS) {
        let file = files.iter_mut().find(|(other, text)| *other == name && text.contains(search));
        let (_, text) = file.unwrap_or_else(|| panic!("{name} lacks the text {search:?}"));
        *text = text.replacen(search, replacement, 1);
    }
    files
}

/// The number of rows that `listOpenJobs` and `listDriverJobs` return at most.
pub const JOBS_PAGE_SIZE: usize = 20;

/// Returns a hash of `value` that is the same in every process of one binary.
pub fn compute_hash(value: &impl Hash) -> u32 {
    foldhash::quality::FixedState::with_seed(0).hash_one(value) as u32
}

/// The data of the events `created`, `assigned`, `completed` and `expired`.
#[derive(Clone, Debug, Hash, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct JobEvent {
    pub job_id: JobId,
    pub revision: u32,
    pub driver_id: Option<DriverId>,
    pub lat: Degrees,
    pub lng: Degrees,
    pub deadline_ms: u64,
    pub at_ms: u64,
}

/// The data of the event `moved`.
#[derive(Clone, Debug, Hash, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct MovedEvent {
    pub driver_id: DriverId,
    pub revision: u32,
    pub lat: Degrees,
    pub lng: Degrees,
    pub heading_degrees: u32,
    pub sampled_at_ms: u64,
    pub at_ms: u64,
}

/// The data of the event `deleted`.
#[derive(Clone, Debug, Hash, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct DeletedEvent {
    pub through_id: JobId,
    pub at_ms: u64,
}

/// A room of the application.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Room {
    /// `zone:ID`.
    Zone(ZoneId),
    /// `driver:ID`.
    Driver(DriverId),
    /// `tracking:ID`, which only `national` has.
    Tracking(DriverId),
    /// `archive:jobs`.
    Archive,
}

impl fmt::Display for Room {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Zone(zone) => write!(formatter, "zone:{zone}"),
            Self::Driver(driver) => write!(formatter, "driver:{driver}"),
            Self::Tracking(driver) => write!(formatter, "tracking:{driver}"),
            Self::Archive => formatter.write_str("archive:jobs"),
        }
    }
}

impl FromStr for Room {
    type Err = String;

    fn from_str(address: &str) -> Result<Self, String> {
        let room = match address.split_once(':') {
            Some(("zone", key)) => key.parse().ok().map(Self::Zone),
            Some(("driver", key)) => key.parse().ok().map(Self::Driver),
            Some(("tracking", key)) => key.parse().ok().map(Self::Tracking),
            Some(("archive", "jobs")) => Some(Self::Archive),
            _ => None,
        };
        room.ok_or_else(|| format!("{address:?} is not a room of the application"))
    }
}
