# A leader whose entries do not arrive keeps leading

**Found by** an independent model tester of the core.

## How it showed

The leader's switch port dropped packets of over 1,400 bytes. After one row of 2 kB, no write committed for as long as it was observed, and every node reported ready.

## Cause

Heartbeats are small and have their own connection, so the quorum check passed and no follower campaigned. The stall started a handover, which needs a successor
with the leader's whole log. None could get it, so the handover was aborted and repeated without end.

## Fix

Each follower that reports itself fit and lacks entries has a deadline for its next acknowledgement. The leader steps down when the overdue followers are a quorum by
themselves, and then campaigns 5 s later than it would, because its longer log would win.

Stepping down after a number of failed handovers was considered and not built. It cannot tell these cases from the fault:

| Case | Why it causes no election |
|---|---|
| Slow disks | A follower with a write pending for 1 s is unfit, and has no deadline. |
| Long round trips | The deadline includes eight. |
| Large records | The deadline includes the next append's transfer at 64 KiB/s. |
| Overload | Every acknowledgement restarts the deadline. |
| Too few followers to elect another leader | They are no quorum. |

A follower's `is_missing_entries` is no evidence, since each probe after a reconnection clears it.

## Cost

Writes stop for 5 s, plus 1 s for each 64 KiB of the first lost append: up to 8 s more for a backlog, and 512 s for a record of the largest size. On links of
under 64 KiB/s to a majority, a large append can now cause an election that drops it. No format or protocol changes.

## Tests

`consensus::leader_whose_entries_do_not_arrive_is_replaced_in_one_election`. Three more tests in `slow_environments.rs` check that the leader stays with 12 s syncs, with 4 MiB at 70 kB/s, and
without a quorum of followers.

## Two nodes led in turn

An independent model tester of this fix put the fault between a zone of two nodes and the other three. The two led in turn, every 5 s, and nothing committed.
With uplinks of 10 Mbit/s and a record of 4.5 MB, the same happened without any fault, also on a382b02.

**Causes.** The driver's stall detector fired before the append deadlines, and handed over to the follower with the longest log. Each new term restarted the transfers and the
deadlines. And if the leader did step down, the follower in its zone could win with its longer log.

**Fix.** Until the first commit of a term, the stall detector counts no time while no quorum has the whole log, and one would with the appends that are not yet overdue. A leader that steps down for lost appends
sends a last heartbeat, which tells every follower that is not overdue to campaign 5 s later in that term.

**Attempts.** The heartbeat alone passed the consensus test, which has no driver, and fails both simulator scenarios. The first plan was to hold the stall only while the followers
with running deadlines are a quorum. With one of five nodes down they never are, so the condition counts the nodes that have the log too.

The first version held the stall in the whole term. An independent model tester then made only the leader's links to three followers slow or lossy, and a record of 5 MB stopped writes for 56 to 85 s,
where a handover to the fourth had taken 5.2 s. A leader that has committed therefore hands over as before, and only its successor waits. Those runs now take 5.3 s.

**Real processes.** Five nodes ran in network namespaces, with `tc` between the zones. The time is until the next commit, in one or two runs each.

| Fault | Before | After |
|---|---|---|
| 4.5 MB, and 10 Mbit/s from each node to the other zone | None in 60 s, 12 elections | 16.8 s, one election |
| The same with one of the three nodes down | None in 60 s, 12 elections | 12.8 s, one election |
| Packets of 1,024 bytes or more are dropped | None in 60 s, 12 elections | 10.2 s, two elections |

**Cost.** A leader whose links are bad from its election on waits for the append deadlines, which is 81 s for a record of 5 MB, even if a follower could do better. It waits
5 s more if the overdue followers are no quorum. The heartbeat has a new field, so the peer messages' version changes.

**Tests.** `consensus::leadership_leaves_a_zone_whose_entries_do_not_arrive_elsewhere` fails without the last heartbeat. Two scenarios in `slow_replication.rs` fail without the change to the stall detector,
and the third fails with its first version.

## Still open: one follower is cut off, and the other gets no entries

That tester also cut a leader of three off from one follower, and dropped large packets to the other. Nothing committed in 60 s. The overdue follower is no quorum, and refuses the
other's pre-votes because it gets heartbeats.

Counting silent followers as overdue was considered and not built. The leader cannot tell a cut-off follower from a dead one, and with a dead one it would give up the reads that it can
still serve, which `leader_whose_entries_do_not_arrive_stays_if_its_followers_are_no_quorum` forbids. A fix needs the overdue follower to report whom it reaches.

`leader_is_replaced_if_one_follower_is_cut_off_from_it_and_the_other_gets_no_entries` is expected to fail.
