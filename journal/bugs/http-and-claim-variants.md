# Valid HTTP clients and tokens were refused (K30, in part)

They were on an earlier list of faults, and were never taken up.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A client that closes its sending half gets no response | hyper takes the end of the input for a disconnection | `half_close`. A followed log still ends with the input, since an idle one writes nothing that could fail. | `client_that_closes_its_sending_half_gets_its_response`, `a_followed_log_without_new_records_ends_when_its_client_leaves` |
| Two `Connection` headers fail the handshake | tungstenite reads the first | They are joined. | `handshake_may_have_two_connection_headers` |
| A string or null `roles`, or a fractional `exp` or `nbf`, refuses a token | The claims' types | They are accepted. `admin` is also removed from an outside token's string, which would otherwise have become a hole. | `roles_may_be_a_string_or_null_and_times_may_be_fractional`, `outside_tokens_are_checked_and_never_grant_admin` |

`invalid_tokens_are_refused` listed a string `roles`, and now lists one with a number. The cost: a call whose client has left keeps its descriptor until its answer.
