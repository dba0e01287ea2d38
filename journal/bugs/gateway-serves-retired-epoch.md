# A gateway returns to the lost members

**Found by** an independent model tester who followed the others' leads (the restart), and an independent model tester of the core (admin requests).

## How it showed

A recovered cluster gave job 7 to one driver through a gateway, and then went down while the lost majority came back.

- After a restart, the same gateway gave the job to a second driver.
- Without a restart it refused calls, but `export`, `log` and `backup` through it succeeded with the lost members' history.

## Cause

The gateway knew its newest epoch only in memory. Its admin links compared only the cluster's id.

## Fix

A gateway writes a recovered epoch to a file, and syncs it, before any shard serves that epoch (`epoch_files.rs`). A node's gateway uses the data
directory, and a standalone one systemd's or the user's state directory, so the released unit file needs no change. An admin link now refuses a
node that lacks that epoch, except for `recover`.

A flag with a minimum epoch was rejected, because it protects only an operator who remembers it. Waiting for every address in `--nodes` would
keep a gateway down whenever one node is.

## What remains

A new gateway cannot know of a recovery whose nodes it does not reach. That includes a replaced pod, since the chart's directory is an `emptyDir`.
It has the same flags, the same empty directory and the same messages as in a run without a recovery, in which the silent nodes are merely down. It must serve in that run, so it serves in both.
`a_replaced_gateway_does_not_serve_lost_members` is expected to fail.

A gateway that cannot write the file logs an error and serves, because refusing would prolong the outage that the recovery ended.
It [retries the write](failed-epoch-write-was-not-retried.md).

## Cost

One synced write for each recovery. After an abandoned recovery, an operator deletes the file as well as restarting the gateway.

## Test

`faults::a_standalone_gateway_follows_a_recovery_and_never_returns_to_the_retired_epoch` restarts the gateway, and sends an admin request.

`end_to_end::known_recovery_issues` has the two remaining cases as expected failures. An independent model tester of the fix ran `status`,
`member readmit`, `recover` and `restore` through a gateway with a stored epoch, beside sealed nodes, and each worked as with 0.4.0.

## Two more ways to forget

A model reader had listed both as leads.

| Trigger | Cause | Fix |
|---|---|---|
| A gateway restarts with another `--listen`. | It read only the files that are named after its address. | It reads the files of every gateway in the directory, and still writes its own. An epoch that any of them has served is evidence for all. |
| A node's gateway finds a damaged file. | The node must start, and so ran its gateway without a store. It then stored no later epoch. | It skips that file, and replaces it once it serves a recovered epoch. |

A stale file of an abandoned recovery now stops every gateway of that cluster that shares the directory, until it is deleted. The tests are in `epoch_files.rs`.

An independent model tester of the fix found that such a gateway did not write its own file if another's already held the epoch. It skips another's damaged file, so after that damage and a restart it gave a job
to a second driver on the lost members. It now skips the write only for its own file. The test is `a_gateway_stores_an_epoch_that_only_the_file_of_another_address_holds`.
