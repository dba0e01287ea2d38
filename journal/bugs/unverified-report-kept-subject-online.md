# An unverified report kept a subject online for good

The journal of presence admitted it, and a model review listed it. The holder of a gateway credential could name any online subject with a token of an unknown key, and `onOffline` did not run while that link was open.

## Cause and fix

A report that the leader could not verify yet counted as a connection. Now it only renews the subject's grace period, which a gateway does every 3 s, and only for an hour from the first such report. The hour belongs to the subject, so
new links do not restart it. The end of a verified listing does, and so does a new leader or a deploy that changes the presences.

## Cost and test

If a leader lacks the login service's keys for over an hour, the subjects of such gateways go offline until it has them. An unverified subject that leaves goes offline after at least 30 s.
A gateway that had once presented a subject's valid token could still list that subject [after its expiry](listing-outlasted-its-token.md).

`an_unverified_report_keeps_a_subject_online_for_less_than_a_day`.
