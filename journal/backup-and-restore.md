# Backup and restore

## Problem

A backup must hold every acknowledged write, reach the caller's machine through the public port, and not disturb commits. A restore must create a cluster of any size from it. Seeding the benchmark's 60 million rows through procedures took 456 s, so both must also be fast.

## What a backup is

| Option | For | Against |
|---|---|---|
| Stream ranges from a pinned version | No disk writes on the node | The caller's link decides how long old tree nodes stay in memory. Nothing resumes. |
| The latest checkpoint and the log after it | No extra work on the node | A restore must replay entries of another membership, and there is no state hash to compare with. |
| **A checkpoint written on request** | It shares unchanged files, pins only disk space while it is read, and its files are named by their hashes, so resuming is free | It waits for a throttled checkpoint. |

Only the third was built. The node hashes the version after it commits the checkpoint, and a restore hashes what it loaded. That compares two live trees, so it covers the writer and the loader as well as the files.

Chunks travel as base64 in the existing admin request, 2 MiB at a time and six files at once. A binary endpoint would save a quarter of the bytes, but needs a second path through the gateway and its links.

## How a restore founds a cluster

Replaying the backup through the log would write every byte twice on each node, and apply it on one thread. Uploading it to every node needs all their public addresses, and a way to agree that they hold the same state.

Instead one node commits the backup as its checkpoint at index 1, with a founding membership as its metadata, and starts its log after that. To the others it is an `init` whose founder has compacted its log, so the ordinary transfer brings them in, and the rule that a new history takes no write until all its members vote holds unchanged. Consensus needed two functions and no message.

Two details follow:

- No log holds the founding entry, so nothing would start the epoch. Every load therefore sets the state's epoch to the checkpoint's, which changes nothing for other checkpoints.
- A batch's id is its term and a counter, and the state remembers its last batch. A cluster that started again at term 1 could reuse that id, so it starts above the backup's term.

The node loads and verifies before it commits anything. The other order would leave a node that cannot start after a backup of an unknown format.

The simulator has no restore. Its checker derives every state from a chain of entries that starts at the empty state, and a restored cluster has no such chain. Tests on real processes cover it.
