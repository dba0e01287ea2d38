//! Converts between the history's records and the application's arguments, results and events.

use curlew_client::{Reply, RoomEvent};
use curlew_types::{CallError, ErrorOutcome, Payload, SystemCode, ValueError};
use serde::Serialize;

use crate::app::{
    DeletedEvent, DriverId, DriverRow, JobEvent, JobId, JobRow, MovedEvent, Room, ZoneId, compute_hash,
    encode_arguments,
};
use crate::dataset::Dataset;
use crate::history::{Announcement, Change, Digest, Outcome, ReadTarget, Rejection};
use crate::mix::Mix;

#[derive(Serialize)]
#[serde(untagged, rename_all_fields = "camelCase")]
enum Arguments {
    Job { job_id: JobId },
    Accept { job_id: JobId, timeout_ms: u32 },
    Driver { driver_id: DriverId },
    Zone { zone: ZoneId },
}

/// Returns the mutation that asks for `change`, and its arguments.
pub fn encode_write(
    dataset: &Dataset,
    change: Change,
    zone: ZoneId,
    timeout_ms: u32,
) -> (&'static str, Payload) {
    match change {
        Change::Create(id) => ("createJob", encode_arguments(&dataset.build_order(id, zone, timeout_ms))),
        Change::Accept(job_id, _) => {
            ("acceptJob", encode_arguments(&Arguments::Accept { job_id, timeout_ms }))
        }
        Change::Complete(job_id, _) => ("completeJob", encode_arguments(&Arguments::Job { job_id })),
        Change::Move(driver, sampled_at_ms) => {
            let name = if dataset.spec.mix == Mix::National { "reportPosition" } else { "updateLocation" };
            (name, encode_arguments(&dataset.build_location(driver, sampled_at_ms)))
        }
        Change::Expire(..) | Change::DeleteThrough(_) => unreachable!("{change:?} is made by a task"),
    }
}

/// Returns the query that reads `target`, and its arguments.
pub fn encode_read(target: ReadTarget) -> (&'static str, Payload) {
    let (name, arguments) = match target {
        ReadTarget::Job(job_id) => ("getJob", Arguments::Job { job_id }),
        ReadTarget::Driver(driver_id) => ("getDriver", Arguments::Driver { driver_id }),
        ReadTarget::OpenJobs(zone) => ("listOpenJobs", Arguments::Zone { zone }),
    };
    (name, encode_arguments(&arguments))
}

/// Returns whether load or a fault can cause `error`. A paused node passes a call's time limit.
pub fn is_caused_by_fault(error: &CallError) -> bool {
    use SystemCode::{CallExpired, CallSkipped, OutcomeUnknown, Overloaded, TimeLimitExceeded, Unavailable};
    matches!(
        error.system_code(),
        Some(Overloaded | Unavailable | OutcomeUnknown | CallExpired | CallSkipped | TimeLimitExceeded)
    )
}

/// Interprets the reply to `change`, or describes why no correct cluster sends it.
pub fn decode_outcome(change: Change, reply: &Reply) -> Result<Outcome, String> {
    match (&reply.result, reply.seq()) {
        (Ok(payload), Some(seq)) => {
            let decoded = match change {
                Change::Move(..) => payload
                    .to_value()
                    .map(|row: DriverRow<&str>| (Digest::from_driver(&row), row.updated_at_ms)),
                _ => payload.to_value().map(|row: JobRow<&str>| (Digest::from_job(&row), row.updated_at_ms)),
            };
            let (row, at_ms) = decoded.map_err(|error| error.to_string())?;
            Ok(Outcome::Committed { seq, at_ms, row })
        }
        (Ok(_), None) => Err("the result has no cursor".to_owned()),
        (Err(error), _) if is_caused_by_fault(error) => {
            Ok(if error.outcome == ErrorOutcome::Unknown { Outcome::Unknown } else { Outcome::Refused })
        }
        (Err(error), seq) => {
            let rejection = match &*error.code {
                "duplicate_key" => Some(Rejection::DuplicateKey),
                "not_open" => Some(Rejection::NotOpen),
                "not_assigned" => Some(Rejection::NotAssigned),
                _ => None,
            };
            let (seq, rejection) = seq.zip(rejection).ok_or_else(|| error.to_string())?;
            Ok(Outcome::Rejected { seq, rejection })
        }
    }
}

/// Returns the digest of a query's result, or `None` if load or a fault made the query fail.
pub fn decode_read(target: ReadTarget, reply: &Reply) -> Result<Option<Digest>, String> {
    let payload = match &reply.result {
        Ok(payload) => payload,
        Err(error) if is_caused_by_fault(error) => return Ok(None),
        Err(error) => return Err(error.to_string()),
    };
    let digest: Result<Digest, ValueError> = match target {
        ReadTarget::Job(_) => payload
            .to_value()
            .map(|row: Option<JobRow<&str>>| row.as_ref().map_or(Digest::MISSING, Digest::from_job)),
        ReadTarget::Driver(_) => (payload.to_value())
            .map(|row: Option<DriverRow<&str>>| row.as_ref().map_or(Digest::MISSING, Digest::from_driver)),
        ReadTarget::OpenJobs(_) => decode_job_list(payload),
    };
    digest.map(Some).map_err(|error| error.to_string())
}

/// Returns the digest of a list of job rows.
pub fn decode_job_list(payload: &Payload) -> Result<Digest, ValueError> {
    payload.to_value().map(|rows: Vec<JobRow<&str>>| Digest::from_list(rows.iter().map(Digest::from_job)))
}

/// Returns an event's announcement, room and hash, or describes why the application cannot have emitted it.
pub fn decode_event(event: &RoomEvent) -> Result<(Announcement, Room, u32), String> {
    let name = &*event.name;
    let describe_error = |error: ValueError| error.to_string();
    let (change, at_ms, hash) = match name {
        "moved" => {
            let data: MovedEvent = event.data.to_value().map_err(describe_error)?;
            (Change::Move(data.driver_id, data.sampled_at_ms), data.at_ms, compute_hash(&(name, data)))
        }
        "deleted" => {
            let data: DeletedEvent = event.data.to_value().map_err(describe_error)?;
            (Change::DeleteThrough(data.through_id), data.at_ms, compute_hash(&(name, data)))
        }
        _ => {
            let data: JobEvent = event.data.to_value().map_err(describe_error)?;
            let change = match (name, data.driver_id) {
                ("created", _) => Change::Create(data.job_id),
                ("assigned", Some(driver)) => Change::Accept(data.job_id, driver),
                ("completed", Some(driver)) => Change::Complete(data.job_id, driver),
                ("expired", _) => Change::Expire(data.job_id, data.deadline_ms),
                _ => return Err(format!("the application emits no {name:?} with {data:?}")),
            };
            (change, data.at_ms, compute_hash(&(name, data)))
        }
    };
    Ok((Announcement { seq: event.cursor.position.seq, change, at_ms }, event.room.parse()?, hash))
}
