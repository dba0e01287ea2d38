# Two client tests failed on a loaded machine

**Found by** a model developer, who ran each 20 times at a load average of up to 155 on 32 cores.

| Test | Failures | Cause | Fix |
|---|---|---|---|
| "calls that are pending when the token expires commit once after a refresh" | 2 | Its token of 3 s can expire before the first mutation is sent, while the proxies refuse a new connection. An injected delay gave the same failure in all four drivers. | A new client repeats the setup if the connection closes without a commit. The test passes with the injected delay. |
| "the feed is emptied when a reload finds no zones" | 1 | By reading: it injected one gap notice, which is lost if the page is changing its connection. | Each connection gets the notice. The test passes when the first is closed in place of its notice. |

Both then passed 20 times, at a load average of about 60. Their final assertions and timeouts are unchanged. The failed runs had no trace, so the causes are inferred.

The conformance test "subscriptions share a room" failed once on a busy machine. It required a query to see another caller's write straight after a
reconnect, but a lagging follower may answer until the client has seen that write's event. It now waits for the event, and then makes the same checks.

## A gap notice before a removal

"a token is refreshed before it expires, and a lost role removes the room" failed once on an overloaded machine, with a gap notice in place of the removal. The test was wrong. It waited for any
item, and required the last one to be the removal. If the token of 3 s expires before its replacement arrives, the client resumes, and a refused resume gets the
[documented gap notice](last-events-lost-silently.md) and then `left`. The test could run between those two.

With a provider that was 2.5 s late, all 32 clients got both items, and a poll every millisecond saw the notice alone once. With a prompt provider, all 32 got only the removal. The failed run had no trace,
so its cause is inferred. The test now waits for the removal, and allows only that one notice before it. The old one allowed any items.
