# Cursors across recoveries and rollbacks

## Problem

A cursor of another epoch counted as no cursor. After a recovery, lost nodes that returned as a majority therefore answered `null` for an
acknowledged row, even to a caller that sent that write's cursor. Sealing stops those nodes at their first contact with the recovery, and
nothing can stop them earlier. A caller that has seen the recovery, however, carries the evidence itself.

## Three kinds of other epochs

| Option | Result |
|---|---|
| Refuse every epoch that the node has not retired | A restore starts another cluster, which has retired nothing. Every client of the old cluster would be refused for good, where it needs a gap notice. Not built. |
| Put the cluster's id in the cursor | Released Rust clients parse cursors, and released clients build an item's cursor from the epoch. Not built. |
| Put 24 bits of the cluster's id in the epoch | Chosen. No format changes. Two epochs of a cluster collide once in 2^40, and a restore draws the old tag once in 2^24. |

The tag comes from the cluster's id and not from the current epoch, because the first epoch of an upgraded cluster has none.

The node checks a request on the version that it would read (`route.rs`). A check in the gateway would have been one place too, but a gateway holds calls while it has no node,
and would have had to repeat the check at each send. Live queries got the node's check without any code.

A check of cursors alone protected no WebSocket client. All three libraries took any `welcome` with another epoch for a recovery, dropped their cursor and failed their
pending calls, before they sent a request. So `hello` now names the client's epoch, and the gateway refuses the connection.

Wrong guess: an event stream would get the error as an HTTP status. The gateway turns every temporary error into an `unavailable` event, because `EventSource` gives up after a
status, and that event had the reason `unreachable`. It now has the reason `unknown_epoch`.

The cost: if every node of an epoch is lost before a later recovery hears of it, its clients are refused until they discard their state. A timeout would end that, and would
bring back the wrong answer.

## Gateways

A gateway used whichever node served. It now remembers the newest epoch that it has followed, and treats a node of an epoch that has not retired it as unavailable.
That memory is not durable, so a restarted gateway relies on its clients' cursors.

## A branch in every term

A branch used to start only after a restart. A restored, uncommitted tail then shared its branch with the records that had replaced it. Starting one with each term's first record
needs no knowledge of boots, and has three costs, because an election is far more common than a restart of all nodes:

| Cost | Change |
|---|---|
| The state remembered 64 branches, so a cursor got a gap notice after 64 elections. | It remembers 4,096. |
| Each join's answer carried all ended branches. | It carries only the branch of the request's cursor. |
| Each WebSocket gets a heartbeat with the new branch, at the moment at which delayed replies are due. | A flag on the connection adds the heartbeat to the write of its next events. |

The first version queued that heartbeat for every socket at once, with a backlog's priority. The guess that this priority made it free was wrong.
`curlew-bench failover --rows 1000000 --tasks 400000 --connections 15000 --kills 3 --duration-s 24` ran on an idle 32-core AMD EPYC virtual machine, the
last two versions alternately:

| Version | Late share | Read p99, ms |
|---|--:|--:|
| 46df65c, without a branch in every term | 0.067%, 0.043%, 0.051% | 8.9, 7.8, 8.2 |
| 5a2a85b, a heartbeat for every socket | 0.113%, 0.088%, 0.105% | 10.6, 7.1, 10.3 |
| 6379219, with the next events | 0.059%, 0.045%, 0.041% | 7.5, 6.3, 6.1 |

A cursor without a branch is still accepted, so clients of a382b02 keep resuming, and get no gap notice after a rollback of all disks.

## Serial keys

A restore or a lossy recovery skips 2^32 keys of each table. The recovery's first entry says so itself. A rule of the applier alone would have changed the replay of stored logs, and nodes with
different checkpoints would have diverged. A restore rewrites the backup's tree of serial keys.

One backup that was restored twice skipped to the same keys both times:

| Option | Result |
|---|---|
| Count restores in the backup's directory | First rejected, because backups are copied and are often read-only. That left the plainest case wrong by default, so it was added later: an exclusive create of `restored-N`, synced before the cluster exists. A failed restore wastes one block of 2^21. |
| Count restores in the operator's home directory | It covers copies, but only on one machine, and the same command on the same files would give other keys there than elsewhere. |
| Skip in proportion to the backup's age | It depends on one machine's clock, and the next key is no longer predictable. |
| Skip a random number of blocks | Keys have 53 bits, so either collisions are likely or a few restores use them up. |
| `restore --serial-blocks N` | Kept for the restores and recoveries that the directory cannot know of. |

### What a fixed skip cannot prevent

**A restore from a copy.** The first restore must skip exactly 2^32 keys. A second one, from an unchanged copy onto empty nodes, has the same inputs, so it gives the same keys.
Only a clock, randomness or the operator can tell the two apart.

**The unconfirmed end of a recovered log.** A survivor holds an insert with the key 101, past the commit index that it knows. Two histories leave it the same bytes:

1. A lost member also stored that entry, and a leader acknowledged it. This can hold even if the survivor was the leader and never committed it, since its successor may have.
2. The lost members elected a leader without that entry, and acknowledged another row with the key 101.

| Treatment of the entry | In history 1 | In history 2 |
|---|---|---|
| Commit it (chosen) | Right | Two rows had the key 101. The other one is lost, as `--accept-data-loss` allows. |
| Drop it | Loses an acknowledged write that a surviving disk held | Right |
| Give the row a new key | The acknowledged key names no row | The key is also in results, events, task keys and other rows' text, where no schema marks it |

History 1 is the usual one: under load a follower is always a round behind the commit index. History 2 needs a partition in which the lost side kept a majority.
The keys at risk are only those of the survivor's last, unconfirmed batches.

### An archive knows its recoveries

A model reader followed the manual: a recovery under `backup --follow`, and then a restore to a point before it. Both new clusters gave out the key 4294967300. Counting restores cannot be right for an archive at all,
because its timelines start in different blocks: a second restore that skips 2 blocks from block 1 meets a third that skips 3 from block 0.

| Option | Verdict |
|---|---|
| Skip one block for each later timeline | Wrong, since a restore or a recovery can skip several |
| Skip the sum of all earlier skips | Safe, but the skip doubles each time, and passes its 16 bits after 16 restores |
| Read each timeline's block from one of its bases (chosen) | Exact. It downloads one small range file for each timeline, and changes no format. |

A timeline without a readable base gives a warning. A single backup still knows only its own restores.

## Tests that changed

Reproductions of earlier recovery bugs keep their checks. Their operator now passes `--lost`, readmits a returning member, and resolves two recoveries with `--from`.
One simulator scenario asserted that its random load reached the size limit, which held for one schedule only. It now adds rounds until the load does.

## What later checks found

| Fault | Fix |
|---|---|
| A new cluster's first record now starts a random branch, so a cursor of only an epoch and a number named a branch without records, and one past the end got data. | In such a history that form names no branch. |
| A sole survivor was ready in its retired epoch until it had applied the recovery's first entry, in 1 of 46 recoveries. | The router compares its version's epoch with that of consensus. |
| `GET /v1/watch` takes no cursor, so an `EventSource` that reconnected to lost members showed their results. | The gateway checks the epoch of `Last-Event-ID`, like that of `hello`. |
