//! Plants wrong, missed and late results in a valid record of watches, which is written without the model.

use curlew_types::Seq;

use super::WatchNotice::{self, LiveCursor, MutationReply, Snapshot};
use super::WatchRecord;
use super::board::Board;
use super::summary::WatchSummary;
use crate::app::{JobPhase, Room};
use crate::check::ViolationKind::{self, StaleRead, WrongResult};
use crate::check::tests::{Scenario, assert_violations, get_time_us};
use crate::check_history;
use crate::history::{ClientId, Digest, Outage, OutageCause};

/// Accepts a job at seq 3, and completes it at seq 9.
const DRIVER: ClientId = 0;
/// Its first zone gets new jobs at seqs 2, 5 and 6.
const DASHBOARD: ClientId = 3;
const FINAL_SEQ: u64 = 20;

fn compute_result(scenario: &Scenario, room: Room, seq: u64) -> Digest {
    let (jobs, drivers) = scenario.list_rows(seq);
    let limit = scenario.history.board_row_count.unwrap() as usize;
    match room {
        Room::Zone(zone) => Board::from_rows(
            jobs.iter().filter(|job| job.zone == zone && job.state == JobPhase::Open).take(limit),
            drivers.iter().filter(|driver| driver.zone == zone).take(limit),
        )
        .compute_digest(),
        _ => {
            let own_jobs = jobs.iter().rev().filter(|job| job.driver_id.map(Room::Driver) == Some(room));
            Digest::from_list(own_jobs.map(Digest::from_job))
        }
    }
}

fn build_record(seq: u64, notice: WatchNotice) -> WatchRecord {
    WatchRecord { received_us: get_time_us(seq) + 2_000, notice }
}

/// Returns the valid scenario, in which each client gets a frame for each record that changes its results.
fn build_scenario(board_row_count: u32) -> Scenario {
    let mut scenario = Scenario::build_valid();
    scenario.history.board_row_count = Some(board_row_count);
    for client in DRIVER..=DASHBOARD {
        let (rooms, mut records) = (scenario.get_listener(client).rooms.clone(), Vec::new());
        for seq in 1..=FINAL_SEQ {
            let record_count = records.len();
            for (index, &room) in (0..).zip(&rooms) {
                let result = Some(compute_result(&scenario, room, seq));
                if seq == 1 || result != Some(compute_result(&scenario, room, seq - 1)) {
                    records.push(build_record(seq, Snapshot { index, seq: Seq(seq), result, is_live: true }));
                }
            }
            if records.len() > record_count || seq == FINAL_SEQ {
                records.push(build_record(seq, LiveCursor(Seq(seq))));
            }
        }
        scenario.get_listener(client).watch_records = Some(records);
    }
    scenario
}

fn edit_records(client: ClientId, edit: impl FnOnce(&mut Vec<WatchRecord>)) -> Scenario {
    let mut scenario = build_scenario(50);
    edit(scenario.get_listener(client).watch_records.as_mut().unwrap());
    scenario
}

#[track_caller]
fn check_edit(client: ClientId, expected: &[ViolationKind], edit: impl FnOnce(&mut Vec<WatchRecord>)) {
    assert_violations(&edit_records(client, edit), expected);
}

/// Returns the index of the first watch's snapshot at `snapshot_seq`.
fn find_snapshot(records: &[WatchRecord], snapshot_seq: u64) -> usize {
    let is_match = |record: &WatchRecord| matches!(record.notice, Snapshot { index: 0, seq, .. } if seq.0 == snapshot_seq);
    records.iter().position(is_match).unwrap()
}

/// Makes the driver's watch stop being live at the time of `time_seq`, between its results of seqs 3 and 9.
fn insert_not_live(records: &mut Vec<WatchRecord>, time_seq: u64) {
    let Snapshot { index, seq, result, .. } = records[find_snapshot(records, 3)].notice else {
        unreachable!()
    };
    let record = build_record(time_seq, Snapshot { index, seq, result, is_live: false });
    records.insert(find_snapshot(records, 9), record);
}

