//! A restarted voter that lacks committed entries, beside a voter that has the newest log and cannot win.

use bytes::Bytes;

use super::cluster::{Cluster, LinkFault, milliseconds, seconds};

/// Where the other voters keep the entries that the restarted one has missed.
#[derive(Clone, Copy, Debug)]
enum Location {
    Memory,
    Wal,
    Checkpoint,
}

/// Stops a minority, commits without it, and cuts the leader off from its followers with an entry in flight. Returns the
/// leader, and a stopped voter.
fn strand_leader(cluster: &mut Cluster, location: Location) -> (usize, usize) {
    let leader = cluster.get_leader();
    let others = cluster.get_others(&[leader]);
    let (followers, stopped) = others.split_at(others.len() / 2);
    cluster.commit(3);
    stopped.iter().for_each(|&index| cluster.kill(index));
    for _ in 0..50 {
        (0..200).for_each(|_| _ = cluster.propose(leader));
        cluster.commit(1);
    }
    cluster.run_for(seconds(11));
    for index in cluster.get_running() {
        match location {
            Location::Memory => {}
            Location::Wal => _ = cluster.call(index, |consensus, _| consensus.evict_entries(0)),
            Location::Checkpoint => cluster.write_checkpoint(index, 0),
        }
    }
    cluster.commit(2);
    cluster.blocked_links.extend(followers.iter().flat_map(|&index| [(leader, index), (index, leader)]));
    cluster.propose(leader).unwrap();
    cluster.run_for(seconds(2));
    (leader, stopped[0])
}

#[test]
fn connected_majority_elects_beside_a_cut_off_or_stalled_voter_with_the_newest_log() {
    for location in [Location::Memory, Location::Wal, Location::Checkpoint] {
        for (node_count, seed) in [3, 5].into_iter().flat_map(|count| (0..3).map(move |seed| (count, seed))) {
            let mut cluster = Cluster::start(node_count, seed);
            let (old_leader, restarted) = strand_leader(&mut cluster, location);
            if node_count == 3 {
                cluster.nodes[old_leader].sync_latency = seconds(3600);
                cluster.heal();
            }
            let committed_index = cluster.get_committed_index();
            cluster.restart(restarted);
            let has_leader = cluster.run_until(seconds(20), |cluster| cluster.find_leader().is_some());
            assert!(has_leader, "{node_count} voters, {location:?}, seed {seed}: {}", cluster.describe());
            cluster.commit(1);
            cluster.run_for(milliseconds(100));
            assert!(cluster.get_process(restarted).state.applied.index > committed_index);
        }
    }
}

#[test]
fn voter_that_reaches_only_followers_does_not_depose_their_leader() {
    let mut cluster = Cluster::start(5, 0);
    let leader = cluster.get_leader();
    let (restarted, term) = (cluster.get_others(&[leader])[0], cluster.get_status(leader).term);
    cluster.kill(restarted);
    cluster.commit(5);
    cluster.blocked_links.extend([(leader, restarted), (restarted, leader)]);
    cluster.restart(restarted);
    for _ in 0..100 {
        cluster.commit(1);
        cluster.run_for(milliseconds(100));
    }
    cluster.heal();
    cluster.wait_until_converged();
    assert_eq!((cluster.get_leader(), cluster.get_status(leader).term), (leader, term));
}

/// Gives the leader's outgoing links `fault`, and proposes `size_bytes` that they cannot deliver in time.
pub(super) fn propose_behind_fault(
    cluster: &mut Cluster,
    leader: usize,
    fault: LinkFault,
    size_bytes: usize,
) {
    cluster.link_faults.extend(cluster.get_others(&[leader]).into_iter().map(|to| ((leader, to), fault)));
    cluster.call(leader, |consensus, now| {
        let writable = consensus.get_status().writable.unwrap();
        consensus.propose(now, writable.term, writable.generation, Bytes::from(vec![1; size_bytes])).unwrap()
    });
    cluster.run_for(milliseconds(100));
}

#[test]
fn restarted_voters_elect_beside_a_former_leader_whose_uncommitted_entry_cannot_arrive() {
    for (node_count, stopped_count, restarted_count) in
        [(3, 0, 1), (3, 0, 2), (5, 0, 2), (5, 1, 1), (5, 0, 4)]
    {
        for seed in 0..3 {
            let mut cluster = Cluster::start(node_count, seed);
            let leader = cluster.get_leader();
            let others = cluster.get_others(&[leader]);
            let restarted = &others[..restarted_count];
            cluster.commit(3);
            others[..restarted_count + stopped_count].iter().for_each(|&index| cluster.kill(index));
            propose_behind_fault(&mut cluster, leader, LinkFault::MaxMessageBytes(1400), 8000);
            let committed_index = cluster.get_committed_index();
            restarted.iter().for_each(|&index| cluster.restart(index));
            let has_committed = cluster.run_until(seconds(20), |cluster| {
                cluster.get_process(others[0]).state.applied.index > committed_index
            });
            assert!(has_committed, "{restarted_count} of {node_count}, seed {seed}: {}", cluster.describe());
        }
    }
}
