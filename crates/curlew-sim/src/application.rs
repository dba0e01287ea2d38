//! The simulated application: its bundles, its mutations, and each thread's interpreter.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use curlew_protocol::admin::{DEPLOY_PROCEDURE, DeployArguments};
use curlew_replica::{SharedInterpreter, WorkId};
use curlew_script::{Compiler, Host, Interpreter, LogLevel};
use curlew_types::{Payload, RoomAddress, SystemCode};
use rand::Rng;
use serde_json::json;

use crate::random::{Draw, Random};

pub(crate) const ZONE_COUNT: usize = 3;
pub(crate) const JOB_COUNT: usize = 6;
pub(crate) const QUERY_NAME: &str = "readState";
pub(crate) const USER_ROLE: &str = "user";
/// The version that adds a field to `jobs`, and the one that adds a unique index on its driver.
pub(crate) const FIELD_VERSION: usize = 2;
pub(crate) const INDEX_VERSION: usize = 3;
/// The last version, which turns the fields of `notes` into references to `jobs`.
pub(crate) const REFERENCE_VERSION: usize = 4;
pub(crate) const NOTE_COUNT: usize = 3;
/// The interval that `scheduleTick` turns into a cron schedule.
pub(crate) const CRON_INTERVAL_MS: u64 = 1_000;

/// The arguments that deploy each version, from version 1.
static DEPLOYS: LazyLock<Vec<Payload>> = LazyLock::new(|| bundle_versions(""));
/// The same with `app/integrations.ts`.
static INTEGRATION_DEPLOYS: LazyLock<Vec<Payload>> =
    LazyLock::new(|| bundle_versions("export * from './integrations';"));

/// Sets whether this thread's later deploys include `app/integrations.ts`.
pub(crate) fn set_integrations_included(is_included: bool) {
    HAS_INTEGRATIONS.set(is_included);
}

fn get_deploy_arguments(version: usize) -> Payload {
    let deploys = if HAS_INTEGRATIONS.get() { &INTEGRATION_DEPLOYS } else { &DEPLOYS };
    deploys[version - 1].clone()
}

fn bundle_versions(last_line: &str) -> Vec<Payload> {
    (1..=REFERENCE_VERSION)
        .map(|version| bundle_version(version, last_line).expect("the application bundles"))
        .collect()
}

fn bundle_version(version: usize, last_line: &str) -> anyhow::Result<Payload> {
    let directory = tempfile::tempdir()?;
    let version_source = include_str!("../app/version.ts").replace("= 1;", &format!("= {version};"));
    std::fs::write(directory.path().join("app.ts"), [include_str!("../app/app.ts"), last_line].concat())?;
    std::fs::write(directory.path().join("integrations.ts"), include_str!("../app/integrations.ts"))?;
    std::fs::write(directory.path().join("watched.ts"), include_str!("../app/watched.ts"))?;
    std::fs::write(directory.path().join("version.ts"), version_source)?;
    let curlew_bundler::Bundle { code, source_map, .. } =
        curlew_bundler::bundle_application(directory.path())?;
    let allow_drop = vec!["jobs.priority".to_owned()];
    Ok(Payload::from_value(&DeployArguments {
        code,
        source_map,
        allow_drop,
        dry_run: false,
        rollback: false,
    })?)
}

pub(crate) fn format_room(zone: usize) -> RoomAddress {
    format!("zone:{zone}").into()
}

/// Draws a sorted set of rooms that is not empty.
pub(crate) fn draw_rooms(random: &mut Random) -> Vec<RoomAddress> {
    let mask = random.random_range(1..1 << ZONE_COUNT);
    (0..ZONE_COUNT).filter(|zone| mask & (1 << zone) != 0).map(format_room).collect()
}

/// The fields of a note. Deleting their job deletes the note, sets the field to null, or is refused.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum NoteField {
    Owner,
    Mention,
    Pin,
}

impl NoteField {
    pub const ALL: [Self; 3] = [Self::Owner, Self::Mention, Self::Pin];
}

/// Why every version refuses a call.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Defect {
    InvalidArguments,
    MissingRole,
    DeniedByFunction,
    UnknownProcedure,
}

impl Defect {
    const ALL: [Self; 4] =
        [Self::InvalidArguments, Self::MissingRole, Self::DeniedByFunction, Self::UnknownProcedure];
}

/// A call of one of the application's mutations, or a deploy.
#[derive(Clone, Debug)]
pub(crate) enum Mutation {
    AcceptJob {
        job: usize,
        driver: u64,
        delay_ms: u64,
    },
    CompleteJob {
        job: usize,
    },
    GetDriver {
        job: usize,
    },
    Post {
        zones: Vec<usize>,
        padding_bytes: usize,
    },
    ScheduleTick {
        zone: usize,
        every_ms: u64,
        failure_count: u32,
    },
    PutNote {
        note: usize,
        field: NoteField,
        job: usize,
    },
    /// Only the versions before [`FIELD_VERSION`] accept its arguments.
    LabelZone {
        zone: usize,
    },
    Invalid(Defect),
    Deploy {
        version: usize,
    },
    #[cfg(test)]
    RevokeListeners,
}

