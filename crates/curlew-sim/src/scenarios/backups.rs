//! Backups and restores that meet a disk fault.

use curlew_protocol::admin::{
    AdminRequest, BackupRequest, BackupStatus, BackupSummary, Binary, BulkSessionId, RestoreRequest,
};
use curlew_storage::{CheckpointStore, MemoryDisk};

use super::{accept_job, ms, run_scenario};
use crate::host::{Exit, ThreadKind};
use crate::world::{HostId, World};

fn run_backup_step(world: &mut World, host: HostId, request: BackupRequest) -> String {
    world.run_admin_request(host, AdminRequest::Backup(request)).unwrap()
}

/// Returns the requests that upload a new backup from `host`, and its summary.
pub(super) fn take_backup(world: &mut World, host: HostId) -> (Vec<RestoreRequest>, BackupSummary) {
    let id: BulkSessionId =
        serde_json::from_str(&run_backup_step(world, host, BackupRequest::Begin {})).unwrap();
    world.run_for(ms(5000));
    let BackupStatus::Ready { summary, manifest } =
        serde_json::from_str(&run_backup_step(world, host, BackupRequest::GetStatus(id))).unwrap()
    else {
        panic!("the backup's checkpoint is not written");
    };
    let store = CheckpointStore::new(MemoryDisk::new(0).to_shared());
    let range_count = store.pin_encoded_manifest(manifest.0.clone()).unwrap().get_manifest().ranges.len();
    let mut requests = vec![RestoreRequest::Begin { manifest }];
    for range_index in 0..range_count {
        let data: Binary = serde_json::from_str(&run_backup_step(
            world,
            host,
            BackupRequest::ReadChunk { id, range_index, offset: 0 },
        ))
        .unwrap();
        requests.push(RestoreRequest::WriteChunk { range_index, offset: 0, data });
    }
    (requests, summary)
}

/// Starts `host`, and uploads a backup to it once it has heard from its peers.
fn upload_backup(world: &mut World, host: HostId, requests: &[RestoreRequest]) {
    world.start_process(host);
    world.run_for(ms(2000));
    for request in requests {
        world.run_admin_request(host, AdminRequest::Restore(request.clone())).unwrap();
    }
}

#[test]
fn a_restore_is_repeated_after_a_crash_before_or_after_its_commit() {
    run_scenario::<3>(|world, members| {
        let (requests, summary) = take_backup(world, 0);
        let finish = AdminRequest::Restore(RestoreRequest::Finish(summary));
        world.run_with_empty_nodes(members, |world| {
            upload_backup(world, 0, &requests);
            world.stop_process(0, Exit::Kill);

            upload_backup(world, 0, &requests);
            world.stall_threads(0, &[ThreadKind::LogWriter], ms(5000));
            world.run_admin_request(0, finish.clone()).unwrap();
            world.stop_process(0, Exit::PowerLoss);

            upload_backup(world, 0, &requests);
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
        let id = serde_json::from_str(&run_backup_step(world, follower, BackupRequest::Begin {})).unwrap();
        world.run_for(ms(11_000));
        let status = world.run_admin_request(follower, AdminRequest::Backup(BackupRequest::GetStatus(id)));
        let message = status.unwrap_err().message;
        assert!(message.contains("its disk is full or stalled"), "{message}");
    });
}
