//! Spreads the standalone gateways' event streams, and so their queries, evenly over the ready followers.
//!
//! Every node reports its number of streams. From the same numbers each node computes the same plan, and carries
//! out only its own part of it, so gateways need not know of each other. See `journal/stream-balancing.md`.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_protocol::link::STATUS_INTERVAL_MS;
use curlew_types::NodeName;

use crate::LinkId;

/// How long the loads must stay the same before a plan is made. By then every node has the same ones.
const SETTLE_DELAY: Duration = Duration::from_millis(500);
/// The moves of a plan are spread over this many steps, because each makes a node take on a shard's rooms.
const MAX_STEP_COUNT: usize = 10;
const STEP_INTERVAL: Duration = Duration::from_millis(STATUS_INTERVAL_MS);

/// A member's movable streams.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct StreamLoad {
    pub name: NodeName,
    pub stream_count: u32,
    /// The further streams that it counts as having. See [`Handicap`](super::handicap::Handicap).
    pub handicap: u32,
    /// Whether it is a ready follower.
    pub accepts_streams: bool,
}

impl StreamLoad {
    fn get_weight(&self) -> u32 {
        self.stream_count + self.handicap
    }
}

/// Returns the streams that each ready follower would have in an even spread.
pub(super) fn compute_mean_stream_count(loads: &[StreamLoad]) -> u32 {
    let follower_count = loads.iter().filter(|load| load.accepts_streams).count().max(1);
    loads.iter().map(|load| load.stream_count).sum::<u32>() / follower_count as u32
}

#[derive(Default)]
pub(super) struct StreamBalancer {
    /// The next to be moved is first. A link whose gateway ignores the advice is thus asked last.
    links: VecDeque<LinkId>,
    loads: Vec<StreamLoad>,
    next_step_at: Duration,
    /// The targets of this node's remaining moves, in reverse order.
    planned_targets: Vec<NodeName>,
    moves_per_step: usize,
}

impl StreamBalancer {
    pub fn add_link(&mut self, link: LinkId) {
        self.remove_link(link);
        self.links.push_back(link);
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.links.retain(|other| *other != link);
    }

    pub fn get_stream_count(&self) -> u32 {
        self.links.len() as u32
    }

    /// Returns the links of the node `own_name` that should move now, and their targets. `loads` is in the same
    /// order on every node.
    pub fn take_moves(
        &mut self,
        now: Duration,
        own_name: &NodeName,
        loads: Vec<StreamLoad>,
    ) -> Vec<(LinkId, NodeName)> {
        let list_targets = |loads: &[StreamLoad]| {
            Vec::from_iter(loads.iter().filter(|load| load.accepts_streams).map(|load| load.name.clone()))
        };
        if list_targets(&loads) != list_targets(&self.loads) {
            self.planned_targets.clear();
        }
        if self.planned_targets.is_empty() && loads != self.loads {
            self.next_step_at = now + SETTLE_DELAY;
        }
        self.loads = loads;
        if now < self.next_step_at {
            return Vec::new();
        }
        if self.planned_targets.is_empty() {
            let own_moves =
                plan_moves(self.loads.clone()).into_iter().filter(|(source, _)| source == own_name);
            self.planned_targets = own_moves.map(|(_, target)| target).rev().collect();
            self.moves_per_step = self.planned_targets.len().div_ceil(MAX_STEP_COUNT);
        }
        let mut moves = Vec::new();
        while moves.len() < self.moves_per_step
            && let Some(target) = self.planned_targets.pop()
            && let Some(link) = self.links.pop_front()
        {
            self.links.push_back(link);
            moves.push((link, target));
        }
        // Half an interval, because the caller's own period must not skip a step.
        self.next_step_at =
            now + if self.planned_targets.is_empty() { SETTLE_DELAY } else { STEP_INTERVAL / 2 };
        moves
    }
}

