//! The steps by which a node stops after SIGTERM or SIGINT.

use std::time::{Duration, Instant};

use curlew_gateway::GatewayHandle;
use curlew_replica::{IntegrationsInput, Output, RouterInput, ShutdownStep};

use crate::dispatcher::{Dispatcher, ProcessEvent};
use crate::error::NodeError;
use crate::mailbox::Mailbox;

/// How long a leader that cannot forward the outcomes of actions keeps serving, in order to commit them itself.
const ATTEMPT_DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a stopping leader waits for a successor.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long after the signal a node still forwards outcomes. It exceeds an action's default `timeoutMs`.
const FORWARDING_TIMEOUT: Duration = Duration::from_secs(35);

struct EventWaiter<'a> {
    mailbox: &'a Mailbox<ProcessEvent>,
    received: Vec<ProcessEvent>,
}

impl EventWaiter<'_> {
    /// Waits for `event` until `deadline`. Returns `false` after a second signal, which stops the node at once and is
    /// as safe as a crash.
    fn wait_for_event(&mut self, event: &ProcessEvent, deadline: Instant) -> Result<bool, NodeError> {
        while !self.received.contains(event) {
            match self.mailbox.receive(Some(deadline)) {
                Some(ProcessEvent::Fatal(reason)) => return Err(NodeError::Fatal(reason)),
                Some(ProcessEvent::Terminate) => return Ok(false),
                Some(other) => self.received.push(other),
                None => break,
            }
        }
        Ok(true)
    }
}

/// Hands over, drains the clients of `gateway`, and lets the requests of actions end.
pub(crate) fn stop_node(dispatcher: &Dispatcher, gateway: GatewayHandle) -> Result<(), NodeError> {
    tracing::info!("stopping: handing over and draining clients and actions; a second signal stops at once");
    let (started_at, mailbox) = (Instant::now(), &dispatcher.mailboxes.process);
    let mut waiter = EventWaiter { mailbox, received: Vec::new() };
    let [may_hand_over, may_exit] =
        [ShutdownStep::HandOver, ShutdownStep::Exit].map(ProcessEvent::StepAllowed);
    dispatcher.mailboxes.integrations.send(IntegrationsInput::BeginShutdown);
    if !waiter.wait_for_event(&may_hand_over, started_at + ATTEMPT_DRAIN_TIMEOUT)? {
        return Ok(());
    }
    dispatcher.wake_threads(dispatcher.deliver_input(Output::Router(RouterInput::BeginShutdown)));
    if waiter.wait_for_event(&ProcessEvent::ReadyToExit, Instant::now() + HANDOVER_TIMEOUT)? {
        gateway.drain();
        waiter.wait_for_event(&may_exit, started_at + FORWARDING_TIMEOUT)?;
    }
    Ok(())
}
