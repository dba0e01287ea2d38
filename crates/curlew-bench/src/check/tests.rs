//! Plants each kind of violation in a valid history, and expects the checker to find it.
//!
//! The valid history is written out row by row, without the checker's model.

use std::collections::BTreeMap;

use curlew_types::{Position, Seq};

use super::ViolationKind::{self, *};
use super::check_history;
use crate::app::{DriverId, DriverRow, JobEvent, JobId, JobPhase, JobRow, MovedEvent, Room, compute_hash};
use crate::dataset::{Dataset, DatasetSpec, DriverState, JobState};
use crate::history::*;
use crate::mix::Mix;

const START_MS: u64 = 1_800_000_000_000;
const ANN: DriverId = DriverId(0);
const BOB: DriverId = DriverId(1);
const DASHBOARD: ClientId = 2;
const OTHER_DASHBOARD: ClientId = 3;
const ZONE: u32 = 0;
/// Seeded and finished.
const OLD_JOB: JobId = 1;
/// Won by Ann, and completed.
const JOB: JobId = 3;
/// Expires while it is open.
const EXPIRING_JOB: JobId = 4;
/// Still open at the end.
const OPEN_JOB: JobId = 5;
const LONG_TIMEOUT_MS: u32 = 60_000;

/// Record `seq` is made at `seq` seconds. Its call is sent 2 ms before, and its frames arrive 2 ms after.
fn get_time_ms(seq: u64) -> u64 {
    START_MS + seq * 1_000
}

pub(crate) fn get_time_us(seq: u64) -> u64 {
    get_time_ms(seq) * 1_000
}

pub(crate) struct Scenario {
    pub dataset: Dataset,
    pub history: History,
    jobs: [Option<JobState>; 6],
    drivers: [DriverState; 2],
    /// The seeded rows, and those after each record that changed some.
    rows_by_seq: BTreeMap<u64, (Vec<JobRow>, Vec<DriverRow>)>,
}

impl Scenario {
    fn new() -> Self {
        let dataset = Dataset::new(DatasetSpec {
            seed: 1,
            mix: Mix::Dispatch,
            customer_count: 0,
            driver_count: 2,
            dashboard_count: 1,
            finished_job_count: 2,
            live_job_count: 0,
            lifetime_ms: 1_000,
            seeded_at_ms: START_MS,
            live_origin_ms: START_MS,
            has_timer_burst: false,
        });
        let zones: Vec<Room> = (0..4).map(Room::Zone).collect();
        let rooms =
            [vec![Room::Driver(ANN)], vec![Room::Driver(BOB)], zones.clone(), zones, vec![Room::Archive]];
        let build_listener =
            |(client, rooms)| Listener { client, rooms, joined_seq: Seq(1), ..Listener::default() };
        let history = History {
            listeners: (0..).zip(rooms).map(build_listener).collect(),
            state_hashes: ["n1", "n2"].map(|name| (name.to_owned(), Some("abc".to_owned()))).into(),
            due_by_ms: get_time_ms(20),
            ..History::default()
        };
        let jobs = std::array::from_fn(|id| dataset.get_seeded_job(id as JobId).map(|(state, _)| state));
        let drivers = [dataset.get_seeded_driver(); 2];
        let mut scenario = Self { jobs, drivers, dataset, history, rows_by_seq: BTreeMap::new() };
        scenario.save_rows(0);
        scenario
    }

    fn save_rows(&mut self, seq: u64) {
        let jobs = (0..).zip(self.jobs).filter_map(|(id, job)| Some(self.dataset.build_job_row(id, &job?)));
        let drivers = [ANN, BOB].map(|id| self.dataset.build_driver_row(id, &self.drivers[id.0 as usize]));
        self.rows_by_seq.insert(seq, (jobs.collect(), drivers.into()));
    }

    /// Returns all rows at `seq`, in order of id.
    pub fn list_rows(&self, seq: u64) -> &(Vec<JobRow>, Vec<DriverRow>) {
        self.rows_by_seq.range(..=seq).next_back().unwrap().1
    }

