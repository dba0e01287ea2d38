# A node serves another cluster's directory if that cluster had the same names (TC2)

**Found by** an independent model tester of consensus. The fix in [gateway-moves-to-another-cluster.md](gateway-moves-to-another-cluster.md) had missed it.

**How it showed.** A cluster was recovered on n3 alone, and a second one was created under the same names. Started on its old directory, n3 was ready, and
acknowledged a write that the second cluster never got.

**Cause.** A peer of another cluster counted only if the node's own membership had never had its name. Most clusters use the same names.

**Fix.** A node also stops serving if most names in its `--peers` answer for one other cluster that lists it as a member. The last condition spares a shrunken
cluster whose removed machines were reused. A sole member left quarantine before any peer could answer, so it served for a moment; the other names in
`--peers` now get 1 s.

**Limit.** While no such majority answers, a sole voter with a foreign peer equals a recovered node whose peer has the wrong directory, and that one must serve.

**Cost.** Up to 1 s more at a restart of all nodes, if `--peers` names a silent node that is no member.

**Tests.** In `consensus`: `sole_voter_of_another_cluster_does_not_serve`, `sole_member_of_another_cluster_does_not_serve_before_its_peers_answer` and
`majority_of_a_smaller_cluster_does_not_serve`. Before the fix, the last already did not serve, but gave a misleading reason.

**A second test.** Another independent model tester (TR4) recovered the one intact node after stopping two peers that had run on another cluster's directories. It kept their
last reports, and took its own directory for the foreign one. A founder now forgets such reports. Test: `recovery_forgets_stopped_peers_of_another_cluster`.

**What stays open.** The limit above still reproduces: with its peers silent, the sole voter serves after its quarantine of 3 s. It has the same files, flags and messages as a
node that was recovered alone and restarts while the lost members are still down. Refusing would stop that cluster at each restart, and only a cluster id in the flags could tell them apart.
Expected to fail: `sole_voter_of_another_cluster_does_not_serve_while_its_peers_are_silent`.

These tests also marked the foreign node as rolled back, which made the harness stop its clock once that node voted. They now run their full 10 s.

## Binding the directory to its settings

The claim above, that only a cluster id in the flags could tell the two apart, was wrong. An independent model tester of the record started a cut-off node on a staging
cluster's directory, and that cluster had its own secret and its own addresses. Both are in the flags already.

A serving node now stores its peer addresses and an id of each secret in `node-settings.json` (`directory_settings.rs`), and follows a reload of the secret. If a start finds that the
file shares neither with its flags, the names in its membership no longer count as confirmed, so most of `--peers` must answer. A recovery on that node confirms the directory too.

| Rejected | Why |
|---|---|
| The addresses alone, which the membership already stores | `--peers` may override them for good, so a recovered node of a renumbered cluster would wait at every start. |
| The secret alone | After the loss of machines an operator may well replace it at once, on the one node that is left. |
| Refusing to start | A whole cluster that moves and gets a new secret works without a command today. |

**Cost.** A thread that wakes five times a second, and one small write for each change. A node that changes its secret and all its addresses in one restart, while at most half of its
`--peers` answer, waits until the operator deletes the file. Its status says so.

**What stays open.** Two clusters that share the secret or an address. The node then has the files, flags and messages of a recovered sole voter whose other setting was changed, which must
serve. A directory that this release has never served has no file. Expected to fail: `sole_voter_of_another_cluster_with_the_same_names_and_secret_does_not_serve`.

**Tests.** `consensus::sole_voter_of_another_cluster_with_the_same_names_does_not_serve`, `directories_with_new_settings_serve_once_most_peers_or_a_recovery_confirm_them`, and
`end_to_end::a_recovered_node_waits_for_its_peers_only_if_its_secret_and_its_addresses_have_changed`.

## A recovery confirmed only one directory

An independent model tester of the fix started two of five directories with new addresses and a new secret, and recovered them. The command succeeded, and neither node served: only the node with the newest
log had counted the recovery as a confirmation, and the other waited for the three lost members. Release 0.4.0 served. A readmitted node waited in the same way.

Every node that `recover` seals, or that `member readmit` admits, now counts as confirmed (`sealing::admit_to_epoch`). A node that restarts before it has first served waits again, and its status names the file.
The test is `consensus::every_recovered_or_readmitted_directory_with_new_settings_serves_beside_lost_peers`.

These all started on real processes, with one node and with three: new addresses, a new secret, both, and both on copied directories. So did a restore, and an upgrade from 0.4.0 with a way back, a change of both
settings there, and a second upgrade.
