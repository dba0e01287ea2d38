# Rolling upgrades

## Problem

Handshakes had [version ranges](versioned-messages.md), but nothing told a new binary when it could start to write new formats. So every release still stopped the cluster, and the only way back was a backup.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where the version is | In the state, set by a record | The Raft configuration. A restore replaces that, and an archive holds only records. |
| Who supports the next version | A survey of all members for each command | The periodic reports, which can predate a restart on the old binary. The leader's census of gateways, which misses one that reaches only a follower. |
| When batches change format | Once the leader has applied the record | From the record on. A truncated tail would leave unreadable entries in a cluster that never finalized. |
| A builtin that only the new engine has | Deploys wait until the upgrade is finalized or reverted | Waiting only while members differ. A bundle deployed with all members upgraded would close the way back. Hiding builtins by version would not cover new syntax. |
| The test build | A Cargo feature, and an example as its only target | A flag or a variable, with which the "old" binary could decode the new formats. A second target directory, which compiles every dependency again. |

## Time zone data

The cluster version cannot keep a daily task from firing twice: switching the data at the finalization only moves the duplicate to that day.
A stored due time that is no occurrence under the running binary's data now stands for the nearest occurrence within 3 hours, which is then skipped. That needs no stored wall-clock time, and costs one more search for each occurrence of a cron task.
It cannot help a schedule whose occurrences are exactly the shift apart, such as `0 9,10 * * *`.
A stored offset has since [replaced this rule](bugs/cron-deploy-skips-occurrence.md).

## Not built

- `init` creates a cluster at version 1. The first release with version 2 must raise it there, or a new cluster needs `upgrade finalize` before its first deploy.
- The simulator is one binary. Its scenario mixes the members' version ranges but not the gateways', and finalizes only in a build with the test version, which CI does not make. Its random seeds mix nothing.
- The test build has no builtin of its own, so that counterexample's test checks only that deploys are refused.

## Measurement

One run on a shared 32-core machine, without LTO: `curlew-bench rolling-restart --next-binary PATH --rows 500000 --tasks 100000 --connections 4000 --gateways 2 --duration-s 80`.
Its 21 restarts and the finalization gave no failed call, gap or violation, and a late share of 0.061%. A restart stalled writes for 18 ms at the median, and 101 ms at most.

With all of `peak`'s 200,000 connections, at 56a59e20 with thin LTO and a raised priority on that machine: `curlew-bench rolling-restart --next-binary PATH --rows 2000000 --duration-s 720`.
The 69 restarts of five nodes and 18 gateways, and the finalization, gave no failed call in 18 million, no gap, no violation and equal state hashes. The late share was 0.043%, and the longest write stall 88 ms.
An earlier run of 300 s had no result, because the load ended after 35 restarts.
