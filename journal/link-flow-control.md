# One flow control on links, and budgets for rooms and the gateway credential

## Problem

Four pairs of messages acknowledged bytes: for events, results of live queries, requests and hot rooms' writes. Each had its own counters, two of them at both ends.
And four tests were expected to fail, because [subscriptions or a leaked gateway credential could exhaust a node's memory](bugs/credential-exhausts-memory.md).
Two earlier fixes had been undone: [closing the largest link](bugs/link-budget-loop.md) looped, and [refusing subscriptions](bugs/subscription-limit-refuses-others.md) refused the wrong users.

## Credits

A sender spends the credits of a channel, sends them behind its messages, and gets them back. The receiver counts nothing.

Counting at the receiver was rejected. A node replaces the identities in a restricted gateway's requests, and answers some without the router, so its count would drift from the sender's.

Three mechanisms were meant to go too, and stayed:

| Mechanism | Why bytes cannot replace it |
|---|---|
| [Admission by queue delay](credits.md) | It limits CPU time. A call of 100 bytes can take 2 µs or 1 s. |
| `Parked` | Without it, calls that wait for a missing predecessor hold that admission's credits. The scenario `credits_of_parked_calls` describes the case. |
| `AnswerDiscarded` | A result's size is unknown until the call has run. Holding it for credits would move the unbounded queue into the node. |

## Subscriptions

| Option | Result |
|---|---|
| A bitmap of 128 KiB for each link | Not built. By calculation, a link with 16,000 rooms gets 1.5% of all other events, which is as much as its own share among 64 links. Each event also tests every link's bitmap, and a room cannot be removed. |
| **One table of 64-bit keyed hashes** | Chosen. An entry has 16 bytes, whatever the address. An event costs one lookup, and surplus events are negligible. |

When the table is full, the link with the most rooms leaves it and gets every event. Nobody is refused, and no link closes. The cost falls on that one gateway thread, until its link closes.
The holder of a credential can cause this on purpose, and then reads rooms whose addresses it does not know. A saturated bitmap would allow the same.

## The gateway credential

All connections of the credential share budgets, because its holder can invent any number of gateway names. Input waits for its budget, so it closes no honest link.
Output cannot wait: answers are discarded first, and then the longest queue is closed.

Peak memory of a debug node with `--memory-limit=256MiB`, which takes about 85 MB when idle, in the tests of `security::link_memory`:

| Load | Peak, MB |
|---|--:|
| 1.6 million subscriptions with addresses of 205 bytes | 124 to 134 |
| One message of 8 million empty addresses | 103 to 113 |
| Six links that each offer 48 MiB of identities | 108 |
| 14 MiB on each link at once | 166 to 182 |
| Every link leaves 45 MB of responses unread, with 8 links | 246 to 263 |

### What failed

The last case took four attempts, although the counted bytes never passed their budget.

| Attempt | Peak with 12 links, MB |
|---|--:|
| An output budget of an eighth of the memory | 326 |
| Copying queued messages whose buffers had spare capacity | 318 |
| Running the router on its own thread, not on each link's reader | 304 |
| Reserving each writer's buffer at once | 276 |

The first two guesses were mostly wrong. Most of the memory is a fixed cost of threads: a run with only 5 MB of responses reached 178 MB. The likely cause is that the allocator keeps a huge page
for each size class that a thread has used, which was not confirmed with a heap profile. So a link now counts as 32 MiB instead of 16. Eight links still passed the limit in one run of two, so the first 96 MiB do not count, and that node accepts 5.

A [later measurement](bugs/huge-pages-doubled-a-small-node.md) confirmed that huge pages were the cause.
Serving these links from a fixed pool of threads would lift the limit. It was not built, because their readers block while they verify tokens.
