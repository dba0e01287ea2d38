//! What a deploy does to the subjects of a presence that it drops.

use curlew_types::{Catalog, Name, Presence};

use crate::builtin_tables::{BuiltinTable, build_subject_key};
use crate::store::ReadStore;

/// Returns the presences of `current` that replace the presence `name` of `previous`: the new ones that are most like
/// it, among those that have a role in common with it.
pub(crate) fn list_successors(previous: &Catalog, current: &Catalog, name: &str) -> Vec<Name> {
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

/// Refuses a deploy of `new` that leaves subjects without the `onOffline` that they are owed, unless `allow_drop` names
/// their presence. With `has_backfill`, subjects can still go online before the deploy ends.
pub(super) fn check_dropped_presences(
    store: &impl ReadStore,
    (current, new): (&Catalog, &Catalog),
    allow_drop: &[String],
    has_backfill: bool,
) -> Result<(), String> {
    for (name, _) in current.list_presences().filter(|(name, _)| new.get_presence(name).is_none()) {
        let prefix = build_subject_key(name, "");
        let has_subjects = !BuiltinTable::OnlineSubjects
            .list_entries(store, &prefix, 1, |key, _| key.starts_with(&prefix).then_some(()))
            .is_empty();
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
