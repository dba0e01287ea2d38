# Reading a data directory without a cluster

## Problem

To read the records that a recovery gave up, an operator had to copy the kept files, start a node on a network of its own, and recover it. Under the sealing rule that is
dangerous: if that node ever reaches the cluster, its epoch seals every member.

## Options

| Option | Result |
|---|---|
| Copy the directory, and open the copy | It needs as much free space as the data. Not built. |
| A second, read-only reader of the log | It would repeat the rules that tell a torn tail from damage. Not built. |
| Open the real log on a `Disk` that discards writes | Chosen. A log already opens on a full disk, so the `Disk` reports that for new files. The files are opened without the right to write. |

The reader applies the whole log. Stopping at the stored commit index would hide acknowledged writes: after a kill, a node had noted none of its last five acknowledged records as committed.

## Timing

One run each, with a development build on a 32-core Xeon that other builds kept at a load of about 50, so these show only the order of magnitude. The table has 2,000,000 rows of 100 characters.

| Command | From a node | With `--data-dir` |
|---|---|---|
| `curlew export rows`, 1 row | | 0.06 s |
| `curlew export rows`, 249 MB | 2.0 s | 4.6 s, and 2.9 s from kept files |
| `curlew log`, 323 MB | 6.1 s | 5.7 s |

On the same three nodes, `curlew recover` with two lost members took 2.1 s, of which the survey is 2 s. `curlew member readmit` took 0.14 s, and the node was ready 1.0 s later.
