//! Damaged and unreadable files of a node that may hold the only copy of committed entries.

use curlew_types::LogIndex;

use super::cluster::{Cluster, Route, get_name, milliseconds, seconds};
use super::disk_faults::{compact_everywhere, get_reason, start_cluster};
use super::node::Checkpoint;
use super::operator::{readmit_member, recover_on, run_recovery, send_recovery, start_recovery};
use crate::AdminError;
use crate::message::GroupMessage;

/// Stops `behind`, commits five proposals on the others, and stops those. Returns the number of the last proposal.
fn commit_without(cluster: &mut Cluster, behind: usize) -> u64 {
    cluster.kill(behind);
    cluster.commit(5);
    cluster.run_for(seconds(1));
    let last_seq = cluster.get_process(cluster.get_leader()).state.last_seq;
    for index in cluster.get_running() {
        // Without its count in the marker, a damaged last frame passes for a torn one.
        cluster.nodes[index].disk.to_shared().open_file("wal-marker").unwrap().sync().unwrap();
        cluster.kill(index);
    }
    cluster.accepts_data_loss = true;
    last_seq
}

/// Flips a bit in the frame of proposal `seq` on node `index`.
pub(super) fn corrupt_proposal(cluster: &Cluster, index: usize, seq: u64) {
    let (disk, data) = (&cluster.nodes[index].disk, seq.to_le_bytes().repeat(8));
    for (name, _) in disk.get_file_sizes() {
        disk.edit_file(&name, |bytes| {
            if let Some(offset) = bytes.windows(data.len()).position(|window| window == data) {
                bytes[offset] ^= 1;
            }
        });
    }
}

fn has_permanent_files(cluster: &Cluster, index: usize) -> bool {
    cluster.nodes[index].kept_labels.iter().any(|label| !label.starts_with("repair-"))
}

#[test]
fn recovery_continues_the_intact_prefix_of_a_damaged_log() {
    for (has_checkpoint, lost_count) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let (mut cluster, [lost, holder, behind]) = start_cluster();
        if has_checkpoint {
            compact_everywhere(&mut cluster);
        }
        let last_seq = commit_without(&mut cluster, behind);
        match lost_count {
            0 => cluster.nodes[holder].disk.delete_file("wal-marker"),
            _ => corrupt_proposal(&cluster, holder, last_seq),
        }
        [holder, behind].into_iter().for_each(|index| cluster.restart(index));
        assert_eq!(run_recovery(&mut cluster, behind, &[lost]), Ok(()));
        cluster.wait_until_converged();
        [holder, behind].into_iter().for_each(|index| cluster.restart(index));
        cluster.wait_until_converged();
        assert_eq!(cluster.get_process(behind).state.last_seq, last_seq - lost_count);
        assert!(has_permanent_files(&cluster, holder));
    }
}

#[test]
fn recovery_names_a_member_whose_unusable_log_is_newer() {
    for is_checkpoint_damaged in [false, true] {
        let (mut cluster, [lost, holder, behind]) = start_cluster();
        cluster.commit(300);
        compact_everywhere(&mut cluster);
        let last_seq = commit_without(&mut cluster, behind);
        if is_checkpoint_damaged {
            cluster.nodes[holder].checkpoint = Checkpoint::Damaged;
        } else {
            corrupt_proposal(&cluster, holder, last_seq - 2);
        }
        [holder, behind].into_iter().for_each(|index| cluster.restart(index));
        let (source, expected_seq) =
            if is_checkpoint_damaged { (behind, last_seq - 5) } else { (holder, last_seq - 3) };
        let refusal = AdminError::DamagedLogIsNewer {
            names: get_name(holder).to_string(),
            source_name: get_name(source),
        };
        assert_eq!(run_recovery(&mut cluster, behind, &[lost]), Err(refusal.clone()));
        // Choosing an epoch gives up none of its records.
        let id = start_recovery(&mut cluster, behind, &[lost], Some(source));
        assert_eq!(cluster.wait_for_admin(id), Err(refusal));

        let id = send_recovery(&mut cluster, behind, &[lost], None, true);
        assert_eq!(cluster.wait_for_admin(id), Ok(()));
        cluster.wait_until_converged();
        assert_eq!(cluster.get_process(holder).state.last_seq, expected_seq);
        assert!(has_permanent_files(&cluster, holder));
    }
}

