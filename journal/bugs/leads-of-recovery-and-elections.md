# Leads about recovery, power loss and elections (K29)

A model reader of the code and the journal had listed these as untried. This is what became of each.

| Lead | Result |
|---|---|
| A survivor deletes its data before it has a replacement | It was real, and is [fixed](rival-histories.md). |
| An empty node that two clusters list joins either | It was real, and is [fixed](empty-node-of-two-clusters.md). |
| A moved directory's parent is not synced | It is [fixed](unverified-checkpoint-files.md). |
| Renames and unlinks were never lost in a power-loss test | True only of the virtual machines. `MemoryDisk::crash` keeps or loses each unsynced creation, rename and removal separately, and the simulator and the storage tests run on it. |
| A node that meets another version advises `recover` | It was real, and is [fixed](recovery-during-upgrade.md). |
| Unexplained elections in `catch-up`, and during a checkpoint install | Not reproduced, and still unexplained. |
| 217 calls unanswered after a reconnect storm | Not reproduced, and still unexplained. |
| An audit finding on c3f357c that was not examined | Not examined. Its journal entry does not say what it was. |

The two attempts ran once each, with the debug profile, on 32 cores at a load average near 100. They are far smaller than the original runs, so they refute nothing at that size.

| Arguments of `curlew-bench` | Result |
|---|---|
| `catch-up --rows 500000 --tasks 10000 --connections 2000 --calls-per-s 2000 --duration-s 60` | Both nodes installed a checkpoint. No election, failed call, gap or violation. |
| `failover --rows 100000 --tasks 10000 --connections 15000 --gateways 3 --calls-per-s 2000 --kills 0 --duration-s 15` | It drained. No election, failed call, gap or violation. |

The original runs shared their machines with test suites, and a leader that is silent for 100 ms is replaced. That would explain the elections, but their logs were not kept.
Nodes now log each election's cause with their longest stalls.

## Later leads

| Lead | Result |
|---|---|
| `recover` is wrongly refused if a damaged log ends with an older empty entry | Not reproduced, with a damaged frame or a damaged checkpoint (`recovery_ignores_empty_entries_at_the_end_of_an_unusable_log`). Only a log without any data reports an entry that may be empty: its base. Its damaged checkpoint may then hold records, so the refusal stands, and `--skip-damaged` ends it. That case was read, and not run. |
| A lost member that can read nothing rejoins by itself | True, and no fault. It equals a member with an empty disk, takes a new id, and keeps its files for good (`lost_member_that_can_read_nothing_keeps_its_files_for_good`). |
| A gateway forgets its epoch after a new `--listen`, or beside a damaged file | Both were real, and are [fixed](gateway-serves-retired-epoch.md#two-more-ways-to-forget). |
