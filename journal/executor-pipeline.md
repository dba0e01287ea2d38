# Leaving only the ordering to the executor's thread

## Problem

The budgets for the executor's thread are 5 µs for a call of the dispatch mix and 6 µs for a transfer on hot keys. It took 9 to 13 and
7 to 12. Speculation also failed for every insert with a `t.serial()` key, and for a scan whose range had any pending write.

## Prototype figures

A throwaway prototype gave the queue, admission, argument checks and framing their own threads, which took turns. It left out the
fair queue, revocations and tasks, and every speculation was ready. These are µs of the serial thread, on a busy machine:

| | Zipf transfer | Dispatch mix |
|---|---|---|
| Before, without workers | 10.7, 9.3, 10.7 | 24.9, 20.6, 24.0 |
| Of which admission and the outcome | 2.1, 1.8, 2.0 | 2.3, 2.0, 2.3 |
| Of which the overlay | 1.1, 0.9, 1.2 | 1.9, 1.6, 1.9 |
| Pipeline | 7.6, 5.4, 6.3 | 16.4, 17.1, 18.8 |
| Pipeline with speculation, 79% valid | | 4.0, 4.1, 4.7 |
| Pipeline with the handler in Rust | 1.9, 2.1, 2.2 | |

Fat LTO gained nothing clear, and profile-guided optimization 11 to 28%. Only a handler in Rust was reliably below 3.3 µs.

## Design

No thread was added, so a lone call has no new hand-off.

| Work | Where it is now | Rejected by reasoning |
|---|---|---|
| The search for a call's session | On the link's thread. The executor keeps the last writing record of each of 16,384 hash slots, and uses the search if that is not after its version. | A cache of sessions on the executor misses for every HTTP call, and needs eviction. Keeping the overlay's writes until each queued call has run would slow every scan. |
| Checking arguments | On the link's thread, up to 1 KiB. | Larger ones would take time that no share is charged for. |
| Framing a speculated record, and hashing its keys | On the worker. Validation compares hashes only, so a collision is a needless conflict. | A thread for framing the other records: that is 0.3 to 0.8 µs, about what moving the bytes between cores costs. |
| Freeing a speculation | On a worker, with the next job. | |
| The overlay's index | Chains through the log, as in an LZ77 matcher. A write compares no key, and pruning moves one index. | |
| The pending outcome | Four integers, written without a second search. | |

**Serial keys are predicted, not reserved.** The window adds up the keys that each procedure usually takes. One wrong prediction voids the
later ones in the window, so a procedure that often fails before its insert still runs serially. Reserving keys would tolerate that, but
would leave gaps that depend on the load, and the log would no longer equal that of a serial run.

**The default number of workers** rose from a quarter of the cores to half. A worker takes about 19 µs for a dispatch call, so two cannot
supply 150,000 a second. This was not measured on an 8-core machine.

## Measurements

`execute_cost 4 450000`, old and new side by side, three times, without LTO. The figures are the executor's CPU µs for a record. The
32-core machine was **very busy** (load average 90 to 140), so its cores were slow and the workers were often late. The changes above were
measured only together.

| | Before | After | From workers, before | After |
|---|---|---|--:|--:|
| Transfer, uniform | 7.0, 9.1, 8.3 | 6.9, 6.3, 6.2 | 71 to 80% | 69 to 81% |
| Transfer, Zipf | 10.5, 12.5, 11.2 | 9.1, 10.7, 9.8 | 0% | 0% |
| Transfer, one account | 8.7, 10.5, 9.6 | 10.2, 8.9, 8.8 | 0% | 0% |
| Dispatch mix | 16.2, 18.1, 14.7 | 12.3, 12.3, 12.2 | 67 to 75% | 65 to 76% |
| Timer burst | 16.8, 12.2, 11.8 | 15.9, 10.4, 10.5 | 42 to 86% | 45 to 84% |
| Forum, uniform | 30.5, 31.1, 30.8 | 19.4, 15.9, 13.2 | 0% | 55 to 69% |
| Forum, Zipf | 46.3, 42.9, 36.2 | 22.1, 25.0, 22.3 | 0% | 31 to 40% |

The same again, at a load average of 20 to 30:

| | Before | After |
|---|---|---|
| Transfer, uniform | 4.7, 5.7, 5.2 | 4.3, 5.0, 3.4 |
| Transfer, Zipf | 8.4, 9.3, 8.5 | 8.9, 8.8, 7.1 |
| Transfer, one account | 6.7, 6.6, 7.4 | 6.0, 6.2, 6.0 |
| Dispatch mix | 8.7, 8.4, 8.5 | 6.6, 7.2, 7.6 |
| Timer burst | 8.4, 7.6, 8.7 | 6.2, 7.2, 6.7 |
| Forum, uniform | 22.4, 30.5, 22.3 | 9.7, 10.6, 10.3 |
| Forum, Zipf | 24.8, 36.9, 27.4 | 13.5, 16.3, 19.4 |

