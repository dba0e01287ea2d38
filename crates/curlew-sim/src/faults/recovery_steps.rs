//! The faults that strike at a step of `curlew recover` or `curlew member readmit`. A step takes so little time
//! that the regular faults would rarely meet it.

use std::io::Write;
use std::time::Duration;

use curlew_replica::PeerMessage;
use rand::Rng;

use crate::coverage::Path;
use crate::host::{Exit, ThreadKind};
use crate::network::list_routes_between;
use crate::random::Draw;
use crate::world::{Action, HostId, World, trace};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecoveryStep {
    /// The probe round has passed.
    SealRequested,
    Sealed,
    /// Every member has reported its final log.
    StartRequested,
    EpochStarted,
    /// A member has joined the epoch under a new id.
    Joined,
    /// The epoch has formed, or has promoted another member.
    VotersChanged,
    ReadmitRequested,
    KeepingFiles,
    InstallingCheckpoint,
}

/// Each step, and the path that counts the crashes at it.
const STEPS: [(RecoveryStep, Path); 9] = [
    (RecoveryStep::SealRequested, Path::CrashAtSealRequest),
    (RecoveryStep::Sealed, Path::CrashAtSeal),
    (RecoveryStep::StartRequested, Path::CrashAtStartRequest),
    (RecoveryStep::EpochStarted, Path::CrashAtEpochStart),
    (RecoveryStep::Joined, Path::CrashAtJoin),
    (RecoveryStep::VotersChanged, Path::CrashAtPromotion),
    (RecoveryStep::ReadmitRequested, Path::CrashAtReadmitRequest),
    (RecoveryStep::KeepingFiles, Path::CrashAtKeepingFiles),
    (RecoveryStep::InstallingCheckpoint, Path::CrashAtReplacement),
];

/// The names of the consensus messages that request a step.
const REQUESTS: [(&str, RecoveryStep); 3] = [
    ("command: Seal", RecoveryStep::SealRequested),
    ("command: StartEpoch", RecoveryStep::StartRequested),
    ("command: Readmit", RecoveryStep::ReadmitRequested),
];

#[derive(Clone, Copy, Debug)]
enum StepFault {
    Kill,
    PowerLoss,
    PowerLossOfAnyNode,
    PowerLossOfAllNodes,
    CrashInDiskOperation,
    Pause,
    StalledDisk,
    FullDisk,
    Isolation,
    Wipe,
    SecondCommand,
    ReturnOfLostNodes,
}

impl StepFault {
    const CRASHES: [Self; 5] = [
        Self::Kill,
        Self::PowerLoss,
        Self::PowerLossOfAnyNode,
        Self::PowerLossOfAllNodes,
        Self::CrashInDiskOperation,
    ];
    const OTHERS: [Self; 7] = [
        Self::Pause,
        Self::StalledDisk,
        Self::FullDisk,
        Self::Isolation,
        Self::Wipe,
        Self::SecondCommand,
        Self::ReturnOfLostNodes,
    ];
}

#[derive(Default)]
pub(crate) struct StepFaults {
    /// The steps at which a fault has yet to strike.
    armed_steps: Vec<(RecoveryStep, Path)>,
    /// The chance that the network delivers a request for a step seconds late.
    delay_probability: f64,
    armed_until: Duration,
    /// What a scenario does when a node first reaches a step.
    scripted_action: Option<(RecoveryStep, Action)>,
}

impl World {
    /// Lets up to four faults strike at random steps within `duration`.
    pub fn arm_step_faults(&mut self, duration: Duration) {
        self.faults.steps = StepFaults {
            armed_steps: (0..self.random.random_range(0..=4))
                .map(|_| self.random.draw_item(&STEPS))
                .collect(),
            delay_probability: self.random.draw_item(&[0.0, 0.0, 0.3, 0.8]),
            armed_until: self.now + duration,
            scripted_action: None,
        };
    }

    /// Runs `action` as soon as any node has reached `step`.
    #[cfg(test)]
    pub fn schedule_at_step(&mut self, step: RecoveryStep, action: impl FnOnce(&mut Self) + 'static) {
        let scripted_action = Some((step, Box::new(action) as Action));
        self.faults.steps =
            StepFaults { armed_until: Duration::MAX, scripted_action, ..StepFaults::default() };
    }

    pub fn disarm_step_faults(&mut self) {
        self.faults.steps = StepFaults::default();
    }

