# One caller's unanswered calls got every other caller of its gateway thread refused

An independent model tester of the gateway under load found it.

**Symptom.** One client kept 60 queries of 500 KB in flight. Over 80% of other users' and admins' calls on its thread got `overloaded`, and so did new
connections.

**Cause.** The request pool compared only its total with its limit.

**Fix.** While over a quarter of the pool is in use, each call is charged to its caller, who may hold three times what stays free. One caller so
reaches about four fifths. Charging every call was rejected, because it would add two hash lookups to each call of a gateway without a backlog.

**Cost.** A single caller is refused somewhat earlier.

**Joins.** The first fix did not charge them, so one caller's many connections could still fill the pool with the arguments of joins' queries. An
independent model tester of the fix showed that in the gateway's model, and they now count in the same share.

**Tests.** `output::one_callers_unanswered_calls_leave_a_part_of_the_request_pool_to_the_others` and
`output::one_callers_unanswered_joins_leave_a_part_of_the_request_pool_to_the_others`.
