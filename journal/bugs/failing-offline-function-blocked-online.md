# A failing `onOffline` blocked `onOnline`

An independent model tester of the [retries](presence-function-that-threw-was-skipped.md) found it, with the guide's application. After the row of an online driver was deleted, `onOffline` threw `row_not_found` at every run, and
no later connection ran `onOnline`. The same happened to a driver who returned after a skipped `onOnline`, even once a deploy had corrected that function. Release 0.4.0 ran `onOnline` in both cases.

## Cause and fix

The subject was stored as online in both cases, so a new connection was no change. Now the tenth failure of `onOffline`, and the skip of `onOnline`, store it as *undetermined*. That is the state of a renamed presence's subjects, which was
called inherited: it gets `onOnline` while it is connected, and otherwise `onOffline`. The mark is stored, so it survives a change of leader. Each function's failures are counted apart.

Marking it at the first failure was rejected. A brief failure would then run `onOnline` twice in a row, which breaks a counter.

## Cost and tests

`onOnline` can follow `onOnline`, but only after ten failures of `onOffline`. A subject that returns earlier still gets neither function.

`a_subject_whose_offline_callback_keeps_failing_gets_its_online_callback_when_it_returns`, `a_subject_whose_online_callback_was_skipped_gets_it_when_it_returns` and
`the_failures_of_one_callback_do_not_delay_the_retries_of_the_other`.
