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

## Three testers of 488540c6

| Part | Covered | Finds |
|---|---|--:|
| The core | Five recorded runs with 443,642 records and 246 faults, two of them upgrades from 0.4.0 with rollbacks | 3 |
| Clients and connectors | 109,000 checked commits, 590 killed or reloaded persistent clients, and 794 gap notices | 8 |
| The operator's tools | About 60,000 writes beside random commands, and 1,300 random deploys compared with the archive | 10 |

The core's record had no lost write, and its three wrong `not_executed` answers came from gateways of 0.4.0. The worst finds were a reload after a gap notice that
missed rows, a replaced cluster that took its archive back and pruned its successor's, and an intact majority that waited for a log behind a bad link. The changed
assertion in `saved-subject.test.ts` was judged stricter than the old one.

## Seven testers of the later fixes

| Fixes | Finds | Regressions among them |
|---|--:|---|
| Presence | 4 | A deleted row made `onOffline` throw for ever, so `onOnline` never ran again. Token refreshes delayed other subjects' reports. |
| Actions | 3 | The reset of a connection cut an upload that its origin had answered early. |
| Archives and restores | 5 | A revocation from a fast clock locked users out after a restore. Restores of one backup could share serial keys. |
| Clocks, logins and the actions' HTTP client | 3 | A request ran twice after HAProxy's `REFUSED_STREAM`. A commented-out secret stayed in force. |
| Permits and resumes | 4 | A slow earlier rule, or too many rooms, stopped resumes. A rule with a row for each token gives a gap notice, which is open. |
| Clients, imports and the bundler | 5 | `loadMore()` froze optimistic updates. A live query took an older result. `--ignore-column=_id` dropped `id`. |
| Consensus and TLS | 2 | None. Both were errors of the manual. |

These testers fixed 22 of their 26 finds themselves, and read most of the changed tests. The next testers tried most of those repairs. A further reader checked the remaining changed tests, and found five weaker. Three were repaired: the Kotlin driver's count, which had read with a
cursor and now reads without one, and two lost cases, of a sealed node's deleted segments and a gateway's deleted directory. The test of damaged schemas
compared only two columns [for a time](bugs/weakened-checks.md), and the TypeScript unit tests' timeout rose from 5 to 60 s.

Tests of real processes failed when the host took half of the machine's CPU time. The simulator's tests, each with a thread for each core, now run at a lower
priority, and at most eight end-to-end tests run at once.

## Three testers of b394a129

| Part | Covered | Finds |
|---|---|--:|
| The core | Three runs with 147,762 writes and 36 lossy recoveries and restores, and three with 377,594 records and about 130 faults against a model | 6 |
| Clients and connectors | About 42,000 commits against an exact checker of rooms, 77 bundled programs and 30 packages | 4 |
| The operator's tools | 63 restores of random records from histories of both releases, 559 random imports and 68 random recoveries | 5 |

No record lost a confirmed write, and the three wrong `not_executed` answers again came from a gateway of 0.4.0. Five finds came from earlier fixes: a driver who stayed online for good,
lost events behind a gateway credential, resumes that reloaded the top level, a restored pause that 0.4.0 applied differently, and serial keys that two restores shared.
A copied data directory that takes over an archive stays open, and so does a recovery's `resume` before an upgrade is finalized. The others are fixed, some with a listed remainder.

## Seven testers of the last fixes

| Fixes | Finds | Regressions among them |
|---|--:|---|
| Slow calls and deploys | 3 | A waiting deploy cancelled a skip of serial keys. A trial run made a task of 12 ms miss occurrences. |
| The gateway | 3 | A token that arrived during an upload restarted it. |
| Recoveries | 7 | Ordering recoveries by their clocks gave one job to two drivers, so [that fix was undone](bugs/abandoned-epoch-gives-no-gap.md). A recovery with a new secret and new addresses never served. |
| Elections | 3 | A handover chose a voter that lost large packets. |
| Actions, restores and imports | 4 | A rollback to a leftover nested `renamedFrom` was refused. |
| The bundler and the pages | 4 | Two kinds of CommonJS modules failed. The booking page kept an old notice. |
| Room access and clients | 4 | An expired token opened later events to a resume. A Node process overtook an ended client's mutations. A store of 0.4.0 lost a mutation after a change of issuer, which is partly open. |

These testers repaired most of their finds themselves. **No tester has tried those repairs,** or the six fixes that came from [the leads](leads.md).
Nobody has tried the retries of the epoch file, or the chart's check of an upgrade, apart from their authors.

