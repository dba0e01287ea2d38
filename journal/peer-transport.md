# The peer transport

## Problem

Nodes and gateways share one secret and have no certificates. Every commit waits for a round trip between nodes, so thread wake-ups count. Packets are scarce on the test fleet, where an 8-core machine collapsed at 40,000 small requests a second (prototype figure). A silent partition leaves TCP backing off for long after it heals.

## Options

**TLS or Noise.** TLS would need certificates made up from the secret and a custom verifier. Noise's `NNpsk0` pattern takes the key directly and adds ephemeral keys. Its first message can be replayed, so the acceptor waits for one record under the session keys before it trusts a connection.

**A connection per direction, or one for both.** One per direction needs no rule for simultaneous dials, but TCP's acknowledgements cannot ride on replies, and answering an unlisted node needs a dial back. I chose one for both. After a simultaneous dial both connections stay open and both ends prefer the same one, because closing the other would lose messages and look like a failed peer. The saving in packets was not measured.

**An async runtime or threads.** A node has a few peers and at most some hundreds of gateway links, and its callers are plain threads. A runtime would add a hand-over on each send. Here a sender encrypts and writes on its own thread when the connection is idle, and the reader's thread runs the callback. A writer thread takes over for backlogs and messages above 64 KiB.

**Too many handshakes.** Refusing the newest would let idle sockets lock out real peers, so the oldest is closed.

**Dead connections.** An idle connection sends keepalives, and 3 s of silence closes it. A new connection does not inherit the old one's retransmission backoff.

## Figures

A throwaway program used one gateway link on loopback (release build, shared 32-core virtual machine with a load average near 10, three runs). No alternative was built for comparison.

| | Runs |
|---|---|
| Round trip of 100 bytes, p50 | 100, 94, 23 µs |
| Round trip of 100 bytes, p99 | 295, 218, 273 µs |
| One way in 256 KiB messages | 1,253, 1,487, 1,225 MB/s |
