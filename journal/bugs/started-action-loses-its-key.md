# Listings and commands lost the key and the state of a started action

**Found by** an independent model tester who built and operated an application, and one of the console.

| It showed as | Cause | Fix |
|---|---|---|
| `task list` printed `failed` for a charge in flight. | The command read a missing time as a failure. | It reads the state, and prints `in progress`. |
| `--key-prefix`, `task retry KEY` and `ctx.tasks.get` missed an action after its first claim, so a guard by `tasks.get` charged twice. | The claim moved the occurrence to a generated key, which keeps it from being replaced. | It moves to `TaskKey::Started`, which begins with the application's key, so a range finds it. A side index was rejected, because deploys that drop tasks would have to maintain it. |
| The console's failed tasks lacked a recurring one that had used all its attempts. | That task is pending. | The console passes `includeRecurring`. It is not the default of `$listTasks` or `--failed`, because a script that cancels all failed tasks would then end schedules. |

`schedule` with the key of a started action still adds an occurrence. Replacing it would drop its handler, and ignoring the call would drop a request with newer arguments.

**Cost.** `ctx.tasks.get` makes a second search for a missing key if the application has integrations, and now returns an action in flight. The new key needs cluster version 2. [A local index](action-started-before-finalization-has-no-key.md) finds an occurrence that was claimed before then.

**Tests.** `an_action_in_flight_is_not_listed_as_failed`, `a_started_action_is_listed_under_its_key`, `a_key_names_its_action_until_the_handler_has_committed`, and the console's `a recurring task that has used all its attempts is listed as failed`.
