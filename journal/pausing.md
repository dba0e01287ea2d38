# Pausing a procedure or task

## The problem

A harmful procedure or task could be stopped only by a deploy, and a restore ran every overdue task at once, including the one whose damage
the restore was to undo.

## Where a pause is stored

A new system tree holds the paused names. An absent tree is empty, so older data needs no migration. A flag in the catalog would have
changed a stored encoding, and every deploy would have had to copy it.

The check reads that tree through the call's transaction, after the duplicate check. A retry therefore gets its stored outcome, and a
speculation that preceded the pause fails validation like any other conflict. A refused mutation costs one record. Refusing it in the router
would save that record, but could say `not_executed` while an earlier attempt is still queued.

## Paused tasks

| Option | Why not, or why |
|---|---|
| Move the tasks out of the time index at the pause | Applying that record would take time in proportion to all tasks, on every node. |
| Postpone each one when it is due | It writes a record for each task and interval, and loses the order. |
| Step over them in the leader's search | Chosen. The search's lower bound passes each once, and a resume resets it. A search takes at most 1,024 steps, so calls run in between. |

Only due tasks are stepped over. If future ones were, every newly scheduled task would lower the bound and cause them all to be read again.
A new leader, and a deploy, step over the backlog again. None of this was timed.

## Restore

Committing pauses after the restore leaves a window, because the first leader runs overdue tasks before an admin's call can arrive. The node
therefore verifies the backup's hash, adds the pauses to the loaded state, and replaces that one tree's file in the manifest that founds the
cluster. Peers and restarts load the same state.