    /// Returns a valid history with every kind of change up to seq 11, without its final read.
    fn build_unfinished() -> Self {
        let mut scenario = Self::new();
        scenario.create_job(2, JOB, 3_000);
        scenario.accept_job(3, JOB, ANN);
        let rejected = Outcome::Rejected { seq: Seq(4), rejection: Rejection::NotOpen };
        scenario.add_write(4, BOB.0, Change::Accept(JOB, BOB), LONG_TIMEOUT_MS, rejected);
        scenario.add_read(4, BOB.0, ReadTarget::Job(JOB));
        scenario.create_job(5, EXPIRING_JOB, 3_000);
        scenario.create_job(6, OPEN_JOB, LONG_TIMEOUT_MS);
        scenario.add_read(6, ANN.0, ReadTarget::OpenJobs(ZONE));
        scenario.move_driver(7, BOB, 77);
        scenario.add_read(7, BOB.0, ReadTarget::Driver(BOB));
        scenario.expire_job(8, EXPIRING_JOB, get_time_ms(8));
        let row =
            scenario.change_job(9, Change::Complete(JOB, ANN), JOB, |job| job.phase = JobPhase::Completed);
        scenario.add_committed_write(9, ANN.0, Change::Complete(JOB, ANN), 0, row);
        scenario.jobs[OLD_JOB as usize] = None;
        let deleted = crate::app::DeletedEvent { through_id: OLD_JOB, at_ms: get_time_ms(10) };
        scenario.emit_event(
            10,
            &[Room::Archive],
            Change::DeleteThrough(OLD_JOB),
            compute_hash(&("deleted", deleted)),
        );
        scenario.add_read(10, ANN.0, ReadTarget::Job(OLD_JOB));
        scenario.add_write(11, ANN.0, Change::Move(ANN, 111), 0, Outcome::Refused);
        scenario
    }

    pub fn build_valid() -> Self {
        Self::build_unfinished().read_final_state()
    }

    fn read_final_state(mut self) -> Self {
        let jobs = (1..6).map(|id| self.read_target(ReadTarget::Job(id))).collect();
        let drivers = [ANN, BOB].map(|id| self.read_target(ReadTarget::Driver(id))).into();
        for (table, first_id, rows) in [(Table::Jobs, 1, jobs), (Table::Drivers, 0, drivers)] {
            self.history.final_pages.push(FinalPage {
                table,
                first_id,
                sent_us: get_time_us(21),
                seq: Seq(20),
                rows,
            });
        }
        self
    }

    fn read_target(&self, target: ReadTarget) -> Digest {
        match target {
            ReadTarget::Job(id) => (self.jobs[id as usize])
                .map_or(Digest::MISSING, |job| Digest::from_job(&self.dataset.build_job_row(id, &job))),
            ReadTarget::Driver(id) => {
                Digest::from_driver(&self.dataset.build_driver_row(id, &self.drivers[id.0 as usize]))
            }
            ReadTarget::OpenJobs(_) => {
                let is_open =
                    |id: &JobId| self.jobs[*id as usize].is_some_and(|job| job.phase == JobPhase::Open);
                Digest::from_list((1..6).filter(is_open).map(|id| self.read_target(ReadTarget::Job(id))))
            }
        }
    }

    fn add_read(&mut self, seq: u64, client: ClientId, target: ReadTarget) {
        let result = self.read_target(target);
        self.history.reads.push(Read { client, target, known_seq: Seq(seq), seq: Seq(seq), result });
    }

    fn add_write(&mut self, seq: u64, client: ClientId, change: Change, timeout_ms: u32, outcome: Outcome) {
        let zone =
            if let Change::Move(driver, _) = change { self.dataset.get_driver_zone(driver) } else { ZONE };
        let (sent_us, received_us, node) =
            (get_time_us(seq) - 2_000, get_time_us(seq) + 2_000, client as NodeIndex);
        let scheduled_us = sent_us;
        self.history.writes.push(Write {
            client,
            change,
            zone,
            timeout_ms,
            scheduled_us,
            sent_us,
            received_us,
            node,
            outcome,
        });
    }

    fn add_committed_write(
        &mut self,
        seq: u64,
        client: ClientId,
        change: Change,
        timeout_ms: u32,
        row: Digest,
    ) {
        self.add_write(
            seq,
            client,
            change,
            timeout_ms,
            Outcome::Committed { seq: Seq(seq), at_ms: get_time_ms(seq), row },
        );
    }

    fn emit_event(&mut self, seq: u64, rooms: &[Room], change: Change, hash: u32) {
        self.save_rows(seq);
        self.history.announcements.push(Announcement { seq: Seq(seq), change, at_ms: get_time_ms(seq) });
        for (index, room) in (0..).zip(rooms) {
            let position = Position { seq: Seq(seq), index };
            for listener in self.history.listeners.iter_mut().filter(|listener| listener.rooms.contains(room))
            {
                let (node, received_us) = (listener.client as NodeIndex, get_time_us(seq) + 2_000);
                listener.deliveries.push(Delivery { position, room: *room, hash, node, received_us });
            }
        }
    }

