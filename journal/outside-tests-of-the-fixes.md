# Outside tests of 0.4.0 and of its fixes

All testers were language models that had not written the code. Each find was shown on real processes with a control, unless its file in [bugs/](bugs) says otherwise.

## Three testers of 0.4.0

| Part | Covered | Finds | Fixed |
|---|---|--:|--:|
| The core | 16 recorded runs with about 350,000 mutations and 113 lossy recoveries and restores, the data limit, TLS and rotations of the secret | 6 | 4 |
| Clients and connectors | About 100,000 checked mutations under about 240 faults | 5 | 4 |
| The operator's tools | Random commands under load, and kills during restores, recoveries and readmissions | 8 | 2 |

No record showed a lost write outside a forced recovery. The core's finds all came from reading the code.

## Seven testers of the fixes

| Fixes | Finds | Regressions among them |
|---|---|---|
| Archives and deploys | 7 | A recreated table reused serial keys after two restores. |
| Verdicts and secrets | 4 | A browser's resend got `not_executed` for a committed call. A secret leaked if the environment file changed during a call. |
| The gateway | 3 | The new limit on HTTP connections let one address block all others. Steady TLS readers were reset, which is only reduced. Prompt readers got `overloaded`. |
| The bundler | 2 | Without tree shaking, mathjs and d3 did not deploy, and neither did a dead `require`. |
| Storage and consensus | 2 | None |
| The node's memory, and imports | 2 | Queued actions never ran past a lowered limit. Two hung origins blocked the others. |
| Clients, and the pruning of packages | 3 | None that 0.4.0 lacked |

Nearly every new limit refused something that had worked, so a fix that adds a bound needs a comparison with the previous release under ordinary load.
These testers repaired most of their finds themselves. They also read the existing tests that the fixes had changed. The simulator's check of seals was judged
looser than the product's rule, and two checks of the audit had been weakened and were restored.

## Two testers of those repairs

| Repairs | Finds | Regressions among them |
|---|---|---|
| The servers' | 2 | The archive took a silent node for an abandoned epoch, and `--retain` then deleted the real timeline. Prompt TLS clients were evicted. |
| The clients' and the import's | 5 | Three were in the new handling of another issuer's store, and of the saved gap notice. |

All seven were fixed, the evictions only in part. Those last fixes have had no tester, and neither has one assertion that they changed, in
`saved-subject.test.ts`.

## The simulator

Seeds 0 to 11,999 passed on 9cfdea8b. The planted bugs were checked only for still matching the source.

## Leads that nobody has reproduced or refuted

- One node's fast clock may expire its retained log early.
- `export --local` through a gateway may read a removed or sealed node.
- A retired log cursor sometimes gets `log_compacted` in place of `failed_precondition`.
- A deploy did not wait, once, while the only upgraded node was down.
- `curlew log` omits revocations, although the manual tells the operator to repeat the lost ones.
- A gap's `seq` may not raise a client's read cursor. A quiet follower of `/v1/log?table=` may get no newer cursor.
- A live query that fails with `overloaded` dropped its optimistic updates.
- A browser's resend that the leader refuses, while the first copy is still delayed, can get `not_executed`.
- At a small, full size limit, four or more busy actions may starve the last one.
- A gateway that restarts with another `--listen` forgets its stored epoch, and a node's gateway with a damaged epoch file stores none.
- A `--from` that is given for diverged epochs also overrides the refusal for a damaged log. `recover` may wrongly refuse if a damaged log ends with an
  older empty entry.
- `log --data-dir` may print replaced entries before a gap, and then skip real ones.
- An interrupted restore writes no `cluster-ID.time`, so that copy may take over the archive.
- The audit never sends `Curlew-Only-Attempt`, so it no longer checks `not_executed` for keyed HTTP calls.
