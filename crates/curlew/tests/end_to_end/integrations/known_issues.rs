//! The correct behaviour of actions, where a known issue prevents it.

use super::*;
use crate::backups::{create_bulk_command, start_uninitialized_cluster, take_backup};

#[test]
#[should_panic(expected = "known issue: resume after a restore ends an earlier pause")]
fn resuming_a_restored_cluster_keeps_the_pauses_from_before_its_backup() {
    let (source, _) = start_application(1, &[]);
    run_command(&source, &["pause", "sendBounded"]);
    let (directory, _) = take_backup(&source);
    drop(source);
    let cluster = start_uninitialized_cluster(1);
    run_successful(&mut create_bulk_command(&cluster, "restore", directory.path()));
    assert_contains(run_command(&cluster, &["resume"]), "resumed sendSerially");
    assert_eq!(
        run_command(&cluster, &["pause", "--list"]).trim_end(),
        "sendBounded",
        "known issue: resume after a restore ends an earlier pause"
    );
}