    fn change_job(
        &mut self,
        seq: u64,
        change: Change,
        id: JobId,
        edit: impl FnOnce(&mut JobState),
    ) -> Digest {
        let at_ms = get_time_ms(seq);
        let job = self.jobs[id as usize].as_mut().unwrap();
        edit(job);
        (job.revision, job.updated_at_ms) = (job.revision + 1, at_ms);
        let row = self.dataset.build_job_row(id, job);
        let mut rooms = vec![Room::Zone(ZONE)];
        if let Some(driver_id) = row.driver_id {
            let driver = &mut self.drivers[driver_id.0 as usize];
            (driver.revision, driver.updated_at_ms) = (driver.revision + 1, at_ms);
            *match row.state {
                JobPhase::Assigned => &mut driver.accepted_count,
                JobPhase::Completed => &mut driver.completed_count,
                _ => &mut driver.expired_count,
            } += 1;
            rooms.push(Room::Driver(driver_id));
        }
        let JobRow { revision, driver_id, lat, lng, deadline_ms, .. } = row;
        let event = JobEvent { job_id: id, revision, driver_id, lat, lng, deadline_ms, at_ms };
        self.emit_event(seq, &rooms, change, compute_hash(&(row.state.get_event_name(), event)));
        Digest::from_job(&row)
    }

    fn create_job(&mut self, seq: u64, id: JobId, timeout_ms: u32) {
        let (created_at_ms, phase) = (get_time_ms(seq), JobPhase::Open);
        let deadline_ms = created_at_ms + u64::from(timeout_ms);
        let job = JobState {
            zone: ZONE,
            phase,
            driver: None,
            revision: 0,
            created_at_ms,
            updated_at_ms: 0,
            deadline_ms,
        };
        self.jobs[id as usize] = Some(job);
        let row = self.change_job(seq, Change::Create(id), id, |_| {});
        self.add_committed_write(seq, DASHBOARD, Change::Create(id), timeout_ms, row);
    }

    fn accept_job(&mut self, seq: u64, id: JobId, driver: DriverId) {
        let row = self.change_job(seq, Change::Accept(id, driver), id, |job| {
            (job.phase, job.driver) = (JobPhase::Assigned, Some(driver));
            job.deadline_ms = get_time_ms(seq) + u64::from(LONG_TIMEOUT_MS);
        });
        self.add_committed_write(seq, driver.0, Change::Accept(id, driver), LONG_TIMEOUT_MS, row);
    }

    fn expire_job(&mut self, seq: u64, id: JobId, due_ms: u64) {
        self.change_job(seq, Change::Expire(id, due_ms), id, |job| {
            (job.phase, job.deadline_ms) = (JobPhase::Expired, due_ms)
        });
    }

    /// Makes the effects of `updateLocation`, without a call.
    fn apply_move(&mut self, seq: u64, driver_id: DriverId, sampled_at_ms: u64) -> Digest {
        let (driver, at_ms) = (&mut self.drivers[driver_id.0 as usize], get_time_ms(seq));
        *driver =
            DriverState { revision: driver.revision + 1, sampled_at_ms, updated_at_ms: at_ms, ..*driver };
        let row = self.dataset.build_driver_row(driver_id, driver);
        let DriverRow { revision, lat, lng, heading_degrees, .. } = row;
        let event = MovedEvent { driver_id, revision, lat, lng, heading_degrees, sampled_at_ms, at_ms };
        self.emit_event(
            seq,
            &[Room::Zone(row.zone)],
            Change::Move(driver_id, sampled_at_ms),
            compute_hash(&("moved", event)),
        );
        Digest::from_driver(&row)
    }

    fn move_driver(&mut self, seq: u64, driver: DriverId, sampled_at_ms: u64) {
        let row = self.apply_move(seq, driver, sampled_at_ms);
        self.add_committed_write(seq, driver.0, Change::Move(driver, sampled_at_ms), 0, row);
    }

    pub fn get_listener(&mut self, client: ClientId) -> &mut Listener {
        &mut self.history.listeners[client as usize]
    }

