# `--retain` deleted the only good copy

**Found by** independent model testers of the archive, of outside services, and of other testers' leads.

| How it showed | Cause | Fix |
|---|---|---|
| An intact base was deleted in favour of a damaged one. | The first kept base was chosen by its name. | Every file of that base is read first. |
| One 404 for a kept manifest deleted that base's range files. | An unreadable manifest counted as using no file. | Any failed read deletes nothing. |
| A sole voter's fast clock deleted points that were seconds old. | The cutoff was in cluster time alone. | A base must also be old by the modification time of its file and the backup's clock. The lesser of the two clocks was rejected: it misses a base that was named while the cluster's clock was slow. |
| An archive that began right after the upgrade from 0.3.0 accepted an empty cluster, and then pruned the real one. So did one of a cluster that was restored from 0.3.0. After 4,096 leaders, a restored cluster was refused. | The only evidence was the timeline's first branch, and every cluster has branch 0. | A restore records its new cluster's id in the archive. Otherwise only a random branch counts, of the timeline's start, bases or end. |

Storing the source's id in the restored state was rejected. It changes the state's hash and format, and the branches would still be needed for clusters that 0.4.0 restored. So two clusters that were restored from one backup can still count as related, and each can continue the other's archive.

**Cost.** A prune that deletes something reads one base. A damaged base stops pruning until it leaves the retention, so the archive can reach twice its size. The files of an interrupted base stay for one retention, and a copied archive's age starts again. A cluster that has no record since 0.3.0, and is restored from a single backup or a read-only archive, needs a new target.

## Every place that deletes or replaces a file of an archive

| Place | File | Why it is not the last copy |
|---|---|---|
| `PrunePlan::remove_files` | Bases, log files, heads and marks before the first kept base | They serve only points before that base, which is older than the retention by both clocks, and was just read whole. Without such a base, nothing is deleted. |
| The same | Range files | No kept manifest names them, every kept manifest was read, two listings of the bases agree, and the file is older than the retention. A later writer makes its own copy of any that a paused pruner may delete. |
| `PendingBase::upload_files` | A range file that is damaged or unreadable | Its name is its hash. The replacement has that hash, is written atomically, and is read back. |
| `PendingBase::commit` | A base of the same name | Only while cluster time stands still. It is the same record of the same timeline, and its range files were read back. |
| `add_base` | The `.broken` mark of the new base's name | It is empty. |
| `LogCopier::write_pages` | A log file, when a write is repeated | Its name states its records, so the contents are the same. |
| The same | `head` | It holds no record, and one writer only moves it to records that are stored. |
| `Scrubs::copy_records_again` | A log file that failed two reads | The replacement has the same records, from a cluster whose history has the timeline's end. |
| `remove_unfinished_files` | `NAME#NUMBER` | Under the directory's lock. No reader lists such a file, and its write was never reported. |
| `WriterLock`, `load_hold_id`, `open_or_create_archive` | `writer`, `id`, the marker | They hold no data. |
| `BackupWriter` of a single backup | Range files of an interrupted run that the new manifest lacks, and the temporary description | A directory with `backup.json` is refused, so it held no complete backup. |

**Tests.** In `curlew-archive`: `a_prune_deletes_nothing_unless_it_has_read_what_stays`, `a_prune_needs_both_clocks`, `a_base_that_a_listing_lacks_keeps_its_log_and_its_range_files` and `only_an_id_or_a_random_branch_relates_a_cluster_to_an_archive`.
`test_an_archive_of_release_0_4_0_is_restored_and_continued` reads an archive that the released binary wrote.

## What an independent model tester of the fix found

Two runs of 100 s with `--retain 20s`, on a directory and a mock S3 server, killed, paused and wiped nodes and killed the backup under load. All
55 sampled points had the acknowledged rows. So had 14 points of an archive that both releases wrote through a rolling upgrade, the way back and
`upgrade finalize`. A restored copy could still prune its source's data: see [that bug](restored-copy-takes-over-archive.md).
