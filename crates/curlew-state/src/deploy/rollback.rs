//! The application that the last change of code replaced, and the deploy that returns to it.

use curlew_types::{CallError, Catalog, DeployError, Manifest, Seq, plan_rollback};

use super::{Bundle, Deployment, PreparedDeploy, find_catalog, read_bundle_text, refuse_deploy};
use crate::encoding::{decode_value, encode_value};
use crate::store::{BUNDLE_TREE, ReadStore, Trees, WriteStore};
use crate::{Overlay, Version};

/// Keys of `BUNDLE_TREE`. The last holds the last record of the previous application.
const PREVIOUS_CODE_KEY: &[u8] = b"previous_code";
const PREVIOUS_SOURCE_MAP_KEY: &[u8] = b"previous_source_map";
const PREVIOUS_SEQ_KEY: &[u8] = b"previous_seq";

impl Deployment {
    /// Stores the application that record `seq` has just replaced.
    pub(super) fn keep_as_previous(&mut self, trees: &mut Trees, seq: Seq) {
        if let Some(bundle) = self.replaced_bundle.take() {
            trees.put(BUNDLE_TREE, PREVIOUS_CODE_KEY, bundle.code.as_bytes());
            trees.put(BUNDLE_TREE, PREVIOUS_SOURCE_MAP_KEY, bundle.source_map.as_bytes());
            trees.put(BUNDLE_TREE, PREVIOUS_SEQ_KEY, &encode_value(&Seq(seq.0.saturating_sub(1))));
        }
    }
}

impl Version {
    /// Returns the code of the previous application.
    pub fn read_previous_bundle(&self) -> Result<Bundle, CallError> {
        let [code, source_map] =
            [PREVIOUS_CODE_KEY, PREVIOUS_SOURCE_MAP_KEY].map(|key| read_bundle_text(self.store(), key));
        let bundle = code.and_then(|code| Ok(Bundle::new(code, source_map?)));
        bundle.map_err(|_| {
            refuse_deploy(
                "the cluster holds no previous application; deploy the earlier source instead".into(),
            )
        })
    }
}

fn read_previous_catalog(store: &impl ReadStore) -> Option<Catalog> {
    let seq = decode_value(store.get(BUNDLE_TREE, PREVIOUS_SEQ_KEY)?);
    find_catalog(store, seq).map(|(_, catalog)| decode_value(catalog))
}

impl Overlay {
    /// Like [`Self::prepare_deploy`], for the `manifest` of the previous application. It reverses renames, and may drop
    /// a table or a field that has no rows.
    pub fn prepare_rollback(
        &self,
        manifest: Manifest,
        allow_drop: &[String],
    ) -> Result<PreparedDeploy, CallError> {
        let (base, current) = (self.base(), self.base().catalog());
        let previous = read_previous_catalog(base.store())
            .ok_or_else(|| refuse_deploy("the previous application's schema is no longer retained".into()))?;
        let plan = |allow_drop: &[String]| plan_rollback(current, &previous, manifest.clone(), allow_drop);
        let has_no_rows = |name: &str| {
            let tables = Vec::from_iter(current.tables().filter(|table| {
                name.strip_prefix(&*table.name).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
            }));
            tables.iter().all(|table| base.get_rows(table.id).is_empty()) && current.get_task(name).is_none()
        };
        let mut dropped_names = allow_drop.to_vec();
        while let Err(DeployError::DropNotAllowed { name, .. }) = plan(&dropped_names)
            && has_no_rows(&name)
            && !dropped_names.contains(&name)
        {
            dropped_names.push(name);
        }
        let prepare = |allow_drop: &[String]| {
            self.prepare_plan(allow_drop, || plan(allow_drop).map_err(explain_refusal))
        };
        match prepare(&dropped_names)? {
            // An empty table can get rows during a backfill.
            deploy if deploy.backfill_row_count > 0 && dropped_names.len() > allow_drop.len() => {
                prepare(allow_drop)
            }
            deploy => Ok(deploy),
        }
    }
}

fn explain_refusal(error: DeployError) -> CallError {
    let DeployError::DropNotAllowed { name, .. } = error else { return error.into() };
    refuse_deploy(format!(
        "the rollback would lose the data of {name}, which the previous application cannot hold; \
         to drop it, add --allow-drop {name}"
    ))
}
