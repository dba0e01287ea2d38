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

**Test.** `a_drain_keeps_a_socket_open_while_the_kernel_holds_its_reply`.