    pub fn edit_deliveries<T>(&mut self, client: ClientId, edit: impl FnOnce(&mut Vec<Delivery>) -> T) -> T {
        let list = &mut self.get_listener(client).deliveries;
        let mut deliveries = Vec::from_iter(list.iter());
        let result = edit(&mut deliveries);
        *list = DeliveryList::from_iter(deliveries);
        result
    }

    fn get_write(&mut self, change: Change) -> &mut Write {
        self.history.writes.iter_mut().find(|write| write.change == change).unwrap()
    }

    /// Replaces delivery `index` of `client` with a gap notice that arrives after `delivery_count` others.
    fn replace_with_gap(&mut self, client: ClientId, index: usize, delivery_count: usize) {
        let Delivery { room, position, .. } = self.edit_deliveries(client, |list| list.remove(index));
        self.get_listener(client).gaps.push(GapNotice {
            delivery_count,
            rooms: vec![room],
            through: position.seq,
        });
    }
}

#[track_caller]
pub(crate) fn assert_violations(scenario: &Scenario, expected: &[ViolationKind]) {
    let violations = check_history(&scenario.dataset, &scenario.history).violations;
    assert_eq!(violations.counts.keys().copied().collect::<Vec<_>>(), expected, "{violations}");
}

/// Edits the records of the valid history, and expects exactly the violations of `expected` kinds.
#[track_caller]
fn check_edit(expected: &[ViolationKind], edit: impl FnOnce(&mut Scenario)) {
    let mut scenario = Scenario::build_valid();
    edit(&mut scenario);
    assert_violations(&scenario, expected);
}

/// As `check_edit`, but the final read follows `extend`.
#[track_caller]
fn check_extension(expected: &[ViolationKind], extend: impl FnOnce(&mut Scenario)) {
    let mut scenario = Scenario::build_unfinished();
    extend(&mut scenario);
    assert_violations(&scenario.read_final_state(), expected);
}

#[test]
fn a_valid_history_passes() {
    check_edit(&[], |_| {});
}

#[test]
fn a_call_with_an_unknown_outcome_may_commit_or_not() {
    check_edit(&[], |scenario| scenario.get_write(Change::Accept(JOB, ANN)).outcome = Outcome::Unknown);
    check_edit(&[], |scenario| scenario.get_write(Change::Move(ANN, 111)).outcome = Outcome::Unknown);
}

#[test]
fn p1_an_acknowledged_write_is_lost() {
    check_extension(&[LostWrite], |scenario| scenario.jobs[OPEN_JOB as usize] = None);
    check_extension(&[LostWrite], |scenario| scenario.drivers[1] = scenario.dataset.get_seeded_driver());
}

#[test]
fn p1_a_seeded_row_is_lost() {
    check_extension(&[LostWrite], |scenario| scenario.jobs[2] = None);
}

#[test]
fn p1_the_cause_of_a_delivered_event_is_lost() {
    check_extension(&[LostWrite], |scenario| {
        let driver = scenario.drivers[0];
        scenario.add_write(12, ANN.0, Change::Move(ANN, 112), 0, Outcome::Unknown);
        scenario.apply_move(12, ANN, 112);
        scenario.drivers[0] = driver;
    });
}

#[test]
fn p1_the_end_of_the_order_is_lost() {
    check_edit(&[LostWrite], |scenario| {
        scenario.move_driver(30, ANN, 130);
        scenario.history.final_pages.iter_mut().for_each(|page| page.sent_us = get_time_us(31));
    });
}

#[test]
fn p1_a_refused_or_rejected_call_has_effects() {
    check_extension(&[UnexplainedState, RefusedCallHasEffects, PhantomEvent], |scenario| {
        scenario.apply_move(12, ANN, 111);
    });
    check_edit(&[RefusedCallHasEffects, PhantomEvent], |scenario| {
        scenario.emit_event(12, &[Room::Zone(ZONE)], Change::Accept(JOB, BOB), 0);
    });
}

#[test]
fn p1_the_final_state_holds_a_change_that_nobody_saw() {
    check_extension(&[UnexplainedState], |scenario| scenario.drivers[0].revision += 1);
    check_extension(&[UnexplainedState], |scenario| scenario.drivers[0].completed_count += 1);
}

#[test]
fn p1_a_call_has_effects_twice() {
    let expected = [UnexplainedState, DuplicateEffect, PhantomEvent];
    check_extension(&expected, |scenario| _ = scenario.apply_move(12, BOB, 77));
    check_extension(&expected, |scenario| {
        scenario.get_write(Change::Move(BOB, 77)).outcome = Outcome::Unknown;
        scenario.apply_move(12, BOB, 77);
    });
}

