# A copy of superseded data fills the disk

**Found by** an independent model tester of forced recoveries.

**How it showed.** On a file system without hard links and with little space, a superseded node kept its disk full, and fetched a checkpoint every second. Its status said that it waited for a leader.

**Cause.** A failed copy stayed until the next attempt, and a cancelled install left no trace in the status.

**Fix.** A failed attempt removes its files, and the status names the missing space. Shown on real processes, on a small tmpfs with `linkat` failing.

**Cost.** The node still waits for space, because going on would delete what may be the only copy of acknowledged writes. Each attempt fills the disk for a moment.

**Tests.** `full_disk_leaves_no_partial_set_of_superseded_files` in `storage`, and `status_names_a_failed_replacement_of_superseded_data` in `consensus`.
