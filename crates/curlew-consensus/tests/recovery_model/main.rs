//! An exhaustive check of the rule of `curlew recover`, of seals and of `curlew member readmit`.
//!
//! Raft is one atomic write to a quorum, so no log has an uncommitted end. Any step may be late or never happen, which
//! stands for crashes, partitions and delayed messages. Commands overlap in every order.
//!
//! `CURLEW_RECOVERY_BOUNDS=NODES,MEMBERS,COMMANDS,WRITES,CHANGES,WIPES` replaces the bounds of each safety test.

mod rule;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::rule::{
    Amendment, EPOCH_CAPACITY, NODE_CAPACITY, Phase, Promise, Set, State, Step, list_items, list_subsets,
};

#[derive(Clone, Copy, Debug)]
struct Bounds {
    /// The nodes after the first members start empty.
    node_count: u8,
    member_count: u8,
    command_count: u8,
    write_count: u8,
    change_count: u8,
    wipe_count: u8,
}

impl From<[u8; 6]> for Bounds {
    fn from(
        [node_count, member_count, command_count, write_count, change_count, wipe_count]: [u8; 6],
    ) -> Self {
        assert!(usize::from(node_count) <= NODE_CAPACITY, "NODES must be at most {NODE_CAPACITY}");
        // `Promise::IsRecoverable` runs one more command.
        assert!(
            usize::from(command_count) <= EPOCH_CAPACITY - 2,
            "COMMANDS must be at most {}",
            EPOCH_CAPACITY - 2
        );
        assert!(write_count + change_count <= 8, "WRITES and CHANGES must be at most 8 together");
        Self { node_count, member_count, command_count, write_count, change_count, wipe_count }
    }
}

#[derive(Debug)]
struct Recovery {
    bounds: Bounds,
    omitted: Option<Amendment>,
    promises: Vec<Promise>,
}

impl Recovery {
    fn get_all_nodes(&self) -> Set {
        (1 << self.bounds.node_count) - 1
    }

    /// Applies those of `steps` that the rule allows.
    fn apply_steps(&self, state: State, steps: impl IntoIterator<Item = Step>) -> State {
        steps.into_iter().fold(state, |state, step| state.apply_step(step, self.omitted).unwrap_or(state))
    }

    fn list_pairs(&self) -> impl Iterator<Item = (usize, usize)> + Clone {
        let nodes = list_items(self.get_all_nodes());
        nodes.clone().flat_map(move |node| {
            nodes.clone().filter(move |peer| *peer != node).map(move |peer| (node, peer))
        })
    }

    fn stops_at_contact(&self, state: &State) -> bool {
        let get_epoch = |state: &State, node: usize| {
            state.find_formed_epoch(node).filter(|_| !state.nodes[node].is_sealed)
        };
        let is_split = |state: &State, (node, peer)| {
            get_epoch(state, node).zip(get_epoch(state, peer)).is_some_and(|(own, other)| own != other)
        };
        self.list_pairs().filter(|&pair| is_split(state, pair)).all(|(node, peer)| {
            let contact = [Step::Hear { node, peer }, Step::Hear { node: peer, peer: node }];
            !is_split(&self.apply_steps(*state, contact), (node, peer))
        })
    }

    /// Runs the documented steps once all nodes reach each other, and returns whether every member then serves.
    fn is_recoverable(&self, state: &State) -> bool {
        let nodes = list_items(self.get_all_nodes());
        let contacts = self.list_pairs().map(|(node, peer)| Step::Hear { node, peer });
        let gathers_members = |state: State, epoch: usize| {
            let joins =
                nodes.clone().flat_map(|node| [Step::Readmit { epoch, node }, Step::Join { epoch, node }]);
            let round = joins.chain([Step::Form { epoch }]).chain(contacts.clone());
            let state = self.apply_steps(state, round.clone().chain(round));
            let voters = state.epochs[epoch].voters & state.list_participants(epoch);
            state.epochs[epoch].phase == Phase::Formed && voters == state.epochs[epoch].members
        };
        let state = self.apply_steps(*state, contacts.clone());
        let (answering, epoch) = (state.list_known_members(), usize::from(state.command_count) + 1);
        let recovery = [Step::Recover { answering, unnamed: 0 }]
            .into_iter()
            .chain(nodes.clone().map(|node| Step::Seal { epoch, node }))
            .chain(nodes.clone().map(|node| Step::Start { epoch, node }));
        (0..epoch).any(|earlier| state.has_leader(earlier) && gathers_members(state, earlier))
            || list_items(answering).all(|member| state.nodes[member].epoch.is_none())
            || gathers_members(self.apply_steps(state, recovery), epoch)
    }

    fn find_broken_promise(&self, state: &State) -> Option<Promise> {
        self.promises.iter().copied().find(|&promise| match promise {
            Promise::NeedsCommand => {
                state.command_count == 0 && state.nodes.iter().any(|node| node.is_sealed)
            }
            Promise::StopsAtContact => !self.stops_at_contact(state),
            Promise::IsRecoverable => !self.is_recoverable(state),
            _ => state.broken_promise == Some(promise),
        })
    }
}

