//! Decides whether `curlew recover` may lose records after all directories have moved.
//!
//! It promises the newest log among the members that answer within 2 s. A majority holds each committed record, so a
//! loss needs a majority that did not answer, and each of those members needs a fault that explains its silence.

use std::collections::BTreeSet;
use std::time::Duration;

use curlew_consensus::Message;
use curlew_protocol::admin::AdminRequest;

use crate::clients::AdminResult;
use crate::world::{HostId, World, trace};

/// How long `curlew recover` is documented to wait for the members.
const RECOVERY_SURVEY_TIMEOUT: Duration = Duration::from_secs(2);

/// The answers that a node's driver has taken since it took the command.
pub(crate) struct Survey {
    /// By the node's monotonic clock.
    started_at: Duration,
    answering_hosts: BTreeSet<HostId>,
}

impl Survey {
    pub fn new(started_at: Duration) -> Self {
        Self { started_at, answering_hosts: BTreeSet::new() }
    }

    pub fn record_message(&mut self, sender: HostId, message: &Message) {
        if message.get_probe_time().is_some_and(|sent_at| sent_at >= self.started_at) {
            self.answering_hosts.insert(sender);
        }
    }
}

impl World {
    /// Runs `curlew recover` through `gateway`.
    pub fn send_recover_command(
        &mut self,
        gateway: HostId,
        finish: impl FnOnce(&mut Self, AdminResult) + 'static,
    ) {
        self.faults.is_recover_command_running = true;
        self.send_admin_request(
            gateway,
            AdminRequest::Recover { lost: Vec::new(), from: None },
            |world, result| {
                world.faults.is_recover_command_running = false;
                finish(world, result);
            },
        );
    }

    /// Judges the survey that `host` starts now, when its time is over.
    pub fn watch_survey(&mut self, host: HostId) {
        let process_id = self.servers[host].process.as_ref().expect("the process is running").id;
        let (started_at, epoch_count) = (self.now, self.checker.count_epochs());
        self.schedule_after(RECOVERY_SURVEY_TIMEOUT, move |world| {
            let is_pending =
                world.faults.is_recover_command_running && world.checker.count_epochs() == epoch_count;
            if !is_pending || world.find_process(host, process_id).is_none() {
                return;
            }
            let silent_count = world.count_silenced_members(host, started_at);
            trace!(world, "faults have kept {silent_count} members from answering the survey of n{host}");
            if silent_count > 0 {
                world.expect_forced_recovery(2 * silent_count > world.faults.members.len());
            }
        });
    }

    /// Counts the members that have not answered the survey of `host`, and had a fault of their own, of `host` or of
    /// the routes between them after `started_at`.
    fn count_silenced_members(&self, host: HostId, started_at: Duration) -> usize {
        let observations = &self.servers[host].get_replica().expect("the node is running").observations;
        let survey = observations.survey.as_ref().expect("the node has started a survey");
        let is_undisturbed = |host: HostId| {
            self.servers[host].process.as_ref().is_some_and(|process| process.disturbed_until <= started_at)
        };
        let is_silenced = |&&member: &&HostId| {
            let is_reachable = is_undisturbed(host)
                && is_undisturbed(member)
                && self.network.get_reliable_since(host, member).is_some_and(|since| since <= started_at);
            member != host && !survey.answering_hosts.contains(&member) && !is_reachable
        };
        self.faults.members.iter().filter(is_silenced).count()
    }
}
