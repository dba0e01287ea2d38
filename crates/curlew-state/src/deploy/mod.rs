//! Deploys: checking one against the stored data on the leader, and applying it on every node.

mod backfill;
mod catalog_history;
mod cron;
mod dropped_fields;
mod presences;
mod rollback;
mod serials;
mod staged;
mod task_backfill;
mod tasks;

use std::sync::Arc;

use curlew_btree::{Direction, KeyRange};
use curlew_types::limits::MAX_CATALOG_BYTES;
use curlew_types::{
    CallError, Catalog, ClusterVersion, DEPLOY_EVENT, DeployPlan, IndexSchema, Manifest, Payload, Seq,
    SystemCode, TableSchema, check_repeated_renames, plan_deploy,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

pub(crate) use self::backfill::read_progress;
use self::catalog_history::list_retained_catalogs;
pub(crate) use self::dropped_fields::list_narrowed_tables;
use self::dropped_fields::{clear_rows, find_step_end, find_uncleared_table, schedule_all_tables};
use self::presences::check_dropped_presences;
pub(crate) use self::presences::find_successors;
use self::serials::list_serial_effects;
pub(crate) use self::staged::{BackfillPace, StagedDeploy};
pub use self::staged::{DeployAdvance, DeployStep};
use self::task_backfill::{install_staged_tasks, remove_staged_tasks};
use self::tasks::{list_changed_ids, migrate_tasks};
use crate::actions::{SALT_KEY, hash_value};
use crate::batch::ApplyRules;
use crate::builtin_tables::BuiltinTable;
use crate::encoding::{decode_value, encode_value, split_numbered_key};
use crate::pauses::{
    check_reused_paused_names, list_rollback_pause_effects, rename_paused_tasks, write_restore_pause,
};
use crate::restored_actions::list_actions_to_pause;
use crate::rows::{delete_serial, get_index_tree, get_table_tree, initialize_serial};
use crate::store::{BUNDLE_TREE, CATALOGS_TREE, ReadStore, Trees, WriteStore};
use crate::{Batch, CallOrigin, Effect, LoadError, Origin, Overlay};

/// The keys of `BUNDLE_TREE`. The staged ones exist only while a deploy is in progress.
const CODE_KEY: &[u8] = b"code";
const SOURCE_MAP_KEY: &[u8] = b"source_map";
const STAGED_DEPLOY_KEY: &[u8] = b"staged_deploy";
const STAGED_CODE_KEY: &[u8] = b"staged_code";
const STAGED_SOURCE_MAP_KEY: &[u8] = b"staged_source_map";
const STAGED_PROGRESS_KEY: &[u8] = b"staged_progress";

/// The catalogs that are kept, so that retained records can be shown with the names of their time, and so that a
/// deploy knows which renames have been applied.
const MAX_RETAINED_CATALOGS: usize = 1024;

/// The deployed code.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bundle {
    /// The JavaScript.
    pub code: Arc<str>,
    /// Its source map.
    pub source_map: Arc<str>,
    /// A hash of both, for caching what is compiled from them.
    pub hash: u128,
}

impl Bundle {
    /// Creates a bundle and computes its hash.
    pub fn new(code: &str, source_map: &str) -> Self {
        let hash = xxh3_128_with_seed(code.as_bytes(), xxh3_64(source_map.as_bytes()));
        Self { code: code.into(), source_map: source_map.into(), hash }
    }
}

/// A deploy that the stored data allows, for [`Overlay::commit_deploy`].
#[derive(Clone, Debug)]
pub struct PreparedDeploy {
    /// The new catalog, and what it changes.
    pub plan: DeployPlan,
    /// The stored rows and tasks that must be read before the new application can start.
    pub backfill_row_count: u64,
    jobs: Vec<backfill::BackfillJob>,
    checked_seq: Seq,
}

