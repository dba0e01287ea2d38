# Import and export

## Problem

An invalid row must import nothing, a file may have 60 million rows, and the cluster keeps serving meanwhile.

## Atomicity

| Option | Why not |
|---|---|
| One record | It holds at most 8 MiB. |
| Stage the rows in hidden trees, and swap them in | A swap is constant-time only for an empty table. Otherwise it is a merge that blocks apply, or every read consults two trees. |
| Commit, and undo after an error | Readers and listeners see rows that then vanish. |
| **Check everything, then commit in batches** | Chosen. It is not isolated: a concurrent writer can still stop an import midway, and the command then names the lines that committed. |

Types are not enough for that check. A repeated key is the commonest invalid row, so the command hashes every primary and unique key into 128 temporary files and sorts one at a time: 32 bytes a key on disk, and 15 MB of memory for 60 million keys. Conflicts with stored rows are found by running each batch on a throwaway overlay, on the inspector's thread, so the check and the import are the same code. A reference to a row of the same table may be satisfied by an earlier batch, so the node returns those, and they join the sort.

The checked batches are kept in a temporary file. Reading the input twice would need no space, but could not read a pipe, and the file might change in between.

## References to later rows

The first version refused a reference to a later batch. That refused its own exports: they are in key order, and two tables
that refer to each other had no valid order at all.

| Option | Why not |
|---|---|
| Insert with null, and set the reference afterwards | It cannot import a required reference, and listeners see rows that never existed. |
| Insert with a reference to the row itself or to any other | The same false rows, and a unique index on the field refuses them. |
| Skip the check for the whole import | Every import of linked tables would show broken references, and an interrupted one would keep them. |
| **Commit strongly connected components in topological order** | Chosen. Rows have their final values, and every record satisfies its references. |

A component can exceed a record: mutations can grow a ring with a required, unique `next` to any size. No order of bounded
records builds that from its final values, so its batches name the later rows that they may refer to. Only those keys are
exempt, and the same import writes each, so no final check is needed. The cost is that an interrupted import of such a component
leaves broken references until it is repeated.

The graph is in memory, but it is built only when a batch needs a later one, and its nodes are only the referenced rows.
petgraph's `tarjan_scc` recurses, which a long chain would overflow, so the import uses `kosaraju_scc`.

## Committing

Batches go through one client session, which already gives order and exactly-once across failovers. They hold 500 rows, and eight are pending. The executor shares its time between callers, so another caller waits for at most those eight to apply.

On a busy machine, 2 million rows of the dispatch `jobs` table took 2.1 s to check and 6 s to commit on five nodes. A profile gave each applier 2.6 µs a row, most of it in the two indexes with random keys, and the executor 1.6 µs. The applier is the limit. At 60 million rows the whole import ran at 156,000 rows a second, which misses the aim of 500,000, and was not profiled. Building the indexes from sorted keys afterwards is the untried remedy.

## CSV

Errors need exact line numbers with any line ending, and a record needs a bound on its size. So `csv-core` parses, and the import counts lines and bytes around it. The parser ends an open quote silently at the end of the input, so a line break is appended, and a record that this does not end is an error.

The delimiter and the header are found together, as the pair that names the most fields. That needs no statistics, and handles titles.

Of 118 generated variants of one CSV and one JSON Lines file, one was misread: a space after every delimiter ended up in the strings. Dropping it only in rows that had it everywhere was wrong too: a row with `,"a, b"` kept its spaces. The header alone now decides, and the reader drops the space before the parser sees the cell, so that quotes work after it. An extra column was refused with no way out, and now has `--ignore-column`.

## Export

The node copies stored rows out of a pinned version, and the command turns them into JSON on its own cores. Formatting on the node would have cost it most of a core for the whole export.
