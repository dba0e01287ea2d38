//! Backups and restores that meet a disk fault.

use curlew_protocol::admin::{AdminRequest, BackupRequest, RestoreRequest};

use super::{accept_job, ms, run_scenario};
use crate::clients::Backup;
use crate::host::{Exit, ThreadKind};
use crate::world::{HostId, World};

/// Starts `host`, and uploads `backup` to it once it has heard from its peers.
fn upload_backup(world: &mut World, host: HostId, backup: &Backup) {
    world.start_process(host);
    world.run_for(ms(2000));
    assert!(world.upload_backup(host, backup));
}

#[test]
fn a_restore_is_repeated_after_a_crash_before_or_after_its_commit() {
    run_scenario::<3>(|world, members| {
        let backup = world.take_backup();
        let finish = AdminRequest::Restore(RestoreRequest::Finish {
            summary: backup.summary.clone(),
            pause_tasks: false,
            skipped_key_count: curlew_state::SERIAL_BLOCK_KEY_COUNT,
            is_from_block_start: false,
            time_ms: None,
        });
        world.run_with_empty_nodes(members, |world| {
            upload_backup(world, 0, &backup);
            world.stop_process(0, Exit::Kill);

            upload_backup(world, 0, &backup);
            world.stall_threads(0, &[ThreadKind::LogWriter], ms(5000));
            world.run_admin_request(0, finish.clone()).unwrap();
            world.stop_process(0, Exit::PowerLoss);

            upload_backup(world, 0, &backup);
            world.run_admin_request(0, finish.clone()).unwrap();
            world.wait_until("the restored cluster is ready", |world| world.are_members_ready());
        });
    });
}

#[test]
fn a_backup_fails_while_its_node_cannot_write_the_log() {
    run_scenario(|world, [leader, follower, _]| {
        world.stall_threads(follower, &[ThreadKind::LogWriter], ms(15_000));
        let call = world.start_mutation(leader, accept_job(0, 1));
        world.wait_for_commit(call);
        let id = world.run_admin_request(follower, AdminRequest::Backup(BackupRequest::Begin {})).unwrap();
        let id = serde_json::from_str(&id).unwrap();
        world.run_for(ms(11_000));
        let status = world.run_admin_request(follower, AdminRequest::Backup(BackupRequest::GetStatus(id)));
        let message = status.unwrap_err().message;
        assert!(message.contains("its disk is full or stalled"), "{message}");
    });
}
