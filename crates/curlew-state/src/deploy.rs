//! Deploys: checking one against the stored data on the leader, and applying it on every node.

use std::collections::HashSet;
use std::sync::Arc;

use curlew_btree::{Direction, Forest, KeyRange};
use curlew_types::limits::MAX_CATALOG_BYTES;
use curlew_types::{
    CallError, Catalog, DeployPlan, Dialect, IndexSchema, Manifest, Seq, SystemCode, TableSchema,
    check_payload, plan_deploy,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128, xxh3_128_with_seed};

use crate::encoding::{decode_value, encode_value, split_numbered_key};
use crate::rows::{delete_serial, get_index_tree, get_table_tree};
use crate::store::{BUNDLE_TREE, CATALOGS_TREE, ReadStore, TASKS_TREE, WriteStore};
use crate::tasks::write_task;
use crate::{LoadError, Overlay, Task};

const CODE_KEY: &[u8] = b"code";
const SOURCE_MAP_KEY: &[u8] = b"source_map";

/// The catalogs that are kept, so that retained records can be shown with the names of their time.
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
    pub(crate) encoded_catalog: Vec<u8>,
    pub(crate) checked_seq: Seq,
}

impl Overlay {
    /// Plans a deploy of `manifest`, and checks that the stored rows fit its new indexes and the
    /// pending tasks its declarations. It reads every row of a table that gains an index.
    ///
    /// # Panics
    /// If the overlay is not drained.
    pub fn prepare_deploy(
        &self,
        manifest: Manifest,
        allow_drop: &[String],
    ) -> Result<PreparedDeploy, CallError> {
        assert!(self.is_drained(), "a deploy is prepared only on a drained overlay");
        let (store, current) = (self.base().store(), self.base().catalog());
        let plan = plan_deploy(current, manifest, allow_drop)?;
        // Defaults can multiply a manifest's size, and a record that no link carries would stop the log.
        let encoded_catalog = encode_value(&plan.catalog).into_vec();
        if encoded_catalog.len() > MAX_CATALOG_BYTES {
            let size_bytes = encoded_catalog.len();
            return Err(refuse_deploy(format!(
                "the declarations have {size_bytes} bytes with their defaults, expected at most {MAX_CATALOG_BYTES}"
            )));
        }
        for (table, index) in list_indexes_missing_from(&plan.catalog, current) {
            check_index(store, table, index)?;
        }
        check_tasks(store, &plan)?;
        Ok(PreparedDeploy { plan, encoded_catalog, checked_seq: self.last_seq() })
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

fn check_index(store: &impl ReadStore, table: &TableSchema, index: &IndexSchema) -> Result<(), CallError> {
    // Equal fields always have equal hashes, and 128 bits make a false refusal negligible.
    let mut field_hashes = HashSet::new();
    let mut index_key = Vec::new();
    let mut rows = store.range(get_table_tree(table.id), KeyRange::ALL, Direction::Ascending);
    while let Some((key, row)) = rows.get_entry() {
        let refuse_row = |reason: &str| {
            let key = table.key_to_payload(key).to_json().unwrap_or_default();
            refuse_deploy(format!(
                "cannot add the index {}.{}: in the row with key {key}, {reason}",
                table.name, index.name
            ))
        };
        index_key.clear();
        let layout = table
            .write_index_key(index, row, &mut index_key)
            .map_err(|error| refuse_row(&error.to_string()))?;
        if index.is_unique
            && !layout.has_null
            && !field_hashes.insert(xxh3_128(&index_key[..layout.fields_length]))
        {
            return Err(refuse_row("the unique fields are duplicates of another row's"));
        }
        rows.advance();
    }
    Ok(())
}

/// Returns `task` with its arguments normalized for `catalog`, or why it could not run there.
fn migrate_task(task: Task, catalog: &Catalog) -> Result<Task, String> {
    let schema = catalog.get_task_by_id(task.handler).ok_or("it is no longer declared")?;
    match check_payload(&schema.args, &task.arguments.0, Dialect::Native) {
        Ok(arguments) => Ok(Task { arguments, ..task }),
        Err(error) => Err(format!("its arguments no longer fit ({error})")),
    }
}

fn check_tasks(store: &impl ReadStore, plan: &DeployPlan) -> Result<(), CallError> {
    let guarded: Vec<_> = plan
        .dropped_tasks
        .iter()
        .chain(&plan.changed_tasks)
        .filter(|change| !change.is_drop_allowed)
        .collect();
    let mut tasks = store.range(TASKS_TREE, KeyRange::ALL, Direction::Ascending);
    while let Some((_, value)) = tasks.get_entry().filter(|_| !guarded.is_empty()) {
        let task: Task = decode_value(value);
        if let Some(change) = guarded.iter().find(|change| change.id == task.handler)
            && task.run_at_ms.is_some()
            && let Err(reason) = migrate_task(task, &plan.catalog)
        {
            let name = &change.name;
            return Err(refuse_deploy(format!(
                "the task {name} is pending and {reason}; to cancel such tasks, deploy with --allow-drop {name}"
            )));
        }
        tasks.advance();
    }
    Ok(())
}

/// The decoded catalog and bundle: a cache of `CATALOGS_TREE` and `BUNDLE_TREE`.
#[derive(Clone, Default)]
pub(crate) struct Deployment {
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) bundle: Option<Arc<Bundle>>,
}

/// Returns the newest retained catalog that was deployed by record `seq`, and its deploy's record.
pub(crate) fn find_catalog(store: &impl ReadStore, seq: Seq) -> Option<(Seq, &[u8])> {
    let end = seq.0.saturating_add(1).to_be_bytes();
    let cursor = store.range(CATALOGS_TREE, KeyRange::between(&[], &end), Direction::Descending);
    cursor.get_entry().map(|(key, catalog)| (Seq(split_numbered_key(key).0), catalog))
}

impl Deployment {
    pub(crate) fn load(trees: &Forest) -> Result<Self, LoadError> {
        let cursor = trees.range(CATALOGS_TREE, KeyRange::ALL, Direction::Descending);
        let Some((_, catalog)) = cursor.get_entry() else { return Ok(Self::default()) };
        let catalog = postcard::from_bytes(catalog).map_err(|_| LoadError::Malformed("catalog"))?;
        let read_text = |key| {
            trees
                .get(BUNDLE_TREE, key)
                .and_then(|bytes| str::from_utf8(bytes).ok())
                .ok_or(LoadError::Malformed("bundle"))
        };
        Ok(Self {
            catalog,
            bundle: Some(Arc::new(Bundle::new(read_text(CODE_KEY)?, read_text(SOURCE_MAP_KEY)?))),
        })
    }