#[test]
fn recovery_ignores_empty_entries_at_the_end_of_an_unusable_log() {
    for is_checkpoint_damaged in [false, true] {
        let (mut cluster, [lost, holder, behind]) = start_cluster();
        cluster.commit(300);
        compact_everywhere(&mut cluster);
        cluster.commit(3);
        cluster.run_for(seconds(1));
        let last_seq = cluster.get_process(lost).state.last_seq;
        // Each new term adds an empty entry. `holder` has the first, and `behind` also the second.
        for stopped in [&[][..], &[holder]] {
            cluster.get_running().into_iter().for_each(|index| cluster.kill(index));
            cluster.get_others(stopped).into_iter().for_each(|index| cluster.restart(index));
            cluster.wait_until("a new leader serves", |cluster| cluster.is_ready(behind));
            cluster.run_for(seconds(1));
        }
        [lost, behind].into_iter().for_each(|index| cluster.kill(index));
        if is_checkpoint_damaged {
            cluster.nodes[holder].checkpoint = Checkpoint::Damaged;
        } else {
            corrupt_proposal(&cluster, holder, last_seq - 1);
        }
        [holder, behind].into_iter().for_each(|index| cluster.restart(index));
        cluster.accepts_data_loss = true;
        assert_eq!(run_recovery(&mut cluster, behind, &[lost]), Ok(()));
        cluster.wait_until_converged();
        assert_eq!(cluster.get_process(holder).state.last_seq, last_seq);
    }
}

#[test]
fn log_beside_a_damaged_checkpoint_continues_a_copy_of_a_peers_checkpoint() {
    let (mut cluster, [lost, holder, behind]) = start_cluster();
    cluster.commit(300);
    compact_everywhere(&mut cluster);
    let last_seq = commit_without(&mut cluster, behind);
    cluster.nodes[holder].checkpoint = cluster.nodes[behind].checkpoint.clone();
    cluster.nodes[lost].wipe();
    [holder, behind].into_iter().for_each(|index| cluster.restart(index));
    cluster.wait_until_converged();
    assert_eq!(cluster.get_process(behind).state.last_seq, last_seq);
}

#[test]
fn lost_member_that_can_read_nothing_keeps_its_files_for_good() {
    let (mut cluster, [holder, _, behind]) = start_cluster();
    commit_without(&mut cluster, behind);
    cluster.restart(behind);
    recover_on(&mut cluster, behind);
    cluster.nodes[holder].disk.set_unreadable("", true);
    cluster.restart(holder);
    cluster.wait_until_converged();
    assert!(has_permanent_files(&cluster, holder));
}

#[test]
fn fork_mark_survives_damage() {
    let damages: [fn(&mut Cluster, usize); 4] = [
        |cluster, index| cluster.nodes[index].disk.set_unreadable("wal-marker", true),
        |cluster, index| cluster.nodes[index].disk.delete_file("wal-marker"),
        |cluster, index| corrupt_proposal(cluster, index, 304),
        |cluster, index| cluster.nodes[index].checkpoint = Checkpoint::Damaged,
    ];
    for damage in damages {
        let (mut cluster, [_, forked, _]) = start_cluster();
        cluster.commit(300);
        compact_everywhere(&mut cluster);
        cluster.commit(2);
        cluster.call(forked, |consensus, _| consensus.handle_skipped_batch(LogIndex(u64::MAX)));
        cluster.run_for(seconds(1));
        cluster.kill(forked);
        damage(&mut cluster, forked);
        cluster.restart(forked);
        assert!(!cluster.run_until(seconds(5), |cluster| cluster.is_ready(forked)));
        assert!(get_reason(&cluster, forked).contains("its log contradicts the cluster's"));

        cluster.nodes[forked].disk.set_unreadable("", false);
        cluster.restart(forked);
        assert!(readmit_member(&mut cluster, forked, forked).unwrap().kept_prefix.is_some());
        cluster.wait_until_converged();
        assert!(has_permanent_files(&cluster, forked));
    }
}

#[test]
fn files_of_a_repair_stay_until_the_node_has_caught_up_also_after_a_restart() {
    let (mut cluster, [_, damaged, _]) = start_cluster();
    cluster.kill(damaged);
    corrupt_proposal(&cluster, damaged, 2);
    cluster.filter = Box::new(move |_, to, message| match message {
        Some(GroupMessage::Append { .. }) if to == damaged => Route::Drop,
        _ => Route::Deliver,
    });
    for _ in 0..2 {
        cluster.restart(damaged);
        cluster.run_for(seconds(5));
        assert_eq!(cluster.nodes[damaged].kept_labels.len(), 1);
    }
    cluster.heal();
    cluster.wait_until_converged();
    cluster.wait_until("the files are removed", |cluster| cluster.nodes[damaged].kept_labels.is_empty());
}

