# Moving clients between gateways

## The problem

At `4f74857`, `rolling-restart` at 200,000 connections was 45% late on one machine, with 20,975 failed calls, and 0.94% late on separate
machines. It had three causes:

- A drain closed all of a gateway's 11,000 connections within a second, and each client then had no connection until its next one was open.
- Clients never returned. At 62,500 connections, six gateways ended with 0, 3,900, 7,900, 12,000, 19,300 and 19,400, and the full ones refused clients.
- The generator searched for free ports, which was fixed separately.

Clients of the nodes themselves waited 1.5 s when their node was cut off, and a listener of a frozen node up to 20 s.

## How a client moves

| Option | Verdict |
|---|---|
| Read both streams for a while, and drop duplicates by cursor | Not built. Gap notices and `left` have no cursor, and it saves one round trip. |
| Switch at the `welcome`, and resend what is pending | Only for a node that cannot answer. It fails every `retry: false` call in flight, and turns a refusal into `unknown`, because the first attempt may have run. |
| Keep the old socket open for its replies only | Not built. Every counter of a client's request table belongs to one connection. |
| Hold new requests until the old connection has answered, and give up after 500 ms | Chosen. Nothing is sent twice, and the usual wait is one call's latency. |

An overdue ping now starts the same move instead of closing the socket, and any frame cancels it. A lost packet therefore costs at most a
handshake. In a model of a 100 ms link with 1% loss, 20 pages with the short heartbeat kept their node for 30 minutes each.

The short heartbeat needed no new frame: the client pings after 500 ms of silence. A heartbeat from the gateway would need its own timer and
a frame to switch it when a page is hidden, and would save no packet, since TCP acknowledges it.

## Who knows the counts

A gateway knows neither its clients' URLs nor which gateways they can reach.

| Option | Verdict |
|---|---|
| Shed whatever exceeds the mean | Not built. With two separate groups of gateways, the fuller group would move its clients among itself for ever. |
| No counts: try a random gateway now and then | Not built. It never stops trying, and at a tolerable rate each gateway needs minutes to find one empty gateway among 18. |
| The leader's counts start the attempts, and the target decides each by its own count | Chosen. Each move lowers the difference between two gateways, so none is undone. |

The price is one handshake for each refused attempt: about 17 for each move while one of 18 gateways is empty. Naming the target would
avoid that, but needs each gateway's public URL, and does not work behind a load balancer.

A first draft stopped for good after a run of failures. A load balancer that adds a new gateway 30 s after its start would then never have
seen it fill, so the pause doubles instead. The draft also counted any closed connection as a move, which phones that vanish would have
kept alive. The frame `stay` makes failures explicit.

## Which gateway is cut off

"No leader for 300 ms" would send every client of the cluster away during one slow election, to gateways that have no leader either. A
gateway instead advises a move when it hears neither a leader nor a majority of the nodes. In the simulator, the clients of a cut-off leader or
follower have all left after 600 ms, and no other client tries to move.

Two wrong guesses were found by running it:

- A node that resumed after a pause took its stale links for an isolation, and sent 5,000 idle clients away at once. That cost about
  0.6 late seconds for each pause. A pause now suspends the check for a second.
- A gateway whose links to the other nodes were blocked, while its own node led or relayed, refused every client. An existing fault test
  caught it. The own node is now doubted only for the second after the others fall silent.

## The TypeScript client's scan

After each reply the client walked all calls in flight to find the next one and its `previous`. Sorted arrays of ids replace that. CPU time
for pipelined mutations and their replies on a scripted socket, two alternating runs on a busy machine:

| Calls | Before | After |
|--:|--:|--:|
| 1,000 | 199 and 336 ms | 58 and 78 ms |
| 10,000 | 6,622 and 7,079 ms | 444 and 448 ms |
| 16,000 | 11,480 and 13,620 ms | 546 and 606 ms |

The Python client walks its window of at most 1,023 calls once for each turn of its event loop, not for each reply, and was left as it is.

## Measurements on an idle machine

[The earlier figures](earlier-figures.md#restarts-and-clients-on-the-nodes) have one run of each at `47c0c11`. The rolling restart had no late delivery, and made
396,821 moves for 200,000 clients. They were not alternated with `4f74857`, and no change's own gain was measured there.

## Measurements on a busy machine

All ran on 16 cores beside builds, at a load average of 65 to 85, and the generator reported saturation. They show direction only. Each is
one run with `--rows 500000 --tasks 100000 --connections 50000 --calls-per-s 8000`, and none had a violation, a failed call or a gap.

`rolling-restart --gateways 5 --duration-s 90` was 0.042% late from the first restart to the last. One node's restart cost 0.03 late
seconds, and the other nine restarts none. The last gateway came back 12 s before the end, so that run could not show the final balance.

`failover --duration-s 50`, with the clients on the nodes:

| Fault | Late seconds of each fault | With the idle delay and the check after a pause | Target |
|---|--:|--:|--:|
| `--kills 3 --workers 10` | 0.29, 0.85, 0.35 | 0.32, 0.16, 0.43 | 0.2 |
| `--kills 2 --pause-s 5` | 1.77, 2.21 | 6.90, 1.09 | 0.5 |

**A kill** is paid for in handshakes: 10,000 clients reconnected within 50 ms, and the dashboards queued behind phones that awaited nothing. Idle
clients now spread over a second. The ranges above overlap, so that gain is not proven.

**The 6.90** is unexplained. A third of the deliveries were already late two seconds before that fault, and nearly all for four seconds after the node
resumed. The run's 16,337 moves are too few for a mass move.

**A pause cannot reach 0.5 with these timeouts.** A frozen node can tell nobody to leave, so each of its phones finds out with its next call, which
then takes 450 ms. That call's event is late for every listener. The runs show it as a steady late share of 10 to 20% for as long as the pause lasts. With
a fifth of the phones on the node and a call every 8 s, I estimated 0.74 late seconds for that alone in a pause of 5 s, and 1.0 with the dashboards
and the election. The idle machine measured less, 0.61 and 0.68, with a call every 7 s. A machine that dies silently with its clients costs more still, for the same reason.

To rescue such a call within 100 ms, a client would have to start a move after about 50 ms of silence. That would add a ping and a handshake to
every slow call of a busy cluster, and would not help a real phone, whose round trip alone is that long. It was not tried. Standalone gateways
avoid the cost for a node's failure, because they switch nodes for their clients.
