# A start, a recovery or `--data-dir` ignored intact data

**Found by** independent model testers of the disks, of the replication and of earlier leads.

## How it showed

- One flipped bit in an old segment that the checkpoint covered failed the whole log. The advised `recover` then lost every later write.
- A node with a damaged checkpoint replayed its complete log, unless an earlier restart had retired some of that log's segments.
- `recover` continued a shorter log, although a member's damaged log or intact log beside a damaged checkpoint held more.
- `log --data-dir` showed nothing of a log with one damaged frame, without its marker, or beside a damaged checkpoint.

## Cause

A log was either whole or worthless, and was read only from the marker's first segment, on top of a whole checkpoint.

## Fix

| Reader | Now |
|---|---|
| A start | It restarts the replay after damaged segments if the checkpoint covers the new start. The sync count and the state are then complete, so the node keeps its id. A read error is never skipped. Without a checkpoint that covers them, it loads retired segments, and the retention spares those until the next checkpoint. |
| A damaged node | It loads the entries that continue its checkpoint (`wal/salvage.rs`). They equal an older copy of the disk, which consensus already handles: no valid id, but a log that a recovery can continue. |
| `recover` | Each member reports the last intact entry on its disk. If the chosen log lacks it, the command is refused, and names the member. `--skip-damaged` overrides that, and the files are kept. |
| `export --data-dir` | It applies the entries that continue the checkpoint. |
| `log --data-dir` | It prints every intact record, with the catalogs from the log and from the checkpoint's one file that holds them. Without a manifest it recognizes that file by its contents. |

An invalid frame may have replaced entries, so joining the entries on its two sides could build a log that no node ever had. They are
joined only by a segment's recorded start, or by an equal term. A seeded test checks every salvaged run against the log's versions.

**Not built:** appending one member's log to another's checkpoint inside `recover`. That needs a transfer between sealed nodes. Copying
the checkpoint's files by hand has the same effect, and the manual says so. **Rejected:** truncating a damaged log in place, which
destroys the frames after the damage, and after a crash would look like an intact log under the old id.

## What it costs

- A `recover` that used to succeed may need `--skip-damaged`.
- A damaged node holds all entries after its checkpoint in memory, and writes them to its new log in one frame.
- A crash during that write leaves those entries only in the kept files, and a repeated `recover` continues without them.
- Damage in the segment that holds the checkpoint's last entry still costs the node its id, so a sole node then needs `recover`.
- If the one range file with the catalogs is damaged too, `log --data-dir` cannot name the tables and fields of rows whose deploy has left the log.

## Tests

- `curlew-storage`, `wal_salvage`, and `curlew-consensus`, `damaged_logs`
- `end_to_end::records_after_a_gap_in_the_log_are_shown_beside_a_damaged_checkpoint`

Some tests asserted the old behaviour. `a_damaged_directory_gives_what_is_readable_and_says_what_is_not` expected a missing marker to
hide the log, and now deletes the segment for that. `damaged_minority_repairs_itself` expected two nodes without a checkpoint to lose
their ids, but its power loss brought their compacted segments back, which a start now uses. Its helper now syncs those removals.
The helpers of `unreadable_files` and of `faults::disks` waited for the first segment's retirement, and now wait for its deletion.

## The independent test

An independent model tester of the fix ran 240 random cases on real processes. Each damaged one or two files, and then repaired, recovered or
readmitted the node, with kills and read errors in between. Most began on 0.4.0, mixed the releases, and went back at the end. Every record that
`--data-dir` could read after the damage stayed readable, and each recovery continued all that `export` could. Five runs met
[an older bug](leader-elected-during-discard-commits-nothing.md).

Reading found one gap in the new refusal. It compared a damaged log with the chosen log's last entry, so a later leader's empty entry passed for
[newer data](recovery-prefers-empty-entry.md), and `recover` gave up intact writes without asking. The files were kept. It now compares with the
last entry that has data or has committed. Only the consensus crate's cluster has shown this:
`recovery_names_damaged_writes_beside_a_later_leaders_empty_entry`.

It also found that `log --data-dir` failed beside a damaged file of the catalogs. That is [fixed](tools-beside-damage-and-seals.md).
