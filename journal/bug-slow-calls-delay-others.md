# Slow mutations delayed other callers (K22, NC3, NC4)

K22 was in the documents' caveats, and an independent model tester of recorded histories reproduced it. An independent model tester of the core found the others.

| Id | How it showed | Cause |
|---|---|---|
| K22 | A mutation of 300 ms that reads a contended row delayed unrelated calls by 200 to 320 ms. | After two conflicts it ran on the executor's thread. |
| NC4 | So did any slow mutation or task that schedules a task without a key. | That task's name held its record's number, so every other record was a conflict. |
| NC3 | A mutation that spends 200 ms in `JSON.parse` stalled all writes for 260 to 580 ms. | Its trial was abandoned by a signal, which dropped the runtime, so the executor ran the top level again. |

## Fixes

**K22.** After two conflicts, a call reserves the keys and ranges that its last run read, and runs on a version that has every earlier record. A call or task that writes there is
rolled back and waits until the slow call's turn. Everything else passes. There is one reservation at a time, in order. If it has delayed anything, the next waits three times as long.
Built-in commands ignore it. Together with [the fix for the time](bug-slow-call-time.md), neither K10 nor K22 had to give way.

**NC4.** A slow run names its unkeyed tasks after the last record of its version, with indexes from a range that its job's number selects. No record uses those indexes, and a later leader's
versions follow any record that has committed. The stored format is unchanged.

**NC3.** After a timeout without a crash, the runtime restores its snapshot like after any call. A crash or a stack overflow still drops it.

## What is left

A call still runs on the executor's thread if it reads other changing rows in each of four runs, misses its time four times, or passes the size limit or the budget for results.
A run that over 65,536 records pass counts as a conflict too. A built-in function that does not poll holds its trial for up to 100 ms.

**Cost.** Writers of the reserved rows wait for one run, as all callers did before.

**Tests.** In `curlew-replica`: `a_slow_call_that_keeps_conflicting_delays_only_the_calls_that_write_what_it_reads`, `a_slow_task_that_keeps_conflicting_commits_ahead_of_the_conflicting_calls`,
`a_reservation_ends_with_its_permit` and `slow_calls_that_schedule_tasks_without_keys_conflict_with_no_other_record`. The first two replace tests that required the serial run, which
`a_slow_call_whose_reads_keep_moving_runs_serially` now covers. In `curlew-script`: `the_top_level_runs_again_after_a_crash_but_not_after_a_timeout`.
