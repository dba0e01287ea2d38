# Cluster version 2

## Problem

Several fixes change how a record is applied, or add a peer message, and release 0.4.0 promises rolling upgrades. [Rolling upgrades](rolling-upgrades.md)
left one case open: a new cluster started at version 1, so its first deploy would have waited for `upgrade finalize`.

## Decision

Version 2 has batch format 7. A leader whose state has no record writes that format, and applying it as the first batch stores the version.

| Rejected | Why |
|---|---|
| `curlew init` finalizes | A caller of the admin request, or an interrupted `init`, would get a cluster that refuses deploys. |
| A first record that raises the version | It shifts every sequence number by one, and a deploy can arrive before it. |
| The empty state has the latest version | A wiped node of an old cluster would report version 2 until its first batch, and old gateways would refuse it. |

A restored cluster keeps its backup's version, so `curlew restore` finalizes when all members are ready. It uses the ordinary survey, which refuses
if a node has the old release. `curlew dev` does the same for an old directory.

The overlay now closes its open batch when the version rises. Otherwise a record that was executed under the new rules could be applied under the old.
