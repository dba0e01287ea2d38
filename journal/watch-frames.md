# The frames and patches of live queries

A client must show several queries at one state, learn that they reflect its own mutation, and never apply an optimistic update twice. An idle
connection must get nothing for a commit that changes none of its results. Only the chosen options below were built. The others were rejected on reading.

## Confirming a mutation

| Option | Verdict |
|---|---|
| A cursor to every watcher after every commit | 200,000 writes for each round. |
| The client asks after each reply | One more round trip inside the 250 ms for which `mutate` waits. |
| The gateway holds the reply until the results reach it | One write, but a slow query would delay an outcome, also for a client that does not wait. |
| The gateway owes a `results` frame after each reply | Chosen. It costs a watching connection up to one more write for each mutation. |

Keeping only the newest owed `seq` is not enough. A follower trails the leader's replies, so a client that mutates without a pause would never get the
frame. The gateway keeps the range of owed numbers, and sends a frame when it reaches the lowest.

## A result that overtakes its reply

| Option | Verdict |
|---|---|
| The client holds results while an optimistic mutation is unanswered | Right, but a slow mutation or a failover would stop the whole page. It remains the fallback for a watch that is not live. |
| Each frame names the highest mutation that the gateway has read | It says what a result cannot reflect, and not what it does. It is wrong after a reconnection. |
| Each frame names the session's last committed mutation | Every watching connection would pay for it, and the gateway does not have that state. |
| The client watches the built-in query `$getLastMutationId` | Chosen. It needs no new field, is atomic with the other results by the ordinary rule, works on any connection, and costs only the clients that use optimistic updates. |

## Patches

| Option | Verdict |
|---|---|
| JSON Patch | Each operation shifts the later indexes, so a naive application is quadratic, and each one repeats its path. |
| JSON Merge Patch | It replaces whole arrays, and cannot set a field to `null`. |
| Changes by primary key | A join, a sum or a nested result has no key. |
| A difference of the encoded bytes | The client would decode the whole result again, and every row would lose its identity. |
| Steps that build the new array from ranges of the old one | Chosen. Inserts, removals and moves are one mechanism, and a patch is a value, so both codecs carry it. |

The diff matches a common prefix and suffix, then equal items by hash, then changed items by their `id` or first field, and then by order. It searches for no
longest common subsequence, because a range may come from anywhere. A wrong match only lengthens the patch.

Objects are patched by key and not by index, because JavaScript reorders integer keys. A patch is nested about twice as deeply as its value, so a change
below about 31 levels sends the whole result. No old item may be used twice, which bounds the output by the inputs.

| Result | One changed field: diff | Frame |
|---|--:|--:|
| 3 rows, 269 bytes | 1.8 to 2.8 µs | about 100 bytes |
| 10,000 rows, 903 kB | 0.71 to 0.85 ms | 157 bytes |

[Live queries in the gateway](watch-delivery.md) has the command and the machine. The fuzz target `patch` ran 1,911,917 inputs
in 60 s under libFuzzer, and found nothing.
