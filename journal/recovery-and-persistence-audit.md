# Audit of sealing recovery and client persistence

This audit is model-labelled. The model wrote neither design. It later wrote three of the fixes below (R2, R5 and the second half of R1).

**Result.** No run lost a write that a remaining member held or that a recovered epoch had acknowledged. No confirmed mutation was lost or run twice.
The audit found five wrong answers, which are fixed, and two limits, which the manual now states.

## The problem

The [earlier audit](independent-audit.md) stays inside the fault model, fails if the epoch changes, and uses no client library. Its journal has one
order, so it cannot describe two histories that both acknowledge writes.

| Option | Why, or why not |
|---|---|
| Add recoveries to the existing fault schedule | Most of its 49 checks would need an exception for lost writes, which would weaken them for all other faults. |
| **One cluster for each scenario, and entries that name their parent** | Chosen. One entry identifies its whole history, and a failure has a short list of steps. |

A recovery may lose writes, so the checks need to know which. They use three bounds:

- Two members stop first, so every later quorum includes the one survivor. Nothing at all may then be lost.
- Otherwise the new epoch must hold everything through the highest `appliedSeq` of a remaining member.
- After random commands, every entry that a client saw must be in the cluster or in some node's kept files.

## The promises

They come from the five promises in `docs/reference/guarantees.md`, and from `docs/operations/recovery.md` and `docs/guide/persistence.md`. `PROMISES` in
`audit/curlew_audit/recovery/checks.py` lists 17, and in `persistence/checks.py` 9. The audit's tests plant a violation for each check of a record.

## Runs

All ran on one shared 32-core machine at a load average of 60 to 150, with debug builds unless stated. The commands are in `audit/README.md`.

| Audit | Size | Findings |
|---|---|---|
| Recovery, before the last fixes | 130 scenario runs, 138 recoveries, 180,202 acknowledged calls | R1, R3, R5, L1 |
| Recovery, with all five fixes | 43 scenario runs, 55 recoveries, 43,642 acknowledged calls | None in this release. One run met R3 in 46df65c, before its upgrade. |
| Persistence, seeds 1 to 3 | 138,329 commits, 114 cluster faults, 1,451 killed processes, 301 crashed tabs, 120 killed browsers, 446 reloads | L2 |
| The earlier audit, seed 1, a release build from before consensus was split | 34 faults, 40,093 commits | None; 2 of 49 promises not exercised |
| The earlier audit, seed 2, on 29c5af5 | 47 faults, 66,772 commits | None; all 49 promises held |

Reading the code found R2, and following the manual step by step found R4. A readmission with 400,000 further rows, and a restore after a recovery, were tried once and were right.

## Findings

| Id | Finding | Now |
|---|---|---|
| R1 | `member readmit` said that 419 records were missing where 430 were. The founder was a cut-off leader, whose uncommitted tail the majority had replaced. The first fix missed the mirror case, in which that founder is the readmitted node (161 for 177). | The command gives no count where the logs cannot prove one. |
| R2 | A persistent client without subscriptions saved no epoch. After a restart it wrote to the lost members of a recovery that it had seen. | The epoch is saved with the state. |
| R3 | A sole survivor briefly reported that it was ready in the retired epoch. | It is not ready until it has applied the new one. |
| R4 | `/v1/watch` ignored `Last-Event-ID`, so an `EventSource` that had seen the recovery showed the lost members' results. | It gets `unknown_epoch`. |
| R5 | Each shard of a gateway followed epochs alone. One answered from the recovered epoch, and 15 ms later another took a write for the lost one. A healthy shard links to few nodes, so nothing bounded that. | Shards share the newest epoch, and check it with one atomic load before each response of a node. |
| L1 | A recovery commits its founder's uncommitted tail with the serial keys that it has. The lost members can acknowledge the same keys for other rows. | Documented. The founder cannot tell which of those records had committed. |
| L2 | Another tab adopted a page's slot while the page was in the back/forward cache. The page's later mutations overtook the adopted ones. By the code, a reload beside a second tab can do the same. | Documented. Waiting for the adopter would stop every tab behind a frozen one. |

Four sentences of the manual failed, and were rewritten. Cutting lost members off from clients alone does not let `recover` run. A standalone gateway can route the
command to a lost member. A sealed node's gateway does not serve `backup` or `export`. Nothing said which records of the kept files are the missing ones.

## Wrong guesses and gaps

- Three checks first demanded more than is promised, and were changed after they failed. Unique serial keys across all histories (L1) became "each key that a
  recovered epoch assigns exceeds all keys of the retired ones". That check leaves out epochs that 46df65c recovered, which skipped no keys and still
  reuse them after an upgrade. Order for each client (L2) became order for each slot.
- The first check for R4 passed on the faulty build, because it read too little of the response. It now fails on that build.
- One persistence run never ended. The harness had no timeout for closing a tab, which is the likely cause. With one, the same seed passed.
- `rollback_beside_holder` and `rollback_of_all_nodes` passed on 46df65c too, so they do not demonstrate the new vote rule or the branch of each term. The vote rule needs a
  holder that has forgotten its peer's syncs, which only the consensus tests construct.
- Kills do not drop the page cache, so power loss is not audited. Neither are full disks, Firefox, Safari or React Native itself.
