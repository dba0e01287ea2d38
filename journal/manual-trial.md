# A trial of the manual, and its rewrite

This is a model reader's trial. One model that had not seen the source, the journal or the design used only the README,
`docs/` and the release binary of `4e73db8c`. No person took part, so "unclear" below is that model's judgement. It read
the relevant pages whole before it typed a command, which a hurried person would not do.

## The trial

| Task | Result |
|---|---|
| A tool library: two tables with a reference and a unique index, mutations, a task, an action to a loopback server, and a live query with a join in a Node client | It deployed, passed `tsc --strict` and ran at the first attempt. The action was retried after a 503 under the same key, and the live query showed all three states. |
| Five nodes on loopback, with `backup --follow`. Two were killed, one more write committed, and then the other three were killed and one of them wiped. | `curlew status` printed the right `recover` command. |
| Recover from the two stale nodes, readmit two nodes with data, and restart the wiped one | All five hashes were equal. `member readmit` counted the one missing record, and `curlew log --data-dir` showed it. |
| Restore to a time before the recovery | The rows were right, but one serial key was reused. |

No command failed, and no page was wrong about a command's flags.

## What the product did wrong

| Finding | Change |
|---|---|
| After the recovery, an insert got the key 4294967300. After the restore from the same archive, another row got that key, with no warning. The known issues described this, but the restore procedure did not, and the archive listed the recovery as a timeline. | A restore from an archive now skips the keys of every timeline (`b0328b8d`). |
| `curlew init` printed ``waiting: waiting for `curlew init` `` while it was creating the cluster. | Reported as cosmetic. |

## What the manual lacked

| Gap | Change |
|---|---|
| No page showed how to start a cluster. The reader assembled it from one node's flags in the command reference. | "Starting a cluster" opens the operations page. |
| The procedures for a recovery and a restore did not say that actions stay paused. Only the commands' output did. | Both have the step `curlew resume`. |
| The recovery procedure began halfway down its page, after the fault model, election timers and quarantine. | The page opens with a table of problems, and then that procedure. The mechanism is in `docs/internals/consensus.md`. |
| The archive held the write that the recovery gave up, and no page said to look there. | The procedure's last step does. |
| The live query examples used a `client` that they never created. | They create it. |
| Closing the client gave a last snapshot with the status `failed`, which looked like an error. | The table says to unsubscribe first. |

## Sentences that lost the reader

These are typical. Most had a pronoun whose noun was two clauses back, or an everyday verb with a technical meaning:
"pass" stood for exceed, overtake, give and succeed.

| Before | After |
|---|---|
| The requests to other origins pass those that wait for a full one. | An origin at its maximum does not delay requests to other origins. |
| An order that is cancelled while its charge is in flight is therefore refunded by the handler. | If an order can be cancelled while its charge is in flight, have the handler check the order and schedule a refund. (The first form reads as if Curlew did it.) |
| A new mutation of a procedure without a backoff is sent at once, with up to four that an overload holds ahead of it, and waits behind any more. | Mutations of other procedures wait only if over four held mutations are ahead of them. |
| If a member is silent, the survey takes 2 s, and lasts until its node has run for 4 s. | It waits 2 s for a silent member, and in any case until the node that runs the command has run for 4 s since its start or its last pause. |
| A rollback without a trace, while the node starts in a majority that reaches no other copy of an entry that it has forgotten. | A node forgets a record in an undetected rollback, and then forms a majority that reaches no other copy of that record. |
| The cluster is neither the archive's nor restored from it | The target is an archive of an unrelated cluster |
| Within 1 s of such a refusal, 20 ms are enough. | For 1 s after such a refusal, a backlog of 20 ms starts the refusals again. |

## The rewrite

The aim was a manual that is both shorter and clearer, and the two conflicted. A compressed sentence needs more words to
become clear, and nearly every sentence held a limit or a rule that had to stay. So the manual as a whole did not shrink.
What changed is where the words are: timers, stored formats, measurements and algorithms moved from the users' pages to
the internals. The changelog's list of fixes in 0.3.0 was condensed. `bugs/` and the commits have the details.
