# One table of calls

**Problem.** A call could wait in 14 collections of the executor, and each fix of a delay had added one. Finding a call's other attempts asked three owners, and needed an index that was built
on demand. Seven documented delays remained, each with a test that was expected to fail. In a prototype's profile of compiled transfers, scheduling took 42% of the executor's time.

## Design

Each attempt of a call or task has one entry in a slab, with a state. The five fair queues hold tickets of 32 bytes, and the window and the slow runs hold ids. Before, a structure of about 200 bytes moved through each.
A session's entries are a doubly linked list in the order of their numbers. That list replaces the index of attempts, the map of parked calls, the map of held refusals, the counts of slow attempts and the cache of entered sessions.

A window's speculation and a slow run now share the worker's request, the turn and the validation of the read set. They differ only after a conflict: the first runs again on the executor's thread, and the second on a worker.

| Option | Why not |
|---|---|
| Only a session's first call is in the fair queue. | The queue's backlog is what tells gateways of an overload. One session with 1,000 waiting calls would count as one. |
| A slow call that conflicts twice gets a retryable error. That removes reservations and predicted times. | Callers would see conflicts, and a contended slow call would never commit. |
| The executor holds the clock while a slow run is late, so that no result misses its time. | Other calls would get a `ctx.now` that is up to a second old, and due tasks would wait. |

## The delays

| Delay | Cause | Now |
|---|---|---|
| [A session's backlog pauses](bugs/session-backlog-pauses.md) | Later calls filled the table of parked calls, earlier ones were refused, and each refusal had a random delay of up to 2 s. | A full table refuses the session's last call. The leader's refusals name its queue's present delay, from 20 ms to 1 s. |
| [A stall counts as run time](bugs/stall-charged-to-slow-task.md) | The executor timed a slow run from the job to the result. | The worker times it, by a clock that hardly advances while the process is paused. |
| [A slow denial delays writers](bugs/slow-denial-reserves-its-reads.md) | A refusal that read the time was validated like a result, and so reserved its reads. | A call's run without a lead gets a time at which its version was current. Its refusal is then right without validation. A refusal with a lead runs once more without one. |
| Blocked slow tasks keep a worker busy | A retry delayed the next only when it was blocked again, and by then 39 more had been selected. | The delay starts at the selection. Retries take a tenth of a worker, and one that commits ends the delay. |
| A recurring task that reads the time falls behind | Its lead was 1.25 times its run time, and its first run always missed. | The margin takes at most a quarter of the slack. An unknown run gets the whole interval, up to 1 s. Runs of 940 ms keep up with an interval of 1 s. |
| A slow call whose reads move runs alone | The only step after a failed reservation was the executor's thread. | It first reserves its whole tables, on a worker. |
| [Listeners wait for another caller's access check](bugs/access-checks-delay-other-callers.md) | A shared request was answered as a whole. | A slow check, or one that needs a barrier, gets no verdict there. The gateway already sends such a check alone, so the partial answers that seemed necessary were not. |

Reserving whole tables as soon as two runs read different rows would save a run. It was not built: a scan of a busy zone's newest jobs always reads different rows, and would stop every job for its run time.

The first margin for recurring tasks took half of the slack. The task then skipped nothing, but committed each occurrence 974 ms after its time, and the test allows 960.

**What remains.** A call that conflicts even with its tables reserved, or that misses its time four times, still runs alone. Some last step must exclude all other work, or such a call would never commit.
A recurring task whose run sets a new maximum still runs twice.

## Size

The executor did not shrink. It had 4,060 lines in 22 files, and has about 4,300 in 18. The collections that went away were small. The mechanisms that the promises need stayed: the order of tasks takes 590 lines, speculation 510, and
slow runs 470. The estimate of 1,000 lines less assumed that callers may see conflicts. A time index of tasks for each declaration would replace most of the 590 lines by cursors.
