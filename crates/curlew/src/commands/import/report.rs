//! Lists the lines that a stopped import wrote, whatever the order of its batches.

use super::batch::Spool;
use super::inputs::{Inputs, Location};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum BatchOutcome {
    Imported,
    Unknown,
    NotImported,
}

impl BatchOutcome {
    const ALL: [Self; 3] = [Self::Imported, Self::Unknown, Self::NotImported];

    fn get_verb(self) -> &'static str {
        match self {
            Self::Imported => "were imported",
            Self::Unknown => "may have been imported",
            Self::NotImported => "were not imported",
        }
    }
}

pub struct Report {
    /// One text for each range of rows with equal outcomes, in reading order.
    pub ranges: Vec<String>,
    /// The row count of each outcome.
    pub summary: String,
}

/// `outcomes` belongs to the first batches of `spool`. The other batches were not sent. Returns `None` if all rows
/// were imported.
pub fn create_report(
    inputs: &Inputs,
    spool: &mut Spool,
    outcomes: &[BatchOutcome],
) -> anyhow::Result<Option<Report>> {
    let (mut ranges, mut row_counts) = (Vec::<(Location, Location, BatchOutcome)>::new(), [0; 3]);
    let is_reordered = spool.is_reordered;
    for (index, batch) in spool.read_batches()?.enumerate() {
        let outcome = outcomes.get(index).copied().unwrap_or(BatchOutcome::NotImported);
        let locations = batch?.locations;
        row_counts[outcome as usize] += locations.len();
        let is_adjacent = |left: &Location, right: &Location| !is_reordered || left.0 + 1 == right.0;
        ranges.extend(locations.chunk_by(is_adjacent).map(|rows| (rows[0], rows[rows.len() - 1], outcome)));
    }
    if ranges.iter().all(|range| range.2 == BatchOutcome::Imported) {
        return Ok(None);
    }
    ranges.sort_unstable();
    let ranges = ranges
        .chunk_by(|left, right| left.2 == right.2 && left.0.get_file_index() == right.0.get_file_index())
        .map(|parts| {
            let ((first, _, outcome), (_, last, _)) = (parts[0], parts[parts.len() - 1]);
            format!("{} {}", inputs.describe_range(first, last), outcome.get_verb())
        });
    let counts = (BatchOutcome::ALL.into_iter().zip(row_counts))
        .filter(|&(outcome, row_count)| row_count > 0 || outcome == BatchOutcome::Imported)
        .map(|(outcome, row_count)| format!("{row_count} rows {}", outcome.get_verb()));
    Ok(Some(Report { ranges: ranges.collect(), summary: counts.collect::<Vec<_>>().join(", ") }))
}
