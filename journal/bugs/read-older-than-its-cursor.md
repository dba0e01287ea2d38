# A read was older than its cursor, or than a finished deploy (K6, L14, TE5)

K6 was a caveat of the documents, and an independent model tester of the clients found L14.

**K6.** A query with a cursor at 1003 was answered at 3. A read barrier released the request whatever its cursor. After a barrier, a cursor of the
current epoch that is still past the end was never issued by this history, so queries and joins now get `malformed_request`. A transient error
would only be retried until the timeout. A cursor of another epoch still counts as none, because its `seq` is not comparable.
Test: `a_query_whose_cursor_is_past_the_last_record_is_refused`.

That refusal would have failed the reload after an `unknown_cursor` gap, so all three clients now forget their newest cursor at that notice
(`a read after an unknown_cursor gap does not carry the unknown cursor`). The refusal also hit resumes, which [a later fix](resume-past-end-refused.md) corrected.

**L14.** After `curlew deploy` had returned, a follower refused a join of the new room as `unknown_room`, which no client retries. A query with an
unknown name waited for a barrier, but a join was judged at the client's older cursor. A join with an unknown room or query now waits too, which
covers every client. Only such joins pay the round trip. Test: `a_join_that_names_an_unknown_room_or_query_waits_for_a_barrier`.

**TE5.** An independent model tester of the executor found that this missed a new argument of an existing query, which a follower refused as `invalid_arguments`.
Any query or join that fails a check that needs no code (name, arguments or roles) now waits for a barrier. A query with a cursor has its arguments validated twice.
An access function or a handler still runs in the version at the client's cursor, like any read there.
Test: `a_read_with_an_unknown_argument_or_without_a_role_waits_for_a_barrier`.

**TZ1.** An independent model tester of the last changes found that this validation ran on the router's thread: 32 anonymous callers with 900 KB of arguments
raised other callers' slowest write from 70 to 540 ms. A query with over 4 KiB of arguments is now not validated there, and always waits for a barrier.
The same test covers it. Another independent model tester found no wrong read in 55,000 under faults, but that the docs omitted the limit (TY2). They now state it.
