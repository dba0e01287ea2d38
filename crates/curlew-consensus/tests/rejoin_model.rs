//! An exhaustive check of the rules by which a node with a wiped or rolled-back disk rejoins.
//!
//! The model is Raft without a network: a vote or an acknowledgement is recorded when it is given, and
//! its receiver acts on it at any later time, even after the giver has forgotten it. Rollbacks leave no
//! trace, so the sync counts and file identities, which only add protection, are left out. So is the
//! fallback without a leader, which `docs/operations/recovery.md` excludes from the promise for such rollbacks.
//!
//! `CURLEW_MODEL_BOUNDS=NODES,TERMS,ENTRIES,FAULTS` replaces the bounds of the two safety tests.

use stateright::{Checker, HasDiscoveries, Model, Property};

const TERM_CAPACITY: usize = 5;
const SAFETY: &str = "every leader is unique and holds every committed entry";
const REJOINED: &str = "the node rejoins";

/// How a node comes back after it has lost state.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// The product's rule for a detected loss: a new id replaces the old one by joint consensus.
    NewId,
    /// The product's rule for every restart: silence until a later entry commits without the node.
    Fence,
    /// Carry on at once.
    TrustDisk,
    /// Keep the id and acknowledge, but do not vote until a leader has caught the node up.
    WithholdVote,
    /// Stay silent until the node's term and log are as new as those of a majority of other nodes.
    AskPeers,
    /// Like `Fence`, but a majority confirms the leader by a heartbeat instead of an entry.
    HeartbeatConfirmation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    term: u8,
    /// The configuration that it sets: 1 is joint and 2 is the new one. 0 is an ordinary entry.
    configuration: u8,
}

/// A log of at most four entries, stored inline because the checker copies millions of states.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log([Option<Entry>; 4]);

impl Log {
    fn get_entries(&self) -> impl Iterator<Item = Entry> {
        self.0.into_iter().flatten()
    }

    fn get_length(&self) -> u8 {
        self.get_entries().count() as u8
    }

    /// Returns the last term and the length, which is how Raft compares logs.
    fn get_end(&self) -> (u8, u8) {
        (self.get_entries().last().map_or(0, |entry| entry.term), self.get_length())
    }

    fn get_prefix(mut self, length: u8) -> Self {
        self.0[length as usize..].fill(None);
        self
    }

    fn starts_with(&self, prefix: Self) -> bool {
        self.get_prefix(prefix.get_length()) == prefix
    }

