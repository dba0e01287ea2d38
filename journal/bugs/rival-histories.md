# A returning node makes the majority delete its data (C1, V2)

**Found by** independent model testers of consensus and of the design. The deletion before a replacement was a lead from reading.

## How it showed

n1 was recovered alone and stopped. Later n2 was recovered, n3 rejoined it, and they acknowledged 100 writes. When n1 started, n2
and n3 deleted their logs and checkpoints and copied n1's older state: whenever n1's random epoch was the greater (C1), and always
if n1 had been through more recoveries (V2).

## Cause

`MembershipVersion` ordered all histories of a cluster by their count of recoveries and their epoch, and every node followed the
greatest. Neither number says which history holds the writes that matter.

Separately, a node whose log was no prefix of the new history deleted everything as soon as it was admitted. Until it had caught
up, the founder held the only copy.

## Fix

All of it is in `rivals.rs` and `checkpoint.rs` of curlew-consensus.

- A node follows another history only if that one's `forks` name the node's own history, at or after the node's committed
  configuration. Otherwise the two are rivals, and neither deletes anything.
- A side that hears a rival serves only if its members with ids are a majority of the members and the rivals together. So with one
  node on each side of three, both stop. A node that has seen a rival *majority* stays stopped when that goes silent, until it restarts.
- Rivals count as silent for a recovery, which therefore never waits for one.
- A superseded node no longer discards. It asks for a checkpoint of the new history, which the leader writes on demand, installs it
  over its own, and only then joins. At every moment its disk holds its old data or all that the recovery kept. A crash after the
  install leaves the old log beside the new checkpoint, and their index and term can coincide, so a start compares their histories too.

The strict rule has two exceptions, and neither can lose a write:

- A node that holds no write of its own history yields as its ancestor's node would. Without that, two concurrent `recover` commands
  would make two forming histories that await each other for ever. A formed history yields only to a majority, and of two forming ones
  the shorter yields, so two sides never yield to each other.
- A node that has only heard of a history, and finds no leader in it, follows another leader whose history it may join.

Moving the old files aside was rejected: it doubles the disk use, and someone must decide when to delete them.

## Cost

A rival with writes no longer rejoins by itself: an operator must empty its directory. That includes a node that returns with a later
configuration than the recovery's founder had. A superseded node needs room for a second checkpoint, as in any transfer, and the
leader writes one checkpoint. Reports have two more fields, so the peer protocol changed.

## Tests

In `consensus`: `rival_minority_stops_serving_and_neither_side_deletes_data`, `rival_without_writes_of_its_own_rejoins_the_majority`,
`superseded_log_does_not_continue_a_replacement_that_ends_at_one_of_its_positions`,
`two_rival_minorities_both_stop_until_one_is_given_up`, `recovery_from_before_the_committed_configuration_replaces_nothing` and
`superseded_node_keeps_its_data_until_it_holds_the_replacement`. In `sim`: `the_returning_minority_keeps_its_data_and_replaces_nothing`.
