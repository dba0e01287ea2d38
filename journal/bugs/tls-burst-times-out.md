# A burst of TLS clients lost everybody behind the first 8 s

**Found by** a rerun of an independent model tester's burst: 6,000 clients connect at once to one core with an RSA-4096 certificate, and wait for their answers. It was a regression of
[the queue of key exchanges](zone-loss-does-not-settle.md).

**Cause.** The gateway closed each handshake whose key exchange had not started after 8 s, because clients that time out would waste it. These clients did not time out.

**Fix.** That limit applies only for 10 s after a client has given up a handshake that had waited for at least 1 s. Until then no work is wasted, and a handshake may wait for 60 s. Time in the queue no longer counts towards
the 10 s that a client has for its own steps.

A second queue of lower priority for overdue handshakes was rejected. They would hold the permits that bound the handshakes' buffers, and under a lasting overload every handshake would become overdue.

On one core of a busy machine:

| Build | Clients of the burst that were answered | 3,000 clients that retry after 3 to 10 s, connected after 10, 20, 30 and 40 s |
|---|---|---|
| 0.4.0 | 5,871 and 6,000, in 37 s | Not run |
| Before | 2,946 and 2,882 | 271, 692, 2,316, 3,000 |
| After | 6,000 and 6,000, in 44 s | 332, 749, 2,590, 3,000 |

**Cost.** The gateway learns of an overload from the first client that gives up, so it can waste up to 1 s of key exchanges each time. One such client brings the 8 s back for all. The benchmark of a lost zone was not repeated.

**Tests.** In `server::tls::tests`: `clients_wait_for_up_to_a_minute_while_none_gives_up` and `the_time_in_a_queue_does_not_count_towards_the_timeout`.
`a_key_exchange_that_could_only_start_just_before_the_timeout_is_skipped` asserted the defect. It now lets a client give up first.
