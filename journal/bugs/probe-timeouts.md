# The ping's timeout never grew, or never shrank (L9, L10)

An independent model tester of the clients found both. All three clients had them.

**L9.** At 4 KiB/s, an event of just under 12 KiB has no parts and takes 3 s. A client with a short heartbeat left the link after at most 2.5 s,
resumed, and got the same event again, for ever. Only a ping behind a *request* counted as a failed probe. Now every one counts, and
lengthens the idle ping's timeout too.

**L10.** After one frozen node, leaving the next took 4 s. Each connection copied the count at its `welcome`, so a reset reached only the next one.

Reading the live count alone would have brought L9 back: the resume's `joined`, or a small reply, arrives ahead of the replayed event and resets
it. So only an answer on a connection that is 1 s old resets the count. A heartbeat is one if it is not `behind` and no request is pending.
Smaller parts were the alternative, but they cost every large write, and only move the loop to a lower rate.

Cost: for 1 s after leaving a silent node, the client takes 2 to 4 s to leave another. On such a slow link, a later event of that size can again cost a
reconnect or two before it arrives.

Conformance cases: `an event without parts arrives although it outlasts the probe of a short heartbeat`, and `answers on a stable connection restore
the short probe after a frozen node`.
