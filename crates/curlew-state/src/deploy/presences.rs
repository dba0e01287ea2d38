//! What a deploy does to the subjects of a presence that it drops.

use curlew_types::{Catalog, Name, Presence};

use super::catalog_history::list_retained_catalogs;
use crate::builtin_tables::{BuiltinTable, build_subject_key};
use crate::store::ReadStore;

/// The newest catalogs that [`find_successors`] decodes. A rename's subjects are passed on within seconds.
const MAX_SEARCHED_CATALOGS: usize = 8;

/// Returns the declared presences that replace the dropped presence `name`, through every deploy since its drop.
pub(crate) fn find_successors(store: &impl ReadStore, name: &str) -> Vec<Name> {
    let mut later_catalogs = Vec::new();
    for mut previous in list_retained_catalogs(store).take(MAX_SEARCHED_CATALOGS) {
        if previous.get_presence(name).is_none() {
            later_catalogs.push(previous);
            continue;
        }
        let mut names = vec![Name::from(name)];
        for next in later_catalogs.into_iter().rev() {
            let follow_name = |name: Name| match next.get_presence(&name) {
                Some(_) => vec![name],
                None => list_successors(&previous, &next, &name),
            };
            names = names.into_iter().flat_map(follow_name).collect();
            names.sort();
            names.dedup();
            previous = next;
        }
        return names;
    }
    Vec::new()
}

/// Returns the presences of `current` that replace the presence `name` of `previous`: the new ones that are most like
/// it, among those that have a role in common with it.
fn list_successors(previous: &Catalog, current: &Catalog, name: &str) -> Vec<Name> {
    let Some(dropped) = previous.get_presence(name) else { return Vec::new() };
    let has_common_role = |presence: &Presence| match (&presence.roles, &dropped.roles) {
        (Some(roles), Some(dropped_roles)) => roles.iter().any(|role| dropped_roles.contains(role)),
        _ => true,
    };
    let compute_similarity = |presence: &Presence| (presence.roles == dropped.roles, presence == dropped);
    let mut candidates = Vec::from_iter(current.list_presences());
    candidates.retain(|(name, presence)| previous.get_presence(name).is_none() && has_common_role(presence));
    let max_similarity = candidates.iter().map(|(_, presence)| compute_similarity(presence)).max();
    candidates.retain(|(_, presence)| Some(compute_similarity(presence)) == max_similarity);
    candidates.into_iter().map(|(name, _)| name.clone()).collect()
}

fn has_stored_subjects(store: &impl ReadStore, name: &str) -> bool {
    let prefix = build_subject_key(name, "");
    let match_prefix = |key: &[u8], _: &[u8]| key.starts_with(&prefix).then_some(());
    !BuiltinTable::OnlineSubjects.list_entries(store, &prefix, 1, match_prefix).is_empty()
}

/// Returns whether a former name of the presence `name` still has subjects.
fn has_pending_transfer(store: &impl ReadStore, name: &Name) -> bool {
    list_retained_catalogs(store).take(MAX_SEARCHED_CATALOGS).any(|catalog| {
        (catalog.list_presences()).any(|(former, _)| {
            has_stored_subjects(store, former) && find_successors(store, former).contains(name)
        })
    })
}

/// Refuses a deploy of `new` that leaves subjects without the `onOffline` that they are owed, unless `allow_drop` names
/// their presence. With `has_backfill`, subjects can still go online before the deploy ends.
pub(super) fn check_dropped_presences(
    store: &impl ReadStore,
    (current, new): (&Catalog, &Catalog),
    allow_drop: &[String],
    has_backfill: bool,
) -> Result<(), String> {
    for (name, _) in current.list_presences().filter(|(name, _)| new.get_presence(name).is_none()) {
        let has_subjects = has_stored_subjects(store, name) || has_pending_transfer(store, name);
        if (has_subjects || has_backfill)
            && list_successors(current, new, name).is_empty()
            && !allow_drop.iter().any(|allowed| **allowed == **name)
        {
            let subjects = if has_subjects {
                "its online subjects"
            } else {
                "subjects that connect during the backfill"
            };
            return Err(format!(
                "the presence {name} is no longer declared, so {subjects} would get no onOffline; first deploy it with a role \
                 that no token has and wait until they are offline, then drop it in a deploy without a backfill, or to leave \
                 their rows as they are, deploy with --allow-drop {name}"
            ));
        }
    }
    Ok(())
}
