# A majority waits for entries that cannot arrive

**Found by** an independent model tester of the core.

## How it showed

One follower of three was down for a restart. The leader's link began to drop packets of over 1,400 bytes, and a client wrote 8 KB. After
the follower had returned, nothing committed for 100 s and 65 terms. Killing the faulty node restored the service.

## Cause

A restarted voter may have forgotten an acknowledgement, so it supports no log older than an answering voter's
([rollback-evidence.md](rollback-evidence.md)). The old leader's reports were small and arrived. Its appends and its
[tail](restarted-voter-blocks-election.md) did not. So only that node could win, and it could commit nothing.

## Fix

The rule protects entries that may have committed. A former leader that has not restarted knows that it did not commit the entries
which it appended after its commit index, and once its term has ended no late acknowledgement counts. It now reports where those entries
start (`Trust::find_uncommitted_suffix`). Entries that it inherited from another leader stay protected.

A later leader can still have committed them, together with an entry of its own term, on a quorum without the former leader. So a
restarted voter leaves them out only if some answering voter with an intact disk must be in any such quorum (`voting::list_voter_logs`):

- every voter answers, and fewer than half are rolled back; or
- the answering voters that a leader has confirmed are a quorum.

That voter's log then protects the entries. No timer is involved.

| Option | Why not |
|---|---|
| A timeout on the fetch | It loses a write if the restarted disk was rolled back. |
| Always leaving the former leader's entries out | Five voters: a successor commits them with two followers and fails, and both followers are rolled back. The former leader has the only reachable copy. |
| Sending the tail in small pieces on the control connection | Not built. It does not help on a slow link, and TCP may merge pieces into the packets that the link drops. |

## What remains

The restarted voters still wait if the entries behind the bad link may have committed: their holder was a follower or has restarted too,
or of five voters one is silent and two have restarted. They get the same messages as in a run in which they acknowledged those entries
and were rolled back, so only a copy can end that wait safely. The expected failure is
`majority_elects_beside_a_restarted_voter_whose_last_entry_cannot_arrive`.

That case was weighed again, for its holder that led and has restarted. In the test, the holder appends an entry and nobody gets it. In a second run, the voter that later restarts acknowledges it, the holder
commits it and answers the client, and loses power before it stores its commit index. That voter's disk is then rolled back. One old disk of three is within the fault model. The third voter saw neither step, and all
disks and messages are then equal in both runs. The first needs an election without the entry, and the second forbids it. Storing the commit index before each answer would separate them, for a second sync on every write, and
only if the holder led. Neither that nor a copy in pieces that the link passes was built: the path's limit is unknown, and TCP merges pieces.

## Cost

Two optional fields in each report. A former leader that runs 0.4.0 sends neither, and is awaited as before.

## Tests

- `consensus::restarted_voters_elect_beside_a_former_leader_whose_uncommitted_entry_cannot_arrive`, with three and five voters
- `consensus::old_disks_lose_no_entry_of_a_former_leader_that_a_silent_successor_has_committed`, for the second rejected option

An independent model tester of the fix ran 111 rounds on real clusters of three and five voters, 44 of them beside nodes of 0.4.0. In each, the leader's
link dropped large packets and voters restarted. In most, a minority's disks were also rolled back in place, though peers often detected that.
No acknowledged write was lost. In 25 further rounds without a rollback, writes resumed within 14 s, and mostly after 7 to 9 s, on a busy machine.
