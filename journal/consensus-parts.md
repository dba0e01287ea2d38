# Consensus is split into parts that own their state

## The problem

`Consensus` had 33 crate-visible fields and 255 methods in 22 files. Twenty modules formed one import cycle, and 19 files used the `raft` crate, which has had no release since 2023.

## Options

| Option | Result |
|---|---|
| Parts queue unaddressed messages, and the top stamps the sender and the receiver's boot | Not built. An id or a boot can change within one batch of inputs, so an old id's acknowledgement could leave under the new one. |
| One type that calls all parts | Not built. Joining, sealing, booting and status each touch five or more parts, so it would again be one large object. |
| **Parts with private fields, a `Node` that holds them, and protocols above it** | Chosen. `Node` and `Context` are plain records whose fields the crate can see. |
| Replace `raft` | Not built. It would save an estimated 150 lines, and put new code under elections and commitment. It is now a change to `group.rs` alone. |

A handover no longer uses `raft`'s transfer, which only sent the request that the leader already repeated. A node sends admin steps to itself through its own output queue, so local and remote steps share one path.

## Size: the target was missed

The source was to become smaller than at 46df65c.

| Lines | 46df65c | With the new recovery | After the split |
|---|--:|--:|--:|
| Source | 6,537 | 6,903 | 6,843 |
| Unit tests | 4,871 | | 4,420 |

The estimate was that the recovery deletes 780 lines and adds 350. Readmission, the refusals and their messages, the reader of the old format, roles and offline reading were not in it. The split removed
duplicated logic, and spent most of that on accessors and imports. Of the 306 extra lines, 75 are imports, 48 comments and 107 blank. Later fixes brought the source to 6,937 lines, and the unit tests to 4,616.

## CPU time

The test harness ran 100,000 rounds on five nodes, with four statuses for each node and round: a release build on a shared 32-core machine, in user seconds, alternating.

| Version | This one | 46df65c beside it |
|---|---|---|
| After the split | 3.10, 3.23, 3.11 | 2.47, 2.43, 2.43 |
| With the check of `--peers` moved from each status to the maintenance | 2.71, 2.87, 2.89 | 2.68, 2.55, 3.12 |

## What the changed random streams exposed

- A restarted node reported a write latency of zero until its first write finished, so a leader with a slow disk handed over to one as slow. The latency is now unknown until then.
- A simulator scenario took every call that passed a rate limit for committed or shed. One can also wait on the leader behind its shed predecessor.
