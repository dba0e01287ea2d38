# A presence function that threw was skipped

The guide admitted it, a model review listed it, and an independent model tester showed it: `onOffline` threw for one second, and the courier's row stayed online for good. Two passing tests asserted that behaviour.

## Cause and fix

After a throw, or three timeouts, the leader committed the change without the function. Now the subject keeps its state and the function is retried, with a delay that doubles. A deploy, which may hold the correction, retries at once.

| Option | Verdict |
|---|---|
| A failed task for each throw | A task may run after the subject's next function, so the row could end in the wrong state. The committed state is already a durable record of what is owed. |
| Retry each function until it commits, whatever the subject does | An `onOffline` would run hours late for a connected driver. An `onOnline` that always throws, such as an insert of an existing row, would block an `onOffline` that 0.4.0 ran. |
| Drop both functions when the subject leaves | It blocks that `onOffline` too. |
| Retry while the change is still due | Chosen. Once the subject has left, an `onOnline` with ten failures is skipped, so that `onOffline` runs. That `onOffline` gets ten runs too, because it may fail only for lack of the row. |

## Cost

Each retry adds a record. Retries settle at one a minute for each subject, and at about one a second in total. A subject whose `onOffline` always fails counts as online until a deploy corrects the function.
A connection whose `onOnline` has not committed exists only in the leader's memory, so neither function runs if it ends before a new leader hears of it.

## Tests

`a_callback_that_throws_is_retried`, `many_failing_callbacks_are_retried_at_a_bounded_rate_and_at_once_after_a_deploy`, `a_subject_that_returns_before_its_failing_offline_callback_commits_stays_online` and
`a_connection_whose_online_callback_keeps_failing_still_ends`. `callbacks_follow_a_subjects_first_and_last_connection` and a test of `integrations_app` now expect the retry.

An independent model tester of the fix found that [a failing `onOffline` blocked `onOnline`](failing-offline-function-blocked-online.md). It also saw that, while `onOffline` exceeded the time limit for 30 subjects,
the retries delayed the `onOffline` of other subjects by 3 to 9 s. Other mutations were not delayed.
