# Mutations that were taken over were overtaken, unseen or unreported (L3, L4, L7, P3, P5)

**Found by** independent model testers of the clients (L) and of deploys (P).

| Find | How it showed | Cause |
|---|---|---|
| L3 | A new mutation committed ahead of a saved one after a navigation, after `close()` and `open`, or with two ended tabs. | `open` took the mutations of one visibly ended owner. The rest went to auxiliary clients, for which nothing waited. |
| L4 | A query missed a commit that `onRestoredMutation` had reported. | The auxiliary client kept the reply's cursor. |
| L7 | A crash lost an outcome. | The auxiliary client removed the mutation in one write, and the main one saved the application's state in another. |
| P3 | A restarted client missed its own write. | A heartbeat of a lagging node gave it a cursor older than its earlier run's. |
| P5 | A paused client committed a mutation again. | The record of its takeover had been evicted by 64 later ones. |

**Fix.** Auxiliary clients are gone. A client puts the mutations of every ended owner in its own queue, so one order, one cursor and one write cover them.
They existed because every client counts its ids from 1, and a reply names no session. Such a mutation now has a local id beside the id of its frames, and a
frame waits while another request's frame with that id is unanswered.

- `open` waits for the last writes of clients that are closing on the same storage object.
- The previous page's Web Lock is still listed when the next page starts. A page therefore names its clients in `sessionStorage` at `pagehide`. Waiting
  a fixed time for the lock was rejected: it delays every second tab, and fails on a slow device.
- A client with `persistence` reads without `after` until one query is answered. Saving the newest position would not have covered older saved states or other tabs.
- The value counts evicted records. A client that has missed one, and whose mutations are gone, fails them as `unknown`.

**Cost.** A client's new mutations wait for those that it has taken over, one session at a time. Its joins and queries ask the leader until the first query is answered.
The value has version 2 while it holds a local id or a failure, so that a tab with the old library refuses it and does not misread it. Otherwise it keeps version 1.

**Tests.** `test/unit/restored-state.test.ts`, which also loads a value that a382b02 wrote, `test/unit/crashes.test.ts` (all 60 seeds fail on a382b02) and
the navigations in `test/cluster/browser-storage.test.ts`.