fn summarize_watches(scenario: &Scenario, faults_us: &[u64]) -> WatchSummary {
    let findings = check_history(&scenario.dataset, &scenario.history);
    assert_eq!(findings.violations.count_all(), 0, "{}", findings.violations);
    let interval_us = get_time_us(1)..get_time_us(FINAL_SEQ);
    WatchSummary::new(&scenario.history, &findings.event_log, &interval_us, faults_us).unwrap()
}

#[test]
fn valid_watches_pass_with_and_without_a_binding_limit() {
    for board_row_count in [1, 50] {
        let summary = summarize_watches(&build_scenario(board_row_count), &[]);
        assert_eq!((summary.watch_count, summary.watch_late_share), (10, Some(0.0)));
    }
}

#[test]
fn each_corrupted_result_is_wrong() {
    for client in DRIVER..=DASHBOARD {
        let records = build_scenario(50).get_listener(client).watch_records.take().unwrap();
        for (record_index, record) in records.into_iter().enumerate() {
            let Snapshot { index, seq, result: Some(result), is_live } = record.notice else { continue };
            let result = Some(Digest { hash: result.hash ^ 1, ..result });
            check_edit(client, &[WrongResult], |records| {
                records[record_index].notice = Snapshot { index, seq, result, is_live };
            });
        }
    }
}

#[test]
fn a_result_of_a_later_seq_is_wrong() {
    check_edit(DASHBOARD, &[WrongResult], |records| {
        let index = find_snapshot(records, 5);
        let Snapshot { seq, .. } = &mut records[index].notice else { unreachable!() };
        *seq = Seq(4);
    });
}

#[test]
fn a_change_that_a_live_cursor_omits_is_wrong() {
    check_edit(DASHBOARD, &[WrongResult], |records| _ = records.remove(find_snapshot(records, 5)));
    // Only the cursor after the load reveals this one.
    check_edit(DRIVER, &[WrongResult], |records| {
        _ = records.drain(find_snapshot(records, 9)..records.len() - 1)
    });
}

#[test]
fn a_seq_that_decreases_or_never_reaches_the_final_read_is_stale() {
    check_edit(DRIVER, &[StaleRead], |records| records.push(records[find_snapshot(records, 3)]));
    check_edit(DRIVER, &[StaleRead], |records| _ = records.pop());
    check_edit(DRIVER, &[StaleRead], Vec::clear);
}

#[test]
fn a_watch_that_lacks_its_clients_answered_mutation_must_not_be_live() {
    let reply = build_record(9, MutationReply(Seq(9)));
    check_edit(DRIVER, &[StaleRead], |records| records.insert(find_snapshot(records, 9), reply));
    check_edit(DRIVER, &[], |records| records.insert(find_snapshot(records, 9) + 2, reply));
    check_edit(DRIVER, &[], |records| {
        insert_not_live(records, 8);
        records.insert(find_snapshot(records, 9), reply);
    });
}

#[test]
fn a_skipped_result_is_valid_and_its_change_is_shown_by_the_next_one() {
    let scenario = edit_records(DRIVER, |records| {
        let index = find_snapshot(records, 3);
        records.drain(index..index + 2);
    });
    let summary = summarize_watches(&scenario, &[get_time_us(3)]);
    assert!(summary.watch_late_share_driver > Some(0.0) && summary.watch_late_share_zone == Some(0.0));
    assert_eq!(summary.watch_recovery_ms, [6_002.0]);
}

#[test]
fn recovery_ends_when_the_last_healthy_clients_watch_is_live() {
    let mut scenario = edit_records(DRIVER, |records| insert_not_live(records, 7));
    assert_eq!(
        summarize_watches(&scenario, &[get_time_us(4), get_time_us(6)]).watch_recovery_ms,
        [0.0, 3_002.0]
    );
    let outage = Outage { cause: OutageCause::Vanished, start_us: get_time_us(6), end_us: get_time_us(8) };
    scenario.get_listener(DRIVER).outages.push(outage);
    assert_eq!(summarize_watches(&scenario, &[get_time_us(6)]).watch_recovery_ms, [0.0]);
    scenario.get_listener(DRIVER).outages[0].start_us = get_time_us(8);
    assert_eq!(summarize_watches(&scenario, &[get_time_us(6)]).watch_recovery_ms, [2_000.0]);
}