impl Model for Recovery {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.bounds.member_count)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let (bounds, all_nodes) = (self.bounds, self.get_all_nodes());
        let nodes = list_items(all_nodes);
        for answering in list_subsets(all_nodes).filter(|_| state.command_count < bounds.command_count) {
            // The first members are symmetric, so those that answer the first command are the lowest ones.
            if state.command_count > 0 || (answering % (1 << bounds.member_count) + 1).is_power_of_two() {
                let unnamed = list_items(all_nodes & !answering).map(|node| 1 << node).chain([0]);
                steps.extend(unnamed.map(|unnamed| Step::Recover { answering, unnamed }));
            }
        }
        for epoch in 0..=usize::from(state.command_count) {
            match state.epochs[epoch].phase {
                Phase::Sealing { .. } => {
                    steps.extend(
                        nodes
                            .clone()
                            .flat_map(|node| [Step::Seal { epoch, node }, Step::Start { epoch, node }]),
                    );
                }
                _ => {
                    steps.push(Step::Form { epoch });
                    steps.extend(
                        nodes
                            .clone()
                            .flat_map(|node| [Step::Join { epoch, node }, Step::Readmit { epoch, node }]),
                    );
                }
            }
            for quorum in list_subsets(state.list_participants(epoch) & state.epochs[epoch].voters) {
                if state.write_count < bounds.write_count {
                    steps.push(Step::Write { epoch, quorum });
                }
                if state.change_count < bounds.change_count {
                    steps.extend(nodes.clone().map(|node| Step::ChangeMember { epoch, quorum, node }));
                }
            }
        }
        steps.extend(self.list_pairs().map(|(node, peer)| Step::Hear { node, peer }));
        steps.extend(nodes.clone().map(|node| Step::HearClient { node }));
        steps.extend(nodes.filter(|_| state.wipe_count < bounds.wipe_count).map(|node| Step::Wipe { node }));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        state.apply_step(step, self.omitted).filter(|next| next != state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY, |model: &Self, state| model.find_broken_promise(state).is_none())]
    }
}

const SAFETY: &str = "every promise holds";

/// Explores every state within `bounds`, prints a shortest violation, and returns which of `promises` it breaks.
fn find_violation(omitted: Option<Amendment>, promises: &[Promise], bounds: [u8; 6]) -> Option<Promise> {
    let model = Recovery { bounds: bounds.into(), omitted, promises: promises.to_vec() };
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let path = checker.discovery(SAFETY);
    let promise = path.as_ref().and_then(|path| checker.model().find_broken_promise(path.last_state()));
    let (model, steps) = (checker.model(), path.map(|path| path.into_actions()));
    eprintln!("{model:?}: {} states, violation: {promise:?} {steps:?}", checker.unique_state_count());
    promise
}

fn check_safety(default_bounds: [u8; 6]) {
    let parse_bounds = |text: String| {
        let bounds = Vec::from_iter(text.split(',').map(|bound| bound.parse().unwrap()));
        bounds.try_into().expect("CURLEW_RECOVERY_BOUNDS is NODES,MEMBERS,COMMANDS,WRITES,CHANGES,WIPES")
    };
    let bounds = std::env::var("CURLEW_RECOVERY_BOUNDS").map_or(default_bounds, parse_bounds);
    assert_eq!(find_violation(None, &Promise::ALL, bounds), None);
}

#[test]
fn rule_is_safe_with_two_commands_a_removal_and_a_wipe() {
    check_safety([3, 3, 2, 1, 1, 1]);
}

#[test]
fn rule_is_safe_with_two_commands_two_writes_and_a_wipe() {
    check_safety([3, 3, 2, 2, 0, 1]);
}

#[test]
fn rule_is_safe_with_a_spare_node_two_changes_and_a_wipe() {
    check_safety([4, 3, 1, 1, 2, 1]);
}

#[test]
fn rule_is_safe_with_five_nodes_a_removal_and_a_wipe() {
    check_safety([5, 5, 1, 1, 1, 1]);
}

#[test]
fn each_amendment_is_needed() {
    for (amendment, expected) in [
        (Amendment::NameLostMembers, Promise::KeepsWritesOfMembers),
        (Amendment::SealBeforeReport, Promise::KeepsWritesOfMembers),
        (Amendment::StopAtAnyUnretiredEpoch, Promise::StopsAtContact),
        (Amendment::IgnoreClients, Promise::NeedsCommand),
        (Amendment::KeepWholeDirectory, Promise::KeepsFiles),
        (Amendment::RecoverSealedNodes, Promise::IsRecoverable),
        (Amendment::RetireFormedEpochs, Promise::IsFinal),
        (Amendment::RememberFormedEpochs, Promise::IsFinal),
        (Amendment::JoinLatestSealOnly, Promise::KeepsWritesOfMembers),
    ] {
        assert_eq!(
            find_violation(Some(amendment), &[expected], [3, 3, 2, 1, 0, 1]),
            Some(expected),
            "without {amendment:?}"
        );
    }
}
