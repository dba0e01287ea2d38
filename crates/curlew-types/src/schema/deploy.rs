//! Plans a deploy: the catalog that replaces the current one, and what that does to stored data.

use serde::{Deserialize, Serialize};

use super::compatibility::list_breaking_changes;
use super::deploy_error::DeployError;
use super::evolve::{create_table, evolve_table, match_renames};
use super::references::{add_implicit_indexes, describe_reference_changes, link_references};
use super::types::NameMap;
use super::validate::validate_manifest;
use super::{
    Catalog, Integration, Manifest, Name, Procedure, Room, TableDefinition, TaskDefinition, TaskId,
    TaskSchema,
};
use crate::{IndexId, IndexSchema, TableId, TableSchema};

/// An index that a deploy adds or drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexChange {
    /// Its table.
    pub table: TableId,
    /// The index.
    pub index: IndexId,
}

/// A task whose pending or failed occurrences a deploy may strand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskChange {
    /// The task.
    pub id: TaskId,
    /// Its name before the deploy.
    pub name: Name,
    /// Whether `allow_drop` names it, so that stranded occurrences are cancelled instead of refusing the deploy.
    pub is_drop_allowed: bool,
    /// Whether it is an action whose started occurrences refuse the deploy if they are stranded, because `allow_drop` lacks
    /// `NAME.started`. A staged deploy stores it apart from the plan.
    #[serde(skip)]
    pub keeps_started: bool,
}

/// The effects of a deploy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeployPlan {
    /// The new catalog.
    pub catalog: Catalog,
    /// The indexes to build, including those of new tables.
    pub added_indexes: Vec<IndexChange>,
    /// The indexes to delete, including those of dropped tables.
    pub dropped_indexes: Vec<IndexChange>,
    /// The tables whose rows to delete.
    pub dropped_tables: Vec<TableId>,
    /// The tasks that are no longer declared. The caller checks whether any is stored.
    pub dropped_tasks: Vec<TaskChange>,
    /// The tasks whose argument type changed. The caller checks stored arguments against the new type.
    pub changed_tasks: Vec<TaskChange>,
    /// One line for each change.
    pub descriptions: Vec<String>,
    /// One line for each change that can break a client of the current application.
    pub breaking_changes: Vec<String>,
}

impl DeployPlan {
    /// Returns whether `allow_drop` has `NAME.started` for the action `name`. It reads the descriptions, which a staged
    /// deploy stores at every cluster version.
    pub fn may_drop_started(&self, name: &str) -> bool {
        self.descriptions.contains(&describe_started_drop(name))
    }
}

fn describe_started_drop(name: &str) -> String {
    format!("allow dropping the started occurrences of action {name}")
}

/// Validates `manifest` and plans replacing `current` with it. `allow_drop` names the tables,
/// `table.field`s and tasks of `current` whose data may be dropped. A name that only `manifest` gives
/// to a declaration permits nothing, because it may belong to another one in `current`.
pub fn plan_deploy(
    current: &Catalog,
    mut manifest: Manifest,
    allow_drop: &[String],
) -> Result<DeployPlan, DeployError> {
    validate_manifest(&mut manifest)?;
    manifest.tables.iter_mut().for_each(add_implicit_indexes);
    let mut planner = Planner { current, allow_drop, plan: DeployPlan::default() };
    planner.plan.catalog.last_id = current.last_id;
    planner.plan.catalog.integrations = NameMap::from_iter(manifest.integrations).into();
    planner.plan_tables(&manifest.tables)?;
    planner.plan_tasks(manifest.tasks)?;
    planner.plan_procedures_and_rooms(manifest.procedures, manifest.rooms);
    describe_integration_changes(current, &planner.plan.catalog, &mut planner.plan.descriptions);
    planner.plan.breaking_changes = list_breaking_changes(current, &planner.plan.catalog);
    planner.plan.catalog.shapes = current.shapes.add_catalog(&planner.plan.catalog).into();
    Ok(planner.plan)
}

struct Planner<'a> {
    current: &'a Catalog,
    allow_drop: &'a [String],
    plan: DeployPlan,
}

