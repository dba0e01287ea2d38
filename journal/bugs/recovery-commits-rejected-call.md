# A forced recovery commits a call that was reported as rejected (open)

**Found by** an independent model tester of the core, on 0.4.0.

## How it showed

A leader was cut off with one driver's call unconfirmed. The majority gave the job to another, and rejected the first driver's retry. The majority was then lost,
and the deposed leader was recovered. The first driver had the job.

## Cause

A recovery commits the whole chosen log. That node has the same disk whether the lost members acknowledged those entries or replaced them.

An independent model tester of the record showed the same with an insert: both sides gave its serial key to different rows.

## Why no node can tell

n1 leads, appends an entry, and hears nothing more. It is then recovered alone.

| Run | The lost members | Right treatment of the entry |
|---|---|---|
| A | stored it, elected n2, committed it, and answered the client's retry | Commit it. It was acknowledged, and a remaining disk holds it. |
| B | never got it, elected n2, and committed another record in its place | Drop it. |

n1 has the same files, gets the same command, and receives no message in either. A is the usual case, since a follower is always a round behind the commit index.
[Giving the row a new key](../cursors-across-recoveries.md#what-a-fixed-skip-cannot-prevent) is wrong in A too.

## What changed

`recover` printed only the log's last sequence number. The node that starts the epoch now reports its first record that was not known to be committed. The command reads those
records from the new epoch's log, and prints their range and the serial keys that they write in each table. The log does not tell an insert from an update, so the list has both.

It costs the command up to 10 s more, if there are such records and the epoch is slow to form. The range is only in that node's memory, so its crash during the command loses the notice.

## Tests

`end_to_end::a_recovery_names_the_serial_keys_of_the_unconfirmed_records_that_it_commits` and `consensus::recovery_reports_where_the_unconfirmed_records_start`.
`recovery_commits_no_entry_that_the_lost_majority_had_replaced` is expected to fail.
