//! The watches of all links, the evaluations that serve them, and who is charged for each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use curlew_protocol::access::read_token_expiry_ms;
use curlew_protocol::link::LinkResponse;
use curlew_protocol::watch_link::{Binding, EvaluationId, Watch, WatchId, WatchResponse};
use curlew_state::{ReadIndex, ReadSet, TreeSet, Version, WrittenKeys};
use curlew_types::{
    AccessDecision, CallError, ClusterVersion, GET_LAST_MUTATION_ID_PROCEDURE, ProcedureKind,
    RESERVED_PREFIX, Seq, SystemCode,
};
use hashbrown::{HashMap, HashSet};

use super::budget::WatchBudget;
use super::evaluation::{Evaluation, EvaluationKey, Scope};
use super::link_output::LinkOutput;
use super::rounds::{RoundStart, Rounds};
use crate::call::find_procedure;
use crate::{LinkId, Outbox};

/// The memory of a watch besides its request's texts, and of an evaluation besides its result and its reads.
const WATCH_OVERHEAD_BYTES: usize = 1024;
const EVALUATION_OVERHEAD_BYTES: usize = 1024;
/// A charge is rounded up to this, so that most reruns leave it unchanged.
const CHARGE_UNIT_BYTES: usize = 512;
/// The error that ends a watch loses its data beyond this size, since no window bounds it.
const MAX_ERROR_BYTES: usize = 2048;

pub(super) type WatchKey = (LinkId, WatchId);

fn get_link_keys(link: LinkId) -> RangeInclusive<WatchKey> {
    (link, WatchId(0))..=(link, WatchId(u64::MAX))
}

/// The size of a node's live queries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WatchCounts {
    /// The watches.
    pub watch_count: usize,
    /// The handlers and access functions that are kept current for them.
    pub evaluation_count: usize,
    /// The evaluations that are over a second behind.
    pub lagging_count: usize,
    /// The memory that the budgets count.
    pub size_bytes: usize,
    /// The watches that a budget has refused or ended since the process started.
    pub refused_count: u64,
}

struct Watcher {
    request: Arc<Watch>,
    /// When its token expires.
    expires_ms: Option<u64>,
    /// The round that started it. `None` until the node has applied what it must see.
    first_round: Option<RoundStart>,
    access: Option<EvaluationId>,
    /// `None` until the access function has allowed the caller.
    handler: Option<EvaluationId>,
    /// The shared evaluation to which the gateway still has it bound.
    retired_handler: Option<EvaluationId>,
}

struct EvaluationEntry {
    key: EvaluationKey,
    evaluation: Evaluation,
    watches: BTreeSet<WatchKey>,
    /// The one of `watches` whose caller is charged `size_bytes`.
    payer: Option<WatchKey>,
    size_bytes: usize,
}

/// The order of its hash tables affects no output.
pub(super) struct WatchTable {
    watchers: BTreeMap<WatchKey, Watcher>,
    by_expiry: BTreeSet<(u64, WatchKey)>,
    entries: HashMap<EvaluationId, Box<EvaluationEntry>>,
    /// The evaluations that a new watch may join. One that began in a wider scope keeps that key too while it needs its
    /// own, so that further watches need not wait for a shared run to find that out.
    ids: HashMap<EvaluationKey, EvaluationId>,
    last_id: EvaluationId,
    index: ReadIndex<EvaluationId>,
    lagging: HashSet<EvaluationId>,
    links: BTreeMap<LinkId, LinkOutput>,
    budget: WatchBudget,
    refused_count: u64,
    /// The evaluations whose payers have left.
    unpaid: Vec<EvaluationId>,
    /// The watches whose links have yet to hear of their end.
    ended: Vec<(LinkId, Vec<WatchId>, CallError)>,
}

fn measure_watch(Watch { auth, name, arguments, .. }: &Watch) -> usize {
    let role_bytes: usize = auth.roles.iter().map(|role| size_of::<String>() + role.len()).sum();
    WATCH_OVERHEAD_BYTES + auth.claims.0.len() + role_bytes + name.len() + arguments.payload.0.len()
}