impl Planner<'_> {
    fn is_drop_allowed(&self, name: &str) -> bool {
        self.allow_drop.iter().any(|allowed| allowed == name)
    }

    fn plan_tables(&mut self, definitions: &[TableDefinition]) -> Result<(), DeployError> {
        let current = self.current;
        let sources = match_renames(
            current.tables().map(|table| (&table.name, &table.renamed_from)),
            definitions.iter().map(|table| (&table.name, &table.renamed_from)),
        )?;
        for (_, old) in current.tables().enumerate().filter(|(index, _)| !sources.contains(&Some(*index))) {
            if !self.is_drop_allowed(&old.name) {
                let reason = format!(
                    "the table {0} is no longer declared; export it from app.ts, or if it was renamed, add \
                     renamedFrom: {0:?} to its options",
                    old.name
                );
                return Err(DeployError::DropNotAllowed { reason, name: old.name.to_string() });
            }
            self.drop_table(old);
        }
        for (definition, source) in definitions.iter().zip(sources) {
            let table = self.plan_table(source.map(|index| &current.tables[index]), definition)?;
            self.plan.catalog.tables.insert(table.name.clone(), table);
        }
        self.plan.catalog.tables.sort_by_key(|_, table| table.id);
        link_references(&mut self.plan.catalog, definitions);
        describe_reference_changes(current, &self.plan.catalog, &mut self.plan.descriptions);
        Ok(())
    }

    fn plan_table(
        &mut self,
        old: Option<&TableSchema>,
        definition: &TableDefinition,
    ) -> Result<TableSchema, DeployError> {
        if let Some(old) = old {
            let mut descriptions = Vec::new();
            if old.name != definition.name {
                descriptions.push(format!("rename table {} to {}", old.name, definition.name));
            }
            if old.is_published != definition.is_published {
                let verb = if definition.is_published { "start" } else { "stop" };
                descriptions.push(format!("{verb} publishing table {}", definition.name));
            }
            match evolve_table(old, definition, self.allow_drop, &mut descriptions) {
                Ok(table) => {
                    self.plan.descriptions.append(&mut descriptions);
                    return Ok(self.plan_indexes(table, &old.indexes, definition));
                }
                // The rows are dropped only if dropping a field would not do.
                Err(DeployError::DropNotAllowed { name, .. })
                    if *name == *old.name && self.is_drop_allowed(&name) =>
                {
                    self.drop_table(old)
                }
                Err(error) => return Err(error),
            }
        }
        self.plan.descriptions.push(format!("add table {}", definition.name));
        let table = create_table(TableId(self.plan.catalog.allocate_id()), definition);
        Ok(self.plan_indexes(table, &[], definition))
    }

    fn drop_table(&mut self, table: &TableSchema) {
        self.plan.descriptions.push(format!("drop table {} and its rows", table.name));
        self.plan.dropped_tables.push(table.id);
        let indexes = table.indexes.iter().map(|index| IndexChange { table: table.id, index: index.id });
        self.plan.dropped_indexes.extend(indexes);
    }

    /// An index is identified by its columns and uniqueness, so renaming it does not rebuild it.
    fn plan_indexes(
        &mut self,
        mut table: TableSchema,
        old_indexes: &[IndexSchema],
        definition: &TableDefinition,
    ) -> TableSchema {
        let mut unmatched: Vec<&IndexSchema> = old_indexes.iter().collect();
        for index in &definition.indexes {
            let columns = table.resolve_columns(&index.fields);
            let position =
                unmatched.iter().position(|old| old.columns == columns && old.is_unique == index.unique);
            let id = if let Some(old) = position.map(|position| unmatched.remove(position)) {
                if old.name != index.name {
                    self.plan
                        .descriptions
                        .push(format!("rename index {} to {}.{}", old.name, table.name, index.name));
                }
                old.id
            } else {
                let id = IndexId(self.plan.catalog.allocate_id());
                self.plan.added_indexes.push(IndexChange { table: table.id, index: id });
                self.plan.descriptions.push(format!("add index {}.{}", table.name, index.name));
                id
            };
            table.indexes.push(IndexSchema {
                id,
                name: index.name.clone(),
                is_unique: index.unique,
                is_staged: false,
                columns,
            });
        }
        for old in unmatched {
            self.plan.dropped_indexes.push(IndexChange { table: table.id, index: old.id });
            self.plan.descriptions.push(format!("drop index {}.{}", table.name, old.name));
        }
        table
    }

    fn plan_tasks(&mut self, definitions: Vec<TaskDefinition>) -> Result<(), DeployError> {
        let current = self.current;
        let mut sources = match_renames(
            current.tasks().map(|task| (&task.name, &task.renamed_from)),
            definitions.iter().map(|task| (&task.name, &task.renamed_from)),
        )?;
        // A task that sends no request cannot continue the occurrences of an action.
        for (source, TaskDefinition { name, .. }) in sources.iter_mut().zip(&definitions) {
            let is_action = matches!(self.plan.catalog.get_integration(name), Some(Integration::Action(_)));
            source.take_if(|index| !is_action && current.get_action(current.tasks[*index].id).is_some());
        }
        for (_, old) in current.tasks().enumerate().filter(|(index, _)| !sources.contains(&Some(*index))) {
            self.plan.descriptions.push(format!("drop task {}", old.name));
            let change = self.plan_task_change(old.id, &old.name);
            self.plan.dropped_tasks.push(change);
        }
        for (TaskDefinition { name, args, retry, cron, renamed_from }, source) in
            definitions.into_iter().zip(sources)
        {
            let id = if let Some(old) = source.map(|index| &current.tasks[index]) {
                if old.name != name {
                    self.plan.descriptions.push(format!("rename task {} to {name}", old.name));
                }
                if old.cron != cron {
                    self.plan.descriptions.push(format!("change the cron schedule of task {name}"));
                }
                if old.args != args {
                    self.plan.descriptions.push(format!("change the arguments of task {name}"));
                    let change = self.plan_task_change(old.id, &old.name);
                    self.plan.changed_tasks.push(change);
                }
                old.id
            } else {
                self.plan.descriptions.push(format!("add task {name}"));
                TaskId(self.plan.catalog.allocate_id())
            };
            self.plan
                .catalog
                .tasks
                .insert(name.clone(), TaskSchema { id, name, args, retry, cron, renamed_from });
        }
        self.plan.catalog.tasks.sort_by_key(|_, task| task.id);
        Ok(())
    }

    fn plan_task_change(&mut self, id: TaskId, name: &Name) -> TaskChange {
        let may_drop_started = self.is_drop_allowed(&format!("{name}.started"));
        let is_action = self.current.get_action(id).is_some();
        if is_action && may_drop_started {
            self.plan.descriptions.push(describe_started_drop(name));
        }
        TaskChange {
            id,
            name: name.clone(),
            is_drop_allowed: may_drop_started || self.is_drop_allowed(name),
            keeps_started: is_action && !may_drop_started,
        }
    }

    fn plan_procedures_and_rooms(&mut self, procedures: Vec<Procedure>, rooms: Vec<Room>) {
        let DeployPlan { catalog, descriptions, .. } = &mut self.plan;
        catalog.procedures =
            procedures.into_iter().map(|procedure| (procedure.name.clone(), procedure)).collect();
        catalog.room_indexes = rooms.iter().map(|room| room.address_name.clone()).zip(0..).collect();
        catalog.rooms = rooms.into_iter().map(|room| (room.name.clone(), room)).collect();
        describe_differences("procedure", &self.current.procedures, &catalog.procedures, descriptions);
        describe_differences("room", &self.current.rooms, &catalog.rooms, descriptions);
    }
}

fn describe_differences<T: PartialEq>(
    kind: &str,
    old: &NameMap<T>,
    new: &NameMap<T>,
    descriptions: &mut Vec<String>,
) {
    for (name, declaration) in new {
        match old.get(name) {
            None => descriptions.push(format!("add {kind} {name}")),
            Some(previous) if previous != declaration => descriptions.push(format!("change {kind} {name}")),
            Some(_) => {}
        }
    }
    descriptions
        .extend(old.keys().filter(|name| !new.contains_key(*name)).map(|name| format!("drop {kind} {name}")));
}

/// Appends one line for each integration that differs between `old` and `new`.
fn describe_integration_changes(old: &Catalog, new: &Catalog, descriptions: &mut Vec<String>) {
    for (name, integration) in new.list_integrations() {
        let verb = match old.get_integration(name) {
            None => "add",
            Some(previous) if previous != integration => "change",
            Some(_) => continue,
        };
        descriptions.push(format!("{verb} {} {name}", integration.get_description()));
    }
    for (name, integration) in old.list_integrations().filter(|(name, _)| new.get_integration(name).is_none())
    {
        descriptions.push(format!("drop {} {name}", integration.get_description()));
    }
}
