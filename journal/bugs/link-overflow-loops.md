# A backlog or a large message closed a link, and was sent again in a loop

**Found by** independent model testers: of stress (S4, S7, S8), of the code (V4), and of the clients (L12).

**How it showed.** A standalone gateway lost its link hundreds of times a minute, reported ready, and gave its listeners nothing.

| Id | Trigger |
|---|---|
| S4 | Over 64 MiB of mutations after a pause of 0.9 s, or of query or join results on a slow link |
| S7 | 280,000 revocations while the gateway was paused |
| S8 | A switch of nodes with 1.3 million subscribed rooms |
| V4 | One join whose 4,096 refusals had 20 KB each |
| L12 | A record that is 72 MB as a line of the log |

**Cause.** A link closes when a message or its queue passes 64 MiB. No producer looked at that queue, and the next link got the same bytes.

## The fix

- **Requests** wait in the gateway's core for a window of 8 MiB, which the node confirms. That one place covers calls, joins, subscriptions and
  access checks, also through a relay. Calls that time out while they wait are dropped, so a backlog ends with its load.
- **Revocations** count against the event stream's window. While some wait, that window is full, so the frontier cannot pass them.
- **Events.** One version could add any amount to a live stream. It now stops at 25 MiB, and continues from the history.
- **Answers** that would take the queue past 32 MiB are replaced by a notice. A query or a join then fails with `overloaded`. Any call that may be a
  mutation is sent again for its stored outcome. The notice arrives behind the queue, so the link's rate paces those resends.
- **Refusals** of one join keep only their codes past 1 MiB. A recheck postpones its remaining checks there.
- **Admin results** of over 4 MiB go in parts, from a thread that waits for the link. A page of the log ends at 4 MiB of text.
- **Readiness.** A gateway whose nodes serve but whose stream has not started is not ready after 1.5 s, and ends its connections after 20 s.
- The answers to subscriptions count as progress until the stream starts, or the watchdog could move a long resubscription and repeat it.
  The parts of a large message keep any link alive, not only the stream's.

**Not chosen.** Query workers could wait for a congested link in place of running a query whose result is discarded. A result's size is not known
beforehand, and a mutation's reply cannot wait that way, so the notice would still be needed. A queue of unencoded requests in the transport would keep
timed-out calls, and the simulator would not run it.

**Cost.** The link protocol changed. One link carries at most 8 MiB of requests in a round trip. A discarded result has cost its query's time, and
an HTTP query whose result never fits within 10 s ends as `outcome_unknown`, because the gateway cannot tell it from a mutation. Speed was not measured.

**Limit of the fix.** Answers of up to 128 bytes, and the notices, are always queued. A link with over about 250,000 unread ones can still close.

**Tests.** `gateway::links::*`, `remote_sink::tests::*`, `streams::tests::revocations_wait_for_the_window_and_the_frontier_waits_for_them`,
`a_live_stream_stops_inside_a_version_that_exceeds_the_window`, `the_refusals_of_one_authorization_keep_only_their_codes_past_a_size` and
`size_limits::a_page_of_the_log_is_sized_by_its_text_and_crosses_a_link_in_parts`. A third of the simulator's seeds have a window of 1 KiB and
discard answers. All seven of the testers' scripts pass unchanged.
