# A gateway forgot a recovery after one failed write

**Found by** a model developer, as a remainder of [the fix that stores the epoch](gateway-serves-retired-epoch.md).

**How it showed.** A gateway's state directory was deleted before a recovery. The gateway logged an error and served. After a restart it served the lost members.

**Cause.** The file was written once, into a directory that had to exist, on a disk that had to have space.

**Fix** (`epoch_files.rs`).

- The write creates a missing directory.
- A standalone gateway keeps a temporary file of 4 KiB from its start, overwrites it in place, and renames it. So a full disk needs no new block or inode, unless its file
  system copies on write or the directory must grow. A node's gateway keeps no such file.
- After a failure, a thread writes the newest epoch again every 250 ms, until that succeeds.

**What no fix covers.** The directory accepts no write from the recovery until the process exits, and the next process reaches only the lost majority. Compare a run in which
there was no recovery, and the third node is merely down. The new process has the same flags, the same files and the same messages in both, and in the second it must serve.
So only the earlier process could act, by refusing the recovered cluster until the write succeeds. That turns a read-only disk on the gateways into a total outage right
after a recovery, every time. The wrong answer also needs a restart, the loss of every recovered node, and lost members that were started against the instructions. And the
refusal would gain little: the restarted gateway would still serve the lost members, like a new one, to clients that saw the recovery through another gateway.

**Cost.** A file `node-gateway-*-next.tmp` in the state directory, and a thread while the write fails.

**Tests.** `a_gateway_that_cannot_store_a_recovery_does_not_serve_lost_members_after_a_restart` now makes the directory unwritable during the recovery, and repairs it
afterwards. Its earlier fault, a deleted directory, is the state after that repair. It waits for the gateway's refusal, instead of taking a timeout for one. `epoch_files::tests`
cover the retry and the reuse of the reserved file. No test fills a real disk. `a_gateway_whose_directory_is_unwritable_until_its_exit_does_not_serve_lost_members` is
expected to fail.
