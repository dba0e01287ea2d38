//! The application's rows and its calls' arguments.

#![expect(missing_docs, reason = "each field is the application's field of the same name")]

use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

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
pub struct ZoneRow {
    pub id: ZoneId,
    pub city: u32,
    pub name: String,
    pub lat: Degrees,
    pub lng: Degrees,
}

/// A row of `drivers`.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct DriverRow<Text = String> {
    pub id: DriverId,
    pub name: Text,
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
pub struct JobRow<Text = String> {
    pub id: JobId,
    pub zone: ZoneId,
    pub state: JobPhase,
    pub driver_id: Option<DriverId>,
    pub revision: u32,
    pub address: Text,
    pub note: Text,
    pub lat: Degrees,
    pub lng: Degrees,
    pub fee_cents: u32,
    pub created_at_ms: u64,
    pub updated_at_ms: u64,
    pub deadline_ms: u64,
}

/// The arguments of `updateLocation`.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Location {
    pub lat: Degrees,
    pub lng: Degrees,
    pub heading_degrees: u32,
    pub speed_kph: u32,
    pub sampled_at_ms: u64,
}

/// The arguments of `createJob`.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Order {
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
pub struct Rows<T> {
    pub rows: Vec<T>,
}
