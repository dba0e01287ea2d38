//! One file of the only node with some acknowledged writes is damaged or unreadable, at a step of a recovery or a
//! readmission. Every record that is still intact there must stay readable, in the cluster or in kept files.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use curlew_protocol::admin::AdminRequest;
use curlew_replica::SalvagedRecords;
use curlew_storage::MemoryDisk;
use curlew_types::Cursor;
use rand::Rng;

use super::rival_histories::{recover_on, wait_until_sealed};
use super::unreadable_files::compact_logs;
use super::{CLIENT, accept_job, ms, run_from_empty};
use crate::application::USER_ROLE;
use crate::check::{HeldRecords, copy_files, list_kept_cursors, list_kept_prefixes, load_end_cursor};
use crate::faults::RecoveryStep;
use crate::host::Exit;
use crate::world::{Action, HostId, World};

const HOLDER: HostId = 0;
const WIPED: HostId = 1;
const BEHIND: HostId = 2;

/// One for each kind of file, and one for all files.
const FILE_PREFIXES: [&str; 6] = ["wal-marker", "wal-0", "log-", "checkpoint-manifest", "checkpoint-", ""];

#[derive(Clone, Copy, Debug, PartialEq)]
enum FileFault {
    FlippedBit,
    Truncated,
    Deleted,
    /// Every file of the kind.
    Unreadable,
}

const FILE_FAULTS: [FileFault; 4] =
    [FileFault::FlippedBit, FileFault::Truncated, FileFault::Deleted, FileFault::Unreadable];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// Before the holder starts, and takes part in the recovery.
    Recovery,
    /// Before the holder, which the recovery has left out, starts.
    Return,
    /// While the holder is sealed.
    Readmission,
}

/// Injects `fault` into a random file of the holder whose name starts with `prefix`, if there is one.
fn inject_fault(world: &mut World, fault: FileFault, prefix: &str) {
    let disk = world.servers[HOLDER].disk.clone();
    let mut files = disk.get_file_sizes();
    files.retain(|(name, _)| name.starts_with(prefix));
    if files.is_empty() {
        return;
    }
    let name = &files[world.random.random_range(0..files.len())].0;
    let mut used_bytes = 0;
    disk.edit_file(name, |bytes| used_bytes = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) as u64);
    let offset = world.random.random_range(0..=used_bytes);
    println!("{fault:?} {name} at byte {offset}");
    match fault {
        FileFault::FlippedBit => disk.flip_bit(name, offset * 8),
        FileFault::Truncated => disk.truncate_file(name, offset),
        FileFault::Deleted => disk.delete_file(name),
        FileFault::Unreadable => disk.set_unreadable(prefix, true),
    }
}

/// Returns the intact records in the files of `disk` whose names start with `prefix`.
fn list_intact_records(disk: &MemoryDisk, prefix: &str) -> BTreeSet<u64> {
    let copy = copy_files(disk, prefix);
    copy.set_unreadable("", false);
    let runs = SalvagedRecords::load(copy.to_shared()).unwrap().list_runs();
    runs.into_iter().flat_map(|run| run.start().0..=run.end().0).collect()
}

/// Commits writes that only the holder keeps, and stops all nodes. Returns the last record that the others may have.
fn commit_unshared_writes(world: &mut World) -> Cursor {
    world.config.log_retention_bytes = 4 << 10;
    world.set_up_cluster();
    assert_eq!(world.add_http_client(USER_ROLE), CLIENT);
    compact_logs(world);
    world.run_for(ms(500));
    (world.checker.may_change_epoch, world.checker.is_loss_accepted) = (true, true);
    world.stop_process(BEHIND, Exit::PowerLoss);
    let shared = load_end_cursor(&world.servers[BEHIND].disk).unwrap();
    for driver in 0..5 {
        let call = world.start_mutation(HOLDER, accept_job(1, driver));
        world.wait_for_commit(call);
    }
    world.wait_until("the calls are answered", |world| world.clients.is_idle());
    world.run_for(ms(500));
    [HOLDER, WIPED].into_iter().for_each(|host| world.stop_process(host, Exit::PowerLoss));
    world.servers[WIPED].disk.wipe();
    shared
}

