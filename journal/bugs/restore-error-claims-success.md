# A failed restore said "the backup is restored"

**Found by** a model tester, as a lead.

**How it showed.** The node that had loaded the backup was killed before it wrote its log. The command failed with "the backup is restored, but", although the restore had to be repeated.

**Cause.** The message took the node's answer for a durable restore.

**Fix.** It says that a node has loaded the backup, and that `curlew status` says whether to repeat the restore. The exit status was already 1.

**Test.** None, because only the wording changed.
