//! Tests of the replicated state through its public API.

mod backfills;
mod batches;
mod churn;
mod deploy_limits;
mod deploys;
mod dropped_fields;
mod failed_tasks;
mod fixture;
mod history;
mod model;
mod outcome_budgets;
mod outcomes;
mod past_states;
mod readers;
mod renames;
mod replaced_declarations;
mod replays;
mod revocations;
mod shapes;
mod size_limit;
mod speculation;
mod stored_times;
mod task_backfills;
mod tasks;
mod threads;
mod transactions;
