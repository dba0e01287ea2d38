# A recovery seals nodes, and no node guesses which history wins

## The problem

At 46df65c, a node that met a forced recovery decided by itself whether to yield. It used the ages of its last majority and of the command, which nodes passed on in
memory, and the number of nodes on each side. Four rounds of fixes added protected writes, resumption records and a lease for the leader's own records, and left ten known issues.

The worst case was not among them. An operator recovered by the manual. The lost nodes booted before their uplink worked and ran one task, which made them a majority with a
newer write. All five nodes then answered `null` for a row that the recovery had acknowledged.

No better guess exists. "Write, stop, recover" and "recover, write, stop" leave the same disks.

## Options

| Option | Result |
|---|---|
| Another exception, for tasks | Not built. Each earlier exception caused the next bug. |
| Recover offline into a new cluster, as etcd's restore does | Not built. A model-labelled review estimated 1,200 fewer lines. The operator would choose the log, and nothing would stop the old side. |
| Whoever answers starts an epoch, and a node stops when it hears of its epoch's successor | A prototype model found two failures. A survivor acknowledges a write with returning nodes after it has reported its log. Two recoveries of one parent both serve for ever. |
| **Name the lost nodes, seal before reporting, and stop on any formed epoch that is not retired** | Chosen. The prototype model found no failure in 199,816 states (three nodes, two commands) and 22,853 (five nodes, one). Those are prototype figures, without wipes, readmission or membership changes. |

## What the prototype left open

| Case | Decision | Rejected |
|---|---|---|
| A delayed or repeated command | It carries the receiver's boot id, and the receiver's own clock from the report on which it is based. The receiver refuses it after 3 s, or if its seal has changed since. | The boot id alone. A seal that arrives after the majority has returned finds the same boot. |
| Concurrent commands | A node announces its command before it probes, so one of two sees the other. The lower random id is refused. Commands that cannot see each other stop when a shared member changes. | Letting the higher id seal over the lower. The lower could report success for an epoch that never forms. |
| A node without a log, which is empty or damaged | Its seal is in memory. It has no id, so it acknowledges nothing. After a restart it enters an epoch that awaits it and retires its own. | A separate file for the seal, with its own crash and full-disk cases. |
| A node that has joined an epoch, and holds none of its entries | The retired list is stored with the Raft id. | Reading it from the log only. The node would seal itself on hearing of a retired sibling. |
| A member dies while the epoch forms | The operator repeats `recover` with it in `--lost`. | `member remove`, as before. Two interleaved commands retire each other's epochs, and both could then form. A node also seals on a formed epoch that retires its own, for the same case after wipes. |
| A sealed node's id | It stays until a new one is stored. So a node that an abandoned command sealed returns to its epoch with no transfer. | |
| A readmitted node whose log is a prefix | It still fetches a checkpoint. Its kept files are hard links, so continuing the log would change them. | |
| When the files are kept | Before the answer to `member readmit`, so a full disk is the command's error. | At the install, as before. The command would have to outlast the transfer. |
| A checkpoint of the new epoch | Every node writes one once it has applied the epoch's first entry. | Writing it on request. A member whose log was damaged later would fall back to the retired epoch, and need an operator. |
| Serial keys | They advance once for each epoch since the kept log's own. They also advance without `--lost`, if a majority lost its logs or a formed epoch is abandoned. | One block with `--lost`. Undoing a mistaken recovery would reuse the mistaken epoch's block. |

## Wrong guesses

- A node that had joined an epoch which never formed was neither sealed nor able to return, once that epoch's first node was wiped. `member readmit` now accepts it while another epoch has a leader.
- A command on the old side had no address for members that only the new epoch has, and advised naming running nodes as lost. Nodes now probe the members of their members' epochs.
- "Every member answered with a complete log" did not mean "nothing is lost" when the nodes of a later epoch answered with empty disks.
- The count of missing records took a compacted entry for a shared one. A model-labelled test under load got 419 where 430 were missing. It is now unknown in that case.

## Cost

A lost member that returns with its data needs a command, even if its log is a prefix. So does a disk that is rolled back to before the recovery. An abandoned recovery that
reappears stops the cluster until one more `recover --from`.

Five processes of a debug build on one shared 32-core machine, one run:

| Step | A few rows | 120 MB |
|---|--:|--:|
| `recover --lost` of three nodes, until both survivors are ready. It waits 2 s for the lost nodes. | | 2.3 s |
| `member readmit`, until its answer | 0.15 to 0.34 s | 0.09 s |
| The same, until the node is ready | 0.32 to 0.45 s | 0.61 s |

The first recovery of that run was made by 46df65c. After the upgrade its lost nodes sealed themselves, and each reported its 7 missing records.

## Tests

`tests/sealing.rs` and `tests/interrupted_recoveries.rs` in `curlew-consensus`. One test runs all 64 combinations of the stops, writes, restarts and second recoveries that used to decide the winner.
Another crashes or wipes a node every 3 ms of a recovery. The reproduction of `bug-recovery-prefers-empty-entry.md` now passes `--lost`, with the same check.
