//! The operator's `curlew backup` and `curlew restore`.

use std::time::Duration;

use curlew_protocol::admin::{AdminRequest, BackupRequest, BackupStatus, BackupSummary, RestoreRequest};
use curlew_storage::{CheckpointStore, MemoryDisk};

use crate::check::{BackupPosition, ReadFloor};
use crate::random::Draw;
use crate::world::{HostId, World};

const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Backup {
    /// The requests that upload its files.
    uploads: Vec<RestoreRequest>,
    pub summary: BackupSummary,
    pub position: BackupPosition,
}

impl World {
    /// Takes a backup from any member, and repeats that until it succeeds.
    pub fn take_backup(&mut self) -> Backup {
        let mut backup = None;
        self.wait_until("a backup is complete", |world| {
            let host = world.random.draw_item(&world.faults.members);
            backup = world.download_backup(host);
            backup.is_some()
        });
        backup.expect("the wait has ended")
    }

    fn run_backup_step(&mut self, host: HostId, request: BackupRequest) -> Option<String> {
        self.try_admin_request(host, AdminRequest::Backup(request))?.ok()
    }

    /// Takes a backup from `host`, unless a step fails.
    pub fn download_backup(&mut self, host: HostId) -> Option<Backup> {
        let floor = ReadFloor(self.checker.newest_cursor);
        let id = self.run_backup_step(host, BackupRequest::Begin {})?;
        let id = serde_json::from_str(&id).expect("the response is a session id");
        let mut status = None;
        self.poll_until(STATUS_INTERVAL, "the backup's checkpoint is written", |world| {
            let body = world.run_backup_step(host, BackupRequest::GetStatus(id));
            status = body.map(|body| serde_json::from_str(&body).expect("the response is a status"));
            !matches!(status, Some(BackupStatus::Writing { .. }))
        });
        let Some(BackupStatus::Ready { summary, manifest }) = status else { return None };
        let position = self.checker.check_backup(&summary, floor);
        let store = CheckpointStore::new(MemoryDisk::new(0).to_shared());
        let checkpoint = store.pin_encoded_manifest(manifest.0.clone()).expect("the manifest is valid");
        let mut uploads = vec![RestoreRequest::Begin { manifest }];
        for range_index in 0..checkpoint.get_manifest().ranges.len() {
            let data = self.run_backup_step(host, BackupRequest::ReadChunk { id, range_index, offset: 0 })?;
            let data = serde_json::from_str(&data).expect("the response is a chunk");
            uploads.push(RestoreRequest::WriteChunk { range_index, offset: 0, data });
        }
        self.run_backup_step(host, BackupRequest::End(id));
        Some(Backup { uploads, summary, position })
    }

    /// Sends the files of `backup` to `host`. Returns whether it has accepted them all.
    pub fn upload_backup(&mut self, host: HostId, backup: &Backup) -> bool {
        backup.uploads.iter().all(|request| {
            matches!(self.try_admin_request(host, AdminRequest::Restore(request.clone())), Some(Ok(_)))
        })
    }

    /// Repeats `curlew restore` on one of the empty members until they are ready.
    pub fn restore_backup(&mut self, backup: &Backup) {
        self.checker.begin_restore(backup.position);
        let host = self.random.draw_item(&self.faults.members);
        self.poll_until(STATUS_INTERVAL, "the restored cluster is ready", |world| {
            if world.upload_backup(host, backup) {
                let finish = RestoreRequest::Finish {
                    summary: backup.summary.clone(),
                    pause_tasks: false,
                    skipped_key_count: curlew_state::SERIAL_BLOCK_KEY_COUNT,
                    is_from_block_start: false,
                    time_ms: None,
                };
                world.try_admin_request(host, AdminRequest::Restore(finish));
            }
            world.are_members_ready()
        });
    }
}
