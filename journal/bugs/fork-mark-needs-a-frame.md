# A forked node that could read no frame rejoined by itself

**Found by** an independent model tester of the fix for [unreadable logs](unreadable-log-taken-for-empty.md). It was a known issue.

**How it showed.** A node whose log contradicted the cluster's started while its device failed every read. It rejoined without
`member readmit`, so nobody was told that its kept files may hold acknowledged writes.

**Cause.** The mark of a fork was only in the log's frames.

**Fix.** The node also creates the empty file `node-forked`, and removes it when it takes a new id. A start with a damaged log sees that
name without reading a file. 0.4.0 ignores names with that prefix.

**Rejected.** Demanding a readmission after every read error would end the repair of a bad disk without an operator. The same holds for a
*lost* member that can read nothing: it never met the recovery, so it has no mark, and it is treated like one whose disk is gone. It
rejoins, and keeps its files for good, as `lost_member_that_can_read_nothing_keeps_its_files_for_good` shows.

**Cost.** Such a node stays out until its device works or its directory is emptied. If 0.4.0 readmits a node, the file stays, and that
node's next damage needs a readmission too.

**Test.** `fork_mark_survives_a_start_that_can_read_no_frame` in `curlew-consensus`.

An independent model tester of the fix overwrote every segment of a real forked node. It waited, and `member readmit`, `recover` and
`recover --from` each kept its files and removed the mark. A directory without any file of the log counts as empty, whatever the mark.
The manual still described the old behaviour, and was corrected.