#[test]
fn damaged_node_that_cannot_keep_its_files_does_not_rejoin() {
    let (mut cluster, [_, damaged, _]) = start_cluster();
    cluster.kill(damaged);
    corrupt_proposal(&cluster, damaged, 2);
    cluster.nodes[damaged].can_keep_files = false;
    cluster.restart(damaged);
    assert!(!cluster.run_until(seconds(5), |cluster| cluster.is_ready(damaged)));
    assert!(get_reason(&cluster, damaged).contains("could not keep its data"));
    cluster.nodes[damaged].can_keep_files = true;
    cluster.wait_until_converged();
}

#[test]
fn recovery_asks_for_a_name_that_only_peers_or_an_uncommitted_entry_lists() {
    for is_in_peers in [false, true] {
        let (mut cluster, [leader, other, survivor]) = start_cluster();
        let added = cluster.add_node(0..3);
        if is_in_peers {
            cluster.kill(survivor);
            cluster.nodes[survivor].peers = cluster.nodes[added].peers.clone();
        } else {
            // Only the survivor stores the addition, and the leader never hears of that.
            cluster.kill(other);
            cluster.nodes[survivor].sync_latency = milliseconds(20);
        }
        cluster.start_admin(leader, |node, now, id| {
            node.add_member(now, id, get_name(added), format!("host{added}"))
        });
        if is_in_peers {
            cluster.wait_until("it is a member", |cluster| cluster.is_ready(added));
        } else {
            cluster.wait_until("the survivor has the entry", |cluster| {
                let group = &cluster.get_process(survivor).consensus.get_node().group;
                group.get_log_end_membership().members.contains_key(&get_name(added))
            });
            cluster.isolate(&[survivor]);
        }
        cluster.run_for(seconds(1));
        (0..4).for_each(|index| cluster.kill(index));
        cluster.heal();
        cluster.restart(survivor);
        assert!(!cluster.get_status(survivor).membership.members.contains_key(&get_name(added)));

        cluster.accepts_data_loss = true;
        let result = run_recovery(&mut cluster, survivor, &[leader, other]);
        assert!(
            matches!(&result, Err(AdminError::MembersSilent { names, .. }) if names.contains("n3")),
            "{result:?}"
        );
        assert_eq!(run_recovery(&mut cluster, survivor, &[leader, other, added]), Ok(()));
    }
}

#[test]
fn fork_mark_survives_a_start_that_can_read_no_frame() {
    let (mut cluster, [_, forked, _]) = start_cluster();
    cluster.call(forked, |consensus, _| consensus.handle_skipped_batch(LogIndex(u64::MAX)));
    cluster.run_for(seconds(1));
    cluster.kill(forked);
    cluster.nodes[forked].disk.set_unreadable("", true);
    cluster.restart(forked);
    assert!(!cluster.run_until(seconds(5), |cluster| cluster.is_ready(forked)));
    assert!(get_reason(&cluster, forked).contains("its log contradicts the cluster's"));

    cluster.nodes[forked].disk.set_unreadable("", false);
    cluster.restart(forked);
    assert!(readmit_member(&mut cluster, forked, forked).unwrap().kept_prefix.is_some());
    cluster.wait_until_converged();
    // The readmission has removed the mark.
    cluster.kill(forked);
    cluster.nodes[forked].disk.delete_file("wal-marker");
    cluster.restart(forked);
    cluster.wait_until_converged();
}

/// The survivor's log and `--peers` equal those of a cluster that never added the member.
#[test]
#[should_panic(expected = "known issue: a recovery omits a member that no survivor has heard of")]
fn recovery_asks_for_a_member_that_was_added_while_the_survivor_was_down() {
    let (mut cluster, [leader, other, survivor]) = start_cluster();
    cluster.kill(survivor);
    let added = cluster.add_node(0..3);
    cluster.start_admin(leader, |node, now, id| {
        node.add_member(now, id, get_name(added), format!("host{added}"))
    });
    cluster.wait_until("it is a member", |cluster| cluster.is_ready(added));
    [leader, other, added].into_iter().for_each(|index| cluster.kill(index));
    cluster.restart(survivor);
    cluster.accepts_data_loss = true;
    let result = run_recovery(&mut cluster, survivor, &[leader, other]);
    assert!(result.is_err(), "known issue: a recovery omits a member that no survivor has heard of");
}