**Both budgets are missed.** What remains is mostly the interpreter: for every call on hot keys, and in the dispatch mix for
the loser of each race and for each call whose worker was late. Outside it the profile is flat.

## On a cluster

I expected the forum's gain to carry over, but at first the executor ran 97% of its calls itself. The fair queue mixes up the calls of a
session that uses two procedures. Two calls in five were parked in their turn, and a released call was never offered. A call is now parked
before it enters the window, and each entry releases the next. The executor then ran 25% of the calls.

`curlew-bench PROFILE --duration-s 5 --nodes 3`, alternately, at a load average of about 10, in thousands a second. No run had a violation.
The new build also has the new call path and applier, and unlike the release it had no LTO.

| | First release | Now | Target, on five nodes |
|---|---|---|---|
| Forum, uniform | 33, 30, 39 | 51, 46, 43 | Twice the release |
| Forum, Zipf | 28, 35, 26 | 45, 26, 30 | Twice the release |
| Transfer, uniform | 98, 104, 117 | 107, 101, 109 | 310 |
| Transfer, Zipf | 61, 66, 82 | 54, 60, 74 | 165 |

**Every target is missed, and Zipf transfers are about a tenth slower than in the release.** Under the forum, the applier was busy for nine
tenths of the time. Under Zipf transfers the executor is saturated, at about 14 µs a call. That is nearly twice its time in `execute_cost`, which has
no fair order, no parked calls, no metrics and no other core that writes the calls. Its profile is flat: no function has more than 4%. The
largest are the interpreter's loop, `execute_item`, system calls, SipHash, the overlay's search, `take_successors` and the fair queue.

## Cache misses, not instructions

`perf` on one saturated node under uniform `transfer`, where nearly every call is committed from a worker's result, put most of the executor's samples on a few
loads and atomic operations. The cores of this machine share no cache below the third level, and a link's thread, a worker and the router all touch each call.

| Share of the thread | Cause | Change |
|--:|---|---|
| About 30% | The fair queue hashed and compared the procedure's name and the subject at both levels. SipHash was only where the miss landed. | The link's thread stores both hashes, the size and the session's position beside the call. Queueing follows no pointer. |
| About 20% | Counting references: to the mutation for an offer and for the reply, to the subject and the name for the origin, and to the catalog twice for a run. | The call is moved, the link's thread counts the worker's reference, the origin copies its names, and each overlay has its own count for the catalog. A query borrows the catalog. |
| About 12% | Waking workers and the router, at over 10 µs each in a virtual machine. | A long backlog has eight jobs in place of 26. Executed calls no longer wake the router. |
| About 3% | Drawing a 32-byte seed one byte at a time. | It is filled at once. |

The mutation is now prefetched over the three turns before its own, one level of pointers in each. These changes were timed only together. Two identical builds
differed by a factor of two on the busy machine at a load average of 90.

At a load average of 20 to 30, `curlew-bench PROFILE --duration-s 4 --nodes 3` ran alternately on 16 shared cores, with the data in memory. The later commit has every
other change of the call path too. These are thousands a second, with no violation. **They give a direction only, and every target is missed in them.**

| | `c3f357c` | `829a86e` |
|---|---|---|
| Transfer, uniform | 132, 152, 162 | 239, 248, 268 |
| Transfer, Zipf | 72, 83, 93 | 100, 100, 145 |
| Forum, uniform | 61, 57 | 82, 79 |
| Forum, Zipf | 41, 39 | 58, 51 |

The later commit was not profiled, and `max-writes` and `locations` have no usable run.

**The limit on the applier's delay** was suspected of holding calls back needlessly. It measures how long the oldest committed entry has waited for the applier, which is
zero whenever the applier has no entry left, and slow replication does not count. It therefore applies only when the applier is 10 ms behind, and it stays.

## A window that went stale for ever

A fault test found a leader that committed three records in 6 s. Nothing executes while the window fills, and each job ends a step. When waking a worker took over a
millisecond, the front item was 25 ms old before the window was full, so the window was cleared and filled again without end. After a stale window, as many items as
it held now run one at a time without the workers.

## Not done

- A step still executes one item. Its mailbox lock, clocks and metrics were about 4% of the thread on a cluster. Committing several speculations in a step
  would need a second validation, or would add their time to the next run's.
- Profile-guided optimization needs a stored profile or a training run inside the build command. It was not tried.
- Speculation still starts only behind 150 µs of work. It costs more CPU in total than a serial run, and below that backlog the executor
  has time to spare.
