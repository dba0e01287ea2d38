//! Reads of the log or the checkpoint fail at a start: on one node for good, or on all nodes for a while.

use curlew_protocol::admin::{AdminRequest, BackupRequest};
use curlew_storage::WalConfig;

use super::{CLIENT, accept_job, ms, run_from_empty};
use crate::application::USER_ROLE;
use crate::check::list_kept_prefixes;
use crate::coverage::Path;
use crate::host::{Exit, ThreadKind};
use crate::world::{HostId, World};

const FILE_PREFIXES: [&str; 4] = ["wal-0", "checkpoint-", "checkpoint-manifest", ""];

const MEMBERS: [HostId; 3] = [0, 1, 2];

fn run_with_short_logs(script: impl Fn(&mut World) + Send) {
    run_from_empty(MEMBERS.len(), move |world| {
        world.config.log_retention_bytes = 1 << 10;
        world.set_up_cluster();
        assert_eq!(world.add_http_client(USER_ROLE), CLIENT);
        script(world);
    });
}

/// Commits calls until every member has a checkpoint and has deleted its first segment.
pub(super) fn compact_logs(world: &mut World) {
    let is_compacted = |world: &World, host: HostId| {
        let files = world.servers[host].disk.get_file_sizes();
        let is_first =
            |name: &str| name == "wal-0000000000000001" || name.starts_with("log-0000000000000001-");
        has_manifest(world, host) && !files.iter().any(|(name, _)| is_first(name))
    };
    for driver in 0..5000 {
        if MEMBERS.iter().all(|host| is_compacted(world, *host)) {
            return;
        }
        let call = world.start_mutation(MEMBERS[0], accept_job(0, driver));
        world.wait_for_commit(call);
    }
    panic!("the logs were not compacted");
}

#[test]
fn peers_repair_a_node_with_unreadable_files() {
    run_with_short_logs(|world| {
        for (host, prefix) in MEMBERS.into_iter().cycle().zip(FILE_PREFIXES) {
            compact_logs(world);
            world.stop_process(host, Exit::PowerLoss);
            world.servers[host].disk.set_unreadable(prefix, true);
            world.start_process(host);
            world.wait_until("the node is repaired", |world| world.servers[host].is_ready());
        }
    });
}

#[test]
fn a_repaired_node_removes_the_files_that_it_kept() {
    run_with_short_logs(|world| {
        compact_logs(world);
        let (host, disk) = (MEMBERS[2], world.servers[MEMBERS[2]].disk.clone());
        world.stop_process(host, Exit::PowerLoss);
        disk.delete_file("wal-marker");
        world.start_process(host);
        world.step_until("the files are kept", |_| !list_kept_prefixes(&disk).is_empty());
        world.wait_until("they are removed", |_| list_kept_prefixes(&disk).is_empty());
        world.wait_until("the node is repaired", |world| world.servers[host].is_ready());
    });
}

#[test]
fn a_transient_error_on_all_nodes_destroys_nothing() {
    run_with_short_logs(|world| {
        for prefix in FILE_PREFIXES {
            compact_logs(world);
            for is_unreadable in [true, false] {
                MEMBERS.into_iter().for_each(|host| world.stop_process(host, Exit::PowerLoss));
                for host in MEMBERS {
                    world.servers[host].disk.set_unreadable(prefix, is_unreadable);
                    world.start_process(host);
                }
                world.run_for(ms(5000));
                assert_eq!(
                    MEMBERS.map(|host| world.servers[host].is_ready()),
                    [!is_unreadable; 3],
                    "{prefix}"
                );
                if is_unreadable {
                    check_restart_is_advised(world);
                }
            }
        }
    });
}

fn check_restart_is_advised(world: &mut World) {
    let advice = "restart each once its device works";
    for host in MEMBERS {
        let reason = world.get_node_status(host).not_ready_reason.as_deref().unwrap();
        assert!(reason.contains(advice) && !reason.contains("--accept-data-loss"), "{reason}");
    }
    world.send_admin_request(
        0,
        AdminRequest::Recover { lost: Vec::new(), from: None, skip_damaged: false, latest_copies: false },
        move |_, result| {
            let message = result.unwrap().unwrap_err().message;
            assert!(message.contains(advice), "{message}");
        },
    );
    world.wait_until("the recovery is refused", |world| world.clients.is_idle());
}

