# A restore undid the later revocations that its archive held

**Found by** the project's own documents, which stated it as a limit.

**How it showed.** After `restore --until`, a token that had been revoked after that point committed a mutation.

**Cause.** A restore read nothing past its point.

**Fix.** It collects the revocations at the end of every timeline, from the newest readable base's tree and the log after it, and adds those that the point lacks to the first state. It decodes that log without applying it, so a record that crashes the applier can still be avoided. A damaged file gets a warning, because it must not prevent the restore of an earlier point. Calling `revoke` after the restore was rejected: the tokens would work until then.

**Cost.** A restore reads each timeline's log after its newest base. The printed state hash differs from the point's if a revocation was added. A restore no longer undoes a mistaken revocation, so those subjects need new tokens.

**What an independent model tester of the fix found.**

- A cluster's clock jumped a year ahead, a task revoked a subject, and the point before the jump was restored. That subject could not log in for a year, and nothing could undo it. Release 0.4.0 admitted it. A revocation that is over an hour ahead of the command's clock now gets the restore's time, with a warning. A command whose clock is an hour slow cannot sign a valid token, and one whose clock precedes the base changes no time. The archive's modification times were rejected as a second clock, because one bad time server moves them too. A token that the fast clock issued becomes valid at its issue time.
- A missing log file was not rebuilt from its parity here, so its revocation was undone, with a warning.
- By reading: a later batch of a newer release would have failed the restore of every earlier point, which is the way back after `upgrade finalize`. It now gets the warning.

**Still open.** A single backup holds nothing later than itself: its files are the same whether or not a revocation followed. Refusing every token from before the restore would sign out all users, and every service's token, at each restore. `a_revocation_outlasts_the_restore_of_an_earlier_backup` is expected to fail.

**Tests.** `test_a_restore_keeps_every_later_revocation_of_the_archive` and the two after it in `interop/test_restores.py`, and the one of `archived_revocations.rs`.