    /// Applies the deploy of record `seq`. The work follows from comparing the two catalogs.
    pub(crate) fn apply_deploy(
        &mut self,
        trees: &mut Forest,
        seq: Seq,
        encoded_catalog: &[u8],
        code: &str,
        source_map: &str,
    ) {
        trees.put(BUNDLE_TREE, CODE_KEY, code.as_bytes());
        trees.put(BUNDLE_TREE, SOURCE_MAP_KEY, source_map.as_bytes());
        if find_catalog(trees, seq).is_none_or(|(_, current)| current != encoded_catalog) {
            trees.put(CATALOGS_TREE, &seq.0.to_be_bytes(), encoded_catalog);
        }
        if trees.get_tree(CATALOGS_TREE).len() > MAX_RETAINED_CATALOGS
            && let Some(oldest_key) = trees.get_first_key(CATALOGS_TREE, KeyRange::ALL)
        {
            trees.delete(CATALOGS_TREE, &oldest_key);
        }
        let deployed = Self::load(trees).expect("the executor encoded the deploy");
        let (old, new) = (&std::mem::replace(self, deployed).catalog, &self.catalog);

        for table in old.tables().filter(|table| new.get_table_by_id(table.id).is_none()) {
            trees.remove_tree(get_table_tree(table.id));
            delete_serial(trees, table.id);
        }
        for (_, index) in list_indexes_missing_from(old, new) {
            trees.remove_tree(get_index_tree(index.id));
        }
        for (table, index) in list_indexes_missing_from(new, old) {
            build_index(trees, table, index);
        }
        migrate_tasks(trees, old, new);
    }
}

fn build_index(trees: &mut Forest, table: &TableSchema, index: &IndexSchema) {
    let snapshot = trees.take_snapshot();
    let rows = snapshot.get_tree(get_table_tree(table.id));
    let mut index_key = Vec::new();
    rows.range(KeyRange::ALL, Direction::Ascending).for_each(|_, row| {
        index_key.clear();
        table.write_index_key(index, row, &mut index_key).expect("the executor checked the index's keys");
        trees.put(get_index_tree(index.id), &index_key, &[]);
    });
}

/// Rewrites the tasks whose declarations changed, and removes those that could no longer run.
fn migrate_tasks(trees: &mut Forest, old: &Catalog, new: &Catalog) {
    let changed_ids: Vec<_> = old
        .tasks()
        .filter(|task| new.get_task_by_id(task.id).is_none_or(|new_task| new_task.args != task.args))
        .map(|task| task.id)
        .collect();
    if changed_ids.is_empty() {
        return;
    }
    let snapshot = trees.take_snapshot();
    snapshot.get_tree(TASKS_TREE).range(KeyRange::ALL, Direction::Ascending).for_each(|key, value| {
        let task: Task = decode_value(value);
        if changed_ids.contains(&task.handler) {
            write_task(trees, &decode_value(key), migrate_task(task, new).ok().as_ref());
        }
    });
}
