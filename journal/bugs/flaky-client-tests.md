# Two client tests failed on a loaded machine

**Found by** a model developer, who ran each 20 times at a load average of up to 155 on 32 cores.

| Test | Failures | Cause | Fix |
|---|---|---|---|
| "calls that are pending when the token expires commit once after a refresh" | 2 | Its token of 3 s can expire before the first mutation is sent, while the proxies refuse a new connection. An injected delay gave the same failure in all four drivers. | A new client repeats the setup if the connection closes without a commit. The test passes with the injected delay. |
| "the feed is emptied when a reload finds no zones" | 1 | By reading: it injected one gap notice, which is lost if the page is changing its connection. | Each connection gets the notice. The test passes when the first is closed in place of its notice. |

Both then passed 20 times, at a load average of about 60. Their final assertions and timeouts are unchanged. The failed runs had no trace, so the causes are inferred.

The conformance test "subscriptions share a room" failed once on a busy machine. It required a query to see another caller's write straight after a
reconnect, but a lagging follower may answer until the client has seen that write's event. It now waits for the event, and then makes the same checks.
