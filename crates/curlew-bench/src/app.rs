//! The dispatch application (`examples/dispatch`) as its clients see it: source, rows, events and calls.

use std::fmt;
use std::hash::{BuildHasher, Hash, Hasher};
use std::path::Path;
use std::str::FromStr;

use curlew_types::Payload;
use serde::{Deserialize, Serialize};

macro_rules! embed_sources {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!("../../../examples/dispatch/", $name)))),*]
    };
}

pub(crate) const SOURCES: &[(&str, &str)] = embed_sources!(
    "app.ts",
    "admin.ts",
    "announcements.ts",
    "board.ts",
    "drivers.ts",
    "jobs.ts",
    "rooms.ts",
    "tables.ts"
);

/// A file of [`SOURCES`], a text in it, and what replaces the first occurrence of that text.
pub(crate) type SourceEdit = (&'static str, &'static str, &'static str);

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

/// Returns the name and the text of each of [`SOURCES`], after `edits`.
pub(crate) fn edit_sources(edits: &[SourceEdit]) -> Vec<(&'static str, String)> {
    let mut files = Vec::from_iter(SOURCES.iter().map(|&(name, text)| (name, text.to_owned())));
    for &(name, search, replacement) in edits {
        let file = files.iter_mut().find(|(other, text)| *other == name && text.contains(search));
        let (_, text) = file.unwrap_or_else(|| panic!("{name} lacks the text {search:?}"));
        *text = text.replacen(search, replacement, 1);
    }
    files
}

/// The number of rows that `listOpenJobs` returns at most.
pub const OPEN_JOBS_PAGE_SIZE: usize = 20;

/// Writes the application's source files, which are built into the binary, into `directory`.
pub fn write_sources(directory: &Path) -> std::io::Result<()> {
    write_files(directory, SOURCES)
}

/// Writes each `(name, text)` of `files` into `directory`.
pub(crate) fn write_files(directory: &Path, files: &[(&str, impl AsRef<[u8]>)]) -> std::io::Result<()> {
    std::fs::create_dir_all(directory)?;
    files.iter().try_for_each(|(name, text)| std::fs::write(directory.join(name), text))
}

/// Returns a hash of `value` that is the same in every process of one binary.
pub fn compute_hash(value: &impl Hash) -> u32 {
    foldhash::quality::FixedState::with_seed(0).hash_one(value) as u32
}

/// Encodes a call's arguments.
pub(crate) fn encode_arguments(arguments: &impl Serialize) -> Payload {
    Payload::from_value(arguments).expect("arguments are plain structs")
}

/// A job's primary key.
pub type JobId = u32;
/// A zone's primary key.
pub type ZoneId = u32;

/// A driver's index. Its text, such as `d0000042`, is the primary key and sorts like the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "&str")]
pub struct DriverId(pub u32);

impl fmt::Display for DriverId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "d{:07}", self.0)
    }
}

impl From<DriverId> for String {
    fn from(id: DriverId) -> Self {
        id.to_string()
    }
}

impl FromStr for DriverId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let index = text.strip_prefix('d').and_then(|digits| digits.parse().ok());
        index.map(Self).ok_or_else(|| format!("{text:?} is not a driver id"))
    }
}

impl TryFrom<&str> for DriverId {
    type Error = String;

    fn try_from(text: &str) -> Result<Self, String> {
        text.parse()
    }
}

/// A latitude or longitude, hashed by its bits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Degrees(pub f64);

impl Hash for Degrees {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.to_bits().hash(hasher);
    }
}

/// A job's `state` field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum JobPhase {
    /// Waiting for a driver.
    Open,
    /// Accepted by a driver.
    Assigned,
    /// Delivered.
    Completed,
    /// Ended by its timeout.
    Expired,
}

impl JobPhase {
    /// Returns whether a job in this phase has a timeout task.
    pub fn is_live(self) -> bool {
        matches!(self, Self::Open | Self::Assigned)
    }

    /// Returns the name of the event that announces this phase.
    pub fn get_event_name(self) -> &'static str {
        match self {
            Self::Open => "created",
            Self::Assigned => "assigned",
            Self::Completed => "completed",
            Self::Expired => "expired",
        }
    }
}

/// A row of `zones`.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct ZoneRow {
    pub id: ZoneId,
    pub city: u32,
    pub name: String,
    pub lat: Degrees,
    pub lng: Degrees,
}

/// A row of `drivers`.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct DriverRow {
    pub id: DriverId,
    pub name: String,
    pub zone: ZoneId,
    pub revision: u32,
    pub lat: Degrees,
    pub lng: Degrees,
    pub heading_degrees: u32,
    pub speed_kph: u32,
    pub sampled_at_ms: u64,
    pub accepted_count: u32,
    pub completed_count: u32,
    pub expired_count: u32,
    pub updated_at_ms: u64,
}

/// A row of `jobs`.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct JobRow {
    pub id: JobId,
    pub zone: ZoneId,
    pub state: JobPhase,
    pub driver_id: Option<DriverId>,
    pub revision: u32,
    pub address: String,
    pub note: String,
    pub lat: Degrees,
    pub lng: Degrees,
    pub fee_cents: u32,
    pub created_at_ms: u64,
    pub updated_at_ms: u64,
    pub deadline_ms: u64,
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

/// The arguments of `updateLocation`.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Location {
    pub lat: Degrees,
    pub lng: Degrees,
    pub heading_degrees: u32,
    pub speed_kph: u32,
    pub sampled_at_ms: u64,
}

/// The arguments of `createJob`.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Order {
    pub id: JobId,
    pub zone: ZoneId,
    pub address: String,
    pub note: String,
    pub lat: Degrees,
    pub lng: Degrees,
    pub fee_cents: u32,
    pub timeout_ms: u32,
}

/// The arguments of `seedZones`, `seedDrivers` and `seedJobs`.
#[derive(Serialize)]
pub(crate) struct Rows<T> {
    pub rows: Vec<T>,
}

/// A room of the application.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Room {
    /// `zone:ID`.
    Zone(ZoneId),
    /// `driver:ID`.
    Driver(DriverId),
    /// `archive:jobs`.
    Archive,
}

impl fmt::Display for Room {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Zone(zone) => write!(formatter, "zone:{zone}"),
            Self::Driver(driver) => write!(formatter, "driver:{driver}"),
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
            Some(("archive", "jobs")) => Some(Self::Archive),
            _ => None,
        };
        room.ok_or_else(|| format!("{address:?} is not a room of the application"))
    }
}