    /// Inspects a message that `from` sends to `to`. Returns the delay of a late copy of it, if there is one, and
    /// whether the network loses the original.
    pub fn inspect_peer_message(
        &mut self,
        (from, to): (HostId, HostId),
        message: &PeerMessage,
    ) -> Option<(Duration, bool)> {
        let is_sealed = self.is_sealed(from);
        let is_armed = self.now < self.faults.steps.armed_until;
        let PeerMessage::Consensus(message) = Some(message).filter(|_| is_sealed || is_armed)? else {
            return None;
        };
        // Consensus shows a message's kind only in its debug text. Formatting stops once the buffer is full.
        let mut buffer = [0; 256];
        write!(&mut buffer[..], "{message:?}").ok();
        let text = String::from_utf8_lossy(&buffer);
        if text.contains("body: Group") {
            self.check_sender(from);
            return None;
        }
        let (_, step) = REQUESTS.into_iter().find(|(name, _)| is_armed && text.contains(name))?;
        self.reach_recovery_step(if step == RecoveryStep::ReadmitRequested { to } else { from }, step);
        self.random.random_bool(self.faults.steps.delay_probability).then(|| {
            self.checker.coverage.record_if(step == RecoveryStep::SealRequested, Path::SealDelayed);
            (self.random.draw_millis(100, 8000), self.random.random())
        })
    }

    /// Notes that `host` is at `step`. A fault that waits for the step strikes one of the nodes that get there.
    pub fn reach_recovery_step(&mut self, host: HostId, step: RecoveryStep) {
        if let Some((_, action)) = self.faults.steps.scripted_action.take_if(|(awaited, _)| *awaited == step)
        {
            self.schedule_action(self.now, action);
        }
        let StepFaults { armed_steps, armed_until, .. } = &mut self.faults.steps;
        let Some(index) = armed_steps.iter().position(|(armed, _)| *armed == step) else { return };
        let is_repeated = matches!(step, RecoveryStep::Sealed | RecoveryStep::Joined);
        if self.now < *armed_until && (!is_repeated || self.random.random_bool(0.6)) {
            let (_, crash_path) = armed_steps.swap_remove(index);
            // The step's write is durable in some runs, and not in others.
            let delay = self.random.draw_micros(1, 4 * self.config.max_sync_delay_us);
            self.undo_after(delay, move |world| world.inject_step_fault(host, step, crash_path));
        }
    }

    fn inject_step_fault(&mut self, host: HostId, step: RecoveryStep, crash_path: Path) {
        let is_crash = self.random.random();
        let fault = self.random.draw_item(if is_crash { &StepFault::CRASHES } else { &StepFault::OTHERS });
        // These two matter most at one step each.
        let fault = match step {
            _ if is_crash || self.random.random_bool(0.6) => fault,
            RecoveryStep::Sealed => StepFault::Wipe,
            RecoveryStep::ReadmitRequested => StepFault::FullDisk,
            _ => fault,
        };
        let duration = self.random.draw_millis(20, 4000);
        trace!(self, "FAULT {fault:?} at {step:?} of n{host} for {duration:?}");
        self.checker.coverage.record_if(is_crash, crash_path);
        let nodes = Vec::from_iter(
            self.get_nodes().filter(|&node| node == host || self.servers[node].process.is_some()),
        );
        match fault {
            StepFault::Kill => self.restart_process(host, Exit::Kill, duration),
            StepFault::PowerLoss => self.restart_process(host, Exit::PowerLoss, duration),
            StepFault::PowerLossOfAnyNode => {
                let node = self.random.draw_item(&nodes);
                self.restart_process(node, Exit::PowerLoss, duration);
            }
            StepFault::PowerLossOfAllNodes => {
                for node in nodes {
                    let downtime = self.random.draw_millis(5, 600);
                    self.restart_process(node, Exit::PowerLoss, downtime);
                }
            }
            StepFault::CrashInDiskOperation => self.crash_in_disk_operation(host),
            StepFault::Pause => self.stall_threads(host, &ThreadKind::ALL, duration),
            StepFault::StalledDisk => self.stall_threads(host, &ThreadKind::DISK, duration),
            StepFault::FullDisk => self.fill_disk(host, duration),
            StepFault::Isolation => {
                let others = Vec::from_iter(self.get_nodes().filter(|other| *other != host));
                self.close_routes_for(list_routes_between(&[host], &others), duration);
            }
            StepFault::Wipe => self.wipe_sealed_node(duration),
            StepFault::SecondCommand => self.send_unadvised_command(),
            StepFault::ReturnOfLostNodes => self.return_lost_nodes_early(),
        }
    }
}
