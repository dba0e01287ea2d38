# One caller without a token used up the outcomes of all such callers (K16)

docs/reference/limits.md said so, and an independent model tester of overload reproduced it: after 61,000 calls in new sessions, a visitor from another address got `overloaded`.

The outcome table counted bytes by subject, and all callers without a token were one subject. Neither a record nor an outcome held the caller's address group.

I worked through a fix on the leader alone, and did not build it. It would keep the last quarter of the share for address groups that have added little. But a session's
outcome grows and is freed while records are applied, so the leader cannot tell whose bytes remain. Charging only new sessions lets a caller open small ones and then grow them sixfold. Charging every call
throttles all visitors' existing sessions. Each new leader would also forget the counts.

## The fix

A record now holds the address group, as a third variant of its optional subject, so old records keep their encoding (batch format 5, fixture 003). The outcome ends with that byte.
It is not in the key, because a retry may come from another address. An outcome counts for its group as well as for all callers without a token. Old outcomes have no group, so an
old log replays to the same state, and a checkpoint needs no migration.

The common share is unchanged, so callers behind one proxy lose nothing. Past it, a group goes on while it holds under a sixteenth of the share. The share halves as the table fills,
so all 16 groups together add little. Two designs were rejected by calculation. Groups that count as subjects let a caller with many addresses shrink the shares of callers with tokens.
A cap on one group within the common share fails as soon as other subjects make that share halve.

## Many subjects

The halving ended at seven eighths of the table, which left 1 KiB each for 260,000 subjects. But a subject passes its share by one outcome, and an existing session has twice the share, so
about 80,000 could fill it. The halving now ends at three quarters, and the share in the last eighth is 256 bytes. The worst order of calls then takes about 240,000 subjects, by calculation.
Ending it at five eighths was rejected: a second busy backend would get less than half of what it did.

## Cost

One more byte in an anonymous record and outcome, and one more counter update for each. Once the table is half full, the shares of small outcomes halve every 26 MiB in place of 38.

## Tests

In `curlew-state`: `one_address_group_stops_no_other`, `a_session_that_changes_its_address_group_runs_once_and_leaves_no_count` and `two_hundred_thousand_subjects_cannot_fill_the_table`.
End to end: `a_caller_without_a_token_leaves_outcome_storage_to_other_addresses`, which was expected to fail. The tester's script exits with 0.

## Open

The flood's own group is still refused: `a_caller_without_a_token_leaves_outcome_storage_to_its_own_address_group` is expected to fail. More groups would only make that rarer, and a
proxy hides the addresses anyway. Below 16 GiB the table is smaller, and so is the number of subjects that fills it.
That is a stated limit, not a bug: the table is a documented share of the memory, a full one refuses calls clearly and loses nothing, and the sizing rule gives the 8 GB of the 200,000-client workload over 16 GiB.
