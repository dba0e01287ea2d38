# `curlew member list` shows a healthy cluster as unreachable

**Found by** an independent model tester of the operator's tools.

**How it showed.** If the first URL was a removed node that still ran, every member was listed as unreachable, without a notice.

**Cause.** The command printed the members of the first status that it got, and nothing about the node that gave it.

**Fix.** It takes the first ready URL. Without one it takes the first that answers, and says why that node is not ready. `curlew status` already said so.

**Test.** `member_list_prefers_a_ready_node_to_a_removed_one` in `end_to_end` fails without the fix.

**Cost.** While no node is ready, the command asks every URL, and waits for the timeout of each silent one.
