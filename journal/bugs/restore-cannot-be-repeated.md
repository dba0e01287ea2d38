# A failed or crashed restore could not be repeated (C6, K27)

**Found by** an independent model tester of consensus (C6). K27 was a caveat in the documents.

**How it showed.** After a refused restore and a restart, or a crash just after the restore's commit, the node called its log damaged and refused another restore.

**Cause.** C6: any file counted as proof of a lost log, also an uploaded range file. K27: the manifest commits before the first log exists.

**Fix.** Range files without a manifest are an empty directory. A node that holds only the first checkpoint of a restore, and no trace of an id, accepts
another restore if all its peers are empty. Its status says so.

**On the way.** Discarding that checkpoint at start would be simpler, but a restored node that lost its log looks the same, and may hold the last copy. So only
an operator's restore replaces it. The test showed that the router refused the upload before consensus was asked.

**Cost.** None known.

**Tests.** `range_files_without_a_manifest_are_not_a_lost_log`, and the simulator's `a_restore_is_repeated_after_a_crash_before_or_after_its_commit`.
