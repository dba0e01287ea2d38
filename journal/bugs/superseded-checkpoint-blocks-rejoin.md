# A superseded node whose checkpoint is ahead never rejoins (TC1)

**Found by** an independent model tester of consensus. It was a regression of [rival-histories.md](rival-histories.md).

**How it showed.** n3 stopped, and n1 and n2 committed 300 writes and wrote checkpoints. n3 was recovered alone. When n1 and n2 returned, they
fetched a checkpoint without end, so the cluster stayed on one copy, and a second recovery waited for them.

**Cause.** A superseded node now keeps its checkpoint until the replacement is complete. The transfer refused any checkpoint with a lower index than
the current one, although the two indexes were of different histories. The consensus tests model checkpoints without the transfer, and the simulator's
recoveries wiped the lost nodes, so neither saw it.

**Fix.** A request to fetch says whether the local checkpoint is superseded. The receiver then takes only the index that consensus asks for as its bound.
Consensus still checks the history before the install, and the manifest is still replaced in one step. No other code in storage orders checkpoints by index.

**Cost.** None.

**Tests.** In `sim`, with real checkpoints: `a_superseded_checkpoint_is_replaced_by_one_with_a_lower_index`. In `storage`:
`a_transfer_replaces_a_superseded_checkpoint_with_a_higher_index_only_at_its_commit`.
