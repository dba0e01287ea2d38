# A recovery retired an epoch that only an empty node knew

Simulator seed 1852 found it, on a version between 5ff041e and 9fd26a2. An earlier sweep of 100,000 seeds had not.

1. The old side removed n1, and n1 recovered alone and took writes.
2. n2 was wiped. It heard n1's configuration, but had not joined when n1 went down.
3. The operator ran `recover` on n0, without `--lost`. All members that n0 knew answered.
4. The command sealed n2. Its seal named n1's epoch as formed, so the new epoch retired it. n1 was never asked, and its 35 records survived only in its files.

A node with data records the members of an epoch that seals it, and `recover` then needs their answers. A node without data recorded the epoch and not its members.
It now records both. The command stops, and its repetition asks for `--lost n1`, or finds that n1's epoch works.

The seed passed again after an unrelated change of timing, before its cause was known. It was reproduced by undoing that change.
The test is `recovery_retires_no_epoch_that_only_an_empty_node_knows_without_asking_its_members`.
