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

## Still open: two nodes lead in turn (XF1, XF2)

An independent model tester of this fix put the fault between a zone of two nodes and the other three. The two led in turn, every 5 s, and nothing committed.
With uplinks of 10 Mbit/s and a record of 4.5 MB, the same happened without any fault, also on a382b02.

One fix was tried: the leader's last heartbeat told the followers that had its entries to campaign later. It passed the consensus test, but was not kept or run on real processes.
By reading, the driver's stall detector, which that test lacks, hands over to the follower with the longest log first, and each new term restarts the deadlines.
The next attempt should add to it that no stall handover starts while a quorum's append deadlines run.

`leadership_leaves_a_zone_whose_entries_do_not_arrive_elsewhere` is expected to fail. The slow uplinks have no test.
