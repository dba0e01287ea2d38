# Calls that were sent during a drain got no reply

**Found by** the audit, in several runs ([rewritten-engine-audit.md](../rewritten-engine-audit.md#findings), [independent-audit.md](../independent-audit.md)): two or four calls of a client that can move had no reply.
The cause was unknown, and an urgent advice was suspected.

**Cause.** A drain advises the connections that are open at its start, and refuses later hellos. A connection whose hello was at a node for its check of revocations was neither. It was welcomed, got no advice, and was
closed at its random time within the drain's spread. The calls that crossed that close had no reply.

That fits the audit's records. Its client keeps returning to one gateway, and sends two calls right after each welcome. A crowd lengthens the spread beyond the check. The check that a client has moved skips
connections that were welcomed after the signal. The records do not say how each connection ended, so they cannot prove that every one of those findings had this cause.

A model developer reproduced it on real processes, with 200 idle connections, a link of 10 ms, and a new client every 2 ms:

| Six drains | Advised | Welcomed without an advice | Calls without a reply |
|---|--:|--:|--:|
| Before | 72 | 42 | 28 |
| After | 70 | 0 | 0 |

**Fix.** A draining gateway welcomes nobody. Reading the other ways in which a drain ends a connection gave two more:

- Calls that waited for the check of a new token were dropped. The connection now stays until they are answered.
- A socket that accepted nothing for 1 s was reset, even with a reply in its outbox. An independent model tester had seen that with readers of 30 to 100 KB/s. A connection that awaits a reply now gets 10 s.

A client without the feature `moves` gets no warning, so its call can still cross the close frame. The gateway has not accepted that call, and the protocol says that it gets no reply.

**Cost.** A client that stops reading before its reply delays a drain by 10 s in place of 1 s.

**Tests.** `drains` in `curlew-gateway`.

## The end of a reply on a slow link

**Found by** an independent model tester of the fix. On a link of 12 KB/s, a client that pinged each second lost all three replies of 60 to 100 KB. Without the pings, or without the drain, it got them.

**Cause.** The core's 10 s ended when the kernel had accepted the reply. The shard closed the socket 1 s later. The client's next ping then reset it, which discarded the tens of kilobytes that the kernel still held.

**Fix.** A closing socket stays open while it holds bytes that the client has not acknowledged: for up to 10 s in a drain, and otherwise for the stall timeout. After a retransmission timeout the kernel's bytes
no longer count, so that a client that has vanished does not delay each drain.

**Cost.** A client that reads nothing, and whose last frames fit the kernel's buffers, can delay a drain by 10 s. A reply can still be lost if its link times out in those seconds, or on a system other than Linux.
A client that has acknowledged the reply, but reads it over 1 s later, gets an error for its next write.

**Test.** `a_drain_keeps_a_socket_open_while_the_kernel_holds_its_reply`. It failed in 91 of 600 runs, with 100 at once: the reply overtook the event that was to close the client's window, so the
kernel held nothing and the gateway rightly closed. The test now waits for the event's first bytes.

## Open: a slow link behind a proxy

**Found by** an independent model tester of that fix, on real processes. Links had 12 KB/s and queues of 0.1 to 8 s, and the replies 60 KB, 100 KB or three times 60 KB. Without a drain, nothing was lost.

| A WebSocket without a client library, through | Cases that lost a reply, with a ping each second | Without pings |
|---|--:|--:|
| A router | 1 of 18: three replies and a queue of 8 s | 0 of 18 |
| HAProxy | 5 of 9 | 0 of 9 |
| nginx | 9 of 9 | 0 of 9 |

Release 0.4.0 lost replies in 40 of those 72 cases. A reply that needs longer than the drain's 24 s is cut off on any path. The TypeScript client, with a timeout of 90 s, got each result once in 36 such cases.

**Cause.** The proxy acknowledges the reply at once, so the gateway's kernel holds nothing, and the gateway closes. The client's next ping then meets a closed socket, and the reset discards what the proxy holds.
nginx needs only the gateway's FIN for that, which follows the close frame at once.

**Why it stays.** Keeping the socket open for longer leaves the case of nginx. The FIN must wait for the client's close frame, and a closing connection no longer parses its input. If the FIN waited for the client's own instead,
each client that awaits the server's, as RFC 6455 asks, would delay a drain. Neither was built. No write is lost: a resent mutation gets its stored outcome.

**Test.** `a_drain_keeps_a_socket_open_while_a_proxy_holds_its_reply` is expected to fail.
