//! What a forced recovery loses, commits and reports.

use crate::tests::cluster::seconds;
use crate::tests::disk_faults::{compact_everywhere, start_cluster};
use crate::tests::operator::recover_on;
use crate::tests::sealing::{commit_on, recover_beside_majority};

#[test]
#[should_panic(expected = "known issue: lost members commit after the recovery")]
fn lost_members_commit_nothing_after_a_recovery() {
    let (mut cluster, [_, old_leader, _]) = recover_beside_majority();
    let commit_index = cluster.get_status(old_leader).commit_index;
    cluster.propose(old_leader);
    cluster.run_for(seconds(5));
    assert_eq!(
        cluster.get_status(old_leader).commit_index,
        commit_index,
        "known issue: lost members commit after the recovery"
    );
}

#[test]
#[should_panic(expected = "known issue: a standby lacks a committed entry")]
fn standby_failover_keeps_every_committed_entry() {
    let (mut cluster, [leader, ..]) = start_cluster::<3>();
    let standby = cluster.add_ready_replica();
    cluster.isolate(&[standby]);
    cluster.propose(leader).unwrap();
    cluster.run_for(seconds(1));
    let committed_seq = cluster.get_process(leader).state.last_seq;
    (0..3).for_each(|index| cluster.kill(index));
    recover_on(&mut cluster, standby);
    let recovered_seq = cluster.get_process(standby).state.last_seq;
    assert_eq!(recovered_seq, committed_seq, "known issue: a standby lacks a committed entry");
}

/// The replaced entry can hold a serial key that the majority gave to another row, or a call that it rejected.
#[test]
#[should_panic(expected = "known issue: a recovery commits an entry that the majority had replaced")]
fn recovery_commits_no_entry_that_the_lost_majority_had_replaced() {
    let (mut cluster, [deposed, majority @ ..]) = start_cluster::<3>();
    let replaced_seq = cluster.get_process(deposed).state.last_seq + 1;
    cluster.isolate(&[deposed]);
    let replaced_index = cluster.propose(deposed).unwrap();
    commit_on(&mut cluster, &majority, 1);
    assert!(cluster.get_committed_index() > replaced_index);
    majority.into_iter().for_each(|index| cluster.kill(index));
    recover_on(&mut cluster, deposed);
    cluster.run_for(seconds(1));
    assert_ne!(
        cluster.get_process(deposed).state.last_seq,
        replaced_seq,
        "known issue: a recovery commits an entry that the majority had replaced"
    );
}

#[test]
fn recovery_reports_where_the_unconfirmed_records_start() {
    for unconfirmed_count in [0, 3] {
        let (mut cluster, [leader, ..]) = start_cluster::<3>();
        let confirmed_seq = cluster.get_process(leader).state.last_seq;
        cluster.isolate(&[leader]);
        (0..unconfirmed_count).for_each(|_| _ = cluster.propose(leader).unwrap());
        recover_on(&mut cluster, leader);
        let reported_seq = cluster.recover_report.confirmed_end.map(|end| end.position.seq.0);
        assert_eq!(reported_seq, (unconfirmed_count > 0).then_some(confirmed_seq));
    }
}

#[test]
fn recovery_reports_the_seq_of_a_standby_that_has_only_a_checkpoint() {
    let (mut cluster, [leader, ..]) = start_cluster::<3>();
    let expected_seq = cluster.get_process(leader).state.last_seq;
    compact_everywhere(&mut cluster);
    let standby = cluster.add_ready_replica();
    assert_eq!(cluster.get_count("checkpoint installed"), 1);
    (0..3).for_each(|index| cluster.kill(index));
    recover_on(&mut cluster, standby);
    assert_eq!(cluster.get_process(standby).state.last_seq, expected_seq);
    let reported_seq = cluster.recover_report.last_seq.map(|seq| seq.0);
    assert_eq!(reported_seq, Some(expected_seq));
}
