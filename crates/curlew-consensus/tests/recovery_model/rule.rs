//! The states and steps of the rule. Sets of nodes, epochs and entries are bit masks, because the checker copies
//! millions of states.

pub const NODE_CAPACITY: usize = 5;
pub const EPOCH_CAPACITY: usize = 5;

pub type Set = u8;

pub fn list_items(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..NODE_CAPACITY).filter(move |&index| contains(set, index))
}

pub fn list_subsets(set: Set) -> impl Iterator<Item = Set> {
    (1..=set).filter(move |&subset| is_subset(subset, set))
}

pub fn contains(set: Set, index: usize) -> bool {
    set >> index & 1 == 1
}

fn is_subset(subset: Set, set: Set) -> bool {
    subset & !set == 0
}

fn is_majority(nodes: Set, voters: Set) -> bool {
    2 * (nodes & voters).count_ones() > voters.count_ones()
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// A part of the rule. The comment says what the rule does without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Amendment {
    /// A silent member is left out although `--lost` does not name it.
    NameLostMembers,
    /// A node goes on voting after it has reported its log.
    SealBeforeReport,
    /// Only an epoch that retires a node's own epoch seals it.
    StopAtAnyUnretiredEpoch,
    /// A client's cursor of an unknown epoch seals a node.
    IgnoreClients,
    /// A node keeps only the entries that it knows to be committed.
    KeepWholeDirectory,
    /// A sealed node takes part in no further recovery.
    RecoverSealedNodes,
    /// A node joins the epoch of any command that has sealed it.
    JoinLatestSealOnly,
    /// A sealed node may enter an epoch that leaves a formed one unretired.
    RetireFormedEpochs,
    /// An epoch that is forming does not list the formed epochs that it retires.
    RememberFormedEpochs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    /// A new epoch has each write that a member outside `--lost` held, unless `--from` chose another epoch.
    KeepsWritesOfMembers,
    /// Only a wipe takes an acknowledged write off a disk.
    KeepsFiles,
    /// A node that holds a write of one epoch enters only an epoch that retires it.
    IsFinal,
    /// Two nodes that have heard each other do not both serve different epochs.
    StopsAtContact,
    /// No node is sealed before an operator's command.
    NeedsCommand,
    /// If a member has data, readmissions or one more `recover` make every member serve.
    IsRecoverable,
}

impl Promise {
    pub const ALL: [Self; 6] = [
        Self::KeepsWritesOfMembers,
        Self::KeepsFiles,
        Self::IsFinal,
        Self::StopsAtContact,
        Self::NeedsCommand,
        Self::IsRecoverable,
    ];
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    /// `None` on an empty disk.
    pub epoch: Option<u8>,
    /// Its committed entries. One log is a prefix of another if it is a subset.
    pub log: Set,
    /// The members as of its log's end.
    pub members: Set,
    pub is_sealed: bool,
    /// The fields of the product's `Seal`.
    successor: Option<u8>,
    formed_epochs: Set,
    known_epochs: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    #[default]
    Unused,
    /// Holds the nodes that have reported, and the longest log that they have reported of each epoch.
    Sealing {
        reported: Set,
        logs: [Set; EPOCH_CAPACITY],
        unnamed: Set,
    },
    /// `source` is the epoch of `--from`.
    Forming {
        joined: Set,
        source: Option<u8>,
    },
    Formed,
}

/// The first epoch, or one `recover` with the epoch that it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Epoch {
    pub phase: Phase,
    pub members: Set,
    pub voters: Set,
    /// The nodes that answered the command, until the epoch has formed.
    awaited: Set,
    log: Set,
    /// The entries that this epoch has committed itself.
    own_entries: Set,
    /// This epoch and those that it retires.
    lineage: Set,
    /// Those that were known to have formed.
    formed_epochs: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The probe round of a command passes. `unnamed` are silent members that `--lost` omits.
    Recover {
        answering: Set,
        unnamed: Set,
    },
    /// A request to seal arrives, after any delay, and the node reports.
    Seal {
        epoch: usize,
        node: usize,
    },
    Start {
        epoch: usize,
        node: usize,
    },
    Join {
        epoch: usize,
        node: usize,
    },
    Form {
        epoch: usize,
    },
    Write {
        epoch: usize,
        quorum: Set,
    },
    /// Adds `node` if it is no member, and otherwise removes it.
    ChangeMember {
        epoch: usize,
        quorum: Set,
        node: usize,
    },
    Hear {
        node: usize,
        peer: usize,
    },
    HearClient {
        node: usize,
    },
    Readmit {
        epoch: usize,
        node: usize,
    },
    Wipe {
        node: usize,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: [Node; NODE_CAPACITY],
    pub epochs: [Epoch; EPOCH_CAPACITY],
    pub command_count: u8,
    pub write_count: u8,
    pub change_count: u8,
    pub wipe_count: u8,
    /// The promise that the last step has broken.
    pub broken_promise: Option<Promise>,
}

