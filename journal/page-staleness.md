# Pages that say when they are not live, and commit an intent once

## The problem

With its node stopped, the console showed a green leader. The dashboard stamped each failed reconnection with the current time, so old data
looked fresh. The console forgot an idempotency key at the next call or view, and a double click on Retry or Cancel reached the row that had
moved under the pointer.

## Staleness

| Option | Why not, or why |
|---|---|
| Each page watches `client.state` | An idle client notices a frozen node after two heartbeat intervals, 20 s, and the state has no time. |
| A status `stale` on `LiveList` | A page has several lists and replaces them, so it would still have to combine their times. |
| `StalenessMonitor`, which pings once a second | Chosen. The ping counts as an owed answer, so the existing probe drops a frozen node within 3 s. It costs one frame each way a second, and only for pages that use it. |

The reported time is that of the last answered ping, and not that of the detection. The console uses no client, and polls `/v1/status`.

A node that is catching up keeps its listeners and answers pings, so the first monitor showed its old data as live. The answer to a ping now
says `behind` in that case, and while the listener is served from the history. Comparing `timeMs` with the last event's time was no option,
because a quiet room looks the same.

## One intent, one commit

- The console stores each call and its key in session storage before sending it. Only a response with `seq`, or a refusal of the first
  attempt, removes it. The earlier rule, any status below 429, took a proxy's page or a refused retry for an outcome.
- Disabling a button until the response is not enough: on loopback the response precedes the second click. Buttons stay disabled for 500 ms
  more, and a click whose `detail` exceeds 1 is ignored. The booking page also disables a row that another user's change has just moved.
- The example pages give their mutations no timeout, and lock the control meanwhile. With the default of 30 s, an outage ends in `unknown`,
  and the user's repetition is a new call.