impl Overlay {
    /// Plans a deploy of `manifest`, and checks that the first pending tasks fit its declarations. It
    /// reads no row. It fails while another deploy is in progress.
    ///
    /// # Panics
    /// If none is, and the overlay is not drained.
    pub fn prepare_deploy(
        &self,
        manifest: Manifest,
        allow_drop: &[String],
    ) -> Result<PreparedDeploy, CallError> {
        self.prepare_plan(allow_drop, || Ok(plan_deploy(self.base().catalog(), manifest, allow_drop)?))
    }

    fn prepare_plan(
        &self,
        allow_drop: &[String],
        create_plan: impl FnOnce() -> Result<DeployPlan, CallError>,
    ) -> Result<PreparedDeploy, CallError> {
        let (store, current) = (self.base().store(), self.base().catalog());
        if let Some(progress) = read_progress(store) {
            return Err(refuse_deploy(format!(
                "another deploy is adding the {}; wait for it, or run `curlew deploy --cancel`",
                progress.summary.step
            )));
        }
        assert!(self.is_drained(), "a deploy is prepared only on a drained overlay");
        let mut plan = create_plan()?;
        if self.get_cluster_version() >= ClusterVersion::SECOND {
            let describe_pause = |name| {
                format!("pause action {name} until `curlew resume`, because of a restore or a recovery")
            };
            plan.descriptions
                .extend(list_actions_to_pause(store, current, &plan.catalog).into_iter().map(describe_pause));
        }
        check_repeated_renames(current, &plan.catalog, list_retained_catalogs(store))?;
        check_reused_paused_names(store, (current, &plan.catalog), list_retained_catalogs(store))
            .map_err(refuse_deploy)?;
        // Defaults can multiply a manifest's size, and a record that no link carries would stop the log.
        let size_bytes = encode_value(&plan.catalog).len();
        if size_bytes > MAX_CATALOG_BYTES {
            return Err(refuse_deploy(format!(
                "the declarations have {size_bytes} bytes with their defaults, expected at most {MAX_CATALOG_BYTES}"
            )));
        }
        self.check_catalog_growth(&plan, size_bytes)?;
        let jobs = backfill::list_jobs(self.base(), &plan);
        // A backfill reads the others.
        let max_row_count =
            if jobs.is_empty() { u32::MAX } else { self.base().config().backfill_rows_per_record };
        self.check_claimed_attempts(&plan)?;
        self.check_tasks(&plan, max_row_count as usize)?;
        let backfill_row_count = jobs.iter().map(|job| store.get_tree(job.get_tree_id()).len() as u64).sum();
        check_dropped_presences(store, (current, &plan.catalog), allow_drop, backfill_row_count > 0)
            .map_err(refuse_deploy)?;
        Ok(PreparedDeploy { plan, backfill_row_count, jobs, checked_seq: self.last_seq() })
    }

    /// Adds the record of an admitted deploy call, whose return value is `result`. If the deploy must
    /// read stored rows, this only stages it, and [`Overlay::advance_deploy`] adds the call's record.
    /// If [`Overlay::check_due_occurrences`] fails, or the record would be too large, it adds the call's rejection instead.
    ///
    /// # Panics
    /// If a record was added after [`Overlay::prepare_deploy`] checked `deploy`.
    pub fn commit_deploy(
        &mut self,
        time_ms: u64,
        call: CallOrigin,
        deploy: &PreparedDeploy,
        code: &str,
        source_map: &str,
        result: Payload,
    ) -> Seq {
        assert_eq!(
            deploy.checked_seq,
            self.last_seq(),
            "a deploy must follow the state that it was checked on"
        );
        if let Err(error) = self.check_due_occurrences(time_ms, &deploy.plan) {
            return self.append_record(time_ms, &Origin::Call(call), &Err(error));
        }
        let (origin, result) = if deploy.backfill_row_count > 0 {
            let (plan, jobs, total_row_count) =
                (deploy.plan.clone(), deploy.jobs.clone(), deploy.backfill_row_count);
            let epoch = Some(self.base().epoch());
            let deploy = &StagedDeploy { call: call.clone(), result, plan, jobs, total_row_count, epoch }
                .encode(self.get_cluster_version());
            self.effects.push(&Effect::DeployStep(DeployStep::Stage { deploy, code, source_map }));
            (Origin::DeployStep, Ok(Payload::NULL))
        } else {
            self.push_deploy_effects(time_ms, &deploy.plan.catalog, code, source_map);
            (Origin::Call(call.clone()), Ok(result))
        };
        if let Err(error) = self.check_record_size(&result) {
            self.roll_back();
            return self.append_record(time_ms, &Origin::Call(call), &Err(error));
        }
        self.append_deploy_record(time_ms, &origin, &result)
    }

