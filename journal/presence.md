# Presence

## The problem

In a model's trial of 46df65c, a courier who had closed the app stayed the nearest one for the whole 15 s of a hand-written timeout task, which every location update had to reschedule.

## The design

Each shard sends the leader its subjects once, and then only changes. The leader commits a record only when a subject's state changes. The committed set of online subjects makes the callbacks alternate, whichever leader runs them.

| Option | Verdict |
|---|---|
| A record for each connection | A killed gateway's reconnecting clients would commit two records each, when the cluster is busiest. |
| Periodic full lists | With a million subjects, that is tens of megabytes and a million token checks for each period. |
| A list for each link, kept in the leader's memory | Chosen. A closed link is the only signal needed for a lost gateway. |

Three cases shaped it:

- A shard can move from its direct link to a relay while the first stays open. The old list would then keep its subjects online for good. So a list has its shard's id and a number, and replaces the earlier one.
- A new leader's version may lack its predecessor's last records. It could see a subject as online just before an old `onOffline` applies. So the tracker waits for one mutation of its own.
- A new leader cannot know which gateways exist. Gateways could report their recent departures, so that those subjects get only their own grace period. But such a subject may have moved to a gateway that has not reported yet, and
  would go offline while connected. So every unlisted subject gets 30 s.

An event stream counts only once its response has begun, because its token's revocation is checked after it is admitted.

## A token that the leader cannot verify

A node dropped such a subject from a restricted gateway's report, so a new leader without the login service's keys took connected subjects offline. Waiting for the keys would stall the link, and trusting the gateway would let it bring
any subject online. So a temporary failure only keeps an online subject online, which also bounds the leader's memory, and the gateway repeats the token every 3 s. The cost is that a credential's holder can delay an `onOffline`
without that subject's token, by up to [an hour](bugs/unverified-report-kept-subject-online.md).

## Measurement

One run of `scripts/measure_integrations.py presence 200000` on a shared 32-core machine, with event streams on 13 gateways: all were online after 13.5 s. A gateway was killed, and half of its clients reconnected. The other 7,692 were
offline after 30.5 s. After the leader was killed too, the log had exactly one `onOnline` for each driver, and one `onOffline` for each of those 7,692.
