//! The values of dropped fields leave the stored rows.

use curlew_state::{DeployAdvance, StateConfig, Version};
use curlew_types::ClusterVersion;
use serde_json::{Value, json};

use crate::fixture::*;

const ROW_COUNT: usize = 50;
const SECRET: &str = "a dropped value";

fn create_config() -> StateConfig {
    StateConfig { backfill_rows_per_record: 2, ..StateConfig::default() }
}

fn insert_notes(fixture: &mut Fixture) {
    for _ in 0..ROW_COUNT {
        fixture.execute(|transaction| transaction.insert_json("notes", json!({ "text": SECRET })).unwrap());
    }
}

fn create_manifest_without_text() -> Value {
    let mut manifest = create_manifest();
    manifest["tables"][1]["fields"].as_array_mut().unwrap().pop();
    manifest
}

fn count_stored_secrets(version: &Version) -> usize {
    let entries = version.list_stored_trees().into_iter().flat_map(|tree| version.copy_entries(tree));
    entries.filter(|(_, value)| String::from_utf8_lossy(value).contains(SECRET)).count()
}

fn finish_clearing(fixture: &mut Fixture) {
    fixture.apply_all();
    while fixture.overlay.advance_deploy(fixture.time_ms) == DeployAdvance::Recorded {
        fixture.apply_all();
    }
}

#[test]
fn a_dropped_field_is_cleared_in_steps_that_continue_after_a_restart() {
    let mut fixture = Fixture::with_config(create_config());
    insert_notes(&mut fixture);
    fixture.start_deploy(create_manifest_without_text(), &["notes.text"]).unwrap();
    assert_eq!(count_stored_secrets(&fixture.drain()), ROW_COUNT - 2);
    fixture.state = load_copy(&fixture.drain());
    fixture.overlay = curlew_state::Overlay::new(fixture.state.publish());
    finish_clearing(&mut fixture);
    assert_eq!(count_stored_secrets(&fixture.drain()), 0);
    let notes = fixture.execute(|transaction| transaction.scan_json("notes", &Default::default()));
    assert_eq!(notes, Vec::from_iter((1..=ROW_COUNT).map(|id| json!({ "id": id }))));
}

#[test]
fn the_clearing_of_a_table_ends_when_a_deploy_drops_it() {
    let mut fixture = Fixture::with_config(create_config());
    insert_notes(&mut fixture);
    let mut manifest = create_manifest_without_text();
    fixture.start_deploy(manifest.clone(), &["notes.text"]).unwrap();
    manifest["tables"].as_array_mut().unwrap().pop();
    fixture.start_deploy(manifest, &["notes"]).unwrap();
    assert_eq!(fixture.overlay.advance_deploy(fixture.time_ms), DeployAdvance::Recorded);
    fixture.apply_all();
    assert_eq!(fixture.overlay.advance_deploy(fixture.time_ms), DeployAdvance::Idle);
}

#[test]
fn a_field_that_the_first_cluster_version_dropped_is_cleared_once_the_upgrade_is_finalized() {
    let mut fixture = Fixture::at_first_cluster_version(create_config());
    insert_notes(&mut fixture);
    fixture.deploy(create_manifest_without_text(), &["notes.text"]).unwrap();
    assert_eq!(count_stored_secrets(&fixture.drain()), ROW_COUNT);
    fixture.overlay.commit_cluster_version(fixture.time_ms, ClusterVersion::SECOND);
    finish_clearing(&mut fixture);
    assert_eq!(count_stored_secrets(&fixture.drain()), 0);
}
