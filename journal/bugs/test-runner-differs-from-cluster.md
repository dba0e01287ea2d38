# `curlew test` differed from a cluster in three ways

**Found by** an independent model tester who ran each test of an application on a cluster too.

| It showed as | Cause | Fix |
|---|---|---|
| A revoked subject stayed online for good. | The runner counted connections, and kept no token. | It keeps each connection's identity, and closes it at its revocation or expiry. A later `disconnect()` of that connection does nothing. |
| Tasks for past times ran in key order. | The runner followed the time index. | It reads `list_postponed_tasks` once for each millisecond, as the executor does. |
| A stubbed response of 2 MiB succeeded. | Only the node's HTTP client had the limits, and it applies them while it streams. | The runner checks the head and the body against the same constants. |

**Cost.** A test that relied on one of these now fails, as its application would.

**Tests.** The last two of `access_app/app.test.ts`, and "a response past a size limit is uncertain, and is not retried" in `integrations_app`. Each fails on the earlier binary.
