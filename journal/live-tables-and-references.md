# Live tables and references

Both need the rows that a call wrote, and an application that uses neither must not pay for them. A transaction
therefore tracks the writes only of tables whose schema says so, and does the work when the handler has returned.

## `publish`

| Option | Verdict |
|---|---|
| A declaration, such as a room and a field | Needs no interpreter, but cannot say "open jobs only", compute a map cell or hide a field. Not built. |
| A function that runs in each `ctx.db` write | Sends intermediate values, and runs inside the handler's module state. Not built. |
| A function that runs once after the handler, on the first and last value of each row | Chosen. Cascades and imports take the same path. |

The rooms that a row leaves are computed from its old value instead of being stored, which costs no memory. That is
right only if the function depends on nothing else, so it runs from the interpreter's snapshot, without a clock or `ctx`.

## `t.ref`

The check waits for the commit, so that rows can be written in any order and in cycles. Delete actions do not wait: a
handler that deletes a parent and then scans its children must not see them. They run from a queue, because a chain of
4,000 rows would overflow the stack. Each reference has an index that starts with its field, so no check scans.

## Cron

`croner` parses and searches, on `jiff` with bundled zone data. Its default treats `0 1,13 * * *` as an interval, which
runs twice in a repeated hour and not at all in a skipped one. Its `NoWildcard` rule treats every listed time as a daily
one, so that is used. The executor records each next due time, so applying a record needs no zone data.
