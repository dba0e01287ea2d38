# Fault tests on real processes

## Problem

The simulated tests leave out threads, sockets, signals and the file system. The promises had to be checked there too,
on a busy 2-core machine, within five minutes.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the tests live | A test target of the `curlew` crate | A crate of their own: Cargo would not rebuild the binary for it, so it could test an old one. |
| How long the load runs | Until the scenario returns (`LoadShape::UntilFaultsEnd`) | A fixed duration: scenarios wait for conditions and take 2 to 35 s, so late faults would hit an idle cluster. |
| Partitions | One TCP proxy for each ordered pair of nodes, which holds bytes and closes | Packet filters need root. Closing the connections would test only the fast failover path. |
| Gateway links in a partition | All are blocked, recognized by the handshake's cleartext purpose byte | Blocking by proxy: a gateway learns addresses from whichever node serves it, so it can dial another node's proxy. |
| A full disk | A tmpfs in a private mount namespace, filled with a file | `RLIMIT_FSIZE` gives `EFBIG`, not `ENOSPC`. |

A scenario checks that its fault had the intended effect: a checkpoint was installed, a new id was taken, an append
failed, a thread was abandoned. Otherwise a change of a size or a timer could leave it passing and testing nothing.

The 34 tests took 196 s, two at a time, in the dev profile, pinned with `taskset` to 2 cores of a shared 32-core machine
whose load average was near 180.

## What they found

**Gateways dialed stale addresses.** A node's own `--peers` overrides the membership's addresses for peer connections,
but its status listed the stored ones, and gateways take their alternatives from that status. After a cluster moved,
consensus worked and no gateway could switch nodes: a client of a lagging node got no answer for the whole 60 s timeout.
I noticed it while working out which proxy a gateway would dial, and the test confirmed it. The status now uses
`--peers` too. Test: `a_gateway_switches_through_the_new_addresses_in_peers`.

**The history recorder blamed the wrong node.** The one-way partition test reported six replies from the isolated
leader. The nodes' logs showed that it had committed nothing. My first guess, that replayed events precede a resume's
`joined`, was wrong: they follow it. But resent calls do not wait for the resume, and their outcomes were already stored,
because the followers had received the old leader's appends and its successor committed them. So the new node answered
before the client reported `Connected`, and the recorder still named the previous node. It now asks the client for its
current endpoint.

**A wrong test.** The damage tests expected a node with a damaged checkpoint to take a new id. It kept its id, rightly:
its first 1 MiB segment still held the log from the first entry. The tests now write until that segment is deleted, and
keep the assertion.

*A check of that change, by a model that did not write it.* The first versions were never committed, so I judged them from
the paragraph above and from the code. They were wrong. A node must take a new id when it may have forgotten a vote or an
acknowledged entry, and both are in the log. With the log intact from its first entry, a checkpoint is derived data, and
`docs/operations/recovery.md` documents the replay. The replacements are as strict: they damage the same files, still require a new id of
both nodes, and still run under the history checker. Their wait is sound, since the deletion of any first segment means that
the log no longer starts at the first entry. But they left the case that had failed without a test on real processes.
`a_node_with_a_damaged_checkpoint_and_its_whole_log_keeps_its_id` now checks that the damage is noticed, that the id stays,
and that the replayed state's hash equals the others'.

**Not a bug.** A paused node does not fall behind the log just because `--log-retention` is small: the others keep their
log for a peer that was heard recently. The tests write until `curlew log` on the other nodes starts after the pause.

## Whether they can fail

Three bugs were planted, one at a time, and two related tests were run against each.

| Planted bug | Caught by | Missed by |
|---|---|---|
| Reads skip their barrier | The test of reads on restarted and resumed nodes | Killing all nodes under load |
| Copied files are trusted | The test of a majority that lacks a write | Restoring old copies under load, where a peer's sync count also exposes the copy |
| A node ignores the loss of its majority | Both partition tests | |

So the load alone is not enough: a narrow window needs a scenario that aims at it.

The random test also passed with seeds 2 to 25. With ten times the call rate, 100,000 rows and 15 rounds it passed with
seeds 100 to 111, and so did the 20 crash, disk, pause, partition, recovery and membership tests.