/// Runs `curlew recover` with the holder, and follows its refusals. Returns whether it needed `--skip-damaged`.
fn recover_with_holder(world: &mut World) -> bool {
    let (lost, mut skip_damaged) = (vec![world.servers[WIPED].name.clone()], false);
    loop {
        world.run_for(ms(5000));
        let request =
            AdminRequest::Recover { lost: lost.clone(), from: None, skip_damaged, latest_copies: false };
        let Err(error) = world.try_admin_request(BEHIND, request).unwrap() else { return skip_damaged };
        if error.message.contains("--skip-damaged") {
            assert!(!skip_damaged && error.message.contains("the damaged files of n0"), "{error}");
            skip_damaged = true;
            continue;
        } else if !error.message.contains("a read error keeps") {
            assert!(error.message.contains("needs no forced recovery"), "{error}");
            return false;
        }
        restart_holder_without_read_errors(world);
    }
}

fn restart_holder_without_read_errors(world: &mut World) {
    world.stop_process(HOLDER, Exit::PowerLoss);
    world.servers[HOLDER].disk.set_unreadable("", false);
    world.start_process(HOLDER);
}

/// Readmits the holder, unless it has rejoined by itself, and follows the refusals.
fn readmit_holder(world: &mut World) {
    world.run_for(ms(3000));
    while !world.get_node_status(HOLDER).is_settled {
        let request = AdminRequest::ReadmitMember { name: world.servers[HOLDER].name.clone() };
        if let Err(error) = world.try_admin_request(BEHIND, request).unwrap() {
            assert!(error.message.contains("a read error keeps"), "{error}");
            restart_holder_without_read_errors(world);
        }
        world.run_for(ms(5000));
    }
}

fn check_fault_at_step(step: Step, fault: FileFault, prefix: &'static str) {
    run_from_empty(3, move |world| {
        let (shared, disk) = (commit_unshared_writes(world), world.servers[HOLDER].disk.clone());
        world.start_process(BEHIND);
        let mut sealed_seq = None;
        if step != Step::Recovery {
            recover_on(world, BEHIND);
        }
        if step == Step::Readmission {
            world.start_process(HOLDER);
            wait_until_sealed(world, HOLDER);
            world.run_for(ms(1000));
            sealed_seq = Some(HeldRecords::load(&disk).unwrap().committed.position.seq.0);
        }
        let last_record = list_intact_records(&disk, "").pop_last();
        inject_fault(world, fault, prefix);
        let expected = list_intact_records(&disk, "").split_off(&shared.position.seq.next().0);
        if step == Step::Readmission {
            // The read errors end half a second into the readmission.
            world.undo_after(ms(3500), |world| world.servers[HOLDER].disk.set_unreadable("", false));
        } else {
            world.faults.record_damage(HOLDER, world.now);
            world.start_process(HOLDER);
        }
        let is_given_up = if step == Step::Recovery {
            recover_with_holder(world)
        } else {
            readmit_holder(world);
            true
        };
        world.start_process(WIPED);
        world.wait_until("every member is ready", |world| world.are_members_ready());
        disk.set_unreadable("", false);

        // The cluster itself must have every record that the operator has not given up.
        let kept_prefixes = list_kept_prefixes(&disk).into_iter().filter(|_| is_given_up);
        let mut readable =
            BTreeSet::from_iter(kept_prefixes.flat_map(|prefix| list_intact_records(&disk, &prefix)));
        if step == Step::Recovery {
            let epoch = world.get_observations(BEHIND).last_committed.epoch;
            readable.extend(1..=world.checker.count_shared_records(shared.epoch, epoch).1 as u64);
        }
        assert!(readable.is_superset(&expected), "{expected:?} were intact, and only {readable:?} remain");
        if let Some(applied_seq) = sealed_seq {
            let is_last_kept =
                list_kept_cursors(&disk).iter().any(|kept| Some(kept.position.seq.0) == last_record);
            assert!(is_last_kept, "the log in memory is not kept");
            assert!(
                list_kept_cursors(&disk).iter().any(|kept| kept.position.seq.0 >= applied_seq),
                "the state in memory is not kept"
            );
        }
    });
}

fn check_every_fault(step: Step) {
    for fault in FILE_FAULTS {
        FILE_PREFIXES.into_iter().for_each(|prefix| check_fault_at_step(step, fault, prefix));
    }
}

#[test]
fn a_damaged_member_of_a_recovery_keeps_every_intact_record() {
    check_every_fault(Step::Recovery);
}

#[test]
fn a_lost_member_that_returns_damaged_keeps_every_intact_record() {
    check_every_fault(Step::Return);
}

#[test]
fn a_sealed_node_whose_files_are_damaged_keeps_the_state_in_its_memory() {
    check_every_fault(Step::Readmission);
}

