//! Reads of the log or the checkpoint fail at a start: on one node for good, or on all nodes for a while.

use super::{CLIENT, accept_job, ms, run_from_empty};
use crate::application::USER_ROLE;
use crate::host::Exit;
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
fn compact_logs(world: &mut World) {
    let is_compacted = |world: &World, host: HostId| {
        let files = world.servers[host].disk.get_file_sizes();
        files.iter().any(|(name, _)| name == "checkpoint-manifest")
            && !files.iter().any(|(name, _)| name == "wal-0000000000000001")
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
            }
        }
    });
}
