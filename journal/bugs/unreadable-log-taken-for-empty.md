# A node deleted the last copy of acknowledged writes

**Found by** four independent model testers: of the disks, of the replication, of earlier leads and of the simulator's failing seeds.

## How it showed

Each case took one flipped bit, a short read error or a restart, and then the documented command.

| Trigger | Result |
|---|---|
| A lost member started while its device failed reads | It joined the new epoch without a command, and deleted its intact files. |
| A forked node restarted while its marker was unreadable | It forgot the fork, rejoined, and deleted its log. |
| A remaining member of a recovery had one damaged frame, or one damaged range file | `recover` continued a shorter log without a warning. The member deleted its log, and kept nothing. |
| Reads failed during `member readmit` | The kept files lacked the marker, so no command could open them. |
| A lost member had retired segments | The readmission kept only the live ones, and deleted 372 of 900 missing records. |
| A range file was damaged after a sealed node's start | The node kept the damaged file, and discarded the intact state in its memory. |
| A crash came between the marker's update and a segment's retirement | The next start deleted that segment, and with it all earlier retained log. |

## Cause

A start replaced any log that it could not resume by an empty one. From then on, "last index 0" meant both "nothing stored" and
"nothing loaded", and only a node with a last index kept its files. The function that kept them linked what the node had loaded, and
reported success without reading anything.

## Fix

- The start records that it has abandoned files (`AbandonedFiles`). Both paths to `Wal::create`, the join and the start of an epoch,
  wait for `kept_files.rs`, and so does the discard of a damaged checkpoint. The mark of a fork comes from the last readable state.
- `superseded.rs` links every file by its name, which needs no read. It never replaces a complete set.
- Before that, the node writes its uncommitted entries again, and reads the checkpoint and the later log from the device. After damage
  it writes a checkpoint from memory. A sealed or forked node compacts nothing.
- Files of an ordinary repair would otherwise leak a whole state each time. They get the label `repair`, and go once the node durably
  holds the committed entry with its new id. That label needs a known, equal history, a readable end of the log, no fork, and a last
  entry before the admission. The label is in the name, so a restart loses nothing of this.
- A start lists the segments below the marker again. A failed rename deletes a segment only on a full disk.

The first version wrote only the checkpoint from memory. The new scenario failed at once: a leader's last write is usually past its
noted commit index, so no checkpoint holds it. Hence the second write of the uncommitted entries.

**Rejected:** having a node that can read nothing wait instead of joining. It cannot tell whether it is a lost member or an ordinary
node with a bad disk, which must repair itself. So it joins, and keeps its files for good. A lost or forked node that can read no frame
at all therefore rejoins without `member readmit`, and loses nothing. Also rejected: always writing a checkpoint first, which needs the
space of a second state on a disk that may be full.

## Every place that deletes, truncates or replaces a stored file

| Place | Why it is not the last copy |
|---|---|
| `Wal::create` removes the whole log | The directory was empty, or its files have been kept: before a replacement checkpoint, or as abandoned files. After a received checkpoint fails to load, the log is one that the leader's had overtaken. An explicit `restore` replaces only an interrupted restore, which has no readable state. |
| `discard_current` removes the manifest | At a start, only beside a log that loads from the first entry. At a join, only after the files are kept. |
| A received checkpoint replaces the manifest | For a catch-up it is a later state of the same history. A replacement waits for the kept files. |
| A written checkpoint replaces the manifest | It is a later state of the same log. A node applies nothing of an abandoned log, so it writes none then. |
| Garbage collection removes range files | No current checkpoint lists them. **This audit found one more loss:** the first step of a `restore`, even one that was then refused, collected every file of a checkpoint that had failed to load. Collection now does nothing beside an unloaded manifest. |
| A scrub removes a range file | Its hash is wrong, and the state is in memory. An unreadable file stays. |
| Compaction retires or removes a segment | A durable checkpoint covers it. It is removed only if it has no entry of the log, the disk refuses its new name, or the start skipped it as damaged and the node has appended an entry since. |
| The retention removes a retired segment | A checkpoint covers it (`covered_index` holds it otherwise), and the node serves or its disk is full. A sealed node removes none. |
| A batch replaces or resets entries | Raft replaces only uncommitted entries, and a contradiction marks a fork instead. A reset follows a received checkpoint. |
| A start zeroes a torn frame | The marker does not count it and no later frame exists, so it was never acknowledged. Corruption of that frame together with a power loss that drops its count looks the same, and is a damaged disk in the fault model. |
| A start removes temporary files, unlisted segments, and a log without a completed sync | No frame is written to a segment before the marker lists it. Those below the marker are listed again if they continue the log, and are covered otherwise. An operator who copies an older marker over the current one does lose the later segments: that is a rollback. |
| The marker is renewed or rewritten | It holds no record, and the segments can be read without it. |
| Kept files are removed | An incomplete set, whose originals are still in place, or a repair's, as above. |
| A hold's file or the crash report is removed | They hold no record. |

## What it costs

- A repair needs disk space for the old log and checkpoint beside the new ones until the node has caught up. A full disk now delays it.
- Keeping files reads the checkpoint once, so `member readmit` of a large node may time out, and must then be repeated.
- Files that stay for good need an operator to delete them.
- If a sealed node's active segment is deleted or truncated while it runs, entries past its noted commit index are not kept.

## Tests

- `curlew-sim`, `scenarios::damage_in_recovery`: each kind of file, four faults and three steps, ten seeds each.
- `curlew-consensus`, `damaged_logs`. Its seeded cluster also asserts in every test that no damaged log is replaced before it is kept.
- `curlew-storage`: `superseded`, `garbage_collection_spares_a_checkpoint_that_has_not_been_loaded`, and
  `a_power_loss_at_any_operation_of_a_retirement_loses_no_retained_entry`.

They failed with the old decisions patched back in.

An independent model tester of the fix [found no loss in random cases](intact-data-ignored.md#the-independent-test). It also damaged and deleted each
kind of file under a running sealed node. Only deleting the segments lost anything, the last 2 of 20 rows, which
is [fixed](sealed-node-writes-to-deleted-segment.md).
