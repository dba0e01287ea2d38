//! The built-in mutation that replaces the application's code and schema.

use curlew_protocol::admin::{DEPLOY_PROCEDURE, DeployArguments, DeployReport, UPGRADE_IN_PROGRESS};
use curlew_state::{CallOrigin, Overlay};
use curlew_types::{Access, Arguments, Auth, CallError, Manifest, NodeName, Payload, Release, SystemCode};

use crate::Mutation;

/// Checks that the caller is an admin, and decodes the arguments. A rollback gets the previous application's code.
pub(super) fn check_deploy_call(
    overlay: &Overlay,
    auth: &Auth,
    arguments: &Arguments,
) -> Result<DeployArguments, CallError> {
    let _ = Access::Admin.check(auth, DEPLOY_PROCEDURE)?;
    let mut arguments: DeployArguments = arguments.payload.to_value().map_err(|error| {
        CallError::system(
            SystemCode::InvalidArguments,
            format!("the deploy's arguments are invalid: {error}"),
        )
    })?;
    if arguments.rollback {
        let bundle = overlay.base().read_previous_bundle()?;
        (arguments.code, arguments.source_map) = (bundle.code.to_string(), bundle.source_map.to_string());
    }
    Ok(arguments)
}

/// Refuses a new bundle during an upgrade, because only this node's engine would check it. A rollback's bundle has run before.
pub(super) fn check_no_upgrade(
    arguments: &DeployArguments,
    upgrading_member: Option<&(NodeName, Release)>,
) -> Result<(), CallError> {
    let Some((name, release)) = upgrading_member.filter(|_| !arguments.rollback && !arguments.dry_run) else {
        return Ok(());
    };
    let message = format!(
        "{UPGRADE_IN_PROGRESS} ({name} runs release {}); upgrade every member and run `curlew upgrade finalize`, or return all to the previous release",
        release.number
    );
    Err(CallError::system(SystemCode::FailedPrecondition, message))
}

/// Adds the first record of a deploy to the drained `overlay`. `bundle` is the deploy's arguments with the
/// manifest that their code declares, or why there is none.
pub(super) fn commit_deploy(
    overlay: &mut Overlay,
    time_ms: u64,
    origin: CallOrigin,
    bundle: Result<(DeployArguments, Manifest), CallError>,
) {
    let prepared = bundle.and_then(|(arguments, manifest)| {
        let prepare = if arguments.rollback { Overlay::prepare_rollback } else { Overlay::prepare_deploy };
        let deploy = prepare(overlay, manifest, &arguments.allow_drop)?;
        overlay.check_due_occurrences(time_ms, &deploy.plan)?;
        let report = DeployReport {
            changes: deploy.plan.descriptions.clone(),
            breaking_changes: deploy.plan.breaking_changes.clone(),
            backfill_row_count: deploy.backfill_row_count,
        };
        Ok((arguments, deploy, Payload::from_value(&report).expect("a report is strings and a count")))
    });
    match prepared {
        Ok((arguments, deploy, report)) if !arguments.dry_run => {
            overlay.commit_deploy(time_ms, origin, &deploy, &arguments.code, &arguments.source_map, report)
        }
        unchanged => {
            let mut transaction = overlay.begin(time_ms);
            transaction.set_admin(true);
            transaction.commit_call(origin, unchanged.map(|(_, _, report)| report))
        }
    };
}

/// Returns whether `call` may start a deploy. While one is in progress, any other is refused at once.
pub(super) fn is_new_deploy(overlay: &Overlay, call: &Mutation) -> bool {
    &*call.name == DEPLOY_PROCEDURE && call.auth.is_admin() && !overlay.base().has_staged_deploy()
}
