# `--until` gave another point's rows, with status 0

**Found by** independent model testers of the archive and of other testers' leads, on 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| A time between a timeline's end and a restore gave the restored rows. | A timeline covered every time from its base's last record, which after a restore is an old one. | It covers the times from the copy of its first base. It starts at that base's record only if its own cluster wrote the record: in an archive's first timeline unless the cluster was restored, and after a gap within one epoch. `--timeline` still reads any time of a history. |
| A `seq` of the restored cluster, from before its first base, gave the abandoned rows. | A number was ambiguous only if two timelines covered it. | A number is ambiguous unless each later timeline's history holds that record. The command compares the record's branch with the ended branches in the later base, and always prints its timeline. |
| While cluster time stood still, a time gave writes from 15 s later. After a fast clock, a time lacked earlier writes. | The records' times were the only evidence. | `time_check.rs` compares them with the modification times of the files. It refuses a time if one record time spans three files or 2 s, or if the next record was stored 2 s before that time. |
| With slow syncs, one time gave 10 rows and later 0. | The head took the time of the read barrier, past a record that had an earlier time and had not committed. | A node whose log has unapplied entries reports only the time before its last record. The head also stays 250 ms behind, for a record that is on its way to that node, and never includes the last record's own millisecond on the evidence of that record alone. |

## Rejected

- A file with each timeline's fork, and the backup's clock in each log file. Archives of 0.4.0 would lack both, while their bases and modification times already hold the evidence.
- Refusing a number only up to the later timeline's end. Its cluster may have passed that end since, and the answer would change when the backup catches up.
- Refusing every time between a late record and the head that it was late for. A call that runs during a read would then make its own time unusable for good, to protect an export in the next half second.
- A record that closes each time. An idle cluster would write two a second.

## Cost

A number of an abandoned history needs `--timeline`, also past the later timeline's end. `end.time` is 250 ms older, and a stop takes 250 ms longer. A time costs two more listings.

## A stall that the backup did not follow

A single node's clock stepped back while no backup ran, and a time then included a later delete. The stall's records were in one file, like a burst of writes. Only the leader can tell the two apart.

Before it runs a call or task while its clock is 2 s or more behind the last record, it now adds one record that stores that time in the state (`stalled_time.rs`). A base therefore has the mark too. A time whose last record has
the marked time is refused, unless that record had been archived by then. A burst gets no mark.

**Cost.** One record for each stall, and one entry in tree 61. The refusal lasts until the next record with a later time, so it includes times after the stall's last write.

**Tests.** `test_a_time_exports_no_later_write_after_a_stall_that_the_backup_did_not_follow`, which failed before, and `only_a_time_that_is_far_ahead_of_the_leaders_clock_has_a_mark`.

## What remains

**A stall without a mark.** Before an upgrade from 0.4.0 is finalized, the leader writes no mark, because that release lacks its tree. If the stall's records all went into one file, the archive equals that of a
right clock and a burst of writes, so no check of it can help. `a_stalled_time_has_a_mark_at_the_first_cluster_version` is expected to fail. A step of less than 2 s has no mark either, and misdates a record by less than that.

**A late record.** One that takes over 250 ms from its time to the read node's log, while that log has no other unapplied entry, falls behind the head. An export at the head's time lacks
it, and a later export at that time has it. The call was unacknowledged at the first export. With `--speculation-threads 0`, 8 mutations of about 0.75 s gave 3 such times. With 2 threads they gave none,
because a worker's result gets its time at its turn. `test_the_end_of_an_archive_does_not_pass_the_time_of_a_running_call` is expected to fail.

An attempt kept the head 1.25 s behind, which covers a call's time limit. That test then passed, but a node that was paused for 2 s during the call still committed behind the head. It only
moved the limit, and made `end.time` and every stop a second later, so it was undone. A sound bound must come from the leader's executor, through a new peer message, and must bind the next leader too.

**An unarchived restore.** A restored cluster that has never been archived cannot be told from a staging copy, so a number is read from the timeline that the command prints. The rows are those of that
timeline at that number, and the archive has no other, so this counts as no wrong answer.

## An independent test

An independent model tester of the fix exported 47 times, random ones and those at which a log file ends, from an archive that was written through kills, pauses and restarts of the backup. It repeated them on a plain copy, and with modification times that were 30 s early or random. None was refused, and each had as many rows as the live log. Sequence numbers within `--retain` equalled the live exports through recoveries whose records were archived afterwards.

## Tests

`interop/test_archive_points.py`, and in `curlew-archive` `a_restored_timeline_covers_no_time_before_its_first_base_was_copied` and `a_time_is_refused_only_if_the_write_times_contradict_the_records`.
