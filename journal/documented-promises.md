# Where the documents promised less than the requirements, or disagreed

An independent model reader listed 30 such places at a382b02. Each was compared with the code. The system changed where a requirement was broken and a fix existed, and the text where two pages disagreed.

## Less than the requirements

| | Case | Verdict |
|--:|---|---|
| 1 | Durability | System fixed for copied files and unaided recovery. A block-device rollback with every other copy unreachable [has no fix](bugs/rollback-evidence.md), and is a known issue. `recover` is the operator's consent. |
| 2 | Gap notice | [System fixed](bugs/rollback-of-all-disks.md), except for cursors that released WebSocket clients compose. |
| 3 | Catch-up | No conflict: the requirements allow a gap notice at a reconnect, and the history must be bounded. |
| 4 | Tasks run | Kept. Running each missed occurrence would turn an outage into a burst. Running a task that passes the data limit, or that crashed a node, would stop every node. Both stay visible in `curlew task list`. |
| 5 | Tasks commit once | The restored history has each occurrence once. guarantees.md now says that a restore runs later ones again. |
| 6 | Minority | No conflict: such a node commits nothing from the start, and emits only committed events. Noticing a partition takes a timeout. |
| 7 | One run | Text: one run takes effect. A slow call's discarded runs have none, apart from their log lines. |
| 8 | Hot room | Latency targets, which performance.md reports as missed. The slower writes are a known issue. |

## Between documents

| | Case | Verdict |
|--:|---|---|
| 9 | Retries | Text: the README names the client libraries and the idempotency key. |
| 10 | Key retention | Text: at least 10 minutes. The time for which it takes memory stands once, in feature-timing.md. |
| 11 | Old disks | Text: guarantees.md names the rollback without a trace. |
| 12 | Loss without consent | System fixed: no epoch starts without a command. |
| 13 | Cursor reads | System fixed (K6). P2 names the cursors of a replaced history. |
| 14 | Session order | Text: guarantees.md has both exceptions. |
| 15 | Reused call id | Text: the error is for HTTP's keys. A session's id is its client library's, and has no fingerprint. |
| 16 | Withdrawn access | System fixed for the last permitted events (K12). P3 says "while it lacks access". History from before a grant is a known issue. |
| 17 | Hot room's listeners | Text: they miss nothing, or get a gap notice. |
| 18 | Slow mutations | System fixed (K10, K22), except for a call that reads other rows in each run, which is a known issue. schema.md now agrees. |
| 19 | Backfill | Text: guarantees.md speaks only of the write that breaks the constraint. |
| 20 | References | System fixed up to the limits of a call (K7). A larger cycle is a known issue. |
| 21 | Restored hash | Text: the restore checks the loaded state against the hash, before it sets the new epoch. |
| 22 | Saved mutations | System fixed for `localStorage` (L1, L2). The example says that the wait is before the first send. Other shared storages are a known issue. |
| 23 | Revocation | Text: on a follower it takes effect when its record arrives. That a restore undoes it is a known issue. |
| 24 | Issue time | Text: only for a subject that has been revoked. |
| 25 | Stored outcomes | System fixed (K16), except within an address group, which is a known issue. |
| 26 | Memory | System fixed (K25): the default limit follows the sizing rule. |
| 27 | A gateway's node | Text: cli.md was outdated. |
| 28 | Long links | System fixed (NC5), and the timers grow by themselves, so the advice to raise the timeout is gone. |
| 29 | Old formats | Text: no release wrote batch version 1. |
| 30 | Encryption | Text: the README names loopback and the TLS proxy. |