    fn push_deploy_effects(&mut self, time_ms: u64, catalog: &Catalog, code: &str, source_map: &str) {
        self.effects.push(&Effect::Deploy { catalog: &encode_value(catalog), code, source_map });
        if self.base().bundle().is_some_and(|bundle| *bundle.code != *code) {
            self.effects.push(&Effect::DeployStep(DeployStep::KeepPrevious));
        }
        for room in self.base().catalog().list_deploy_rooms().collect::<Vec<_>>() {
            self.effects.push(&Effect::Emit { room: &room, name: DEPLOY_EVENT, data: &Payload::NULL.0 });
        }
        let (store, current) = (self.store.base().store(), self.store.base().catalog());
        for effect in
            list_rollback_pause_effects(&self.store, (current, catalog), list_retained_catalogs(store))
        {
            self.effects.push(&effect);
        }
        if self.get_cluster_version() >= ClusterVersion::SECOND
            && catalog.tasks().any(|task| catalog.get_action(task.id).is_some())
            && self.store.get(BuiltinTable::ActionValues.get_tree(), SALT_KEY).is_none()
        {
            // The epoch is random.
            let (table, salt) = (BuiltinTable::ActionValues, hash_value(&(self.base().epoch().0, time_ms)));
            self.effects.push(&Effect::WriteBuiltinEntry { table, key: SALT_KEY, value: Some(&salt) });
        }
        let mut row_count = self.store.base().config().backfill_rows_per_record as usize;
        let is_cleared = self.get_cluster_version() >= ClusterVersion::SECOND;
        for &TableSchema { id: table, .. } in list_narrowed_tables(current, catalog).filter(|_| is_cleared) {
            let end = find_step_end(store, table, &[], &mut row_count);
            let end = end.as_deref();
            self.effects.push(&Effect::DeployStep(DeployStep::ClearDroppedFields { table, start: &[], end }));
        }
        let serial_effects = list_serial_effects(store, (current, catalog));
        for effect in serial_effects.into_iter().chain(self.list_cron_effects(time_ms, catalog)) {
            self.effects.push(&effect);
        }
    }
}

/// Returns the indexes of `catalog` that `other` does not have.
fn list_indexes_missing_from<'a>(
    catalog: &'a Catalog,
    other: &'a Catalog,
) -> impl Iterator<Item = (&'a TableSchema, &'a IndexSchema)> {
    catalog.tables().flat_map(|table| table.indexes.iter().map(move |index| (table, index))).filter(
        |(table, index)| {
            other.get_table_by_id(table.id).and_then(|table| table.get_index_by_id(index.id)).is_none()
        },
    )
}

/// Only admins deploy, so `reason` may name stored values.
fn refuse_deploy(reason: String) -> CallError {
    CallError::system(SystemCode::InvalidDeploy, reason)
}

fn read_bundle_text<'a>(store: &'a impl ReadStore, key: &[u8]) -> Result<&'a str, LoadError> {
    store
        .get(BUNDLE_TREE, key)
        .and_then(|bytes| str::from_utf8(bytes).ok())
        .ok_or(LoadError::Malformed("bundle"))
}