#[test]
fn p2_one_seq_names_two_records() {
    check_edit(&[ConflictingSeq], |scenario| {
        let rejected = Outcome::Rejected { seq: Seq(9), rejection: Rejection::NotOpen };
        scenario.add_write(9, BOB.0, Change::Accept(EXPIRING_JOB, BOB), 0, rejected);
    });
}

#[test]
fn p2_a_write_precedes_one_that_was_answered_before_it_was_sent() {
    check_edit(&[WriteOrder], |scenario| scenario.get_write(Change::Move(BOB, 77)).sent_us = get_time_us(10));
}

#[test]
fn p2_one_clients_writes_change_order() {
    check_edit(&[WriteOrder], |scenario| scenario.history.writes.swap(3, 4));
}

#[test]
fn p2_a_result_differs_from_the_state_at_its_seq() {
    for read_index in 0..4 {
        check_edit(&[WrongResult], |scenario| {
            let read = &mut scenario.history.reads[read_index];
            (read.known_seq, read.seq) = (Seq(2), Seq(2));
        });
    }
    check_edit(&[WrongResult], |scenario| {
        let Outcome::Committed { row, .. } = &mut scenario.history.writes[0].outcome else { unreachable!() };
        row.hash ^= 1;
    });
}

#[test]
fn p2_a_read_is_older_than_what_its_client_saw() {
    check_edit(&[StaleRead], |scenario| scenario.history.reads[0].seq = Seq(3));
}

#[test]
fn p2_a_rejection_is_not_justified() {
    check_edit(&[UnjustifiedRejection], |scenario| {
        let rejected = Outcome::Rejected { seq: Seq(12), rejection: Rejection::NotOpen };
        scenario.add_write(12, BOB.0, Change::Accept(OPEN_JOB, BOB), 0, rejected);
    });
}

#[test]
fn p2_the_nodes_states_differ() {
    check_edit(&[StateHashMismatch], |scenario| scenario.history.state_hashes[1].1 = Some("abd".to_owned()));
    check_edit(&[StateHashMismatch], |scenario| scenario.history.state_hashes[1].1 = None);
}

#[test]
fn p3_an_event_was_never_committed() {
    check_edit(&[PhantomEvent], |scenario| {
        scenario.emit_event(12, &[Room::Zone(ZONE)], Change::Accept(OPEN_JOB, BOB), 0)
    });
    check_edit(&[PhantomEvent], |scenario| scenario.edit_deliveries(DASHBOARD, |list| list[0].hash ^= 1));
}

#[test]
fn p3_an_event_is_from_another_room_or_from_before_the_join() {
    check_edit(&[PhantomEvent], |scenario| {
        scenario.get_listener(BOB.0).deliveries = scenario.get_listener(ANN.0).deliveries.clone();
    });
    check_edit(&[PhantomEvent], |scenario| scenario.get_listener(DASHBOARD).joined_seq = Seq(2));
}

#[test]
fn p3_an_event_is_repeated() {
    check_edit(&[DuplicateEvent], |scenario| {
        scenario.edit_deliveries(DASHBOARD, |list| list.insert(1, list[1]));
    });
}

#[test]
fn p3_events_are_reordered() {
    check_edit(&[ReorderedEvent], |scenario| scenario.edit_deliveries(DASHBOARD, |list| list.swap(1, 2)));
}

#[test]
fn p3_an_event_is_missing() {
    check_edit(&[MissingEvent], |scenario| _ = scenario.edit_deliveries(DASHBOARD, |list| list.remove(2)));
    check_edit(&[MissingEvent], |scenario| _ = scenario.edit_deliveries(ANN.0, Vec::pop));
    check_edit(&[MissingEvent], |scenario| scenario.edit_deliveries(ANN.0, Vec::clear));
}

#[test]
fn p3_only_an_earlier_gap_notice_that_names_an_event_excuses_it() {
    check_edit(&[], |scenario| scenario.replace_with_gap(DASHBOARD, 2, 2));
    check_edit(&[MissingEvent], |scenario| scenario.replace_with_gap(DASHBOARD, 2, 3));
    let edits: [fn(&mut GapNotice); 2] = [|gap| gap.through.0 -= 1, |gap| gap.rooms = vec![Room::Zone(1)]];
    for edit_gap in edits {
        check_edit(&[MissingEvent], |scenario| {
            scenario.replace_with_gap(DASHBOARD, 2, 2);
            edit_gap(&mut scenario.get_listener(DASHBOARD).gaps[0]);
        });
    }
}

