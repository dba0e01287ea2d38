# A recovery left out a member that `--lost` did not name

**Found by** an independent model tester of earlier leads. It was a known issue, but only as lost service.

## How it showed

A node was down while a fourth member was added. Two others were then lost, and the new member was down for a moment. `recover` on the
first node succeeded with 5 of 25 acknowledged rows, although its `--peers` listed the new member.

## Cause

The command asked only the members of committed configurations that an answering node knew.

## Fix

Each report lists the names in its sender's `--peers` and last logged configuration that its newest committed one has never had. Each
such name must answer, or be in `--lost`, which now accepts it. A name that answers with another cluster's data holds nothing of this
one. The field is optional, so it needs no cluster version.

A member that no remaining log and no remaining `--peers` mentions is still left out: those nodes equal the ones of a cluster that never
added it. It seals itself at its first contact, and keeps its files.

## What it costs

A name in `--peers` that was never a member must be named in `--lost`, which makes the recovery skip serial keys.

## Test

`curlew-consensus`, `recovery_asks_for_a_name_that_only_peers_or_an_uncommitted_entry_lists`

`recovery_asks_for_a_member_that_was_added_while_the_survivor_was_down` is the expected failure for the case that remains.

## Why no node can tell

Take a cluster of n1, n2 and n3, and stop n3.

| Run | Then | Right result of `recover --lost n1,n2` on n3 |
|---|---|---|
| A | n1 and n2 are lost. | Success. Otherwise no cluster could ever be recovered. |
| B | n1 and n2 add n4. They are lost, and n4 is down. | A refusal that names n4. |

In both runs n3 has the same files and flags, gets the same command, and receives no message. So it gives the same result in both. Only
a change that waits for every member would leave a trace on n3, and then a failed member could never be replaced.