/// Makes the checks that need no application code. Returns whether the caller must pass an access function.
fn check_request(Watch { auth, name, .. }: &Watch, version: &Version) -> Result<bool, CallError> {
    version.check_revocation(auth)?;
    let procedure = find_procedure(version.catalog(), ProcedureKind::Query, auth, name)?;
    // The other built-in queries read trees whose written keys no record lists.
    if name.starts_with(RESERVED_PREFIX) && &**name != GET_LAST_MUTATION_ID_PROCEDURE {
        let message = format!("the built-in query {name:?} cannot be watched");
        return Err(CallError::system(SystemCode::WrongProcedureKind, message));
    }
    Ok(procedure.access.check(auth, name)? == AccessDecision::RunFunction && !auth.is_admin())
}

impl WatchTable {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            watchers: BTreeMap::new(),
            by_expiry: BTreeSet::new(),
            entries: HashMap::new(),
            ids: HashMap::new(),
            last_id: EvaluationId(0),
            index: ReadIndex::default(),
            lagging: HashSet::new(),
            links: BTreeMap::new(),
            budget: WatchBudget::new(max_bytes),
            refused_count: 0,
            unpaid: Vec::new(),
            ended: Vec::new(),
        }
    }

    pub fn get_counts(&self) -> WatchCounts {
        WatchCounts {
            watch_count: self.watchers.len(),
            evaluation_count: self.entries.len(),
            lagging_count: self.lagging.len(),
            size_bytes: self.budget.get_size_bytes(),
            refused_count: self.refused_count,
        }
    }

    /// Returns the number of links that get rounds.
    pub fn count_active_links(&self) -> usize {
        self.links.values().filter(|output| output.is_active()).count()
    }

    pub fn get_trees(&self) -> TreeSet {
        self.index.get_trees()
    }

    pub fn get_evaluation(&mut self, id: EvaluationId) -> Option<(&EvaluationKey, &mut Evaluation)> {
        self.entries.get_mut(&id).map(|entry| (&entry.key, &mut entry.evaluation))
    }

    pub fn list_evaluations(&self) -> Vec<EvaluationId> {
        let mut ids = Vec::from_iter(self.entries.keys().copied());
        ids.sort_unstable();
        ids
    }

    pub fn list_watches(&self) -> Vec<WatchKey> {
        self.watchers.keys().copied().collect()
    }

    /// See [`ReadIndex::take_readers`].
    pub fn take_readers(&mut self, written_keys: &WrittenKeys) -> Vec<EvaluationId> {
        self.index.take_readers(written_keys)
    }

    /// Adds a watch without evaluations, or ends it if a budget is full. It replaces a watch with the same id.
    pub fn reserve_watch(&mut self, link: LinkId, request: Arc<Watch>) {
        let key = (link, request.id);
        self.remove_watch(key);
        self.links.entry(link).or_default();
        if let Err(error) = self.budget.add_watch(&request.auth, key, measure_watch(&request)) {
            self.refused_count += 1;
            return self.report_end(key, &error);
        }
        let expires_ms = read_token_expiry_ms(&request.auth);
        self.by_expiry.extend(expires_ms.map(|expires_ms| (expires_ms, key)));
        let watcher = Watcher {
            request,
            expires_ms,
            first_round: None,
            access: None,
            handler: None,
            retired_handler: None,
        };
        self.watchers.insert(key, watcher);
    }

    /// Starts a reserved watch in the current round, which is on `version`.
    pub fn start_watch(&mut self, key: WatchKey, version: &Version, rounds: &mut Rounds) {
        let Some(watcher) = self.watchers.get_mut(&key).filter(|watcher| watcher.first_round.is_none())
        else {
            return;
        };
        watcher.first_round = rounds.get_current();
        match check_request(&watcher.request, version) {
            Err(error) => self.end_watch(key, &error),
            Ok(false) => self.bind_handler(key, Scope::Shared, rounds),
            Ok(true) => {
                let id = self.join_evaluation(key, Scope::Access, rounds);
                self.get_watcher(key).access = Some(id);
                if self.entries[&id].evaluation.has_result() {
                    self.bind_handler(key, Scope::Shared, rounds);
                }
            }
        }
    }

    fn get_watcher(&mut self, key: WatchKey) -> &mut Watcher {
        self.watchers.get_mut(&key).expect("the watch has not ended")
    }

    fn create_key(&self, key: WatchKey, scope: Scope) -> EvaluationKey {
        EvaluationKey { scope, request: Arc::clone(&self.watchers[&key].request) }
    }

    fn join_evaluation(&mut self, key: WatchKey, scope: Scope, rounds: &mut Rounds) -> EvaluationId {
        let id = *self.ids.entry(self.create_key(key, scope)).or_insert_with_key(|key| {
            self.last_id.0 += 1;
            let (evaluation, watches) = Default::default();
            let entry = EvaluationEntry { key: key.clone(), evaluation, watches, payer: None, size_bytes: 0 };
            self.entries.insert(self.last_id, Box::new(entry));
            rounds.schedule_first_run(self.last_id);
            self.last_id
        });
        self.entries.get_mut(&id).expect("each id has an entry").watches.insert(key);
        if let Some(output) = self.links.get_mut(&key.0) {
            output.update_evaluation(id);
        }
        id
    }

    /// Binds the watch to an evaluation of `scope`, or of a narrower one if the handler is known to need that.
    fn bind_handler(&mut self, key: WatchKey, scope: Scope, rounds: &mut Rounds) {
        let known_ids =
            [Scope::Shared, Scope::Private].map(|scope| self.ids.get(&self.create_key(key, scope)));
        let scope =
            known_ids.into_iter().flatten().map(|id| self.entries[id].key.scope).fold(scope, Scope::max);
        let handler = self.join_evaluation(key, scope, rounds);
        let watcher = self.get_watcher(key);
        watcher.handler = Some(handler);
        let since = watcher.first_round.expect("only a started watch is bound").cursor;
        let binding = Binding { watch: key.1, handler, access: watcher.access, since };
        if let Some(output) = self.links.get_mut(&key.0) {
            output.add_binding(binding);
        }
    }

    fn list_members(&self, id: EvaluationId, is_listed: impl Fn(&Watcher) -> bool) -> Vec<WatchKey> {
        let keys = self.entries.get(&id).into_iter().flat_map(|entry| &entry.watches);
        keys.filter(|key| is_listed(&self.watchers[*key])).copied().collect()
    }

    /// Binds the watches that waited for the first verdict of the access function `id`.
    pub fn bind_allowed_watches(&mut self, id: EvaluationId, rounds: &mut Rounds) {
        for key in self.list_members(id, |watcher| watcher.handler.is_none()) {
            self.bind_handler(key, Scope::Shared, rounds);
        }
    }

    /// Divides the watches of the evaluation `id` among evaluations of `scope`, because a run has read its caller or a
    /// random number. Returns whether `id` continues as that of the run's watch. It cannot once others have its result.
    pub fn split_evaluation(&mut self, id: EvaluationId, scope: Scope, rounds: &mut Rounds) -> bool {
        let entry = &self.entries[&id];
        let (new_key, has_result) =
            (EvaluationKey { scope, ..entry.key.clone() }, entry.evaluation.has_result());
        let mut moved_keys = self.list_members(id, |watcher| {
            EvaluationKey { scope, request: Arc::clone(&watcher.request) } != new_key
        });
        let is_kept = !self.ids.contains_key(&new_key) && (moved_keys.is_empty() || !has_result);
        if is_kept {
            self.entries.get_mut(&id).expect("the evaluation exists").key.scope = scope;
            self.ids.insert(new_key, id);
        } else {
            self.remove_wider_ids(id, scope);
            moved_keys = self.list_members(id, |_| true);
        }
        for key in moved_keys {
            // With a retired handler, the link has not heard of its binding to `id`.
            if has_result && self.get_watcher(key).retired_handler.is_none() {
                // The link must still hear that the shared result has ended.
                self.get_watcher(key).retired_handler = Some(id);
                self.links.entry(key.0).and_modify(|output| output.remove_binding(id, key.1));
            } else {
                self.leave_evaluation(key, id);
            }
            self.bind_handler(key, scope, rounds);
        }
        is_kept && self.entries.contains_key(&id)
    }

    /// Registers the `reads` of the evaluation's new result, and charges both. That ends the watches that cannot pay.
    pub fn register_result(&mut self, id: EvaluationId, reads: ReadSet) {
        let size_bytes = EVALUATION_OVERHEAD_BYTES
            + self.entries[&id].evaluation.get_size_bytes()
            + reads.get_size_bytes();
        let scope = self.entries[&id].key.scope;
        if scope != Scope::Access && Scope::from_reads(&reads) < scope {
            self.remove_wider_ids(id, scope);
        }
        self.index.insert(id, reads);
        self.charge_evaluation(id, size_bytes.next_multiple_of(CHARGE_UNIT_BYTES));
    }

    fn charge_evaluation(&mut self, id: EvaluationId, size_bytes: usize) {
        while let Some(entry) = self.entries.get_mut(&id)
            && (entry.payer.is_none() || entry.size_bytes != size_bytes)
        {
            let payer = entry.payer.or(entry.watches.first().copied()).expect("an evaluation has a watch");
            let old_bytes = entry.payer.map_or(0, |_| entry.size_bytes);
            match self.budget.replace_bytes(&self.watchers[&payer].request.auth, old_bytes, size_bytes) {
                Ok(()) => return (entry.payer, entry.size_bytes) = (Some(payer), size_bytes),
                Err(error) => self.end_watch(payer, &error),
            }
            self.refused_count += 1;
        }
    }

    /// Tells the evaluation's links, in their next rounds, of its current result and validity.
    pub fn mark_changed(&mut self, id: EvaluationId) {
        let Some(entry) = self.entries.get(&id) else { return };
        _ = if entry.evaluation.is_lagging() { self.lagging.insert(id) } else { self.lagging.remove(&id) };
        let mut next_key = entry.watches.first();
        while let Some(&(link, _)) = next_key {
            self.links.entry(link).and_modify(|output| output.update_evaluation(id));
            next_key = entry.watches.range((LinkId(link.0 + 1), WatchId(0))..).next();
        }
    }

    /// Ends the watches that a refusal in `round` concerns. A later watch needs a run on a later version.
    pub fn refuse_watches(&mut self, id: EvaluationId, round: RoundStart, error: &CallError) {
        let is_refused =
            |watcher: &Watcher| watcher.first_round.is_some_and(|first| first.number <= round.number);
        self.list_members(id, is_refused).into_iter().for_each(|key| self.end_watch(key, error));
    }

    /// Ends the watches whose tokens have expired by the time of `version`, since a restricted link may never stop them.
    /// A gateway of the first cluster version would pass that error on to a client that is about to refresh its token.
    pub fn end_expired_watches(&mut self, version: &Version) {
        while let Some(&(_, key)) =
            self.by_expiry.first().filter(|(expires_ms, _)| *expires_ms <= version.time_ms())
            && version.get_cluster_version() >= ClusterVersion::SECOND
        {
            self.end_watch(key, &CallError::system(SystemCode::TokenExpired, "the token has expired"));
        }
    }

    /// Ends the watches whose tokens a record after `seq` has revoked.
    pub fn check_revocations(&mut self, seq: Seq, version: &Version) {
        for revocation in version.list_revocations(seq.next()) {
            self.check_watches(self.budget.list_watches(&Some(revocation.subject)), version);
        }
    }

    /// Ends those of the started watches `keys` that fail the checks that need no application code.
    pub fn check_watches(&mut self, keys: Vec<WatchKey>, version: &Version) {
        for key in keys {
            let Some(watcher) = self.watchers.get(&key).filter(|watcher| watcher.first_round.is_some())
            else {
                continue;
            };
            match check_request(&watcher.request, version) {
                Ok(has_function) if has_function == watcher.access.is_some() => {}
                Ok(_) => self.end_watch(
                    key,
                    &CallError::system(SystemCode::Unavailable, "a deploy changed the query's access rule"),
                ),
                Err(error) => self.end_watch(key, &error),
            }
        }
    }

    /// Removes a watch, if it exists, and tells its link why.
    pub fn end_watch(&mut self, key: WatchKey, error: &CallError) {
        if self.remove_watch(key) {
            self.report_end(key, error);
        }
    }

    fn report_end(&mut self, (link, id): WatchKey, error: &CallError) {
        let mut error = error.clone();
        if error.size_bytes() > MAX_ERROR_BYTES {
            error = CallError {
                message: format!("{:.300}", error.message).into(),
                data: None,
                admin_message: None,
                ..error
            };
        }
        match self.ended.last_mut() {
            Some((last_link, ids, last_error)) if (*last_link, &*last_error) == (link, &error) => {
                ids.push(id)
            }
            _ => self.ended.push((link, vec![id], error)),
        }
    }

    /// Returns whether the watch existed.
    pub fn remove_watch(&mut self, key: WatchKey) -> bool {
        let Some(&Watcher { access, handler, retired_handler, .. }) = self.watchers.get(&key) else {
            return false;
        };
        [access, handler, retired_handler]
            .into_iter()
            .flatten()
            .for_each(|id| self.leave_evaluation(key, id));
        let Watcher { request, expires_ms, .. } =
            self.watchers.remove(&key).expect("the watch was just read");
        expires_ms.inspect(|&expires_ms| _ = self.by_expiry.remove(&(expires_ms, key)));
        self.budget.remove_watch(&request.auth, key, measure_watch(&request));
        true
    }

    /// Keeps new watches from finding the evaluation `id` under `scope`.
    fn remove_id(&mut self, id: EvaluationId, scope: Scope) {
        let key = EvaluationKey { scope, ..self.entries[&id].key.clone() };
        if self.ids.get(&key) == Some(&id) {
            self.ids.remove(&key);
        }
    }

    /// Does that for each scope that is wider than `scope`.
    fn remove_wider_ids(&mut self, id: EvaluationId, scope: Scope) {
        for wider in [Scope::Shared, Scope::Private].into_iter().filter(|wider| *wider < scope) {
            self.remove_id(id, wider);
        }
    }

    fn leave_evaluation(&mut self, key: WatchKey, id: EvaluationId) {
        let entry = self.entries.get_mut(&id).expect("a watch's evaluation exists");
        entry.watches.remove(&key);
        if entry.payer.take_if(|payer| *payer == key).is_some() {
            self.budget.release_bytes(&self.watchers[&key].request.auth, entry.size_bytes);
            self.unpaid.push(id);
        }
        if let Some(output) = self.links.get_mut(&key.0) {
            output.remove_binding(id, key.1);
            if entry.watches.range(get_link_keys(key.0)).next().is_none() {
                output.release_evaluation(id);
            }
        }
        if entry.watches.is_empty() {
            let scope = entry.key.scope;
            self.remove_id(id, scope);
            self.remove_wider_ids(id, scope);
            self.entries.remove(&id);
            self.index.remove(id);
            self.lagging.remove(&id);
        }
    }

    /// Stops all output to `link`, and returns its watches, which the caller removes.
    pub fn close_link(&mut self, link: LinkId) -> impl Iterator<Item = WatchKey> {
        self.links.remove(&link);
        self.watchers.range(get_link_keys(link)).map(|(&key, _)| key)
    }

    /// See [`LinkOutput::acknowledge`].
    pub fn acknowledge(&mut self, link: LinkId, window_bytes: u64) -> bool {
        self.links.get_mut(&link).is_some_and(|output| output.acknowledge(window_bytes))
    }

    /// Charges the evaluations whose payers have left to other watches, and reports the watches that have ended.
    /// Returns whether any have.
    pub fn send_endings(&mut self, outbox: &mut Outbox) -> bool {
        while let Some(id) = self.unpaid.pop() {
            if let Some(size_bytes) = self.entries.get(&id).map(|entry| entry.size_bytes) {
                self.charge_evaluation(id, size_bytes);
            }
        }
        let has_endings = !self.ended.is_empty();
        for (link, watches, error) in std::mem::take(&mut self.ended) {
            outbox.respond(link, LinkResponse::Watch(WatchResponse::Ended { watches, error }));
        }
        has_endings
    }

    /// Brings each link up to date with the round `start`, as far as its window allows. Returns whether that has
    /// released further evaluations.
    pub fn send_rounds(&mut self, start: RoundStart, outbox: &mut Outbox) -> bool {
        self.send_endings(outbox);
        let mut bound_keys = Vec::new();
        for (&link, output) in &mut self.links {
            let Some(round) = output.create_round(start, |id| &self.entries[&id].evaluation) else {
                continue;
            };
            bound_keys.extend(round.bindings.iter().map(|binding| (link, binding.watch)));
            outbox.respond(link, LinkResponse::Watch(WatchResponse::Round(round)));
            if let Some(credits) = output.take_spent_credits() {
                outbox.respond(link, LinkResponse::SpentCredits(credits));
            }
        }
        let mut has_released = false;
        for key in bound_keys {
            if let Some(id) = self.get_watcher(key).retired_handler.take() {
                self.leave_evaluation(key, id);
                has_released = true;
            }
        }
        has_released
    }
}
