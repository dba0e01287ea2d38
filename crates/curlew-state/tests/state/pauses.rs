//! The causes of pauses, which release 0.4.0 does not store.

use curlew_state::{Overlay, PAUSES_TREE, StateConfig};
use curlew_types::{DESCRIBE_PROCEDURE, Payload};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::readers::run_builtin;

fn declare_action() -> Value {
    let mut manifest = create_manifest();
    manifest["integrations"] = json!([["expire", { "action": {} }]]);
    manifest
}

/// Returns the stored cause of an action's pause after a restore and `change`.
fn read_cause(mut fixture: Fixture, change: fn(&mut Fixture)) -> Vec<u8> {
    fixture.deploy(declare_action(), &[]).unwrap();
    fixture.drain();
    fixture.state.pause_restored_actions();
    fixture.overlay = Overlay::new(fixture.state.publish());
    change(&mut fixture);
    fixture.drain();
    fixture.state.publish().store().get_tree(PAUSES_TREE).get(b"expire").unwrap().to_vec()
}

#[test]
fn a_restored_pause_changes_as_in_the_previous_release_until_the_upgrade_is_finalized() {
    let pause_action: fn(&mut Fixture) = |fixture| {
        let arguments = Payload::from_value(&json!({ "name": "expire" })).unwrap();
        fixture.execute(|transaction| transaction.run_builtin("$pause", &arguments)).unwrap();
    };
    let deploy_again: fn(&mut Fixture) = |fixture| fixture.deploy(declare_action(), &[]).unwrap();
    let recover_cluster: fn(&mut Fixture) = |fixture| fixture.state.pause_all_actions();
    for (change, current_cause) in [(pause_action, 2), (deploy_again, 1), (recover_cluster, 1)] {
        assert_eq!(read_cause(Fixture::new(), change), [current_cause]);
        assert!(read_cause(Fixture::at_first_cluster_version(StateConfig::default()), change).is_empty());
    }
}

#[test]
fn an_admins_pause_does_not_hide_a_restore_from_a_deploy() {
    let pause_action = |fixture: &mut Fixture| {
        let arguments = Payload::from_value(&json!({ "name": "expire" })).unwrap();
        fixture.execute(|transaction| transaction.run_builtin("$pause", &arguments)).unwrap();
        fixture.drain();
    };
    for (is_paused_first, is_restored) in [(true, true), (false, true), (true, false)] {
        let (mut fixture, mut manifest) = (Fixture::new(), declare_action());
        fixture.deploy(manifest.clone(), &[]).unwrap();
        fixture.drain();
        if is_paused_first {
            pause_action(&mut fixture);
        }
        if is_restored {
            fixture.state.pause_restored_actions();
            fixture.overlay = Overlay::new(fixture.state.publish());
        }
        if !is_paused_first {
            pause_action(&mut fixture);
        }
        let mut task = manifest["tasks"][0].clone();
        task["name"] = json!("added");
        manifest["tasks"].as_array_mut().unwrap().push(task);
        manifest["integrations"].as_array_mut().unwrap().push(json!(["added", { "action": {} }]));
        fixture.deploy(manifest, &[]).unwrap();
        assert_eq!(fixture.drain().is_paused("added"), is_restored);
    }
}

/// `curlew resume` without a name ends every pause of an action that is not in `retainedPauses`.
fn list_retained_pauses_after_recovery(mut fixture: Fixture) -> Value {
    fixture.deploy(declare_action(), &[]).unwrap();
    let arguments = Payload::from_value(&json!({ "name": "expire" })).unwrap();
    fixture.execute(|transaction| transaction.run_builtin("$pause", &arguments)).unwrap();
    fixture.drain();
    fixture.state.pause_all_actions();
    let description = run_builtin(&fixture.state.publish(), DESCRIBE_PROCEDURE, json!({}));
    let description: Value = description.to_value().unwrap();
    description["retainedPauses"].clone()
}

#[test]
#[should_panic(expected = "known issue: a recovery at the first cluster version forgets an admin's pause")]
fn an_admins_pause_outlasts_a_recovery_at_the_first_cluster_version() {
    assert_eq!(list_retained_pauses_after_recovery(Fixture::new()), json!(["expire"]));
    assert_eq!(
        list_retained_pauses_after_recovery(Fixture::at_first_cluster_version(StateConfig::default())),
        json!(["expire"]),
        "known issue: a recovery at the first cluster version forgets an admin's pause"
    );
}
