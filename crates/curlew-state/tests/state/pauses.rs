//! The causes of pauses, which release 0.4.0 does not store.

use curlew_state::{Overlay, PAUSES_TREE, StateConfig};
use curlew_types::Payload;
use serde_json::{Value, json};

use crate::fixture::*;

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