fn has_manifest(world: &World, host: HostId) -> bool {
    world.servers[host].disk.get_file_sizes().iter().any(|(name, _)| name == "checkpoint-manifest")
}

#[test]
fn an_unreadable_checkpoint_beside_a_whole_log_stays() {
    run_from_empty(1, |world| {
        world.config.log_retention_bytes = 1 << 20;
        world.set_up_cluster();
        let begin = AdminRequest::Backup(BackupRequest::Begin {});
        world.send_admin_request(0, begin, |_, result| assert!(result.unwrap().is_ok()));
        world.wait_until("a checkpoint is written", |world| has_manifest(world, 0));
        world.run_for(ms(500));
        world.stop_process(0, Exit::PowerLoss);
        world.servers[0].disk.set_unreadable("checkpoint-", true);
        world.start_process(0);
        world.wait_until("the log is replayed", |world| world.servers[0].is_ready());
        assert!(has_manifest(world, 0));
    });
}

/// Starts `host`, corrupts the checkpoint that it receives before its applier takes it, and waits until it is ready.
fn corrupt_received_checkpoint(world: &mut World, host: HostId) {
    let old_files = world.servers[host].disk.get_file_sizes();
    world.start_process(host);
    let process_id = world.servers[host].process.as_ref().unwrap().id;
    world.stall_threads(host, &[ThreadKind::Applier], ms(5000));
    world.wait_until("the received checkpoint is committed", |world| {
        world.get_observations(host).replacement_count > 0
    });
    let disk = &world.servers[host].disk;
    let is_received =
        |name: &String| name.starts_with("checkpoint-") && old_files.iter().all(|(old, _)| old != name);
    let (name, _) = disk.get_file_sizes().into_iter().find(|(name, _)| is_received(name)).unwrap();
    disk.flip_bit(&name, 200);
    world.wait_until("the node is repaired", |world| world.servers[host].is_ready());
    assert!(world.find_process(host, process_id).is_some());
}

#[test]
fn a_received_checkpoint_that_fails_to_load_is_fetched_again() {
    run_with_short_logs(|world| {
        compact_logs(world);
        // A node with data loads the received checkpoint from its disk.
        world.stop_process(MEMBERS[2], Exit::PowerLoss);
        for version in [2, 1].repeat(20) {
            let call = world.deploy_version(MEMBERS[0], version);
            world.wait_for_commit(call);
            world.run_for(ms(500));
        }
        corrupt_received_checkpoint(world, MEMBERS[2]);
        assert!(world.checker.coverage.get_count(Path::StateDiscarded) > 0);
    });
}

#[test]
fn an_empty_node_serves_a_received_checkpoint_whose_file_is_corrupted_and_survives_a_restart() {
    run_with_short_logs(|world| {
        compact_logs(world);
        let host = MEMBERS[2];
        world.stop_process(host, Exit::PowerLoss);
        world.servers[host].disk.wipe();
        corrupt_received_checkpoint(world, host);
        world.check_state(host);
        world.restart_process(host, Exit::PowerLoss, ms(10));
        world.wait_until("the node is ready again", |world| world.servers[host].is_ready());
    });
}

#[test]
fn a_short_read_error_does_not_stop_a_node_at_its_next_segment() {
    run_from_empty(1, |world| {
        world.config.wal = WalConfig { initial_segment_bytes: 1 << 10, max_segment_bytes: 1 << 10 };
        world.set_up_cluster();
        assert_eq!(world.add_http_client(USER_ROLE), CLIENT);
        world.run_for(ms(500));
        let process_id = world.servers[0].process.as_ref().unwrap().id;
        world.servers[0].disk.set_unreadable("wal-0", true);
        world.undo_after(ms(500), |world| world.servers[0].disk.set_unreadable("", false));
        let started_at = world.now;
        for driver in 0..20 {
            let call = world.start_mutation(0, accept_job(0, driver));
            world.wait_for_commit(call);
        }
        assert!(world.now >= started_at + ms(500), "no write met the read error");
        assert!(world.find_process(0, process_id).is_some());
    });
}