impl State {
    pub fn new(member_count: u8) -> Self {
        let (mut state, members) = (Self::default(), (1 << member_count) - 1);
        state.epochs[0] =
            Epoch { phase: Phase::Formed, members, voters: members, lineage: 1, ..Epoch::default() };
        list_items(members).for_each(|node| state.enter_epoch(0, node));
        state
    }

    /// Returns the state after `step`, unless the rule without `omitted` forbids that.
    pub fn apply_step(mut self, step: Step, omitted: Option<Amendment>) -> Option<Self> {
        self.broken_promise = None;
        match step {
            Step::Recover { answering, unnamed } => self.begin_recovery(answering, unnamed, omitted)?,
            Step::Seal { epoch, node } => self.report_log(epoch, node, omitted)?,
            Step::Start { epoch, node } => self.start_epoch(epoch, node)?,
            Step::Join { epoch, node } => self.join_epoch(epoch, node, omitted)?,
            Step::Form { epoch } => self.form_epoch(epoch)?,
            Step::Write { epoch, quorum } => {
                self.commit_entry(epoch, quorum)?;
                self.write_count += 1;
            }
            Step::ChangeMember { epoch, quorum, node } => self.change_member(epoch, quorum, node)?,
            Step::Hear { node, peer } => self.hear_peer(node, peer, omitted)?,
            Step::HearClient { node } => {
                require(omitted == Some(Amendment::IgnoreClients))?;
                self.seal_node(node);
            }
            Step::Readmit { epoch, node } => self.readmit_node(epoch, node, omitted)?,
            Step::Wipe { node } => {
                (self.nodes[node], self.wipe_count) = (Node::default(), self.wipe_count + 1)
            }
        }
        Some(self)
    }

    /// Returns the unsealed nodes of `epoch`.
    pub fn list_participants(&self, epoch: usize) -> Set {
        let is_participant = |node: &Node| node.epoch == Some(epoch as u8) && !node.is_sealed;
        self.nodes.iter().enumerate().map(|(index, node)| Set::from(is_participant(node)) << index).sum()
    }

    /// Returns the members that any node knows.
    pub fn list_known_members(&self) -> Set {
        self.nodes.iter().fold(0, |members, node| members | node.members)
    }

    pub fn find_formed_epoch(&self, node: usize) -> Option<usize> {
        self.nodes[node].epoch.map(usize::from).filter(|&epoch| self.epochs[epoch].phase == Phase::Formed)
    }

    pub fn has_leader(&self, epoch: usize) -> bool {
        is_majority(self.list_participants(epoch), self.epochs[epoch].voters)
    }

    /// Returns the epochs that `node` knows to have formed.
    fn list_formed_epochs(&self, node: usize) -> Set {
        let retired = self.nodes[node].epoch.map_or(0, |epoch| self.epochs[usize::from(epoch)].formed_epochs);
        self.nodes[node].formed_epochs | retired | self.find_formed_epoch(node).map_or(0, |epoch| 1 << epoch)
    }

    fn seal_node(&mut self, index: usize) -> &mut Node {
        let formed = self.list_formed_epochs(index);
        let node = &mut self.nodes[index];
        node.is_sealed = true;
        node.formed_epochs = formed;
        node.known_epochs |= node.epoch.map_or(0, |epoch| self.epochs[usize::from(epoch)].lineage);
        node
    }

    fn set_successor(&mut self, epoch: usize, node: usize) {
        let node = self.seal_node(node);
        node.successor = Some(epoch as u8);
        node.known_epochs |= 1 << epoch;
    }

    /// Gives `node` the log of `epoch`. Its seal ends, unless that leaves a formed epoch unretired.
    fn enter_epoch(&mut self, epoch: usize, node: usize) {
        let (Epoch { log, members, lineage, .. }, node) = (self.epochs[epoch], &mut self.nodes[node]);
        let seal = if is_subset(node.formed_epochs, lineage) { Node::default() } else { *node };
        *node = Node { epoch: Some(epoch as u8), log, members, ..seal };
    }

