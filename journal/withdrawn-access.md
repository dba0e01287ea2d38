# Withdrawn access

## Problem

A room's `access` rule ran at a join, a resume and a token refresh. A listener whose row was deleted, or whose public room a
deploy made private, went on receiving for as long as its connection lasted. `ctx.revoke` could not remove an anonymous one.

The fix must not slow a record or a delivery. It must also hold where a node does not know what a function read: after a gateway
switches nodes, and after a checkpoint install.

## The rule

A node publishes a version for many records at once, so no function can run "at record 100". Access also includes a room's history,
since a resume may start at any cursor. One rule follows from both: **a listener may get an event of record `s` if its access held on
any version at or after record `s - 1`.** It makes three cases simple.

- A verdict on the current version covers every undelivered event, however far behind the listener is. A replay needs nothing more.
- Access that is withdrawn and restored between two checks was never lost.
- A doubt costs one check and no events, so every unknown case is treated as "may have changed at the frontier".

## Options

Only the chosen design was built. The others were rejected by argument, and have no measurements.

| Option | Why not |
|---|---|
| Run the rule for each event | A room with 50,000 listeners of 500 events a second would need 25 million runs a second. |
| Run every rule periodically | It leaks for a period, and idle listeners cost CPU all the time. |
| Pause a link's whole stream until its checks finish | One deploy would stop every listener for 200,000 checks. |
| The gateway keeps the read sets with hashes of the values, and any node validates them | A switch would run no code. But a gateway with only a gateway credential could then test guesses of any row's value. |
| Stream the written keys to the gateways | Every shard would pay for every write of a watched table. |
| **The node watches, and the gateway holds one membership** | Chosen. |

## The design

1. A check records its reads as hashes (`curlew-state/src/watch.rs`). A range is kept as the prefix that its bounds share, so a
   written key costs one probe for the point reads and one for each distinct prefix length, and no interval tree is needed.
2. The applier lists a record's keys only in watched trees. For any other key it sets one bit.
3. The router matches them, and sends `Expired` ahead of the record's events (`router/watches.rs`). A watch fires once, so a hot row
   costs the router nothing until a gateway asks again.
4. The gateway holds that membership at the record (`core/grants.rs`). The hold applies only while the room has an unread event,
   and such an event moves its check to the urgent queue. Checks travel 32 to a request.

A join starts no watch. It only reports whether a function read anything, and the gateway then checks that membership once more. That
costs a second run for such rooms, but a watch then belongs to a membership that exists, and a failed or abandoned join leaks none.

A deploy sends the rooms' rules to the gateway, which evaluates roles and `"public"` itself. Only functions and refusals go to a node.
A switch expires only the watched memberships, because the new node can tell from its state whether a deploy was missed.

## Mistakes, and cases that a first draft lacked

- **A check is stale when it returns.** Its worker read an older version than the router has. The router keeps a short log of writes,
  and answers `AllowedThrough`. Sending `Watched` and then `Expired` would let the gateway flush between the two.
- **A lagging node can refuse wrongly,** on a version before the row that granted access. Each request names the newest version
  that the gateway has relied on, and a node that lacks it postpones the check.
- **An abandoned query worker cost a resuming client all of its rooms.** The simulator found it in 6 of 2,000 seeds as soon as its room
  had a function. The fault was older than this design. The gateway now ends the connection, and the client resumes again.
- **`EventSource` reconnects with its first URL,** which still names the lost room, and the whole stream was refused. A resumed event
  stream now gets `left` instead. The first version also accepted an unknown room, and an existing test rightly expected 404.
- **A gap can hide an event from the hold.** If the live stream had a gap and another node's history has the events, their membership
  was never unread. Such events are dropped from the page. This was found by reading, and `a_history_page_delivers_no_event_past_an_access_hold` was added later.

## Evidence

Each planted bug was applied to the working tree, and seeds were run from 0.

| Planted bug | First seed | Caught by |
|---|---|---|
| `keep-grants-after-switch` | 12 | A guest got an event after its withdrawal |
| `ignore-writes-during-access-check` | 25 | The same |

`curlew-bench peak --rows 200000 --tasks 4000 --connections 12000 --calls-per-s 5000 --nodes 3 --gateways 1 --table-access` ran with
`--action deploy-rule` and with `--kills 1 --kill-followers`, with no violation and no gap. A connection took 1.1 to 1.6 KB. The builds
were not release builds, and the 32 cores had a load average of 120 to 165, so **the latencies show nothing yet**: the delivery p99 around
the deploy was 179, 282 and 638 ms, and 64 and 126 ms for the release build of the previous version, which checks nothing.

## At 200,000 connections

`curlew-bench peak --rows 2000000 --duration-s 25` ran on c3f357c, on an idle 32-core AMD EPYC virtual machine. Every second run added
`--table-access --action deploy-rule --action-at-s 15`, and its percentiles are those before the deploy. No run had a violation, a gap, a failed call or a late delivery.

| Run | Access | Write p99, ms | Delivery p99, ms | Server cores | Slowest write, ms | Slowest delivery, ms |
|--:|---|--:|--:|--:|--:|--:|
| 1 | Roles | 12.0 | 12.6 | 13.16 | 38 | 32 |
| 2 | Tables | 4.50 | 5.25 | 12.23 | 64 | 79 |
| 3 | Roles | 4.53 | 5.16 | 11.64 | 12 | 14 |
| 4 | Tables | 4.59 | 5.33 | 12.38 | 58 | 68 |
| 5 | Roles | 4.47 | 5.16 | 11.50 | 25 | 26 |
| 6 | Tables | 4.54 | 5.12 | 11.87 | 66 | 75 |

In run 1 the machine's cores waited 55 s for their host, against about 1 s in the others. Without that run, the latencies are equal within 0.2 ms, and
the runs with tables use 2 to 8% more CPU. That includes the deploy's checks, which were not measured apart. Commit 4f74857 was not among these runs.

## What remains slow

A room with a function and very many listeners has an event waiting for all of them after a deploy, or after a write to a row
that they all read. The last listener then waits for all of those runs. One slow function also delays the other 31 checks of its request.
