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

n2's files and the cursor were the same in both. So the cursor has to say when its recovery ran, and released clients carry nothing but the epoch's 64 bits.

## Fix

The 40 random bits of a recovered epoch are now 30 bits of seconds and a suffix of 10 (`curlew-types/src/lineage.rs`). An epoch accepts the clients and gateways of earlier seconds as it
accepts those of a retired epoch. Seals are unchanged.

| Problem | Answer |
|---|---|
| A first epoch, or one that 0.4.0 started, has a random name that reads as some time. It must accept nothing. | A recovery also retires its *cutoff*, the name of its second with suffix 0. Only a name with a cutoff counts as a time. That needs no new format, and later epochs inherit it. |
| A slow clock would put an epoch before its parent, whose lost members would then serve its clients. | The name is then a random one above every known cutoff, and has none. |
| Two commands in one second must not draw one name. | The suffix holds the index of the node that runs the command, and one of 31 random values. |

## Rejected

| Option | Why not |
|---|---|
| The count of recoveries in the name | Separate recoveries have the same count. Accepting those lets a lost member serve a client that has seen the later one. |
| A timeout in the client | The same wrong answer, later. |
| A flag that names the epoch to retire | Whoever needs it has lost the nodes that knew the name. |
| Check bits in place of the cutoff | They would come out of the suffix, and still mistake some random names. |

## Cost

- If two separate recoveries both keep running, and their clocks differ by more than the time between them, the earlier one gives the later one's clients a gap notice and serves them. It refused them before.
- Two commands that cannot see each other, in the same second, on nodes with the same index in different memberships, draw the same name once in 31.
- About a tenth of the random names of 0.4.0 lie below today's cutoffs. That is wrong only if 0.4.0 runs a recovery after this release has run one.

## What remains

An epoch that is abandoned without a later recovery, because the original majority serves on. Those nodes equal lost members that run beside a recovery which is in use: in
both runs they have heard nothing, and get the same cursor. `a_cursor_of_a_recovery_that_the_majority_outlived_gets_a_gap_notice` is expected to fail.

Both recoveries skip to the same block of serial keys, as they did before. The second has the files and messages of a first one. A skip that depends on the time
[was rejected for restores](../cursors-across-recoveries.md#serial-keys), and was not tried here. `a_recovery_assigns_no_serial_key_of_an_earlier_one_that_it_never_heard_of` is expected to fail.

## Tests

`end_to_end::a_cursor_of_an_abandoned_recovery_gets_a_gap_notice` covers a node, a gateway, and the refusal in the other direction. The tests of `lineage.rs` cover wrong clocks and
simultaneous commands. The simulator's checks of a client's floor now allow a superseding epoch, unless the client's epoch has retired it.