/// The decoded catalog, bundle and deploy in progress: a cache of `CATALOGS_TREE` and `BUNDLE_TREE`.
#[derive(Clone, Default)]
pub(crate) struct Deployment {
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) bundle: Option<Arc<Bundle>>,
    pub(crate) staged: Option<Arc<StagedDeploy>>,
    /// Whether any rows may hold values of dropped fields, which later records clear.
    pub(crate) has_uncleared_rows: bool,
    /// The bundle that the last deploy replaced, for a [`DeployStep::KeepPrevious`] of the same record.
    replaced_bundle: Option<Arc<Bundle>>,
}

/// Returns the newest retained catalog that was deployed by record `seq`, and its deploy's record.
pub(crate) fn find_catalog(store: &impl ReadStore, seq: Seq) -> Option<(Seq, &[u8])> {
    let end = seq.0.saturating_add(1).to_be_bytes();
    let cursor = store.range(CATALOGS_TREE, KeyRange::between(&[], &end), Direction::Descending);
    cursor.get_entry().map(|(key, catalog)| (Seq(split_numbered_key(key).0), catalog))
}

/// Returns the record that deployed the oldest retained catalog, if earlier ones may have been evicted.
pub(crate) fn find_catalog_retention_start(store: &impl ReadStore) -> Option<Seq> {
    let mut cursor = store.range(CATALOGS_TREE, KeyRange::ALL, Direction::Descending);
    for _ in 1..MAX_RETAINED_CATALOGS {
        cursor.get_entry()?;
        cursor.advance();
    }
    cursor.get_entry().map(|(key, _)| Seq(split_numbered_key(key).0))
}

impl Deployment {
    pub(crate) fn load(trees: &Trees) -> Result<Self, LoadError> {
        let cursor = trees.range(CATALOGS_TREE, KeyRange::ALL, Direction::Descending);
        let Some((_, catalog)) = cursor.get_entry() else { return Ok(Self::default()) };
        let catalog = postcard::from_bytes(catalog).map_err(|_| LoadError::Malformed("catalog"))?;
        let bundle =
            Bundle::new(read_bundle_text(trees, CODE_KEY)?, read_bundle_text(trees, SOURCE_MAP_KEY)?);
        let staged = trees.get(BUNDLE_TREE, STAGED_DEPLOY_KEY).map(StagedDeploy::decode).transpose();
        let staged = staged.map_err(|_| LoadError::Malformed("deploy in progress"))?.map(Arc::new);
        let has_uncleared_rows = find_uncleared_table(trees).is_some();
        Ok(Self {
            catalog,
            bundle: Some(Arc::new(bundle)),
            replaced_bundle: None,
            staged,
            has_uncleared_rows,
        })
    }

    /// Applies the deploy of record `seq`, which also ends any deploy in progress.
    pub(crate) fn apply_deploy(
        &mut self,
        trees: &mut Trees,
        seq: Seq,
        encoded_catalog: &[u8],
        code: &str,
        source_map: &str,
        rules: ApplyRules,
    ) {
        if let Some(staged) = &self.staged
            && staged.plan.catalog == decode_value(encoded_catalog)
        {
            staged.complete_backfill(trees, &self.catalog);
        }
        trees.put(BUNDLE_TREE, CODE_KEY, code.as_bytes());
        trees.put(BUNDLE_TREE, SOURCE_MAP_KEY, source_map.as_bytes());
        for key in [STAGED_DEPLOY_KEY, STAGED_CODE_KEY, STAGED_SOURCE_MAP_KEY, STAGED_PROGRESS_KEY] {
            trees.delete(BUNDLE_TREE, key);
        }
        let replaced_bundle = self.bundle.clone();
        self.replace_catalog(trees, seq, encoded_catalog, rules);
        self.replaced_bundle = replaced_bundle;
    }

