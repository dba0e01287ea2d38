# Running calls in parallel

## Problem

One thread ran every mutation and task. The targets leave it 10 µs for a call of the dispatch mix (100,000 a second),
6.7 µs for a transfer (150,000) or 3.3 µs (300,000), and under 25 µs for each task of a burst. `execute_cost`, the example
of `curlew-replica`, measured 29 to 30, 11 to 20 and 16 to 23 µs on a busy machine.

## Roofline

These are estimates, at about 100 ns for a miss to memory or to another core, and 30 ns for a hash table operation.

| Work for one call | Must be serial? | Transfer | `acceptJob` |
|---|---|---|---|
| The interpreter, argument checks, rows to and from objects | No | 3 µs | 9 µs |
| Reading committed rows and tasks: 2 to 4 misses each, more at 60 million rows | No | 0.5 µs | 1 to 2 µs |
| Admission: one lookup of the session | Yes | 0.4 µs | 0.4 µs |
| Inserting each written key into the overlay, and pruning it later | Yes | 3 keys, 0.2 µs | 10 keys, 0.6 µs |
| Appending the record | Yes | 0.1 µs | 0.2 µs |
| If another thread ran it: reading its result, and one probe for each key that it read | Yes | 0.5 µs | 1 µs |

One thread cannot get below about 4 and 12 µs, so it misses two of the targets even at its roofline. The serial part alone is
about 1.2 and 2.2 µs.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Rounds: freeze the overlay, run a round on all threads, then commit it | Workers idle during the commit and must be woken for each round. One preempted worker stalls the round. |
| Workers read a concurrent, multi-version overlay, as in Block-STM | It has the fewest conflicts. But every write pays for ordered, shared structures even when one thread is enough, and without a consistent view a procedure can see an index entry without its row. |
| Partition calls by key | A procedure's keys are not known before it runs. |
| **Workers read the latest committed version, and the executor validates** | A call conflicts with everything that is pending, which is a commit's latency rather than a few calls. |

The larger conflict window matters less than it seems. With Zipf(1) keys over 100,000 accounts I estimated that 58% of transfers
conflict within 64 calls and 80% within 1,500, so neither design would gain much there. In return a version is immutable, the
overlay stays single-threaded, and a worker is as simple as a query worker.

## Design

- **The executor never waits for a worker.** If a result is not ready, it runs the call itself. A preempted, stuck or missing
  worker therefore costs no latency, and workers send no message. They take a job's items from the back while the executor
  takes them from the front. From the same end, the two would run the whole job in lockstep, twice.
- **Only a backlog is offered:** items behind 150 µs of predicted work, in jobs of 300 µs.
- **Time is fixed on entering the window,** which is in order, so a speculation's `ctx.now` is its record's time. Speculating on
  calls while they are still in the fair queue would be simpler, but overload reorders that queue, and would void the results just
  when they are needed.
- **The window is first in, first out,** so it holds at most 8 ms of predicted work, and returns to the fair queue if its front has
  waited for 25 ms. Callers are charged the prediction on entry and any excess afterwards.
- **Admission is never speculated.** A session's consecutive calls would all conflict on the session's entry.
- **A second run keeps its random seed.** With a new one, a draw that touches a hot row, such as a lottery's win, would be
  redrawn more often than one that does not.
- **Console output discards the result,** so the log shows exactly the runs that count.
- **An unkeyed task's name holds its record's number.** The worker gets a prediction, and the result is valid only if that holds.
- **A procedure with under 40% valid results** in 256 is not offered for its next 32,768 calls.

## Measurements

All are from a **busy** 32-core AMD EPYC virtual machine (load average 20 to 45), without LTO, so only large differences count.

`execute_cost 0 450000` and `execute_cost 8 450000` side by side, three times. The figures are the executor's µs for a record:

| | No workers | 8 workers | From workers | Run twice |
|---|---|---|--:|--:|
| Transfer, uniform | 7.8, 5.9, 10.3 | 4.4, 3.0, 5.3 | 90% | 5% |
| Transfer, Zipf | 6.2, 6.7, 9.4 | 5.9, 5.5, 9.7 | 0% | 2% |
| Transfer, one account | 4.8, 5.3, 7.6 | 4.5, 4.7, 8.2 | 0% | 2% |
| Dispatch mix | 14.8, 16.4, 18.9 | 6.5, 8.9, 10.5 | 77% | 20% |
| Timer burst | 12.8, 17.7, 16.6 | 4.0, 5.4, 5.3 | 95% | 0% |

The dispatch mix's second runs are the losers of each `acceptJob` race. The executor's profile is flat with workers.

`curlew-bench transfer --duration-s 6` on five nodes, with `--speculation-threads` 0 and 8 in turn, and no violation:

| Thousand transfers a second | No workers | 8 workers |
|---|---|---|
| Uniform | 85, 77, 94 | 115, 133, 125 |
| Zipf | 99, 73, 91 | 66, 71, 86 |

Both miss the target of 150,000.

**Hot keys lose nothing in the executor alone, but the cluster's Zipf figures were lower with workers, and the cause is not known.**
I guessed that a long window of calls that are not offered costs cache misses, and kept the window at one item after 32 such calls.
Five more pairs gave 82, 80, 74, 76 and 72 with workers against 97, 106, 69, 96 and 90 without, so that change was dropped. In the last
pair the workers were busy for about the first half of the Zipf phase, so its share of valid results is near the 40% threshold there.
The executor's thread was saturated throughout. A threshold that rises for short procedures (5 µs over the run time, from 40% to 75%) kept the
workers idle under Zipf, and did not help either: 68 and 70 against 83 and 96 with the fixed one, and 80 without workers. It was dropped.
The executor's profile there is flat, at 14 µs a call: `memmove` has 10%, `memcmp` 6%, and the fair queue about 12%.

`timer-burst --rows 700000 --tasks 400000 --connections 10000 --calls-per-s 10000 --duration-s 25`, once, at a load average of 90:
the last task committed after 9.4 s, with a write p99 of 104 ms and no violation. It was not run without workers.

## Checks

A seeded test runs 40,000 steps of reads, scans, unique indexes, serial keys and tasks on two leaders, one of which commits
speculations, and compares their batches byte for byte. In 200 simulator seeds, 5,452 speculations were committed and 3,936 were
refused. With the validation of read keys removed (`skip-speculation-validation`), seed 0 fails.

## Costs and what is left

- A call that hangs in a builtin within a backlog can occupy two threads, a worker and the executor. The watchdog replaces both.
- Inserts with a serial key and scans that a limit ended always conflicted, until [the pipeline](executor-pipeline.md).
- On a network with long commits more calls conflict, and the executor falls back to one thread's speed.
