# Actions: HTTP requests from the leader

## The problem

A model's trial of 46df65c as a courier company (a model-labelled finding) needed a second, highly available service to charge a card. The outbox example discarded the response and had no
leases. The requirements were that no request leaves for a call that did not commit, that an occurrence has one idempotency key, and that the handler commits once and always learns what happened.

## The state is in the task

An action is a task, so keys, delays, cron, pauses, the migration of arguments by a deploy and `task retry` needed no second implementation. The question was where the action's own state goes.

| Option | Verdict |
|---|---|
| A side table by task key | Each cancellation, replacement and deploy would have to maintain it. |
| A new field of `Task` | It changes a released encoding, and adds a byte to every plain task. |
| Two new variants of `Recurrence` | Chosen. A plain task's bytes and code path are unchanged. |

The first plan was to claim an attempt in the record of the due task. That is wrong under a backlog: every waiting occurrence would be claimed, so a change of leader would mark 100,000 unsent
requests as uncertain, and none could be cancelled. So a due occurrence is only *queued*, and the leader claims it when its action has capacity. That costs one more commit before the request.

The queue's key was first the time of queueing. Two occurrences of one millisecond could then sort below the leader's cursor. It is now the record's number, so a queue grows only at its end.

The seed of the idempotency key is stored at scheduling, so a restored backup repeats the same keys. It is a hash of the epoch, which is random, and of the change's position in that epoch. A seed from the
call's random generator would have needed a hook in both engines, and would have changed the numbers that the handler draws afterwards.

## The leader's machine is a client

`Integrations` submits ordinary calls to its own node and reads only committed versions. So the rule "send only after the claim commits" needs no reasoning about the overlay. `request` runs on the query workers and the handler on the
executor, with their fair queues, time limits, speculation and metrics, and the scheduler has no code for actions. Each call does nothing when repeated, so the machine forgets everything when it stops leading. A claim that the
leader does not know is an unanswered attempt.

The handler commits in the record that ends the attempt. Only if that record is rejected does a second call store the response. Storing it always would be simpler, but would put every response in the log, OAuth tokens included, and
cost a third record.

## One slow origin

A limit for each declaration is not enough: one action that calls merchants' URLs fills its slots with the merchant that hangs. Only `request` knows the origin. Claiming and then deferring would cost two records for each
deferral. Instead, once some origin may be full, the leader runs `request` on queued occurrences without a claim, and holds those of a full origin in memory. The test with 3,000 occurrences for a hanging origin ahead of 20 others is
`an_origin_that_hangs_delays_no_other_origin_of_its_action`.

## The client

`reqwest` cannot bound the read buffer of a response's head, and cannot say whether a timed-out request had a connection, which decides `isUncertain`. `hyper-util` does both. The guard filters the resolver's output, and the
connector uses exactly those addresses. The connector skips the resolver for a literal address, so those are checked after the URL parser has normalized them. A body grows past 16 KiB only with one of 128 permits, of which an
origin gets 16. Sockets stay in the descriptor range of clients, so actions cannot take the descriptors of the log.
The permits now [count bytes](bugs/local-waits-time-out-actions.md), and [HTTP/2](bugs/http2-goaway-and-stream-limit.md) and [connecting](bugs/silent-first-address.md) have left `hyper-util`.

## Endpoints

`verify` runs as a query and again in the handler's transaction, always. Skipping the second run when the first read no row would make the leader trust a gateway's word, and a gateway with a gateway credential is not trusted.

## Rate limits

A counter in the leader's memory restarts at a failover. The count is therefore an effect of the call's own record, written after a rejection's rollback. A refusal by an access function must count, so for such a mutation it becomes
a recorded rejection.

## Secrets and logins

The `dotenvy` crate substitutes `$NAME` in unquoted values, which corrupts passwords, and its parse error quotes the line. The format is small, so it has its own parser. The hash by which nodes compare their files is keyed with the cluster
secret, so `/v1/status` allows no guessing.

Clerk's session-token page lists `azp` and no `aud` among the default claims, and Cognito's access tokens carry `client_id`. So the audience falls back to those claims, but only in a token without `aud`: otherwise a token for another API
with the same client would pass. Auth0 requires namespaced custom claims, whose names hold dots, so `rolesClaim` tries the whole name before it splits. Those three shapes were checked against excerpts of the providers' own pages. Clerk's `o.rol` and Keycloak's `realm_access` were checked against
published source code, and Entra's and Firebase's claims against third-party references. No test uses a real provider.

## Measurements

Five local nodes of a release build without LTO, with data in RAM, on a shared 32-core machine. The command is `scripts/measure_integrations.py actions 5000 FLAGS`, and the origin takes 200 ms. Each row is one run.

| Sockets of all actions | Flags | Requests a second | Due time to origin, p50 / p99 | Late share | Leader |
|---|---|--:|--:|--:|--:|
| An eighth of 20,000 files | `--scale 0.1 --rows 500000 --duration-s 12` | 3,076 | 3,500 / 5,748 ms | 0 | 1.6 cores, 1,124 MB |
| A quarter | The same | 4,992 | 11 / 16 ms | 0 | 1.7 cores, 1,171 MB |
| A quarter | The same, and `--stalling` | 5,000 | 11 / 17 ms | 0 | 2.1 cores, 1,311 MB |
| A quarter | `--stalling --rows 2000000 --connections 40000 --duration-s 15`, at a load average of 66 to 86 | 4,987 | 33 / 64 ms | 0 | 2.7 cores, 1,981 MB |
| | | 5,001 | 35 / 73 ms | 0 | 2.7 cores, 2,116 MB |
| | | 4,997 | 34 / 71 ms | 0 | 2.7 cores, 2,099 MB |

The first run missed 5,000. The first guess, that the Python origins delayed each other, was wrong: separate processes changed nothing. One origin had 625 sockets, and 625 / 0.2 s is 3,125.

### With all 200,000 connections

The script now starts 13 gateways. These runs are of 4e73db8c with thin LTO, at a raised priority on the same shared machine: `actions 5000 --stalling --rows 2000000 --duration-s S`. None had a violation or a failed call.

| Seconds | Requests a second | Due time to origin, p50 / p99 | Late share | Write p99 | Leader |
|--:|--:|--:|--:|--:|--:|
| 20 | 5,000 | 12 / 27 ms | 0 | 12 ms | 2.0 cores, 1,931 MB |
| 20 | 5,000 | 17 / 28 ms | 0 | 13 ms | 2.1 cores, 1,946 MB |
| 60 | 4,999 | 20 / 45 ms | 0 | 19 ms | 1.9 cores, 2,218 MB |

The runs had 2 million rows, not 60 million.

**An application that declares none of this** was profiled with `perf record` over `peak --rows 500000 --tasks 100000 --connections 15000 --duration-s 15`. Of 28,788 samples in the server's binary,
20 were in the code of actions, endpoints, presence, secrets or `rateLimit`, all in the gateway's presence reporter. That is 0.07%. Inlined code counts towards its caller, so the share is a lower bound.

## The default of `concurrencyPerOrigin`

With only `concurrency`, one origin could take every slot. Applying `concurrency` to each origin would break its promise as an upper bound. So an origin gets three quarters of it. Two hanging origins can still fill it.

## A rate limit's test that failed once

Three of its 60 calls got neither 422 nor 429. The calls had no idempotency keys, so the test's client did not repeat a 504. Pausing both followers during such a burst reproduces that pattern: exactly the calls that have records
get 504, and the rest get 429. The original run's statuses were not kept. The burst now has keys, and that fault is a test of its own.