#[test]
fn a_change_that_gaps_hide_from_every_listener_is_counted_and_hides_no_lost_write() {
    let mut scenario = Scenario::build_valid();
    for dashboard in [DASHBOARD, OTHER_DASHBOARD] {
        scenario.replace_with_gap(dashboard, 5, 5);
    }
    // Nobody received the timeout's event, so no worker recorded it.
    scenario.history.announcements.retain(|announcement| !matches!(announcement.change, Change::Expire(..)));
    assert_violations(&scenario, &[]);
    assert!(check_history(&scenario.dataset, &scenario.history).unchecked_count > 0);
    scenario.history.final_pages[0].rows[OPEN_JOB as usize - 1] = Digest::MISSING;
    assert_violations(&scenario, &[LostWrite]);
}

#[test]
fn p4_a_timeout_commits_twice() {
    check_extension(&[StaleTimeout], |scenario| scenario.expire_job(12, EXPIRING_JOB, get_time_ms(8)));
}

#[test]
fn p4_a_replaced_or_cancelled_timeout_commits() {
    check_extension(&[StaleTimeout], |scenario| {
        scenario.accept_job(12, OPEN_JOB, BOB);
        scenario.expire_job(13, OPEN_JOB, get_time_ms(13));
    });
    check_extension(&[StaleTimeout], |scenario| scenario.expire_job(12, JOB, get_time_ms(5)));
}

#[test]
fn p4_a_timeout_commits_early() {
    check_extension(&[EarlyTimeout], |scenario| scenario.expire_job(12, OPEN_JOB, get_time_ms(66)));
}

#[test]
fn p4_a_due_timeout_does_not_run() {
    check_edit(&[], |scenario| scenario.history.due_by_ms = get_time_ms(66) - 1);
    check_edit(&[MissedTimeout], |scenario| scenario.history.due_by_ms = get_time_ms(66));
}

#[test]
fn p5_an_isolated_node_acknowledges_or_emits() {
    let isolate = |client: ClientId, start_us, end_seq| {
        let isolation = Isolation { node: client as NodeIndex, start_us, end_us: get_time_us(end_seq) };
        move |scenario: &mut Scenario| scenario.history.isolations.push(isolation)
    };
    // Bob's node acknowledges seq 7, and the other dashboard's node emits it.
    check_edit(&[ServedWhileIsolated], isolate(BOB.0, get_time_us(6), 8));
    check_edit(&[ServedWhileIsolated], isolate(OTHER_DASHBOARD, get_time_us(6), 8));
    // The frames of a call from before the interval may still arrive in it.
    check_edit(&[], isolate(BOB.0, get_time_us(7), 8));
    check_edit(&[], isolate(ANN.0, get_time_us(4), 8));
}

#[test]
fn two_drivers_get_one_job() {
    check_extension(&[TwoDrivers], |scenario| {
        scenario.accept_job(12, OPEN_JOB, ANN);
        scenario.accept_job(13, OPEN_JOB, BOB);
    });
}

#[test]
fn an_unexpected_frame_is_a_violation() {
    check_edit(&[UnexpectedFrame], |scenario| scenario.history.anomalies.push("access_denied".to_owned()));
}

#[test]
fn merged_histories_keep_their_deliveries_and_announcements() {
    let mut scenario = Scenario::build_valid();
    let listeners = scenario.history.listeners.split_off(3);
    let announcements = scenario.history.announcements.iter().rev().copied().collect();
    // Only the other worker then knows of the timeout and the deletion.
    scenario.history.announcements.truncate(3);
    let other = History { listeners, announcements, ..History::default() };
    scenario.history.merge(other, &mut AnnouncementCache::new(4));
    assert_violations(&scenario, &[]);
}

#[test]
fn a_merge_keeps_an_announcement_that_contradicts_another_of_its_record() {
    let mut scenario = Scenario::build_valid();
    let mut announcements = std::mem::take(&mut scenario.history.announcements);
    announcements.push(Announcement { change: Change::Move(ANN, 5), ..announcements[0] });
    let other = History { announcements, ..History::default() };
    scenario.history.merge(other, &mut AnnouncementCache::new(64));
    assert_violations(&scenario, &[PhantomEvent]);
}
