# Slow mutations delayed other callers (K22, NC3, NC4, TE1, TE2, TE7)

K22 was in the documents' caveats, and an independent model tester of recorded histories reproduced it. An independent model tester of the core found the others.

| Id | How it showed | Cause |
|---|---|---|
| K22 | A mutation of 300 ms that reads a contended row delayed unrelated calls by 200 to 320 ms. | After two conflicts it ran on the executor's thread. |
| NC4 | So did any slow mutation or task that schedules a task without a key. | That task's name held its record's number, so every other record was a conflict. |
| NC3 | A mutation that spends 200 ms in `JSON.parse` stalled all writes for 260 to 580 ms. | Its trial was abandoned by a signal, which dropped the runtime, so the executor ran the top level again. |

## Fixes

**NC4.** A slow run names its unkeyed tasks after the last record of its version, with indexes from a range that its job's number selects. No record uses those indexes, and a later leader's
versions follow any record that has committed. The stored format is unchanged.

**NC3.** After a timeout without a crash, the runtime restores its snapshot like after any call. A crash or a stack overflow still drops it.

## The fix of K22 that was undone

After two conflicts, a call reserved the keys and ranges that it had read, and work that wrote there waited for its next run. The original case passed.
An independent model tester of the executor then found three faults in it.

| Id | How it showed | Cause |
|---|---|---|
| TE1 | 5 of 30 jobs ended with the wrong state, because two fast tasks swapped. | A task that wrote to the reservation waited, and later tasks passed it. |
| TE2 | A due task did not run for 40 s. | Reservations and serial runs shared one pause, and a reservation always went first. |
| TE7 | A call with over 64 scans still delayed writers of other rows. | It reserved the whole table. |

Holding every later task would have delayed unrelated tasks, and letting tasks ignore reservations would have left K22 for them. Wrong data and starvation are worse
than a bounded delay, so the reservations were removed.

## The second fix of K22

That comparison was wrong: a serial run delays every task too, so holding the later tasks is no worse than it. The reservations are back, with each fault's cause removed.

- **TE1.** A task that writes to the reservation returns to its queue, and no task starts until the reservation ends. Calls still pass.
- **TE2.** Calls that wait for a reservation or for a serial run are in one queue.
- **TE7.** The ranges are merged and searched by bisection, so their number has no limit of its own.

A slow result that writes to another call's reservation counts as a conflict, so it reaches the same queue.

With the serial run's pause of three run times, six callers of a contended mutation had 18 of 52 calls refused after 5 s, where none had been before. A reservation delays less work, so its pause is one run time.
That left 6 of 46, because each call took three runs on the worker in place of two. So a call reserves after its first conflict, since [UD2](shared-row-serializes-slow-calls.md) only if its procedure has lately conflicted twice. The reservation then delays only a writer that would have caused the second conflict, and with it the serial run.

**Open.** If the reserved run reads other rows than the run before it, and those change too, the call runs on the executor's thread. What it will read is not known before it runs, and further
reservations would delay the same writers again without a bound. Built-in commands and deploys ignore reservations, with the same result.
A call whose next reads are unknown can commit for certain only if every writer waits during one run. Reserving the union of its earlier reads fails for the test's cursor, which names a new row each time. Reserving whole tables was TE7.
Refusing the call instead would starve it, and a task for ever. So the serial run stays, as the one bounded way to finish.

**Cost.** Second runs take their turns one at a time. Each write during a reservation is checked against it, and a call that waits runs twice.

**Tests.** In `curlew-replica`, TE1: `a_fast_task_that_writes_what_a_conflicting_slow_call_reads_keeps_its_order`. TE2: `a_slow_task_whose_reads_keep_moving_commits_beside_conflicting_slow_calls`.
NC4: `slow_calls_that_schedule_tasks_without_keys_conflict_with_no_other_record`.
K22: `a_slow_call_that_keeps_conflicting_delays_only_the_calls_that_write_what_it_reads`. TE7, in `curlew-state`: `a_reservation_covers_exactly_the_keys_of_its_ranges`.
Expected to fail: `slow_work_whose_reads_keep_moving_takes_only_a_trial_on_the_executors_thread`. In `curlew-script`, NC3: `the_top_level_runs_again_after_a_crash_but_not_after_a_timeout`.

**Measured** on one heavily loaded 32-core machine, three runs of 30 s each, side by side, a debug build against a release build of the code before. Six callers repeated a contended mutation of 50 or 300 ms that reads the time.
An unrelated caller's slowest call took 91 to 111 ms, against 1,016 to 2,506 ms. Of the slow calls, 40, 18 and 17 committed, against 22, 15 and 32. The rest were errors in both.
Each reservation waits for a commit. In one run of an independent model tester at a round trip of 50 ms, six callers of a contended mutation of 15 ms committed 95 calls in 10 s, against 224 with the release.