    fn get_configuration(&self) -> u8 {
        self.get_entries().map(|entry| entry.configuration).max().unwrap_or(0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    Follower,
    /// The value is the campaign's bit in `Node::votes`.
    Candidate(u16),
    Leader {
        commit_length: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Standing {
    Trusted,
    /// Silent. A leader may have appended a fence for it, at this term and index.
    Quarantined(Option<(u8, u8)>),
    /// Acknowledges, and votes once its log starts with this one.
    CatchingUp(Log),
    /// Acknowledges, and votes once it has the whole log of any leader.
    Withholding,
    /// The old id of a wiped node. Only its promises remain.
    Retired,
    /// The new id of a wiped node. It is trusted, and only in the new configuration.
    Replacement,
}

/// No field names another node, so sorting the nodes merges symmetric states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    term: u8,
    log: Log,
    role: Role,
    standing: Standing,
    /// The latest configuration that it knows to be committed, which is the one that it uses.
    configuration: u8,
    /// Its promises, which outlive its disk: the campaigns that it voted in, and the length that it
    /// acknowledged to the leader of each term.
    votes: u16,
    acknowledged: [u8; TERM_CAPACITY],
}

impl Node {
    fn votes(&self) -> bool {
        matches!(self.standing, Standing::Trusted | Standing::Replacement)
    }

    fn acknowledges(&self) -> bool {
        !matches!(self.standing, Standing::Quarantined(_) | Standing::Retired)
    }

    fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader { .. })
    }

    fn follow(&mut self, term: u8) {
        (self.term, self.role) = (term, Role::Follower);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    /// The longest prefix that a leader of each term committed.
    committed: [Log; TERM_CAPACITY],
    elected_terms: u8,
    fault_count: u8,
    has_two_leaders_in_a_term: bool,
    has_rejoined: bool,
}

impl State {
    fn has_quorum(&self, configuration: u8, is_counted: impl Fn(&Node) -> bool) -> bool {
        let has_majority_without = |excluded| {
            let voters = self.nodes.iter().filter(|node| node.standing != excluded);
            voters.clone().filter(|node| is_counted(node)).count() * 2 > voters.count()
        };
        (configuration == 2 || has_majority_without(Standing::Replacement))
            && (configuration == 0 || has_majority_without(Standing::Retired))
    }

    fn is_safe(&self) -> bool {
        let holds_earlier_commits = |term: u8, log: Log| {
            self.committed[..term as usize].iter().all(|prefix| log.starts_with(*prefix))
        };
        let agree = |a: Log, b: &Log| a.starts_with(*b) || b.starts_with(a);
        !self.has_two_leaders_in_a_term
            && self.committed.iter().all(|a| self.committed.iter().all(|b| agree(*a, b)))
            && self
                .nodes
                .iter()
                .filter(|node| node.is_leader())
                .all(|node| holds_earlier_commits(node.term, node.log))
    }

    /// Drops the promises that nobody can act on any more, and sorts the nodes.
    fn normalize(mut self) -> Self {
        let (mut campaigns, mut is_led) = (0, [false; TERM_CAPACITY]);
        for node in &self.nodes {
            match node.role {
                Role::Candidate(campaign) => campaigns |= campaign,
                Role::Leader { .. } => is_led[node.term as usize] = true,
                Role::Follower => {}
            }
        }
        for node in &mut self.nodes {
            node.votes &= campaigns;
            node.acknowledged =
                std::array::from_fn(|term| if is_led[term] { node.acknowledged[term] } else { 0 });
        }
        self.nodes.sort_unstable();
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    Vote {
        voter: usize,
        candidate: usize,
    },
    Lead(usize),
    Append {
        leader: usize,
        configuration: u8,
    },
    Replicate {
        follower: usize,
        leader: usize,
        length: u8,
    },
    Commit {
        leader: usize,
        length: u8,
    },
    LearnConfiguration(usize),
    /// The disk of `node` goes back to any term up to its own, and a prefix of any node's log.
    LoseState {
        node: usize,
        term: u8,
        log: Log,
    },
    RequestFence {
        node: usize,
        leader: usize,
    },
    Confirm {
        node: usize,
        leader: usize,
    },
    AskPeers(usize),
}

#[derive(Clone, Copy, Debug)]
struct Rejoin {
    rule: Rule,
    node_count: usize,
    max_term: u8,
    max_log_length: u8,
    max_fault_count: u8,
}

impl Rejoin {
    fn append(&self, node: &mut Node, configuration: u8) -> Option<()> {
        let length = Some(node.log.get_length()).filter(|length| *length < self.max_log_length)?;
        node.log.0[length as usize] = Some(Entry { term: node.term, configuration });
        node.acknowledged[node.term as usize] = length + 1;
        Some(())
    }

    fn list_faults(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        if matches!(self.rule, Rule::NewId | Rule::WithholdVote) {
            return actions.push(Action::LoseState { node, term: 0, log: Log::default() });
        }
        let prefixes = state
            .nodes
            .iter()
            .flat_map(|other| (0..=other.log.get_length()).map(|length| other.log.get_prefix(length)));
        for log in prefixes.collect::<std::collections::BTreeSet<_>>() {
            actions.extend((log.get_end().0.max(1)..=state.nodes[node].term).map(|term| Action::LoseState {
                node,
                term,
                log,
            }));
        }
    }

    fn lose_state(&self, state: &mut State, index: usize, term: u8, log: Log) {
        state.fault_count += 1;
        let node = &mut state.nodes[index];
        node.follow(term);
        node.log = log;
        node.standing = match self.rule {
            Rule::NewId => Standing::Retired,
            Rule::TrustDisk => Standing::Trusted,
            Rule::WithholdVote => Standing::Withholding,
            Rule::Fence | Rule::AskPeers | Rule::HeartbeatConfirmation => Standing::Quarantined(None),
        };
        if self.rule == Rule::NewId {
            let replacement =
                Node { standing: Standing::Replacement, votes: 0, acknowledged: [0; TERM_CAPACITY], ..*node };
            state.nodes.push(replacement);
        }
    }

    fn replicate(state: &mut State, follower: usize, leader: Node, length: u8) {
        let (node, sent) = (&mut state.nodes[follower], leader.log.get_prefix(length));
        node.follow(leader.term);
        if !node.log.starts_with(sent) {
            node.log = sent;
        }
        node.acknowledged[leader.term as usize] = node.acknowledged[leader.term as usize].max(length);
        // A configuration is stored together with the fact that the previous one committed.
        node.configuration = node.configuration.max(sent.get_configuration().saturating_sub(1));
        let is_caught_up = match node.standing {
            Standing::CatchingUp(expected) => sent.starts_with(expected),
            Standing::Withholding => sent == leader.log,
            _ => false,
        };
        if is_caught_up {
            (node.standing, state.has_rejoined) = (Standing::Trusted, true);
        }
    }

    /// Returns the log that `node` needs before it votes, if `leader` can confirm it.
    fn find_confirmation(&self, state: &State, node: Node, leader: Node) -> Option<Log> {
        match (self.rule, node.standing, leader.role) {
            (Rule::Fence, Standing::Quarantined(Some((term, index))), Role::Leader { commit_length }) => {
                (term == leader.term && index <= commit_length).then(|| leader.log.get_prefix(index))
            }
            (Rule::HeartbeatConfirmation, Standing::Quarantined(_), _) => state
                .has_quorum(0, |other| other.acknowledges() && other.term == leader.term)
                .then_some(leader.log),
            _ => None,
        }
    }
}

impl Model for Rejoin {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let follower = Node {
            term: 1,
            log: Log::default(),
            role: Role::Follower,
            standing: Standing::Trusted,
            configuration: 0,
            votes: 0,
            acknowledged: [0; TERM_CAPACITY],
        };
        let mut nodes = vec![follower; self.node_count - 1];
        nodes.push(Node { role: Role::Leader { commit_length: 0 }, ..follower });
        let committed = [Log::default(); TERM_CAPACITY];
        vec![State {
            nodes,
            committed,
            elected_terms: 0b10,
            fault_count: 0,
            has_two_leaders_in_a_term: false,
            has_rejoined: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, node) in state.nodes.iter().enumerate() {
            // Equal nodes lead to equal states.
            if node.standing == Standing::Retired || (index > 0 && state.nodes[index - 1] == *node) {
                continue;
            }
            if state.fault_count < self.max_fault_count {
                self.list_faults(state, index, actions);
            }
            actions.push(Action::LearnConfiguration(index));
            match node.role {
                Role::Leader { commit_length } => {
                    actions
                        .extend((0..3).map(|configuration| Action::Append { leader: index, configuration }));
                    actions.extend(
                        (commit_length + 1..=node.log.get_length())
                            .map(|length| Action::Commit { leader: index, length }),
                    );
                }
                Role::Candidate(_) => actions.extend([Action::Lead(index), Action::Campaign(index)]),
                Role::Follower => actions.extend([Action::Campaign(index), Action::AskPeers(index)]),
            }
            for (other_index, other) in
                state.nodes.iter().enumerate().filter(|(other_index, _)| *other_index != index)
            {
                match other.role {
                    Role::Candidate(_)
                        if other.term > node.term
                            && node.votes()
                            && other.log.get_end() >= node.log.get_end() =>
                    {
                        actions.push(Action::Vote { voter: index, candidate: other_index });
                    }
                    Role::Leader { .. } if other.term >= node.term && node.acknowledges() => {
                        let replicate =
                            |length| Action::Replicate { follower: index, leader: other_index, length };
                        actions.extend((0..=other.log.get_length()).map(replicate));
                    }
                    Role::Leader { .. } if other.term >= node.term => {
                        let (node, leader) = (index, other_index);
                        actions.extend([
                            Action::RequestFence { node, leader },
                            Action::Confirm { node, leader },
                        ]);
                    }
                    _ => {}
                }
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let require = |condition: bool| condition.then_some(());
        let mut state = previous.clone();
        match action {
            Action::Campaign(index) => {
                let node = &mut state.nodes[index];
                require(node.votes() && node.term < self.max_term)?;
                require(node.standing != Standing::Replacement || node.configuration > 0)?;
                node.term += 1;
                // Two rivals in one term are enough to split or to double a vote.
                let is_free = |campaign: &u16| {
                    previous.nodes.iter().all(|other| other.role != Role::Candidate(*campaign))
                };
                let campaign = [1 << (node.term * 2), 2 << (node.term * 2)].into_iter().find(is_free)?;
                node.role = Role::Candidate(campaign);
                node.votes |= campaign;
            }
            Action::Vote { voter, candidate } => {
                let Node { term, role: Role::Candidate(campaign), .. } = previous.nodes[candidate] else {
                    return None;
                };
                state.nodes[voter].follow(term);
                state.nodes[voter].votes |= campaign;
            }
            Action::Lead(index) => {
                let Node { term, role: Role::Candidate(campaign), configuration, .. } = previous.nodes[index]
                else {
                    return None;
                };
                require(previous.has_quorum(configuration, |node| node.votes & campaign != 0))?;
                state.nodes[index].role = Role::Leader { commit_length: 0 };
                state.has_two_leaders_in_a_term |= state.elected_terms & (1 << term) != 0;
                state.elected_terms |= 1 << term;
            }
            Action::Append { leader, configuration } => {
                let node = &mut state.nodes[leader];
                let has_committed_in_term = node.term == 1 || node.role != Role::Leader { commit_length: 0 };
                let is_next_configuration = self.rule == Rule::NewId
                    && previous.fault_count > 0
                    && node.log.get_configuration() == node.configuration
                    && configuration == node.configuration + 1;
                require(configuration == 0 || (is_next_configuration && has_committed_in_term))?;
                self.append(node, configuration)?;
            }
            Action::Replicate { follower, leader, length } => {
                Self::replicate(&mut state, follower, previous.nodes[leader], length)
            }
            Action::Commit { leader, length } => {
                let node = &mut state.nodes[leader];
                let (term, prefix) = (node.term as usize, node.log.get_prefix(length));
                require(prefix.get_end().0 == node.term)?;
                require(previous.has_quorum(node.configuration, |other| other.acknowledged[term] >= length))?;
                node.role = Role::Leader { commit_length: length };
                node.configuration = node.configuration.max(prefix.get_configuration());
                state.has_rejoined |= node.configuration == 2;
                state.committed[term] = prefix;
            }
            Action::LearnConfiguration(index) => {
                let node = &mut state.nodes[index];
                let prefixes = (1..=node.log.get_length()).map(|length| node.log.get_prefix(length));
                let is_committed =
                    |prefix: &Log| previous.committed.iter().any(|log| log.starts_with(*prefix));
                let configuration =
                    prefixes.filter(is_committed).map(|prefix| prefix.get_configuration()).max()?;
                require(configuration > node.configuration)?;
                node.configuration = configuration;
            }
            Action::LoseState { node, term, log } => self.lose_state(&mut state, node, term, log),
            Action::RequestFence { node, leader } => {
                require(self.rule == Rule::Fence)?;
                self.append(&mut state.nodes[leader], 0)?;
                let (term, index) = state.nodes[leader].log.get_end();
                state.nodes[node].follow(term);
                state.nodes[node].standing = Standing::Quarantined(Some((term, index)));
            }
            Action::Confirm { node, leader } => {
                let expected =
                    self.find_confirmation(previous, previous.nodes[node], previous.nodes[leader])?;
                state.nodes[node].follow(previous.nodes[leader].term);
                state.nodes[node].standing = Standing::CatchingUp(expected);
            }
            Action::AskPeers(index) => {
                let node = &mut state.nodes[index];
                require(self.rule == Rule::AskPeers && !node.acknowledges())?;
                require(previous.has_quorum(0, |other| {
                    other.votes() && other.term <= node.term && other.log.get_end() <= node.log.get_end()
                }))?;
                (node.standing, state.has_rejoined) = (Standing::Trusted, true);
            }
        }
        Some(state.normalize())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.is_safe()),
            Property::sometimes(REJOINED, |_, state: &State| state.has_rejoined),
        ]
    }
}

/// Explores every state within `[nodes, terms, entries, faults]`, and returns a shortest violation.
fn find_violation(rule: Rule, bounds: [u8; 4]) -> Option<Vec<Action>> {
    let [node_count, max_term, max_log_length, max_fault_count] = bounds;
    assert!(
        (max_term as usize) < TERM_CAPACITY && max_log_length <= 4,
        "at most 4 terms and 4 entries are supported"
    );
    // The model has one spare id.
    let max_fault_count = if rule == Rule::NewId { 1 } else { max_fault_count };
    let model = Rejoin { rule, node_count: node_count.into(), max_term, max_log_length, max_fault_count };
    let checker = model.checker().threads(2).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let violation = checker.discovery(SAFETY).map(|path| path.into_actions());
    eprintln!("{model:?}: {} states, violation: {violation:?}", checker.unique_state_count());
    assert!(
        violation.is_some() || checker.discovery(REJOINED).is_some(),
        "{bounds:?} is too small to rejoin"
    );
    violation
}

fn check_safety(rule: Rule, default_bounds: [[u8; 4]; 2]) {
    let parse_bounds = |text: String| {
        let bounds: Vec<u8> = text.split(',').map(|bound| bound.parse().unwrap()).collect();
        vec![bounds.try_into().expect("CURLEW_MODEL_BOUNDS is NODES,TERMS,ENTRIES,FAULTS")]
    };
    for bounds in std::env::var("CURLEW_MODEL_BOUNDS").map_or(default_bounds.to_vec(), parse_bounds) {
        assert_eq!(find_violation(rule, bounds), None);
    }
}

#[test]
fn new_id_is_safe_after_a_wipe() {
    check_safety(Rule::NewId, [[3, 3, 3, 1], [5, 2, 2, 1]]);
}

#[test]
fn fence_is_safe_after_rollbacks() {
    check_safety(Rule::Fence, [[3, 3, 2, 2], [5, 2, 2, 1]]);
}

#[test]
fn trusting_an_old_disk_is_unsafe() {
    assert!(find_violation(Rule::TrustDisk, [3, 2, 1, 1]).is_some());
}

#[test]
fn withholding_only_the_vote_is_unsafe() {
    assert!(find_violation(Rule::WithholdVote, [3, 2, 1, 1]).is_some());
}

#[test]
fn asking_three_peers_is_unsafe() {
    assert!(find_violation(Rule::AskPeers, [5, 2, 1, 1]).is_some());
}

#[test]
fn confirming_the_leader_by_heartbeat_is_unsafe_with_five_nodes() {
    assert_eq!(find_violation(Rule::HeartbeatConfirmation, [3, 2, 2, 1]), None);
    assert!(find_violation(Rule::HeartbeatConfirmation, [5, 2, 1, 1]).is_some());
}
