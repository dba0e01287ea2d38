# A listener of many rooms could never resume (G7)

An independent model tester of the event path found it.

**Symptom.** 4,000 rooms that were joined 100 at a time could be neither resumed nor refreshed. Each attempt ended with `overloaded`.

**Cause.** All rooms went in one `Authorize`, whose rules share a limit of 1.5 s.

**Fix.** A resume or a refresh is authorized 256 rooms at a time, and a part that exceeds the limit is repeated with a quarter of the rooms. Each part's version
includes the previous one's. The whole counts as authorized on the first version, so a later change or deploy causes a check, as after any join.
A join stays one request, because its query and its rooms need one version, and its error is final.

**Cost.** At most 16 round trips for 4,096 rooms with cheap rules. The connection's stream waits until the last part.

**Test.** `operations::rooms_that_exceed_one_time_limit_together_are_refreshed_and_resumed`.
