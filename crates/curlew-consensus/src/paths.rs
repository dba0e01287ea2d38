//! Measures this node's paths to the other voters.
//!
//! A path's *distance* is its shortest recent round trip. Its *delay* is the mean round trip of pings, which queue behind
//! the log's entries and include full-size packets. The mean counts retransmissions, which a median would miss. An
//! unanswered ping counts with its present age, so the delay rises before any answer arrives. The path's *loss
//! delay*, which the transport measures, is added.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_protocol::link::create_probe_padding;
use curlew_types::NodeName;

use crate::context::Context;
use crate::group::RaftGroup;
use crate::message::{Body, Ping};

const PING_INTERVAL: Duration = Duration::from_millis(40);
/// How long pings continue after the log last grew, or a padded ping was overdue.
const PINGING_DURATION: Duration = Duration::from_secs(1);
/// The interval of an idle voter's padded pings. A leader that no large call can reach is idle too.
const IDLE_PING_INTERVAL: Duration = Duration::from_secs(1);
/// The time past a path's distance after which an unanswered padded ping is overdue.
const PADDED_PING_TIMEOUT: Duration = Duration::from_millis(500);
/// The pings from which a delay is estimated.
const PING_WINDOW_LENGTH: usize = 16;
/// One ping in this many is padded. A connection is ordered, so the loss of that ping delays all later ones.
const PADDING_PERIOD: u64 = 4;
/// The probes from which a distance is estimated. On a lossy path, most of a leader's wait behind lost heartbeats.
const DISTANCE_WINDOW_LENGTH: usize = 24;
/// An entry of this size would delay the pings of any leader, so they bypass the entries until it has committed.
const MIN_LARGE_ENTRY_BYTES: u64 = 64 << 10;
/// How long a connection's loss delay counts. The transport repeats it every 200 ms.
const LOSS_DELAY_LIFETIME: Duration = Duration::from_millis(500);

/// All times are `run_time`.
#[derive(Default)]
pub(crate) struct Paths {
    paths: BTreeMap<NodeName, Path>,
    round_count: u64,
    next_round_at: Duration,
    pinging_until: Duration,
    next_idle_ping_at: Duration,
    /// The total length of this process's pauses, and until when the last one distorts the delays.
    pause_duration: Duration,
    distorted_until: Duration,
    observed_last_index: u64,
    last_large_entry_index: u64,
}

#[derive(Default)]
struct Path {
    probe_round_trips: VecDeque<Duration>,
    /// The time and the round trip of each ping, oldest first.
    pings: VecDeque<(Duration, Option<Duration>)>,
    /// The time of the first padded ping since which no ping was answered.
    unanswered_since: Option<Duration>,
    /// The [`Ping::queue_delay`] that the peer last sent. A node that gets little CPU time is slow only to its peers.
    reported_queue_delay: Duration,
    /// The recent loss delays of this node's connections to the peer, each with its expiry.
    loss_delays: Vec<(Duration, Duration)>,
    /// The [`Ping::loss_delay`] that the peer last sent.
    reported_loss_delay: Duration,
}

impl Path {
    fn get_distance(&self) -> Duration {
        self.probe_round_trips.iter().copied().min().unwrap_or_default()
    }

    fn has_overdue_ping(&self, run_time: Duration) -> bool {
        self.unanswered_since
            .is_some_and(|since| run_time >= since + self.get_distance() + PADDED_PING_TIMEOUT)
    }

    fn get_own_loss_delay(&self, run_time: Duration) -> Duration {
        let current = self.loss_delays.iter().filter(|(_, expires_at)| run_time < *expires_at);
        current.map(|(delay, _)| *delay).max().unwrap_or_default()
    }

    fn get_loss_delay(&self, run_time: Duration) -> Duration {
        self.get_own_loss_delay(run_time).max(self.reported_loss_delay)
    }

    fn compute_queue_delay(&self, run_time: Duration) -> Duration {
        let distance = self.get_distance();
        let round_trips =
            self.pings.iter().map(|&(sent_at, round_trip)| round_trip.unwrap_or(run_time - sent_at));
        round_trips.map(|round_trip| round_trip.saturating_sub(distance)).sum::<Duration>()
            / PING_WINDOW_LENGTH as u32
    }
}

impl Paths {
    pub fn get_distance(&self, name: &NodeName) -> Option<Duration> {
        self.paths.get(name).map(Path::get_distance)
    }

    pub fn compute_delay(&self, run_time: Duration, name: &NodeName) -> Option<Duration> {
        let path = self.paths.get(name)?;
        let queue_delay = path.compute_queue_delay(run_time).max(path.reported_queue_delay);
        Some(path.get_distance() + queue_delay + path.get_loss_delay(run_time))
    }

    /// Returns the loss delay that more than half of the paths have. One lossy peer says nothing about this node.
    pub fn compute_common_loss_delay(&self, run_time: Duration) -> Duration {
        let delays = self.paths.values().map(|path| path.get_loss_delay(run_time));
        let is_common =
            |delay: &Duration| delays.clone().filter(|other| other >= delay).count() * 2 > self.paths.len();
        delays.clone().filter(is_common).max().unwrap_or_default()
    }

    pub fn record_loss_delay(&mut self, run_time: Duration, name: &NodeName, delay: Duration) {
        if let Some(path) = self.paths.get_mut(name) {
            path.loss_delays.retain(|(_, expires_at)| run_time < *expires_at);
            path.loss_delays.push((delay, run_time + LOSS_DELAY_LIFETIME));
        }
    }

