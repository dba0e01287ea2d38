# `backup --follow` stopped, or repeated one step for ever

**Found by** independent model testers of the archive, of outside services, of recorded runs and of other testers' leads, on 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| On a slow link to S3, one upload was repeated without end, and an export timed out. | `object_store` limits a whole request to 30 s. | A download fails after 30 s without data. That timeout would also cover an upload, whose progress the library does not show, so a file of 32 KiB or more has a second client, and 30 s plus its time at 32 KiB/s. |
| A full archive was never pruned. | A prune followed a new base, and its cutoff came from the archive's end, which stood still. | It also runs after a failed base, and while a base waits for the log. The cutoff comes from the cluster's time. It still needs both clocks, and reads the base that stays. |
| A node without space for a checkpoint was asked for ever. | The refusal kept the client on its URL. | After a failed base, the backup moves to the next URL that is ready in the same epoch. |
| One node's fast clock ended every command that signs its own tokens. | `token_expired` was final. | Such a command tries a second URL. `--follow` keeps trying. |
| A rotation of the secret ended the backup. | The file was read once. | A request reads it again after `invalid_token`, and a WebSocket for each token. |
| A frozen node put the archive 12 s behind. | The read waited for its timeout. | After 0.5 s it asks for the node's status, and after another 0.5 s it also reads from another URL of the epoch. |
| With a slow clock, bases followed each other without a pause. | A base's time of copy lay before its last record. | A node reports no time before its last record. |

Halving a file after a timeout was rejected, because range files have a fixed size. Cancelling the silent read was rejected, because a saturated link would then never finish one.

**Cost.** A server that takes an upload of 48 MiB and never answers delays the archive by 26 minutes, where it was 30 s.

**Tests.** `interop/test_archive_progress.py`, and `test_a_slow_clock_of_one_of_two_voters_adds_no_bases` in `interop/test_archive_points.py`. The test of the rotation had left out the `accept` lines, and so replaced the secret twice at once. It now takes the documented steps. No test of the project covers the upload's timeout.