#[test]
fn a_sealed_node_whose_segments_are_all_deleted_keeps_the_log_in_its_memory() {
    run_from_empty(3, |world| {
        commit_unshared_writes(world);
        let disk = world.servers[HOLDER].disk.clone();
        world.start_process(BEHIND);
        recover_on(world, BEHIND);
        world.start_process(HOLDER);
        wait_until_sealed(world, HOLDER);
        world.run_for(ms(1000));
        let last_record = list_intact_records(&disk, "").pop_last();
        for (name, _) in disk.get_file_sizes().iter().filter(|(name, _)| name.starts_with("wal-0")) {
            disk.delete_file(name);
        }
        readmit_holder(world);
        world.start_process(WIPED);
        world.wait_until("every member is ready", |world| world.are_members_ready());
        assert!(list_kept_cursors(&disk).iter().any(|kept| Some(kept.position.seq.0) == last_record));
    });
}

/// Runs `script` for each of `steps` and each fault, while the seeds take turns over the kinds of file. The script gets a
/// function that injects the fault. Read errors last for half a second.
fn run_with_each_fault(steps: &[RecoveryStep], script: fn(&mut World, RecoveryStep, Action)) {
    for (&step, fault) in steps.iter().flat_map(|step| FILE_FAULTS.map(|fault| (step, fault))) {
        let run_count = Cell::new(0);
        run_from_empty(3, move |world| {
            let prefix = FILE_PREFIXES[run_count.replace(run_count.get() + 1) % FILE_PREFIXES.len()];
            println!("{fault:?} of {prefix:?} at {step:?}");
            let inject = move |world: &mut World| {
                inject_fault(world, fault, prefix);
                world.undo_after(ms(500), |world| world.servers[HOLDER].disk.set_unreadable("", false));
            };
            script(world, step, Box::new(inject));
        });
    }
}

#[test]
fn a_recovery_keeps_every_record_of_a_source_whose_files_are_damaged_at_any_step() {
    use RecoveryStep::*;
    let steps = [SealRequested, Sealed, StartRequested, EpochStarted, Joined, VotersChanged];
    run_with_each_fault(&steps, |world, step, inject| {
        let (shared, is_injected) = (commit_unshared_writes(world), Rc::new(Cell::new(false)));
        world.copy_disk(BEHIND);
        [HOLDER, BEHIND].into_iter().for_each(|host| world.start_process(host));
        let injection_flag = Rc::clone(&is_injected);
        world.schedule_at_step(step, move |world| {
            inject(world);
            injection_flag.set(true);
        });
        assert!(!recover_with_holder(world));
        world.start_process(WIPED);
        world.wait_until("every member is ready", |world| world.are_members_ready());
        let epoch = world.get_observations(BEHIND).last_committed.epoch;
        let (record_count, kept_count) = world.checker.count_shared_records(shared.epoch, epoch);
        assert!(is_injected.get() && epoch != shared.epoch);
        assert_eq!(kept_count, record_count);
    });
}

#[test]
fn a_readmission_keeps_every_intact_record_of_files_that_are_damaged_at_any_step() {
    use RecoveryStep::*;
    let steps = [ReadmitRequested, KeepingFiles, InstallingCheckpoint, Joined, VotersChanged];
    run_with_each_fault(&steps, |world, step, inject| {
        let (shared, disk) = (commit_unshared_writes(world), world.servers[HOLDER].disk.clone());
        let list_kept_records = |disk: &MemoryDisk| {
            BTreeSet::from_iter(
                list_kept_prefixes(disk).iter().flat_map(|prefix| list_intact_records(disk, prefix)),
            )
        };
        world.start_process(BEHIND);
        recover_on(world, BEHIND);
        world.start_process(HOLDER);
        wait_until_sealed(world, HOLDER);
        let intact_records = Rc::new(Cell::new(None));
        let injection_result = Rc::clone(&intact_records);
        world.schedule_at_step(step, move |world| {
            inject(world);
            let disk = world.servers[HOLDER].disk.clone();
            injection_result.set(Some(if matches!(step, ReadmitRequested | KeepingFiles) {
                list_intact_records(&disk, "")
            } else {
                // A kept file is a link, so it shares this damage.
                world.faults.record_damage(HOLDER, world.now);
                assert!(!list_kept_prefixes(&disk).is_empty(), "no files are kept");
                list_kept_records(&disk)
            }));
        });
        readmit_holder(world);
        world.start_process(WIPED);
        world.wait_until("every member is ready", |world| world.are_members_ready());
        let expected =
            intact_records.take().expect("the step is reached").split_off(&shared.position.seq.next().0);
        let readable = list_kept_records(&disk);
        assert!(readable.is_superset(&expected), "{expected:?} were intact, and only {readable:?} remain");
    });
}
