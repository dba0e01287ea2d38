# One subject's token refreshes stopped presence

An independent model tester of the [flow control of reports](presence-reports-stalled-gateway.md) found it. One subject refreshed its token in a loop on 200 connections to a gateway with a gateway credential, 20 ms from the node.
After 30 s, `onOnline` on that gateway took over 40 s, and `onOffline` on another over 80 s. With 0.4.0 both took 0.3 s.

## Cause

Each refresh or connection queued a change, in one queue without a bound, and 64 left it in a round trip. The reported backlog was the time since that queue was last empty, and the leader adds it to every grace period.

## Fix

A shard queues changes by subject, and the subjects take turns. A token that is queued already is not queued again, and a connection cancels an unreported disconnection. The backlog is the time for which the next subject has waited.

Keeping only a subject's last token was rejected, because the leader may refuse that one, or it may expire before that of another connection.

## Cost and tests

Another hash map while a list is sent.

`repeated_refreshes_and_reconnections_add_no_changes`, `the_tokens_of_one_subject_delay_no_other_subject` and `the_backlog_is_the_age_of_the_oldest_unreported_change`.
