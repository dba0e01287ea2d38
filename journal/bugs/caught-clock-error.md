# luxon took every time zone for invalid in `publish` and at the top level

**Found by** an independent model tester of npm packages. A row's event went to the room `day:Invalid DateTime`. After one use at the top level, luxon's cache gave every handler invalid dates.

**Cause.** luxon validates a zone by formatting the current time inside `try`. Reading the time throws there, and the error could be caught like any other.

**Fix.** The prelude keeps the first such error. `@curlew/server` throws it again when a deploy asks for the declarations, and after each row's `publish`. That covers `crypto` too. The bundler changes luxon's one call to format the time 0, so luxon works in both places.

**Rejected:** ending the run in the engine, as for a limit. A stored bundle that catches the error would no longer load, and a row for whose previous value `publish` throws could not be deleted.

**Cost.** A package that probes the time or `crypto` at its top level no longer deploys, even if its fallback is harmless. A stored bundle keeps the old behaviour until it is deployed again, and so does a node of 0.4.0.

**Tests.** `errors::a_bad_top_level_refuses_the_deploy`, `errors::publish_rejects_the_call_even_if_it_catches_the_error_for_reading_the_time`, and the test of luxon in `crates/curlew/tests/packages_app`.
