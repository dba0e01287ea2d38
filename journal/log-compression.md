# Compressing the log

## Problem

A record of the dispatch workload has about 560 bytes, most of them field names in its result and events. At 100,000 writes a
second the leader would encrypt and send 56 MB/s to each follower, which is about all that one flow carries between virtual
machines. Each node would write that twice, as zeros and as data. Five nodes on one disk would need 560 MB/s of its 690.

## Options

**Avoid the zeroing.** A throwaway program had five threads append and sync 25 or 50 KB every millisecond, on a busy machine, once each:

| Segments | p50 at 25 KB, ms | p50 at 50 KB, ms |
|---|--:|--:|
| Zeroed by another thread meanwhile, as today | 0.49 | 0.57 |
| Already written, as recycled ones would be | 0.67 | 0.35 |
| Sparse | 1.21 | 1.33 |
| `fallocate` | 0.83 | 1.53 |

Zeroing beats both ways of not zeroing, and recycling is within the noise. Nothing changed.

**LZ4.** On 4 MB of a real log, blocks of 600, 2,500, 12,000 and 50,000 bytes shrank by 1.4, 2.1, 2.4 and 2.6 times. A batch under
load has about 12,000 bytes. Compressing in the log writer would run on five nodes and help only the disk. Compressing the
entry runs once, and also shrinks the network traffic and the retained log in memory.

## Decision

The driver compresses a batch of 1 KiB to 1 MiB before it proposes it, and the applier decompresses it. The executor, which is the
bottleneck, does neither. The single records of a quiet cluster stay as they are. Checkpoints are still scheduled by the
uncompressed size, because that is what a restart has to apply.
