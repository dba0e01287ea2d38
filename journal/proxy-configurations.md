# Configurations for HAProxy and nginx

`EventSource` has no timeout, and gives up for good after any status but 200. So a proxy must end a frozen node's streams, and must never answer one with 502.
`interop/test_proxies.py` runs Chromium with five listeners, through HAProxy 2.6 or nginx 1.22, on five local nodes. Each figure is one run of it.

| Configuration | Two nodes frozen: until every listener has the next event | Two rolling restarts and an outage |
|---|---|---|
| HAProxy at 46df65c | 61 s | Passes |
| HAProxy now | 6 s | Passes |
| nginx with default timeouts and failure handling | Over 60 s | An `EventSource` gives up. |
| nginx now | 23 s | Passes |

**HAProxy.** `on-marked-down shutdown-sessions` ends the streams. Alone, it would also cut calls in flight on a node that is merely not ready, so a 503 now
only stops new connections. A draining server closes its port at once, so HAProxy ends the connections that remain after 2 s. A 20 s idle timeout would have spared
those, but is three times slower and cuts a followed log.

**nginx** has no active checks. A read timeout of two heartbeat intervals ends the streams. A frozen process's kernel still accepts connections, so only the TLS handshake
makes a new one fail within 1 s. A quick rolling restart can mark all servers as failed at once. `max_fails=0` would prevent that, but `least_conn` would then prefer a frozen
server, which has the fewest connections. So each server is listed again as a backup that never counts as failed. If no server answers, nginx itself sends `unavailable` with status 200.

nginx's error log quotes the query string, and so the token. It is off for streams, and the test searches both logs for the token.
