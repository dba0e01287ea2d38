# A paused leader later ran no contended slow work for three times the pause

**Found by** an independent model tester of the executor. After a pause of 20 s, a due task had not run 30 s after that node led again.

**Cause.** Runs are measured by the monotonic clock, so a pause counts as run time. Several delays derive from that time, and none had a bound.

| Delay | Bound now |
|---|---|
| Before the next reservation or serial run, after a serial run | Three times a call's time limit. It also ends with the permit. |
| The same after a reservation, which also waits for a commit and for its result's time | Twice that limit. It ends with the permit too. |
| The predicted time of a rerun, and of the procedure's next four first runs. It was 30 s ahead. | Derived from at most twice that limit |
| The charge to the caller's share, and the average run time, which spaces the retries of blocked tasks | That limit |

A bound of one limit on the prediction failed the simulator's `a_task_whose_runs_a_fault_prolongs_waits_for_its_time_and_delays_no_other`, whose stalled worker needs 2 s.
The log and the metrics still show the measured time. A clock that leaves out pauses was rejected: a thread's CPU time also leaves out the waits that a prediction must cover.

**Cost.** A run that really takes longer, because it waits for memory, misses its predicted time more often. After four misses it runs on the executor's thread, as before.

**Tests.** The three tests in `curlew-replica` whose names start with `a_pause_during_a_`, and `a_reservation_under_an_earlier_permit_delays_no_contended_slow_call`. No test shows the last row.
