# A slow clock of the operator's machine dated a restore too early

**Found by** an independent model tester of the operator's tools, by reading. Another model tester reproduced it. After a restore from a machine whose clock was 10 minutes slow, an action that the lost records had sent
got status 409 without `isUncertain`, so a charged card was recorded as unpaid.

**Cause.** An occurrence is uncertain if it was due before the restore's time, and the command's clock alone gave that time.

**Fix.** The node stores the later of that time and its own. No format changed.

**Cost**, found by an independent model tester of the fix. One fast clock, that of the node which loads the backup, now dates the restore in the future, as a fast clock of the command always did. With `--secret-file`, the lead is under an hour,
because that node otherwise refuses the token. Until that time, each due action gets `isUncertain` and is retried after status 409. A staging copy from a single backup is also accepted by production's archive until that
archive has passed the time. Empty nodes exchange no clock reports, so there is no median to use. The fix stays, because a missing `isUncertain` is worse than a needless one, and the second effect also needs a backup to the wrong target.
`test_one_fast_clock_of_three_nodes_does_not_date_a_restore_in_the_future` is expected to fail.

**What remains.** Both clocks may be slow. The skip of serial keys still uses the command's clock, as the manual says. In the run, the second of two restores from two copies of a backup
started 1.2 billion keys below the first, and no key was assigned twice.

**Test.** `test_a_slow_clock_of_the_command_does_not_date_a_restore_too_early` in `interop/test_restores.py`.
