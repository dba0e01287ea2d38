//! The sizes and the proportions of clients and calls that set `national` apart from the other profiles.

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::app::Extension;

pub(crate) const TRACKING_EXTENSION: Extension =
    Extension { file_name: "positions.ts", text: include_str!("positions.ts") };

const MAX_DISPATCH_RACER_COUNT: usize = 8;
/// Rounded down, it has a mean of 8.1.
const NATIONAL_RACER_COUNTS: std::ops::Range<f64> = 1.0..16.2;

/// A mix of clients and calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mix {
    /// That of `peak`, where most writes change jobs.
    Dispatch,
    /// That of `national`, where most writes are positions, which customers track.
    National,
}

/// A mix's sizes at scale 1, and its proportions.
pub(crate) struct MixParameters {
    pub row_count: f64,
    pub task_count: f64,
    pub connection_count: f64,
    pub calls_per_s: f64,
    /// Of the connections. Those that are neither dashboards nor customers are drivers.
    pub dashboard_share: f64,
    pub customer_share: f64,
    /// Of the calls: the writes that clients retry.
    pub write_share: f64,
    /// Of the calls: the positions that drivers send in turn, with `retry: false`. The remainder are reads.
    pub position_share: f64,
    /// Of the writes that clients retry. The remainder are `acceptJob`.
    pub create_share: f64,
    pub complete_share: f64,
    pub move_share: f64,
}

impl Mix {
    pub(crate) fn get_parameters(self) -> &'static MixParameters {
        match self {
            Self::Dispatch => &MixParameters {
                row_count: 60e6,
                task_count: 400e3,
                connection_count: 200e3,
                calls_per_s: 25e3,
                dashboard_share: 0.015,
                customer_share: 0.0,
                write_share: 0.2,
                position_share: 0.0,
                create_share: 0.20,
                complete_share: 0.18,
                move_share: 0.22,
            },
            Self::National => &MixParameters {
                row_count: 80e6,
                task_count: 3.6e6,
                connection_count: 1e6,
                calls_per_s: 300e3,
                dashboard_share: 0.01,
                customer_share: 0.49,
                write_share: 20.0 / 300.0,
                position_share: 125.0 / 300.0,
                create_share: 0.10,
                complete_share: 0.09,
                move_share: 0.0,
            },
        }
    }

    /// Draws the number of drivers who race for one job.
    pub(crate) fn sample_racer_count(self, rng: &mut SmallRng) -> usize {
        match self {
            Self::Dispatch => {
                (1 + rng.random::<u32>().trailing_ones() as usize).min(MAX_DISPATCH_RACER_COUNT)
            }
            Self::National => rng.random_range(NATIONAL_RACER_COUNTS) as usize,
        }
    }
}
