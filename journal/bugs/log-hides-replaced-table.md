# A reader of the log missed a replaced table's changes, and every revocation

**Found by** independent model testers of an application's life and of the operator's tools.

**How it showed.** After a deploy had dropped and recreated a table, `log --table T --after CURSOR` printed none of three later changes, and exited with 0. And no line named the subject of a `ctx.revoke`, although the manual says to repeat the missing revocations from the log.

**Cause.** Each page resolved the names in the newest catalog. The formatter ignored revocations.

**Fix.** A page names the last deploy since its start that took a requested name from another table. `LogReader`, which also serves `GET /v1/log`, then fails with `failed_precondition`, unless it began after that deploy without a position. A line has `revokedSubjects`.

Failing in the node was rejected: the second page of a reader without a position looks like a resumed one. Printing the old table's changes was rejected, because no record deletes the rows that the drop removed, so the copy would stay wrong.

**Cost.** A filtered page decodes each catalog since its start. A reader must start again if two tables have swapped names since its cursor. A dropped field is still not announced to a filtered reader.

**Tests.** `interop/test_log_readers.py`, and `a_replaced_table_fails_a_reader_unless_it_began_later_without_a_position`.
