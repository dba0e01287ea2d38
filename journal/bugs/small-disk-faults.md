# Five small faults of the disk's code

**Found by** an independent model tester of the disks, and the last by the simulator's `damage_in_recovery`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A read error of half a second stopped a running node at its next segment. | The writer reads the spare segment's header, and every error but a full disk was fatal. | It retries a write after a read error for 10 s. Keeping the header in memory would have missed the read of a partial block. A permanent error now stops the node 10 s later. | `a_short_read_error_does_not_stop_a_node_at_its_next_segment` |
| A sealed node refused `member readmit` for a full disk that had space again. | The timer that ends a segment reported the full disk, and only a completed write cleared that. | The driver hears of a full disk only while one of its writes waits. | `a_full_disk_is_reported_to_the_driver_only_while_a_write_waits` |
| Six crashes during checkpoints left range files of 4.4 times the state. | Garbage was collected only at the end of a checkpoint. | It is also collected at the start of one. | `a_new_checkpoint_first_removes_the_files_of_an_interrupted_one` |
| A start that refused another member's directory had already replaced its marker. | Opening the log also repaired it, before consensus had seen its contents. | `Wal::inspect` reads, and `Wal::repair` writes only once consensus has resumed the log. | `a_refused_start_changes_no_file` |
| A flipped bit in the empty spare segment stopped a running node, which then lost its id. | The same read of the header. | The writer creates that segment again. | `a_running_log_replaces_a_damaged_spare_segment` |
