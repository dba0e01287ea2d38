# Positional records

## Problem

A dispatch record had 526 bytes, of which its result and events took 322, and about half of those were field names. The budget is 120 bytes to each follower.
A prototype reached 55 with column deltas and session handles (prototype figures), but `/v1/log` must return whole rows and subjects from any position. So a record keeps both.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where values are packed | In the transaction, from the named bytes and losslessly. Neither engine knows shapes. It takes 3% of the executor. | Packing in each engine saves that, and doubles what the engines' comparison must cover. |
| Where shapes are stored | In the catalog, which keeps those of all earlier deploys up to 64 KiB. An upgraded cluster gains from its next deploy on. | Deriving them while applying would make that derivation a part of the format. |
| A shape's id | A 32-bit hash of its fields. A gateway that lacks one closes the link. | An index saves 3 bytes, but after a forced recovery a queued event could get another shape's names. |
| Expansion | At most four times and 256 bytes, because budgets count packed bytes. | Without a bound, long names multiply a gateway's window by 100. |
| A returned row | The row's effect refers to the result, so both are slices of the batch. | A result that refers to the row must be assembled on every node. Events refer to no row: LZ4 finds those repeats. |
| The codec (33bcdb0f) | One reader, and types that are generic over their texts. Old versions need no second reader. | Writing effects straight into the batch needs the result last, and so a second layout, to save one copy of about 140 bytes. |

## Results

`curlew-bench peak --link-load --rows 300000 --tasks 60000 --connections 15000 --calls-per-s 100000 --duration-s 8 --nodes 3`, alternately on a 32-core virtual machine with a load
average near 100 from other work. Figures are for each write with its four reads. The bytes to one follower are half of the difference to one run on five nodes, and include the messages' headers.

| | Parent | 0dfedd5d |
|---|---|---|
| Bytes that the leader sends | 698, 698, 700 | 525, 526, 524 |
| Bytes to each follower, in batches of about 20 | 237 | 193 |
| Leader, µs | 66.4, 68.4, 66.9 | 67.4, 66.8, 66.4 |
| Its executor, µs | 20.6, 21.1, 20.1 | 21.1, 21.1, 21.1 |
| A follower, µs | 54.3, 56.3, 56.6 | 55.1, 55.3, 53.5 |
| Leader's allocations | 34.6, 35.1, 35.2 | 35.0, 35.1, 35.0 |

**The budget of 120 bytes was missed.** The wrong guess was that names were most of the compressed size. LZ4 had already removed most of them, and what remains is data.
The reference to a returned row (a32e77b3) was not measured by itself.

These sizes are from 6,529 records of a node's log, compressed again outside the node. That node was overloaded, so sessions repeat and the sample compresses better than the live run above.

| Bytes a record | Raw | LZ4 | zstd −1 | zstd 1 | zstd 3 |
|---|--:|--:|--:|--:|--:|
| Batches of 20 | 296 | 162 | 143 | 135 | 131 |
| Batches of 100 | 296 | 148 | 126 | 120 | 116 |
| Batches of 300 | 296 | 144 | 122 | 115 | 110 |

Leaving out one part at a time, in batches of 100 with LZ4, attributes 65 bytes to whole rows with their text and coordinates, 26 to events, 21 to the subject, session and call number,
10 to tasks, and 6 to the sequence number and times. Relative times would therefore save at most 6.

## zstd

552955fe compresses batches with zstd at level 1, and 6aae9c54 removes it. It was measured on top of a32e77b3, with the command above and `--calls-per-s 250000 --duration-s 6`.

| | LZ4 | zstd |
|---|---|---|
| Bytes that the leader sends | 469, 470, 470 | 407, 409, 409 |
| Bytes to each follower | 170 | 139 |
| Leader, µs | 37.7, 43.1, 42.4 | 37.9, 44.3, 53.7 |
| A follower, µs | 43.0, 46.5, 45.0 | 43.8, 46.9, 59.5 |

The third run of zstd was also slower in threads that do not compress, so its cost is probably nearer to the other two. LZ4 stays: zstd misses the budget too, adds a C library, and works on the driver's thread.
At 145,000 writes a second, LZ4 needs 25 MB/s of a flow's 50. Reconsider zstd if a link becomes the bottleneck, as to another region.

## Why the format stays

A throwaway script encoded 23,082 dispatch records and 24,401 of `national` again, from the logs of nodes that kept up. They have 303 and 286 bytes, in batches of about 100.
*Relative* leaves out the sequence number, the record's time and the session's marks, and shortens the send time, so it is a lower bound. *Split* also keeps the random session ids from the compressor.
Times are the CPU time of the C libraries through Python for the present encoding, in one run on a shared 32-core Xeon virtual machine.

```sh
curlew-bench peak --link-load --calls-per-s 250000 --rows 1000000 --tasks 200000 --connections 100000 --duration-s 7 --nodes 3
curlew-bench national --link-load --scale 0.3 --rows 1000000 --tasks 200000 --duration-s 8 --nodes 3
```

| For each record, in batches of 100 | Present bytes | Relative | Split | µs to compress | To decompress |
|---|--:|--:|--:|--:|--:|
| Dispatch, LZ4 | 163 | 156 | 154 | 0.96 | 0.21 |
| zstd 1 | 135 | 130 | 128 | 1.57 | 0.62 |
| zstd 3 | 130 | 125 | 123 | 2.20 | 0.68 |
| `national`, LZ4 | 126 | 122 | 120 | 0.73 | 0.17 |
| zstd 1 | 103 | 101 | 97 | 1.33 | 0.56 |
| zstd 3 | 99 | 96 | 93 | 1.80 | 0.55 |

**The budget of 120 bytes stays missed.** Only the last dispatch line reaches it, split and in batches of 300, with 118. It would add about 1.2 µs to the leader's driver and 0.5 to every applier, whose time is
further over its budget than the bytes are. The first byte of an entry names its compression, so a later cluster version can add zstd without changing a record.
