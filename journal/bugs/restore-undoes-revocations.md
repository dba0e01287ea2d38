# A restore undid the later revocations that its archive held

**Found by** the project's own documents, which stated it as a limit.

**How it showed.** After `restore --until`, a token that had been revoked after that point committed a mutation.

**Cause.** A restore read nothing past its point.

**Fix.** It collects the revocations at the end of every timeline, from the newest readable base's tree and the log after it, and adds those that the point lacks to the first state. It decodes that log without applying it, so a record that crashes the applier can still be avoided. A damaged file gets a warning, because it must not prevent the restore of an earlier point. Calling `revoke` after the restore was rejected: the tokens would work until then.

**Cost.** A restore reads each timeline's log after its newest base. The printed state hash differs from the point's if a revocation was added. A restore no longer undoes a mistaken revocation, so those subjects need new tokens.

**Still open.** A single backup holds nothing later than itself: its files are the same whether or not a revocation followed. Refusing every token from before the restore would sign out all users, and every service's token, at each restore. `a_revocation_outlasts_the_restore_of_an_earlier_backup` is expected to fail.

**Test.** `test_a_restore_keeps_every_later_revocation_of_the_archive` in `interop/test_restores.py`.