impl Mutation {
    pub fn draw(random: &mut Random) -> Self {
        let (job, zone) = (random.random_range(0..JOB_COUNT), random.random_range(0..ZONE_COUNT));
        match random.random_range(0..44) {
            0..14 => Self::AcceptJob {
                job,
                driver: random.random_range(0..12),
                delay_ms: random.random_range(0..900),
            },
            14..19 => Self::CompleteJob { job },
            19..22 => Self::GetDriver { job },
            22 => Self::ScheduleTick {
                zone,
                every_ms: random.random_range(200..1_300).min(CRON_INTERVAL_MS),
                failure_count: random.random_range(0..8u32).saturating_sub(4),
            },
            23..27 => Self::PutNote {
                note: random.random_range(0..NOTE_COUNT),
                field: random.draw_item(&NoteField::ALL),
                job,
            },
            27..29 => Self::LabelZone { zone },
            29..31 => Self::Invalid(random.draw_item(&Defect::ALL)),
            _ => Self::Post {
                zones: (0..random.random_range(1..4)).map(|_| random.random_range(0..ZONE_COUNT)).collect(),
                padding_bytes: if random.random_bool(0.1) { random.random_range(0..600) } else { 0 },
            },
        }
    }

    /// Returns the code with which the leader may refuse it for good.
    pub fn get_refusal_code(&self) -> Option<SystemCode> {
        match self {
            Self::LabelZone { .. } | Self::Invalid(Defect::InvalidArguments) => {
                Some(SystemCode::InvalidArguments)
            }
            Self::Invalid(Defect::MissingRole | Defect::DeniedByFunction) => Some(SystemCode::AccessDenied),
            Self::Invalid(Defect::UnknownProcedure) => Some(SystemCode::UnknownProcedure),
            _ => None,
        }
    }

    /// Returns the procedure's name and its arguments.
    pub fn encode(&self) -> (&'static str, Payload) {
        let (name, arguments) = match self {
            Self::AcceptJob { job, driver, delay_ms } => {
                ("acceptJob", json!({ "job": job, "driver": driver, "delayMs": delay_ms }))
            }
            Self::CompleteJob { job } => ("completeJob", json!({ "job": job })),
            Self::GetDriver { job } => ("getDriver", json!({ "job": job })),
            #[cfg(test)]
            Self::RevokeListeners => ("revokeListeners", json!({})),
            Self::Post { zones, padding_bytes } => {
                ("post", json!({ "zones": zones, "paddingBytes": padding_bytes }))
            }
            Self::ScheduleTick { zone, every_ms, failure_count } => {
                ("scheduleTick", json!({ "zone": zone, "everyMs": every_ms, "failureCount": failure_count }))
            }
            Self::PutNote { note, field, job } => {
                ("putNote", json!({ "id": note, "field": format!("{field:?}").to_lowercase(), "job": job }))
            }
            Self::LabelZone { zone } => ("labelZone", json!({ "zone": zone, "label": "routine" })),
            Self::Invalid(Defect::InvalidArguments) => ("post", json!({ "zones": "all" })),
            Self::Invalid(Defect::MissingRole) => ("closeZone", json!({})),
            Self::Invalid(Defect::DeniedByFunction) => ("auditZone", json!({})),
            Self::Invalid(Defect::UnknownProcedure) => ("dropZone", json!({})),
            Self::Deploy { version } => return (DEPLOY_PROCEDURE, get_deploy_arguments(*version)),
        };
        (name, Payload::from_value(&arguments).expect("JSON is a value"))
    }
}

thread_local! {
    /// The interpreter without compiled code, and the one with it.
    static INTERPRETERS: RefCell<[Option<SharedInterpreter>; 2]> = const { RefCell::new([None, None]) };
    static USES_COMPILED_CODE: Cell<bool> = const { Cell::new(true) };
    static HAS_INTEGRATIONS: Cell<bool> = const { Cell::new(false) };
    /// The last call or task that entered the interpreter.
    static LAST_WORK: Cell<Option<WorkId>> = const { Cell::new(None) };
    /// The lines that the application's `reportAttempt` has logged.
    static ATTEMPT_REPORTS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

struct SimulatedHost;

impl Host for SimulatedHost {
    fn read_clock(&self) -> Duration {
        LAST_WORK.set(WorkId::get_running());
        Duration::ZERO
    }

    fn write_log(&self, level: LogLevel, source: &str, message: &str) {
        match level {
            LogLevel::Debug => ATTEMPT_REPORTS.with_borrow_mut(|reports| reports.push(message.to_owned())),
            _ => tracing::info!(?level, source, message),
        }
    }
}

/// Returns this thread's interpreter.
pub(crate) fn get_interpreter() -> SharedInterpreter {
    let is_compiled = USES_COMPILED_CODE.get();
    let create_interpreter =
        || Rc::new(RefCell::new(Interpreter::with_compiler(SimulatedHost, Compiler::new(is_compiled))));
    INTERPRETERS.with_borrow_mut(|interpreters| {
        Rc::clone(interpreters[usize::from(is_compiled)].get_or_insert_with(create_interpreter))
    })
}

/// Makes [`get_interpreter`] run compiled code for an even `seed`, and only QuickJS for an odd one.
pub(crate) fn choose_engine(seed: u64) {
    USES_COMPILED_CODE.set(seed.is_multiple_of(2));
}

/// Drops this thread's interpreter, which a panic may have left in the middle of a call.
pub(crate) fn discard_interpreter() {
    LAST_WORK.take();
    ATTEMPT_REPORTS.take();
    INTERPRETERS.take();
}

/// Returns the lines of `reportAttempt` since this was last called.
pub(crate) fn take_attempt_reports() -> Vec<String> {
    ATTEMPT_REPORTS.take()
}

/// Returns the last call or task that entered the interpreter since this was last called.
pub(crate) fn take_last_work() -> Option<WorkId> {
    LAST_WORK.take()
}