    /// Returns whether this process was lately paused. Its peers' pings show that, and its own do not.
    pub fn follows_pause(&self, context: &Context) -> bool {
        context.run_time < self.distorted_until || self.has_new_pause(context)
    }

    fn has_new_pause(&self, context: &Context) -> bool {
        context.now - context.run_time > self.pause_duration + PING_INTERVAL
    }

    pub fn record_probe(&mut self, name: &NodeName, round_trip: Duration) {
        let round_trips = &mut self.paths.entry(name.clone()).or_default().probe_round_trips;
        round_trips.truncate(DISTANCE_WINDOW_LENGTH - 1);
        round_trips.push_front(round_trip);
    }

    /// Forgets the pings to a peer that has restarted. Its new process cannot answer them, so they would make it look slow.
    pub fn clear_pings(&mut self, name: &NodeName) {
        if let Some(path) = self.paths.get_mut(name) {
            path.pings.clear();
        }
    }

    /// Notes the log's new entries, and returns whether a large one has yet to commit.
    fn observe_log(&mut self, run_time: Duration, group: &RaftGroup) -> bool {
        let (log, commit_index) = (group.get_log(), group.get_commit_index());
        let previous_index = std::mem::replace(&mut self.observed_last_index, log.get_last_index());
        if log.get_last_index() > previous_index.min(commit_index) {
            self.pinging_until = run_time + PINGING_DURATION;
        }
        let mut new_indexes = previous_index.max(commit_index) + 1..=log.get_last_index();
        let large_index =
            new_indexes.rfind(|&index| log.count_bytes(index - 1, index) >= MIN_LARGE_ENTRY_BYTES);
        self.last_large_entry_index = large_index.unwrap_or(self.last_large_entry_index);
        self.last_large_entry_index > commit_index
    }

    pub fn handle_ping(&mut self, context: &mut Context, group: &RaftGroup, from: &NodeName, mut ping: Ping) {
        if self.observe_log(context.run_time, group) {
            (ping.follows_entries, ping.padding) = (false, String::new());
        }
        let Some(path) = self.paths.get_mut(from) else { return };
        [path.reported_queue_delay, path.reported_loss_delay] = [ping.queue_delay, ping.loss_delay]
            .map(|delay| delay.min(PING_INTERVAL * PING_WINDOW_LENGTH as u32));
        if !ping.is_answer {
            let queue_delay = path.compute_queue_delay(context.run_time);
            let loss_delay = path.get_own_loss_delay(context.run_time);
            return context.send(from, Body::Ping(Ping { is_answer: true, queue_delay, loss_delay, ..ping }));
        }
        path.unanswered_since.take_if(|since| *since <= ping.sent_at);
        if let Some((sent_at, round_trip)) = path.pings.iter_mut().find(|(at, _)| *at == ping.sent_at) {
            round_trip.get_or_insert(context.run_time - *sent_at);
        }
    }

    /// Forgets the peers that no longer answer probes, and pings the other voters if a round is due.
    pub fn handle_tick(&mut self, context: &mut Context, group: &RaftGroup) {
        let run_time = context.run_time;
        if run_time < self.next_round_at {
            return;
        }
        (self.round_count, self.next_round_at) = (self.round_count + 1, run_time + PING_INTERVAL);
        if self.has_new_pause(context) {
            self.distorted_until = run_time + PING_INTERVAL * PING_WINDOW_LENGTH as u32;
        }
        self.pause_duration = context.now - run_time;
        self.paths.retain(|name, _| context.peers.get_recent_reports().any(|(other, _)| other == name));
        let follows_entries = !self.observe_log(run_time, group);

        if self.paths.values().any(|path| path.has_overdue_ping(run_time)) {
            self.pinging_until = run_time + PINGING_DURATION;
        }
        let is_pinging = run_time < self.pinging_until;
        let is_round_due = is_pinging || run_time >= self.next_idle_ping_at;
        if is_round_due {
            self.next_idle_ping_at = run_time + IDLE_PING_INTERVAL;
        }
        let is_padded = follows_entries && (!is_pinging || self.round_count.is_multiple_of(PADDING_PERIOD));
        let membership = group.get_membership();
        for (name, path) in &mut self.paths {
            let is_between_voters = membership.is_voter(context.sender.id)
                && membership.get_voters().any(|(_, voter)| voter == name);
            if is_pinging && is_between_voters {
                if path.pings.len() == PING_WINDOW_LENGTH {
                    path.pings.pop_front();
                }
                path.pings.push_back((run_time, None));
            } else {
                path.pings.clear();
                (path.reported_queue_delay, path.reported_loss_delay) = (Duration::ZERO, Duration::ZERO);
            }
            path.unanswered_since = (path.unanswered_since.filter(|_| is_between_voters))
                .or((is_between_voters && is_round_due && is_padded).then_some(run_time));
            if !is_between_voters || !is_round_due {
                continue;
            }
            let ping = Ping {
                sent_at: run_time,
                is_answer: false,
                follows_entries,
                queue_delay: path.compute_queue_delay(run_time),
                loss_delay: path.get_own_loss_delay(run_time),
                padding: create_probe_padding(is_padded),
            };
            context.send(name, Body::Ping(ping));
        }
    }
}
