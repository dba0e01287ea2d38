# A slow clock of the operator's machine dated a restore too early

**Found by** an independent model tester of the operator's tools, by reading. Another model tester reproduced it. After a restore from a machine whose clock was 10 minutes slow, an action that the lost records had sent
got status 409 without `isUncertain`, so a charged card was recorded as unpaid.

**Cause.** An occurrence is uncertain if it was due before the restore's time, and the command's clock alone gave that time.

**Fix.** The node stores the later of that time and its own. A time that is too late only makes more occurrences uncertain. No format changed.

**What remains.** Both clocks may be slow. The skip of serial keys still uses the command's clock, as the manual says. In the run, the second of two restores from two copies of a backup
started 1.2 billion keys below the first, and no key was assigned twice.

**Test.** `test_a_slow_clock_of_the_command_does_not_date_a_restore_too_early` in `interop/test_restores.py`.
