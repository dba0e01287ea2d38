# An upgrade stopped an application that detects `Intl` or `crypto` (O8)

An independent model tester of the operator's tools found it. The first release had no `Intl`. A top level such as
`typeof Intl === "undefined" ? fallback : new Intl.Collator()` threw after the upgrade, which added `Intl` without `Collator`. Every call
failed, and each due task used up its attempts.

The cause is that the globals changed and the bundle's format version did not. Raising it now is too late: the bundles of both
releases say 1, and the second release's need the new globals. Nothing else in a stored bundle tells them apart.

The load can tell. A top level is deterministic and succeeded at its deploy, so one that throws was deployed with other globals. It is then
run with those of the first release. Every node decides alike, because a timeout or a failed memory mapping does not select the fallback.
A new deploy never gets it, and is refused with the line to change.

A load failure also counted as a task's attempt. The executor now adds no record for it, so the task is blocked, as at the data limit,
and runs once the application loads.

**Open:** a bundle of the first release whose top level loads, and whose handler detects and uses an unsupported part of `Intl`, still fails in that handler.
Running a failed call again with other globals would change the results of the second release's bundles.

Cost: such a bundle's top level runs twice at a load. No stored format changes.

Tests: `stored_bundles` in `curlew-script`, where `a_handler_that_detects_a_newer_global_still_runs` is expected to fail, and
`load_failures::due_tasks_add_no_record_until_the_application_loads` in `curlew-replica`.

## `ctx.env` and `ctx.crypto`

An independent model tester of the archive found the same mistake in release 0.4.0, which added those members for every bundle. An application of
0.3.0 with `{ env: settings, ...ctx }` or `ctx.env?.NAME` failed in each such call after the upgrade.

Here the bundles do differ: the manifest has had `integrations` since the same release. When a bundle registers without them, the prelude removes
both members. That happens before the snapshot and the compiler's dump, so both engines and all nodes agree.

Cost: every load describes its bundle once more.

Test: `a_stored_application_gets_no_context_member_of_a_later_release`, on a backup that 0.3.0 took.
