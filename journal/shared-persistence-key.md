# Several clients on one persistence key

[Locked slots](client-slots.md) have since replaced the design in this entry.

Two tabs that used one key offline overwrote each other's value, and one tab's saved mutation was lost after `saveState()` had resolved.

| Option | Verdict |
|---|---|
| Refuse the second client | Without Web Locks, a running client looks the same as one that crashed, so a restart would be refused too. |
| A key for each client | The storage cannot list keys, so an index is needed, and that is a shared value again. A storage that holds one value would break. |
| Every client sends every saved mutation | A stale copy without `firstSend` could commit again after the cluster has forgotten the outcome. |
| One value, an owner for each mutation, and takeovers | Chosen. Stored values of the earlier format open unchanged. |

Ids are also the frames' ids, and every client counts from 1. A client therefore adopts the mutations of one owner at its start, and
finishes those of any other on a separate connection.

Web Locks do not order writes of `localStorage`, which reach other tabs by their own path. Each writer therefore names its revision in a
lock, and the next one waits until it reads that revision. This is a precaution: the test has not shown a stale read.

Wrong guess: that a client whose mutations were taken over could keep its session if it held `lowest` at 1. The test with two processes
showed that the taken mutations then never commit once later ones of the session have run. The client moves its unsent mutations to a new
session instead.