    fn check_promise(&mut self, is_kept: bool, promise: Promise) {
        self.broken_promise = self.broken_promise.or((!is_kept).then_some(promise));
    }

    fn begin_recovery(&mut self, answering: Set, unnamed: Set, omitted: Option<Amendment>) -> Option<()> {
        require(is_subset(answering | unnamed, self.list_known_members()))?;
        require(unnamed == 0 || omitted == Some(Amendment::NameLostMembers))?;
        let is_working = |epoch: usize| {
            let Epoch { voters, awaited, .. } = self.epochs[epoch];
            let participants = self.list_participants(epoch) & answering;
            let is_joining =
                |node| contains(participants, node) || self.nodes[node].successor == Some(epoch as u8);
            is_majority(participants, voters)
                && is_subset(awaited, answering)
                && list_items(awaited).all(is_joining)
        };
        require(!(0..EPOCH_CAPACITY).any(is_working))?;
        self.command_count += 1;
        let phase = Phase::Sealing { reported: 0, logs: [0; EPOCH_CAPACITY], unnamed };
        self.epochs[usize::from(self.command_count)] =
            Epoch { phase, awaited: answering, ..Epoch::default() };
        Some(())
    }

    fn report_log(&mut self, epoch: usize, node: usize, omitted: Option<Amendment>) -> Option<()> {
        let Phase::Sealing { reported, mut logs, unnamed } = self.epochs[epoch].phase else { return None };
        let was_sealed = self.nodes[node].is_sealed;
        require(contains(self.epochs[epoch].awaited & !reported, node))?;
        require(!was_sealed || omitted != Some(Amendment::RecoverSealedNodes))?;
        self.set_successor(epoch, node);
        self.nodes[node].is_sealed = was_sealed || omitted != Some(Amendment::SealBeforeReport);
        let report = self.nodes[node];
        logs[usize::from(report.epoch.unwrap_or(0))] |= report.log;
        self.epochs[epoch].lineage |= report.known_epochs;
        if omitted != Some(Amendment::RememberFormedEpochs) {
            self.epochs[epoch].formed_epochs |= report.formed_epochs;
        }
        self.epochs[epoch].phase = Phase::Sealing { reported: reported | 1 << node, logs, unnamed };
        Some(())
    }

    /// Starts `epoch` from the log of `node`, with `--from` if that does not continue every reported log.
    fn start_epoch(&mut self, epoch: usize, node: usize) -> Option<()> {
        let Phase::Sealing { reported, logs, unnamed } = self.epochs[epoch].phase else { return None };
        let Node { epoch: parent, log, members, successor, .. } = self.nodes[node];
        require(reported == self.epochs[epoch].awaited && successor == Some(epoch as u8))?;
        require(log == logs[usize::from(parent?)])?;
        let source = parent.filter(|_| !logs.iter().all(|&other| is_subset(other, log)));
        let is_complete = list_items(unnamed).all(|other| is_subset(self.nodes[other].log, log));
        self.check_promise(is_complete, Promise::KeepsWritesOfMembers);
        let (voters, members) = (1 << node, members | 1 << node);
        let (phase, awaited) = (Phase::Forming { joined: voters, source }, reported & members);
        self.epochs[epoch] = Epoch { phase, members, voters, awaited, log, ..self.epochs[epoch] };
        self.enter_epoch(epoch, node);
        Some(())
    }

    fn may_enter(&self, epoch: usize, node: usize, omitted: Option<Amendment>) -> bool {
        let Epoch { members, lineage, .. } = self.epochs[epoch];
        contains(members, node)
            && self.has_leader(epoch)
            && (is_subset(self.list_formed_epochs(node), lineage)
                || omitted == Some(Amendment::RetireFormedEpochs))
    }

    fn readmit_node(&mut self, epoch: usize, node: usize, omitted: Option<Amendment>) -> Option<()> {
        let is_forming = self.epochs[usize::from(self.nodes[node].epoch?)].phase != Phase::Formed;
        require(self.nodes[node].is_sealed || is_forming)?;
        require(self.epochs[epoch].phase == Phase::Formed && self.may_enter(epoch, node, omitted))?;
        self.set_successor(epoch, node);
        Some(())
    }