/// Returns the source and the target of the fewest moves after which only the members that accept streams have
/// any, and their numbers, with their handicaps, differ by at most 1.
fn plan_moves(mut loads: Vec<StreamLoad>) -> Vec<(NodeName, NodeName)> {
    let mut moves = Vec::new();
    loop {
        let targets = (0..loads.len()).filter(|&index| loads[index].accepts_streams);
        let Some(target) = targets.min_by_key(|&index| loads[index].get_weight()) else { return moves };
        let has_surplus = |load: &StreamLoad| {
            load.stream_count > 0
                && (!load.accepts_streams || load.get_weight() > loads[target].get_weight() + 1)
        };
        let sources = (0..loads.len()).filter(|&index| has_surplus(&loads[index]));
        let rank_source = |&index: &usize| (!loads[index].accepts_streams, loads[index].get_weight());
        let Some(source) = sources.max_by_key(rank_source) else { return moves };
        loads[source].stream_count -= 1;
        loads[target].stream_count += 1;
        moves.push((loads[source].name.clone(), loads[target].name.clone()));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Runs nodes whose first one leads, and whose reports are one step old. Returns the final numbers of streams,
    /// and the number of moves in each step.
    fn run_nodes(stream_counts: &[u32], obeys_advice: impl Fn(LinkId) -> bool) -> (Vec<u32>, Vec<u32>) {
        let names = Vec::from_iter((0..stream_counts.len()).map(|index| NodeName::from(index.to_string())));
        let mut nodes = Vec::from_iter(names.iter().map(|_| StreamBalancer::default()));
        let mut link_ids = (0..).map(LinkId);
        for (node, &count) in nodes.iter_mut().zip(stream_counts) {
            link_ids.by_ref().take(count as usize).for_each(|link| node.add_link(link));
        }
        let mut move_counts = Vec::new();
        for step in 0..200 {
            let loads = Vec::from_iter((0..nodes.len()).map(|index| StreamLoad {
                name: names[index].clone(),
                stream_count: nodes[index].get_stream_count(),
                handicap: 0,
                accepts_streams: index > 0,
            }));
            let mut move_count = 0;
            for index in 0..nodes.len() {
                let moves = nodes[index].take_moves(STEP_INTERVAL * step, &names[index], loads.clone());
                for (link, target) in moves.into_iter().filter(|(link, _)| obeys_advice(*link)) {
                    nodes[index].remove_link(link);
                    nodes[target.parse::<usize>().unwrap()].add_link(link);
                    move_count += 1;
                }
            }
            move_counts.push(move_count);
        }
        (nodes.iter().map(StreamBalancer::get_stream_count).collect(), move_counts)
    }

    proptest! {
        #[test]
        fn streams_end_up_even_after_the_fewest_moves(counts in prop::collection::vec(0..200_u32, 2..8)) {
            let (final_counts, move_counts) = run_nodes(&counts, |_| true);
            prop_assert_eq!(final_counts[0], 0);
            prop_assert!(final_counts[1..].iter().max().unwrap() - final_counts[1..].iter().min().unwrap() <= 1);
            let surpluses = counts.iter().zip(&final_counts).map(|(before, after)| before.saturating_sub(*after));
            let total_count: u32 = move_counts.iter().sum();
            prop_assert_eq!(total_count, surpluses.sum::<u32>());
            prop_assert!(move_counts.iter().all(|&count| count <= total_count / 10 + counts.len() as u32));
            prop_assert!(move_counts[20..].iter().all(|&count| count == 0));
        }
    }

    #[test]
    fn other_links_move_in_place_of_one_that_ignores_the_advice() {
        assert_eq!(run_nodes(&[0, 4, 0], |link| link != LinkId(0)).0, [0, 2, 2]);
    }

    #[test]
    fn a_follower_gives_up_streams_only_for_a_handicap_that_the_others_lack() {
        let count_moves = |counts_and_handicaps: [(u32, u32); 3]| {
            let loads = counts_and_handicaps.iter().enumerate().map(|(index, &(stream_count, handicap))| {
                StreamLoad { name: index.to_string().into(), stream_count, handicap, accepts_streams: true }
            });
            let moves = plan_moves(loads.collect());
            assert!(moves.iter().all(|(source, _)| &**source == "0"));
            moves.len()
        };
        assert_eq!(count_moves([(9, 9), (9, 0), (9, 0)]), 6);
        assert_eq!(count_moves([(9, 9), (9, 9), (8, 9)]), 0);
        assert_eq!(count_moves([(1, 9), (0, 0), (0, 0)]), 1);
    }

    #[test]
    fn a_leader_without_followers_keeps_its_streams() {
        assert_eq!(run_nodes(&[3], |_| true).0, [3]);
    }
}
