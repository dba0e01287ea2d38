# Live queries in the TypeScript client

## Problem

A live list was defined twice, by its query and by `publish`, and showed wrong rows as `live` when the two disagreed. A full list with a
limit also kept a row that its own client had deleted, 50 times of 50. The list had grown a boundary row, a frozen state and a check for
contradictions, and still could not notice a change that its rooms never got. The cluster now reruns queries, so all of that is deleted.

## Layers

| File | Job |
|---|---|
| `watches.ts` | Sends watches, and decodes frames into *steps*: sets of changes that must show together |
| `live-store.ts` | Decides when a step shows, and when a mutation's promise settles |
| `live-view.ts` | One call's snapshot: the committed result, the optimistic updates and the status |
| `live-query.ts`, `live-list.ts` | The public handles |

## When an optimistic update ends

A follower's result can arrive before the leader's reply. The client must then know whether the result has the mutation.

| Option | Outcome |
|---|---|
| End the update at the reply | It applies twice when the result is first, and flickers when the reply is first. |
| Hold every result until the pending mutations are answered | Never wrong, but a slow mutation freezes the page. |
| The gateway names the last `mutate` frame that it has read | Drafted first. It shortens the hold to the time behind the gateway, and says nothing after a reconnect. |
| Watch `$getLastMutationId` in the connection's group | Chosen. It is exact on any connection, and costs one watch for a client that uses optimistic updates. |

Holding remains for the cases in which that watch cannot decide: it is still loading or was refused, or the result is `late`. The seeded test
that reorders commits, replies, results and reconnects fails for all of its 100 seeds without the hold.

Positions are ordered by connection and then by `seq`. A watch is sent without `after`, so a new connection's first result has every earlier
commit. That removes all special cases for a restore, a rollback or a cursor past the end, and a lagging node cannot give an old first result
as `live`. The price is a round trip to the leader for each watch.

## Statuses

The old list stayed `live` while offline, and left the truth to `StalenessMonitor`. The gateway's `behind` frame cannot report a frozen
gateway or a backlog on the client's own link, so the monitor's ping moved into the client (`delay-probe.ts`), which both now share. It costs a
frame each way every second. A hidden page does not send it.

After a reconnect, the watches are answered one by one. Showing each at once put a new list beside an old one, so their first results wait
for each other for up to 1 s.

## The cost of keeping identity

`sdk/typescript/test/timing/live-queries.ts`, on Node 20 and 32 shared cores at a load of about 17. Medians in ms:

| Case | First version | Now | The change |
|---|--:|--:|---|
| 10,000 rows, a whole result with 100 changed rows | 93 | 11 | The first version matched every row between the first and last change by an encoding of its content. One pass with a lookahead of 8 leaves only the changed rows for that. |
| 10,000 rows, one row changes | 1.4 | 0.21 | The same pass, and only new rows are frozen. The outer array is copied for the application in place of being frozen. |
| The same with `orderBy` | 7.4 | 0.54 | New rows are merged into the last order, in place of a full sort. |
| 1,000 watches, one changes while an optimistic update is pending | 1.5 | 0.05 | Only the views that an update names are recomputed. |

Rows are frozen because a patch builds on the previous result, so a page that changed a row would corrupt every later result silently.

## On five nodes

One run on loopback, with a development build and a load of 50 on 32 cores. The time is from `mutate` to its promise, for sequential calls:

| The client watches | Median, ms | Slowest, ms |
|---|--:|--:|
| Nothing | 1.5 | 8.6 |
| One row, which the mutation changes or does not | 8.1 | 13.2 |
| 1,000 queries of 10 rows | 8.1 | 11.6 |
| One list of 10,000 rows | 8.9 | 26.5 |

The 1,000 watches loaded in 30 ms, and were `live` again 140 ms after their socket was closed.

A courier workload with eight versions of its application and node failures compared 81,256 snapshots of unmodified old-style lists with a
model of the log, and all were equal. Its last check demands that the 36 lists of a renamed table fail. They now stay `live` and equal their
queries, so that check is outdated on purpose.
