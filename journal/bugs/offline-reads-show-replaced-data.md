# `log --data-dir` printed replaced records, and `export --local` read a removed node

**Found by** an independent model tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| One bit was damaged in the frame that replaced a deposed leader's uncommitted entries. `log --data-dir` printed 4 calls that never committed, and omitted 3 that did. | The entries before the gap stayed, and each later batch with one of their numbers was taken for a skipped one. | If a later term reuses a run's numbers, that run ends at the commit index that was stored beside it. |
| During an outage, `export --local` through a gateway gave 3 of 10 rows, although a member with all 10 answered. | Without a serving node, the gateway took the first that answered, which had been removed. | A removed or sealed node comes last, and a standalone gateway refuses to read one with `--local`. |

**Limits.** The stored commit index is a lower bound, so a committed record just before a replaced end may be left out. The warning lists the records that are read. A replaced end whose numbers all lie within the gap cannot be told from a committed one, which the warning says too.

**Tests.** `an_uncommitted_end_is_left_out_only_if_a_later_leader_has_reused_its_numbers` in `curlew-replica`, and `admin_request_prefers_a_member_without_a_majority_to_a_removed_node` and `local_export_reads_no_sealed_node` in `curlew-gateway`.