    fn join_epoch(&mut self, epoch: usize, node: usize, omitted: Option<Amendment>) -> Option<()> {
        let (old, target) = (self.nodes[node], self.epochs[epoch]);
        let is_allowed = old.successor == Some(epoch as u8)
            || old.epoch.is_none()
            || contains(self.list_participants(epoch) & !target.voters, node)
            || (omitted == Some(Amendment::JoinLatestSealOnly) && contains(old.known_epochs, epoch));
        require(is_allowed && self.may_enter(epoch, node, omitted))?;
        let dropped_entries = old.log & !target.log;
        // A follower learns that an entry has committed only from a later message.
        let last_entry = old.log.checked_ilog2().map_or(0, |entry| 1 << entry);
        let kept_entries =
            if omitted == Some(Amendment::KeepWholeDirectory) { old.log & !last_entry } else { old.log };
        self.check_promise(is_subset(dropped_entries, kept_entries), Promise::KeepsFiles);
        let is_retired =
            |other| contains(target.lineage, other) || self.epochs[other].own_entries & old.log == 0;
        self.check_promise((0..EPOCH_CAPACITY).all(is_retired), Promise::IsFinal);
        if let Phase::Forming { joined, source } = target.phase {
            let is_abandoned = source.is_some() && source != old.epoch;
            self.check_promise(dropped_entries == 0 || is_abandoned, Promise::KeepsWritesOfMembers);
            self.epochs[epoch].phase = Phase::Forming { joined: joined | 1 << node, source };
        } else {
            self.epochs[epoch].voters |= 1 << node;
        }
        self.enter_epoch(epoch, node);
        Some(())
    }

    /// Promotes the nodes that have joined. Another command may have sealed a minority of them since.
    fn form_epoch(&mut self, epoch: usize) -> Option<()> {
        let Phase::Forming { joined, .. } = self.epochs[epoch].phase else { return None };
        require(is_subset(self.epochs[epoch].awaited, joined))?;
        let voters = self.epochs[epoch].awaited | self.list_participants(epoch);
        require(self.has_leader(epoch) && is_majority(self.list_participants(epoch), voters))?;
        self.epochs[epoch] = Epoch { phase: Phase::Formed, voters, awaited: 0, ..self.epochs[epoch] };
        Some(())
    }

    fn commit_entry(&mut self, epoch: usize, quorum: Set) -> Option<()> {
        let (participants, entry) =
            (self.list_participants(epoch), 1 << (self.write_count + self.change_count));
        let Epoch { phase, voters, log, own_entries, .. } = &mut self.epochs[epoch];
        require(*phase == Phase::Formed && is_subset(quorum, participants) && is_majority(quorum, *voters))?;
        (*log, *own_entries) = (*log | entry, *own_entries | entry);
        for node in list_items(quorum) {
            (self.nodes[node].log, self.nodes[node].members) =
                (self.epochs[epoch].log, self.epochs[epoch].members);
        }
        Some(())
    }

    fn change_member(&mut self, epoch: usize, quorum: Set, node: usize) -> Option<()> {
        self.epochs[epoch].members ^= 1 << node;
        self.commit_entry(epoch, quorum)?;
        self.epochs[epoch].voters &= !(1 << node);
        self.change_count += 1;
        require(is_majority(quorum, self.epochs[epoch].voters))
    }

    fn hear_peer(&mut self, node: usize, peer: usize, omitted: Option<Amendment>) -> Option<()> {
        let (own, reported) = (usize::from(self.nodes[node].epoch?), self.find_formed_epoch(peer));
        let formed = self.list_formed_epochs(peer);
        let is_sealing = |&other: &usize| {
            let retires_own = other != own && contains(self.epochs[other].lineage, own);
            match omitted {
                Some(Amendment::StopAtAnyUnretiredEpoch) => retires_own,
                _ => !contains(self.epochs[own].lineage, other) || (retires_own && reported == Some(other)),
            }
        };
        let unretired: Set = list_items(formed).filter(is_sealing).map(|epoch| 1 << epoch).sum();
        require(unretired != 0)?;
        let lineage = reported
            .filter(|&epoch| contains(unretired, epoch))
            .map_or(0, |epoch| self.epochs[epoch].lineage);
        let node = self.seal_node(node);
        node.formed_epochs |= unretired;
        node.known_epochs |= unretired | lineage;
        Some(())
    }
}
