//! Passes the attempts of actions to the HTTP client, which starts with the first of them, and counts their outcomes.

use std::sync::Arc;
use std::time::Instant;

use curlew_egress::{AddressGuard, EgressClient, EgressConfig, IpNet, SendDeadline};
use curlew_gateway::{DescriptorRange, Metrics};
use curlew_replica::{EgressCommand, IntegrationsInput, OutboundAttempt};
use curlew_types::http::AttemptOutcome;
use parking_lot::Mutex;
use prometheus::{HistogramVec, IntCounterVec};
use rustix::process::{Resource, getrlimit};

use crate::mailbox::Mailbox;
use crate::options::count_cores;

/// Actions get the limit on open files divided by this. With a limit of 20,000, one origin then gets 1,250 sockets, of
/// which 5,000 requests a second need 1,000 if each takes 200 ms.
const SOCKET_DIVISOR: u64 = 4;
const MAX_SOCKET_COUNT: u64 = 1 << 17;

pub(crate) struct Egress {
    config: EgressConfig,
    client: Mutex<Option<EgressClient>>,
    deadline: SendDeadline,
    outcomes: Arc<Mailbox<IntegrationsInput>>,
    attempts: IntCounterVec,
    durations: HistogramVec,
}

impl Egress {
    pub fn new(
        allowed_networks: &[IpNet],
        metrics: &Metrics,
        outcomes: Arc<Mailbox<IntegrationsInput>>,
    ) -> Self {
        let file_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let config = EgressConfig {
            guard: AddressGuard::new(allowed_networks.to_vec()),
            thread_count: (count_cores() / 8).clamp(1, 4),
            max_socket_count: (file_count / SOCKET_DIVISOR).min(MAX_SOCKET_COUNT) as usize,
            descriptor_limit: DescriptorRange::for_clients().end,
        };
        let attempts = metrics.application.add_counters(
            "curlew_action_attempts_total",
            &["action", "result"],
            "The action's requests that this node has finished.",
        );
        let durations = metrics.application.add_histograms(
            "curlew_action_duration_seconds",
            "action",
            "The time of each of those requests.",
        );
        Self {
            config,
            client: Mutex::default(),
            deadline: SendDeadline::default(),
            outcomes,
            attempts,
            durations,
        }
    }

    /// Only the thread of the integrations machine calls it. Monotonic times count from `clock_start`.
    pub fn run_command(&self, command: EgressCommand, clock_start: Instant) {
        match command {
            EgressCommand::Send(attempt) => self.send_attempt(*attempt),
            EgressCommand::SetDeadline(deadline) => self.deadline.set_time(clock_start + deadline),
            EgressCommand::CancelAttempts => {
                self.client.lock().take().into_iter().for_each(EgressClient::cancel_attempts)
            }
        }
    }

    fn send_attempt(&self, OutboundAttempt { claim, action, request, timeout }: OutboundAttempt) {
        let (outcomes, attempts) = (Arc::clone(&self.outcomes), self.attempts.clone());
        let (duration, started_at) = (self.durations.with_label_values(&[&*action]), Instant::now());
        let handle_outcome = move |outcome| {
            attempts.with_label_values(&[&*action, classify_outcome(&outcome)]).inc();
            duration.observe(started_at.elapsed().as_secs_f64());
            outcomes.send(IntegrationsInput::AttemptEnded(claim, outcome));
        };
        let mut running = self.client.lock();
        let start_client = || EgressClient::start_with_deadline(self.config.clone(), self.deadline.clone());
        match running.take().map_or_else(start_client, Ok) {
            Ok(client) => running.insert(client).send_request(request, timeout, handle_outcome),
            Err(error) => {
                handle_outcome(AttemptOutcome::NotSent(format!("cannot start the HTTP client: {error}")))
            }
        }
    }
}

fn classify_outcome(outcome: &AttemptOutcome) -> &'static str {
    match outcome {
        AttemptOutcome::Answered(response) => match response.status {
            ..300 => "2xx",
            300..400 => "3xx",
            400..500 => "4xx",
            500.. => "5xx",
        },
        AttemptOutcome::NotSent(_) | AttemptOutcome::Abandoned => "not_sent",
        AttemptOutcome::Unanswered(_) => "unanswered",
        AttemptOutcome::Forbidden(_) => "forbidden",
        AttemptOutcome::Oversized(_) => "oversized",
    }
}
