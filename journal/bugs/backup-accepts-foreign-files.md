# A backup accepts a directory with unrelated files

**Found by** an independent model tester of the operator's tools.

**How it showed.** `curlew backup` wrote into a directory whose unrelated files had names that start with `checkpoint-`. It deleted none of them.

**Cause.** It recognized the files of an interrupted backup by that prefix alone.

**Fix.** It also applies the storage layer's check of file names. That costs one more listing of the directory.

**Test.** `a_backup_directory_may_hold_only_files_of_an_interrupted_backup` in `end_to_end` fails without the fix.
