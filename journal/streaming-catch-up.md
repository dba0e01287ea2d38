# Loading a checkpoint while it arrives

## Problem

A joining node hashed, wrote and synced one file at a time on the checkpointer's thread. Only then did the applier read, hash and decompress all files again.
In an idle cluster with 60 million rows, that took [13 s, against 2.7 s for a restart](checkpoints.md#at-60-million-rows). The target under load is 25 s.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Free the applier's state when the transfer starts | A cancelled transfer would have to load the node's own checkpoint and replay its log, in a new state of consensus. |
| Send each stored file to a loader thread | It reads and hashes each file twice, the syncs stay serial, and the simulator needs another machine. |
| **The receiver's step hashes, stores and loads all complete files on the host's threads** | The step blocks the checkpointer, so only one window of chunks travels meanwhile. The window went from 16 to 32 MiB. The threads have the lowest priority. |

A restart, an install and a streamed install now share `CheckpointLoad`, which reads from disk whichever ranges it did not get. So a reused file, a file that two ranges share and a
change of source need no case of their own. A node whose own data exceeds an eighth of the checkpoint streams nothing, because it has no memory for both. It still stores files in parallel.

## Measurements

`scripts/measure_join.py` adds an empty replica to the cluster of any benchmark. With 4 million rows and the default retention, the replica fetched no checkpoint and replayed the whole log in 13.9 s.
So a small run needs a low `--log-retention`.

These runs alternated on a shared 32-core Xeon virtual machine, with builds and tests beside them. The checkpoint had 520 to 580 MB, and the two builds also differ by unrelated commits.

```sh
curlew-bench peak --link-load --rows 6000000 --tasks 100000 --connections 20000 --nodes 3 --duration-s 16 --node-argument=--log-retention=16MiB \
  --data-dir DIR --action-at-s 8 --action "scripts/measure_join.py target/release/curlew DIR"
```

| Seconds after `member add` | Before | After |
|---|---|---|
| All files are stored | 1.51, 1.49, 1.49 | 1.19, 1.02, 1.08 |
| Ready, after the log's replay | 2.26, 2.27, 2.99 | 1.4, 2.68, 7.41 |

The ranges of the second row overlap, so **no gain in the whole time is shown.** The checkpoint's age, and so the log to replay, differs from run to run.
One run with `national --scale 0.1 --multiple 3 --tasks 200000 --duration-s 50` instead, at 43,000 writes a second, was ready after 2.97 s.

**Neither 60 million rows nor the full write rate of `national` has been measured.** By calculation the log dominates there: 145,000 records a second at 3 µs each
take 44% of the applier, so replaying takes about 0.8 s for each second of the checkpoint's age, without helpers.
