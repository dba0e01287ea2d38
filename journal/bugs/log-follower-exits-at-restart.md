# `curlew log --follow` exits when all nodes restart

**Found by** an independent model tester of the operator's tools.

**How it showed.** The command failed as soon as every URL refused a connection, whatever its `--timeout`.

**Cause.** A request fails at once if no URL accepts its first connection, so that a wrong URL is reported quickly. Each page of the log is a new request.

**Fix.** The command repeats such a request until `--timeout` has passed since its last page. The first request still fails at once.

**Test.** `log_follow_continues_after_all_nodes_have_restarted` in `end_to_end` fails without the fix.

**Cost.** A reader of a cluster that stays down fails after `--timeout`.