A last reader accepted the changed tests of consensus, of the overload and of slow resumes, whose clients now ping. It found two looser than necessary. The retry in the
tests of restored revocations was narrowed. `check_typed_value` still excuses a "duplicate field" error without confirming that the value has one.

Six tests failed once or twice while the host took about 40% of the CPU time. Three were corrected: that retry, a fault test whose token expired before its first join, and the top level
of `packages_app`, which now runs before the concurrent tests. Three are unchanged: the demo's events, a presence after a lost gateway, and a refresh of a token of 3 s.

## Three testers of e042a753

| Part | Covered | Finds |
|---|---|--:|
| The core | 20 recorded runs with 1.35 million records, 438 faults, 47 recoveries and 28 restores. They had TLS, rotations of the secret, the data limit, and upgrades and downgrades. | 2 |
| Clients and connectors | 11 runs under faults with about 300,000 records and 11 million events, and 166 persistent clients that were killed or closed | 2 |
| The operator's tools | 45,000 writes through 271 restarts, wipes and changes of release, and 422 deploys against a model | 4 |

No record lost a confirmed write outside a forced recovery or a restore. Both finds of the core were also the operator's, which leaves six. Five are fixed:
[old copies and silent pauses](bugs/old-copies-count-as-complete.md), [a started action's key](bugs/action-started-before-finalization-has-no-key.md),
[a live list's `seq`](bugs/load-more-lowers-seq.md), and, except across a change of leader, [events after their gap notice](bugs/events-follow-their-gap-notice.md).
A backup with one URL still leaves a gap before an upgrade is finalized. Five leads of these and other testers all reproduced, so reading still finds bugs.

## Nine testers of the final fixes

| Fixes | Regressions | Other finds |
|---|---|---|
| The servers' untested repairs | An action's timeout broke a pooled connection. | A drain behind a proxy loses a reply, which is open. |
| The clients' untested repairs, and the chart | A polyfill of `Intl` lost its receiver. | A Python set was split at its comma. Stalled adopters delayed each other. |
| Access functions and revoked listeners | Through a gateway of 0.4.0, a `not_executed` call committed. | |
| Serial keys after a recovery | A restore kept a pending skip. A restore after two recoveries starts below their keys, which is open. | Stalled time gave two recoveries one key. |
| Started actions and live lists | A list kept a `seq` from before a restore. | A restarted leader looked slow. |
| Archives and restores | A record of three timelines was refused. One fast node dates a restore, which is open. | |
| Tokens and presence | Expired tokens worked after a suspension, so [that fix was undone](bugs/clock-correction-expires-tokens.md). | A reused presence name, and a revoked listener across a node's restart. Both are open. |
| Gap notices | A repeated notice was too short. | |
| The last repairs | None | Storing a compiler mismatch blocks the router during a hung sync. Calls still succeeded. |

The finds that are not marked as open were repaired by their testers. The next testers tried those repairs, some only by their scripts and tests.

These testers also read the changed tests, and judged five looser. The demo's test resumes its stream after `unavailable`. A deploy's test waits for a follower's new limit.
A recovery's first serial key has no upper bound, because it depends on the time. The test of a batch's search would pass if that search returned. The test of a corrected clock, which is
now expected to fail, checks fewer calls. The simulator's operator passes `--latest-copies`, so no seed moves directories without it. `check_typed_value` now confirms its duplicate key.

## The simulator

The 74 planted bugs were caught on e042a753. A sweep of 854857d1 failed in 11 of 1,200 seeds, [because its operator never resumed actions](bugs/old-copies-count-as-complete.md), after runs
of 300 seeds had passed. Seeds 0 to 22,999 passed on 465715c6.

On ba670be2, 99,996 of seeds 0 to 99,999 passed. Two independent model readers traced the other four, and saw no lost write or wrong answer before each stopped. No check was changed, and their corrections have not been run.

| Seed | Failure | Diagnosis | Proposed correction |
|---|---|---|---|
| 95321, 95471 | A gateway never becomes ready. | The open bug of [an abandoned epoch](bugs/abandoned-epoch-gives-no-gap.md). In 95471 only a gateway had followed it. | The operator restarts that epoch's gateways and clients, as the manual says. |
| 35525 | A sealed node takes part without a command. | Probably the check: it misses a rollback of a node that is being removed, and assigns its old seal to the new epoch. | `record_boot` learns of each rollback from `damage_disk`. |
| 71632 | The operator never finishes, although all members are ready. | Probably the operator: it waits for the retirement of an epoch that committed its first entry and never served. | `is_given_up` accepts an epoch that never served. |

## Leads

[The table of leads](leads.md) says what became of these testers' leads, and of the earlier ones.
