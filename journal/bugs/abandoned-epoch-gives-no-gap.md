# A client of an abandoned recovery gets neither events nor a gap notice

**Found by** a model reader of the documents, where it was a stated limit. An independent model tester of the record reproduced it.

## How it showed

n1 was recovered alone, served a client, and was lost. n2 was then recovered without it. The client's resume got `unknown_epoch` from every node, for good. A gateway
that had followed n1 used no node.

## Cause

A node refused every epoch of its cluster that it had not retired, because it might be a lost member of that epoch's recovery. The two cases differ only in their order:

| Run | Right answer of n2 to a cursor of n1's epoch |
|---|---|
| n1 is recovered, and then n2 | A gap notice |
| n2 is recovered, and then n1 | `unknown_epoch`, since n2 is a lost member |

n2's files and the cursor were the same in both. So the cursor would have to say when its recovery ran, and released clients carry nothing but the epoch's 64 bits.

## An attempt, which was undone

The 40 random bits of a recovered epoch became 30 bits of seconds and a suffix of 10. An epoch accepted the clients and gateways of earlier seconds as it
accepts those of a retired epoch. Seals are unchanged.

| Problem | Answer |
|---|---|
| A first epoch, or one that 0.4.0 started, has a random name that reads as some time. It must accept nothing. | A recovery also retires its *cutoff*, the name of its second with suffix 0. Only a name with a cutoff counts as a time. That needs no new format, and later epochs inherit it. |
| A slow clock would put an epoch before its parent, whose lost members would then serve its clients. | The name is then a random one above every known cutoff, and has none. |
| Two commands in one second must not draw one name. | The suffix holds the index of the node that runs the command, and one of 31 random values. |

### Rejected during that attempt

| Option | Why not |
|---|---|
| The count of recoveries in the name | Separate recoveries have the same count. Accepting those lets a lost member serve a client that has seen the later one. |
| A timeout in the client | The same wrong answer, later. |
| A flag that names the epoch to retire | Whoever needs it has lost the nodes that knew the name. |
| Check bits in place of the cutoff | They would come out of the suffix, and still mistake some random names. |

## Why it was undone

An independent model tester of the fix ran it on real processes. Each case repeated, passed without its trigger, and passed on a build from before the attempt.

| Case | Result |
|---|---|
| n1 is recovered with a clock that is 10 minutes ahead. n2 is then recovered without it, and gives a job to one driver. n1 returns while n2 is down. | The gateway, and n1 with that driver's cursor, gave the job to a second driver. The gateway then refused n2, the right node, until its file was deleted. |
| Right clocks. The attempt recovers a cluster, and 0.4.0 later recovers one of its members alone. | About one random name in 11 lies below the parent's cutoff. The lost members then served its clients, and gave a job to a second driver. |
| Right clocks, and the very run that the attempt was for. | Both recoveries skip to the same serial keys. A client read its own order's key with its cursor, and got another owner's row in place of `unknown_epoch`. |

Two commands in one second could also draw one name, once in 31. That was not run.

Wrong clocks are in the fault model, and "a client that has seen a recovery never returns to a node that it left out" has no exception for them. The old bug is a refusal, which
a backup and a restore end for all clients and gateways at once; that was run too. So the old bug was the lesser one. Epoch names are random again, and the simulator's checks of a client's floor
have their earlier form. A cutoff that an unreleased build stored is a retired epoch that never existed, and does no harm.

A margin between the two times only moves the limit of the clock's error. Waiting for the cluster version that excludes 0.4.0 removes the second case alone.

## What remains

The bug. With wrong clocks, the two runs of the first table give n2 the same files, messages and cursor, whatever the name holds, and need opposite answers. Evidence could come later, once every lost
member has rejoined, or from an operator who names the epoch, which `unknown_epoch` prints. Neither was built.

| Expected to fail | Case |
|---|---|
| `a_cursor_of_an_abandoned_recovery_gets_a_gap_notice` | The one above |
| `a_cursor_of_a_recovery_that_the_majority_outlived_gets_a_gap_notice` | The original majority serves on. Those nodes equal lost members that run beside a recovery which is in use. |

The serial keys of the two recoveries [now differ](separate-recoveries-share-serial-keys.md).

`end_to_end::no_client_or_gateway_moves_between_two_separate_recoveries` fails with the attempt.
