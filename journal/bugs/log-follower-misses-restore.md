# A follower of the log was not told of a restore (NL3)

**Found by** an independent model tester of the clients.

**How it showed.** A follower continued from its last `seq` plus one, as documented. After a restore it kept five lost rows and never got five new ones.

**Cause.** Only an open stream compared epochs, and a restore ends every stream first. A request could not name an epoch, and a start past the log's
end was accepted.

**Fix.** `GET /v1/log?after=CURSOR` and `curlew log --after` continue only in the cursor's epoch, and the documents' recipe uses them. A `from` past
the next record fails with `failed_precondition`: a page follows a read barrier, so no reader of the same history is there.

**Cost.** A reader can no longer wait for a future `from`. A follower that keeps using `from` is told only if it asks before the new history has
reached its position. A bare number cannot say more.

**Test.** `backups::a_log_reader_that_continues_after_a_restore_is_refused`.
