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

**Both budgets are missed in these runs.** What remains is mostly the interpreter: for every call on hot keys, and in the dispatch mix for
the loser of each race and for each call whose worker was late. Outside it the profile is flat.

## Not done

- A step still executes one item. Its mailbox lock, clocks and metrics are estimated at 0.2 µs. Committing several speculations in a step
  would need a second validation, or would add their time to the next run's.
- Speculation still starts only behind 150 µs of work. It costs more CPU in total than a serial run, and below that backlog the executor
  has time to spare.
