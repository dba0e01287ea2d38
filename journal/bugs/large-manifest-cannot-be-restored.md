# A backup with a large manifest could not be restored

**Found by** an independent model tester of other testers' leads.

**How it showed.** A backup of 1,560 ranges with keys of 2 KiB succeeded, and its restore failed with `request_too_large`.

**Cause.** The manifest has the first key of each range. `restore` sent it in one request, which has at most 4 MiB.

**Fix.** A manifest of over 2 MiB is sent in parts, like the range files. A smaller one still goes in one request, which nodes of release 0.4.0 accept. Raising the limit of requests was rejected, because it only moves the bound. Shorter range keys would not help the backups that exist.

**Cost.** One more kind of request. The node holds the parts in memory, up to 1 GiB.

**Test.** `a_backup_whose_manifest_is_larger_than_a_request_is_restored` in `end_to_end`.
