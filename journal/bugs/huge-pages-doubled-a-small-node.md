# Huge pages doubled the memory of a small node

[The budgets of the gateway credential](../link-flow-control.md#what-failed) held, and yet its links took a node of 256 MiB to 263 MB. The number of links was lowered until the test passed, and the cause was a guess.
A model review of the journal listed that as an open crash.

## Cause

The same binary ran the two heaviest tests of `security::link_memory` twice each, with and without the allocator's huge pages (`MIMALLOC_ALLOW_THP=0`):

| Peak, MiB | With huge pages | Without |
|---|--:|--:|
| 14 MiB on each of five links at once | 155 and 173 | 72 and 76 |
| Five links leave their responses unread | 199 and 205 | 106 and 109 |

So half of the resident memory was the untouched part of huge pages, which no budget sees.

## Fix, cost and test

A node with less than 2 GiB disables huge pages, as a standalone gateway does. Its data has at most 256 MiB by default. The cost in TLB misses was not measured. A larger node keeps them, and each of its links still counts as 32 MiB.
Serving those links from a fixed pool of threads was not built: their readers block, for the input budget and for a login service.

`the_unread_responses_of_all_links_stay_within_the_memory_limit` now also requires a quarter of the memory to stay free.
