# Conflicts between the pages, and with the requirements

An independent model reader listed the promises of 0.4.0, and 67 places where two pages disagreed or a page promised less than the requirements. Where two
pages disagreed, the code decided. Those verdicts are from reading, and no new test checks them.

## Two pages disagreed

| Subject | What holds |
|---|---|
| A reader's metrics | `curlew:reader` gets all of them. |
| Unknown versions | One in a configuration entry counts as damage. The others are refused by name. |
| A continuous backup, and a standby | Each lacks what has not reached it, and nothing bounds that. |
| Retries over HTTP | Once while the key is remembered, normally 24 hours. The README and http.md had no limit. |
| Bulk commands | They need a gateway with the cluster secret. A backup, a restore and an export keep state on one node, and an import does not. |
| `member` | 10 s for each attempt, and `--timeout` for all. |
| Nesting | `malformed_request`, with status 400. |
| `access_denied` | `rejected` for a mutation with a rate limit. |
| Secrets | Curlew writes none itself, and redacts whole values from an application's output. |
| Paused actions | After `restore` and `recover --lost` only. |
| Withdrawn access | The guide's rule, which P3 now repeats. |
| A crash in a task | It fails the task. A kill or a power loss does not. |
| Previous values of published rows | The rows count towards a call's 8 MiB. Views beyond that reload the lists. |
| Writes during a backfill | The new index counts towards their limits. |
| An endpoint's errors | A system error has its own status, also if the handler lets it pass. |
| `--allow-drop` in a rollback | As in any deploy. |
| Rounding | Never in a procedure. An import rounds times, with a notice. |
| An admin | Passes every rule, but no gateway credential. |
| An advised move | Fails no call unless the node has lost its majority. |
| Leaving a frozen node | Normally within 1.5 s, and not 1 s. |
| `unknown_epoch` | Retried, on another node. |
| A live query's `seq` | Also decreases after a rollback of all disks. |
| Live queries change together | As the application reads them, only in TypeScript. |
| `not_executed` for a saved mutation | It needs a storage that keeps its writes. |
| An event stream's `closed`, and `token_revoked` | It can have a room's code. Only a new login resumes after a revocation. |
| Short bursts, and a slow body | Normally queued. A slow body gets 400. |
| Cursors | A client parses none, and builds only an event's. |
| Android | The Kotlin client has not run there. |
| `recover` and silent members | Every member that an answering one knows of must answer. |

## The system was fixed

Long round trips ([long-links-fail-calls.md](bugs/long-links-fail-calls.md)), a slow clock among two voters and its expired tokens, the clients of an abandoned
recovery, a started action that `task cancel` or a deploy removed, uncertain charges, ambiguous cells of an import, the copies of a top level, a cron occurrence after new
time zone data, a slow recurring task, presence functions that throw, a dropped presence, and an action's response at a planned change of leader. What remains of each is in
[the known issues](../docs/known-issues.md).

## The page promises less, and stays

| Requirement | Why the system does not meet it as written |
|---|---|
| No acknowledged write is lost, in one order, and a client sees its own | `recover` and `restore` exist to give up writes, and need an operator. An undetected rollback [cannot be told from a run that must serve](bugs/rollback-evidence.md). Each has an expected failure. |
| A cut-off node serves nothing | No node can know of a partition at once. It commits nothing, and answers only queries with a cursor for 1 s. |
| A procedure runs once | One run commits. A slow or conflicting one is repeated, so that it does not stop all writes. |
| A task runs once a majority is up | Not while it is paused, failed or blocked by the size limit. Missed occurrences run as one. A restore repeats later ones. |
| An action's request is sent once | That needs the origin's help, so every attempt has one idempotency key. |
| A listener resumes | Within a bounded history, and otherwise after a gap notice, as the requirement allows. |
| A dashboard shows nothing uncommitted, and at once | Optimistic updates are the application's choice, and `committedResult` has none. Detecting a frozen node takes a timeout. |
| The figures for scale, and 8 GB on a node of 16 GiB | Limits of capacity. [Performance](../docs/reference/performance.md) lists the missed targets. |
