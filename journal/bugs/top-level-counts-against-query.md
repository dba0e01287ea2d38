# The top level's time counted against a query (R8)

**Found by** an independent model tester of reports. After a deploy, a query that returns a constant got `time_limit_exceeded` on a slow node.

**Cause.** A request's shared limit of 1.5 s began before the worker loaded the new bundle.

**Fix.** Loading moves that deadline by its own duration. It covers queries, joins and access checks, and a load after an abandoned call. It costs nothing.

**Test.** `script::loading_the_bundle_does_not_count_against_a_request`.
