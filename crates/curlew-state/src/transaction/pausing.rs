//! Pauses and resumes a procedure or task, and refuses the calls of a paused procedure.

use curlew_types::{CallError, CallResult, ClusterVersion, PauseArguments, RESERVED_PREFIX, SystemCode};

use super::Transaction;
use super::builtins::{create_arguments_error, encode_result};
use crate::Effect;
use crate::pauses::{is_paused, is_paused_by_admin, write_pause};

impl Transaction<'_> {
    /// Fails with `paused` if an admin has paused the procedure `name`.
    pub fn check_not_paused(&self, name: &str) -> Result<(), CallError> {
        if is_paused(&self.source, name) {
            return Err(CallError::system(SystemCode::Paused, format!("an admin has paused {name:?}")));
        }
        Ok(())
    }

    /// Returns whether that changed anything. A name that a deploy has dropped can still be resumed.
    pub(super) fn set_paused(
        &mut self,
        PauseArguments { name }: PauseArguments,
        should_pause: bool,
    ) -> CallResult {
        let was_paused = is_paused(&self.source, &name);
        let is_declared = !name.starts_with(RESERVED_PREFIX)
            && (self.catalog.get_procedure(&name).is_some()
                || self.catalog.get_task(&name).is_some()
                || self.catalog.get_integration(&name).is_some())
            && self.catalog.get_callback(&name).is_none();
        if !is_declared && !was_paused {
            let message = format!("the application has no query, mutation or task named \"{name:.300}\"");
            return Err(create_arguments_error(message));
        }
        if was_paused != should_pause || (should_pause && !is_paused_by_admin(&self.source, &name)) {
            let overlay = self.source.get_overlay()?;
            let keeps_cause = overlay.get_cluster_version() >= ClusterVersion::SECOND;
            write_pause(&mut overlay.store, &name, should_pause, keeps_cause);
            overlay.effects.push(&Effect::SetPaused { name: &name, is_paused: should_pause });
        }
        encode_result(&(was_paused != should_pause))
    }
}
