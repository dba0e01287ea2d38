# A gateway credential read every room

**Found by** the project's own review of `security.md`, and shown on a running node by an independent model tester. A link with the credential and no token
subscribed to a room that needs a role, and got its events. A link with more subscriptions than the node's budget got the events of all rooms.

**Cause.** Nodes verified the token of each call and join, but `Subscribe` and `ReadHistory` name none. The gateway alone decided who gets an event.

**The same mistake elsewhere,** found by reading, and fixed too:

- A link that asked for a relay became a trusted link at the leader. It could subscribe there, and would have bypassed the fix.
- A live query went on after its token had expired or lost its key, unless the gateway stopped it.

## The fix

A restricted link needs a [permit](../../docs/internals/architecture.md#the-rooms-of-a-gateway-credential) for each room. The existing access checks carry the
tokens, so there is no new request. The subscription machine filters the stream, because it already sees each record's writes before its events.

| Option | Why not |
|---|---|
| Check a token once, at the subscription | Every room that was ever used would stay readable. |
| Leases that the gateway renews | A ban would take effect late, and idle rooms would cost checks. |
| Stop the link's stream at a room without a permit | One slow access function would delay every listener of the thread. |
| Tell the gateway that an event was withheld | That shows when any room has events. For the same reason the router, too, has only the permitted rooms: its credits show sizes. |
| A permit for each listener | The node would store every listener of a hot room. |
| Check one chosen listener of a paused room | A caller with a backlog or a slow rule would delay the others. All are queued, and the first verdict cancels the rest. |
| Refuse permits past the budget | That [let one user get others refused](subscription-limit-refuses-others.md). The oldest are evicted instead, and the gateway's queue of checks is fair. |
| Send all public rooms past the budget | A public room's key is often its only secret. |

A first version disconnected a listener whose check for a permit failed twice. Two existing tests of presence caught that: a node that restarts while the
login service is down cannot verify any token. Such a check is now repeated every 2 s.

## The test of the fix

An independent model tester of the fix ran listeners behind such a gateway, with a counter in each room's events. They joined, left, resumed and refreshed tokens during withdrawals,
revocations, deploys, killed and paused nodes, changes of the accepted secrets and an upgrade from 0.4.0. None of about 100,000 deliveries was missing without a notice, repeated or out of order.

It found one regression. With 110,000 rooms on a node of 256 MiB, three times the budget, a resume of 111 rooms that others shared got no event in 40 s. A page of the history needs all
of its permits at once, and one of them had always just been evicted. A check now says whether its listener must read the history, and the node evicts those permits last.
Renewing a permit's age at each read was rejected, because the gateway would have to poll. `the_permit_of_a_history_reader_outlasts_those_of_other_listeners_past_the_budget` shows the node's part.

## Cost

None of it applies to embedded gateways, or to those with the cluster secret. Speed was not measured.

- The link protocol has new responses from cluster version 2 on. **Until the upgrade is finalized, the credential still reads every room,** because a gateway of 0.4.0 cannot ask for permits.
- A room's first event waits for one more check. After a deploy or a switch of nodes, every room needs one, and the node verifies its token.
- A room whose function reads the time, or a row that changes often, is checked at once after each change, and no longer only when it has an event.
- Events wait while no node can verify a token of the room, even if the room is public.
- A permit takes about 500 bytes in place of 40, so a node holds fewer rooms before it checks them in turns.
- Each change of the accepted keys closes the restricted links that have listeners or live queries. They reopen at once.
- A permit without a witness still lets the link read the retained events from before its end, as its token could have.

## Tests

`security::permits`, `a_restricted_link_with_many_subscriptions_gets_no_event_of_another_room` and
`a_restricted_link_gets_its_subscribed_rooms_only_until_the_upgrade_is_finalized`. The simulator's first standalone gateway now needs permits.
400 seeds also passed with permits on every link.

`subscriptions_stay_within_the_memory_limit_on_an_open_link` expected the unfiltered stream on a restricted link. It now opens its link with the cluster secret.