    /// Applies `step` of record `seq`, as far as it does not wait for [`Self::finish_batch`].
    pub(crate) fn apply_step(
        &mut self,
        trees: &mut Trees,
        seq: Seq,
        step: &DeployStep<'_>,
        rules: ApplyRules,
    ) {
        if *step == DeployStep::KeepPrevious {
            self.keep_as_previous(trees, seq);
        }
        if let DeployStep::ClearDroppedFields { table, start, end } = *step {
            clear_rows(trees, &self.catalog, table, KeyRange { start, end });
            self.has_uncleared_rows = find_uncleared_table(trees).is_some();
        }
        let DeployStep::Stage { deploy, code, source_map } = *step else { return };
        trees.put(BUNDLE_TREE, STAGED_DEPLOY_KEY, deploy);
        trees.put(BUNDLE_TREE, STAGED_CODE_KEY, code.as_bytes());
        trees.put(BUNDLE_TREE, STAGED_SOURCE_MAP_KEY, source_map.as_bytes());
        let deploy = StagedDeploy::decode(deploy).expect("the executor encoded the deploy");
        deploy.start_backfill(trees);
        let catalog = self.catalog.add_staged_indexes(&deploy.plan.catalog);
        self.replace_catalog(trees, seq, &encode_value(&catalog), rules);
    }

    /// Has the fields cleared that deploys of the first cluster version have dropped.
    pub(crate) fn schedule_clearing(&mut self, trees: &mut Trees) {
        schedule_all_tables(trees, &self.catalog);
        self.has_uncleared_rows = find_uncleared_table(trees).is_some();
    }

    /// Does the work of the deploy in progress for the encoded batch whose writes are all in `trees`.
    /// Decoding it again keeps that work out of the loop that applies every record.
    #[inline]
    pub(crate) fn finish_batch(&self, trees: &mut Trees, batch: &[u8]) {
        if let Some(staged) = &self.staged {
            let records = Batch::decode(batch).expect("the batch has been applied").records;
            staged.finish_batch(trees, &self.catalog, &records, ApplyRules::from_batch(batch));
        }
    }

    /// The work follows from comparing the two catalogs. Removing a tree takes constant time.
    fn replace_catalog(&mut self, trees: &mut Trees, seq: Seq, encoded_catalog: &[u8], rules: ApplyRules) {
        if find_catalog(trees, seq).is_none_or(|(_, current)| current != encoded_catalog) {
            trees.put(CATALOGS_TREE, &seq.0.to_be_bytes(), encoded_catalog);
        }
        if trees.get_tree(CATALOGS_TREE).len() > MAX_RETAINED_CATALOGS
            && let Some(oldest_key) = trees.get_first_key(CATALOGS_TREE, KeyRange::ALL)
        {
            trees.delete(CATALOGS_TREE, &oldest_key);
        }
        let deployed = Self::load(trees).expect("the executor encoded the deploy");
        let previous = std::mem::replace(self, deployed);
        let (old, new) = (&previous.catalog, &self.catalog);

        for table in old.tables().filter(|table| new.get_table_by_id(table.id).is_none()) {
            trees.remove_tree(get_table_tree(table.id));
            delete_serial(trees, table.id);
        }
        for table in
            new.tables().filter(|table| table.has_serial_key() && old.get_table_by_id(table.id).is_none())
        {
            initialize_serial(trees, table.id);
        }
        for (_, index) in list_indexes_missing_from(old, new) {
            trees.remove_tree(get_index_tree(index.id));
        }
        let changed_ids = list_changed_ids(old, new);
        if changed_ids.is_empty() {
            remove_staged_tasks(trees);
        } else if previous.staged.as_ref().is_some_and(|staged| staged.has_task_job()) {
            install_staged_tasks(trees);
        } else {
            migrate_tasks(trees, &changed_ids, new);
        }
        let paused_names =
            if rules == ApplyRules::Current { list_actions_to_pause(trees, old, new) } else { Vec::new() };
        rename_paused_tasks(trees, old, new, rules == ApplyRules::Current);
        paused_names.into_iter().for_each(|name| write_restore_pause(trees, name));
    }
}
