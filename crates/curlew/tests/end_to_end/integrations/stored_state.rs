//! The part of a stored fixture that has a claimed and a queued action, an online subject and a rate window.

use super::*;
use crate::backups::take_backup;
use crate::stored_formats::{copy_files, load_checkpoint, prepare_node};

/// Writes the data directories `log` and `checkpoint` under `directory`.
pub fn write_fixture(directory: &Path) {
    for name in ["log", "checkpoint"] {
        let ((mut cluster, admin), origin) = (start_application(1, &[]), Origin::start());
        admin
            .call("schedule", json!({ "name": "sendSerially", "count": 2, "topic": "a", "url": origin.url }));
        let _claimed_request = origin.take_request();
        let _stream = create_caller(&cluster, "ann", "driver").open_events("room=lobby", &[]).unwrap();
        wait_for_notes(&admin, "ann", 1);
        admin.call("checkPin", json!({ "pin": "right" }));
        if name == "checkpoint" {
            take_backup(&cluster);
        }
        cluster.nodes_mut()[0].kill().unwrap();
        copy_files(&cluster.data_directory(0), &directory.join(name));
    }
}

/// Opens what [`write_fixture`] wrote. The node has no `--allow-egress`, so it sends no request to the stored URL.
pub fn check_fixture(directory: &Path) {
    let version = load_checkpoint(&directory.join("checkpoint"));
    assert_eq!((version.list_claims().len(), version.count_online_subjects()), (1, 1));
    assert!(version.has_ended_rate_window(u64::MAX));
    for name in ["log", "checkpoint"] {
        let mut cluster = prepare_node();
        copy_files(&directory.join(name), &cluster.data_directory(0));
        cluster.start_all().unwrap();
        if run_command(&cluster, &["status"]).contains("actions are paused") {
            run_command(&cluster, &["resume"]);
        }
        let admin = create_caller(&cluster, "admin", "admin");
        wait_for_notes(&admin, "a", 2);
        assert_eq!(list_notes(&admin, "a").iter().filter(|note| note["isUncertain"] == true).count(), 1);
        drop(create_caller(&cluster, "ann", "driver").open_events("room=lobby", &[]).unwrap());
        assert_eq!(wait_for_notes(&admin, "ann", 2), "offline");
        admin.call("checkPin", json!({ "pin": "right" }));
    }
}
