# Continuous backup and point-in-time restore

## The problem

A mistaken delete lost everything since the last backup. In a model-run trial, getting 1,000 rows back took a second cluster and a script, and worked only while the log still held every record since that backup.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Who writes the archive | A command, over the admin API | The nodes. They would need the store's credentials, an election of the writer, and a queue for its outages. |
| What it holds | The stored batches | The log's JSON lines. They lack tasks, and reading them ran at 42,000 records a second on a loaded machine. |
| Order of writes | One file at a time, while the next pages are read | Parallel uploads. A missing last-but-one file could not be told from one in flight. |
| Who replays | The command, which then sends an ordinary backup | The node. That would spare the command's memory, but `export` needs the local replay anyway. |
| One writer | `flock` in a directory, and a lease file on S3 | A lease everywhere. It costs 3 s at each restart after a kill. |

Every leader's term starts a branch, so a directory for each branch would end at each failover. A timeline is therefore named after its first branch, and ends only at a gap or in another history.

The head file exists for two reasons. Without it, a deleted last file would silently restore an earlier state, and a time after an idle cluster's last record could not be told from a time that was never archived.

A cluster that is neither the archive's nor restored from it is refused. Otherwise an empty cluster that replaced a lost one would become the newest point, and `--retain` would later delete the real data.

## Measurements

`scripts/measure_archive.py` runs as the benchmark's `--action`, and samples the age of the newest restorable point. The target is a local directory.

On an idle 32-core AMD EPYC, `curlew-bench peak --rows 2000000 --tasks 400000 --connections 60000 --duration-s 20`, alternately without and with the archive and its first base:

| | Without | With |
|---|---|---|
| Late share | 0, 0, 0 | 0, 0, 0 |
| Write p99, ms | 5.8, 4.9, 5.1 | 5.8, 5.6, 5.5 |
| Greatest lag, s | | 0.53, 0.52, 0.52 |

That is `peak`'s call rate, with fewer rows and connections. The backup used 0.06 cores and at most 303 MiB.

**145,000 writes a second were not reached live,** because the cluster did not sustain them on the shared machine. On 32 cores with a load average over 100,
`national --link-load --scale 0.05 --multiple 20 --rows 1500000 --nodes 3 --workers 8` committed 94,000 records a second, of about 128 archived bytes each. In that one run the lag was at most 0.61 s.
The backup took 0.11 cores, and its node 0.05.

To find the archive's own limit, it caught up on 1.25 million dispatch records of an otherwise quiet cluster: 239,000, 257,000 and 250,000 records a second, at a load average near 60. One page is in flight at a time.
The profile is flat: copies, page faults, base64 and JSON. Keeping freed memory (`MIMALLOC_PURGE_DELAY=-1`) gave 244,000 to 283,000, which is within the noise, and was not adopted. A binary response and a second page in flight are the next steps.

| Command | 20 rows | 1.1 million rows and 400,000 records |
|---|--:|--:|
| `backup` of one base | 0.20 s | 7.4 s under write load, on a loaded machine |
| `backup --list` | 0.02 s | 0.03 s |
| `export --from-backup` | 0.06 s | 3.2, 3.1, 2.9 s |
| `restore` to three nodes | 0.61 s | 4.5, 4.4, 4.0 s |
| `log --table` | 0.01 s | 2.5 s for 820,000 records, on a loaded machine |
| `deploy --rollback` | 0.02 s | not measured |

With SeaweedFS on loopback and a loaded machine, an export of 1.4 million rows took 7.8 s, against 6.5 s for 1.2 million from a directory. Amazon's S3 was not measured.

## Wrong guesses

- A write to a directory that had been moved away succeeded, because `object_store` creates missing directories. The backup now checks the archive's marker first.
- A hold named the last batch when the archive had everything, which kept an idle cluster's last segment past its retention time.
- Two SeaweedFS servers on different loopback addresses broke each other, because each names a Unix socket after its port alone.

## Rolling back a deploy

The cluster keeps the previous bundle. A new effect stores it, so that older logs replay to their old hashes. Deploying the old source is not enough: after a rename it would drop the data, and after an exchange
of two names it would silently cross them. A rollback matches declarations by the ids that they had in the earlier catalog.

## Slow and failed calls

The gateway writes the line, since only it sees resends, timeouts and its own refusals. A node adds three stage times to a reply only after 10 ms or an error, so a fast reply grows by one byte.
The times reuse the clock reading of the call's metric, plus one for each batch. Their cost was not measured.

## Damage and replaced writers

`--follow` checked its files only at its start, and only by their names. It now rereads the newest base and the log after it, and adds a base if one fails. Rereading the whole retention was rejected at first: a week has over a million log files, and no base can repair an older one. [It was added later](bugs/backup-reports-unrestorable-archive.md).

A pruner that is paused after its last check of the lease can delete files at any later time, and S3 cannot fence a delete. Refusing a base that uses such a file could block for ever, because a node keeps an unchanged range.
So the new writer stores a copy under its own lease id. Reading the code showed two more orders: the pruner listed range files after the bases, and it took a released lease for its own. It now lists them first, and a release empties the lease file.

With the scrub, one run each on a shared 32-core machine, without LTO, to a directory in memory:

| Load, for 15 s | Commits a second | Greatest lag | Late share |
|---|--:|--:|--:|
| `peak --rows 500000 --tasks 100000 --connections 20000` | 4,010 | 0.52 s | 0 |
| The `national` command above | 118,520 | 0.58 s | 100% |

The second run saturated its generator, and two million of its calls failed. It has no control run without the archive, so it shows only that the archive followed that rate.

Two more attempts at 145,000 writes a second, at a load average over 200, gave no lag. In the one whose log was read, the cluster committed only about 80,000 a second, and the first base stayed at 64% until the 17 s ended. The cause of that pause was not examined.

On the same machine when it was idle, at cfa5971c without LTO, the archive followed `national`'s writes through the leader's death:
`national --link-load --scale 0.5 --multiple 2 --rows 2000000 --tasks 600000 --nodes 3 --duration-s 20` committed 144,268 records a second. In that one run the first base was complete within 10 s,
the lag was 0.32 s at the median and 0.56 s at most, and the backup used 0.18 cores and 299 MiB. The late share was 0.07%. Three runs with five nodes on another machine gave no result, because their timeout of 80 s was too short.
