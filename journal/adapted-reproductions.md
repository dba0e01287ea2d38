# Adapted reproductions

Of the 133 scripts that reproduce the bugs of a382b02, 125 pass unchanged at 4b4541e. In the other eight, a fix changed a step on purpose. A copy of each adapts
that step, keeps the check, and passes.

| Bug | What the fix changed | Adaptation | The copy on a382b02 |
|---|---|---|---|
| [A founder that crashes after a move takes writes alone](bugs/epoch-without-command.md) | A move needs `curlew recover`. | Run it when a status asks for it, before and after the crash. | Fails |
| [A moved checkpoint is not synced](bugs/unverified-checkpoint-files.md) | The same | Run it when a status asks for it after the move, but not after the power loss. | Fails |
| [A rollback of all nodes gives no gap notice](bugs/rollback-evidence.md) | Files that are copied in place are recognized, and need `curlew recover`. | Run it when a status asks for it. | Fails |
| [One old disk loses a write](bugs/rollback-evidence.md) | The old copy forms no majority. | The call during the outage may go unanswered if the node reports copied files. | Fails |
| [Intact nodes stay forked](bugs/forked-logs.md) | A plain copy forks no log, and a forked node waits for an operator. | Keep the inodes through hard links, as a block device would. Then empty the forked nodes and recover, as the statuses say. | Fails |
| [A new nested field makes a row too large](bugs/deploys-past-limits.md) | The deploy is refused. | After that refusal, the import's target gets the old schema too. | Fails |
| [An `iat` in nanoseconds stops every node](bugs/gateway-panics.md) | A node refuses the token. | The preliminary call may get `invalid_token`. | Fails |
| The documented migration stops at a character above U+FFFF | The example in `docs/guide/schema.md` | Use the current example. | Passes, since the bug was in the document |

The copies for the gap notice and the old disk restore plain copies of files, so they show nothing about a block device's snapshot. That can still lose the write, which is a known issue.

The copies were later written again from this table, and gave the same results at 014258e. On a382b02, the copy for the forked nodes failed in 5 of 7 runs.
Its check sees a loss only if a forked node wins one of eight elections.

## Release 0.4.0

Of the 150 scripts for the bugs of 46df65c and earlier, 140 pass unchanged at cfa5971c. Nine more pass as copies: [eight with the steps of the sealed recovery](review-of-the-sealed-recovery-tests.md#reproductions), and one with the new path of the schema guide.

The last one gives 20,000 blocked tasks about a minute. It failed in two of three suite runs on the saturated machine, with no election or stall warning in the log that was read. Side by side at a raised priority, it passed after 64 s on 46df65c and 66 s on cfa5971c.
