# Small buffers of many connections counted against no pool

**Found by** a model developer, while [listing the buffers](output-was-counted-after-it-was-copied.md) that callers control.

**How it showed.** In the gateway's model, 300 connections each sent 15,000 bytes of a message and stopped. All stayed connected, with over twice the input pool.

**Cause.** A reservation of at most 16 KiB was not counted, so that small requests are served while a pool is full. A connection has six: a partial message,
deferred messages, queued joins, a join's result, rooms and watches. Only the descriptor limit bounded the sum of up to 96 KiB each.

**Fix.** Small reservations are still never refused, but their growth is counted. When the count passes its limit, the shard measures its connections and
disconnects holders down to seven eighths of the limit (`core/small_buffers.rs`). A caller's further connections go before any caller's first. Among equals, the
oldest input goes first, and the largest set of rooms and watches. A connection's first 2 KiB of input and 6 KiB of rooms and watches are exempt.

Rejected:

- Refusing small reservations in the existing pools. Whoever fills a pool would then stop every message that arrives in two reads, and every join.
- Evicting the largest input first. Holders would stay just below the size of an ordinary message, for ever.
- No exemption. The smallest pool, 64 MiB, would hold 20,000 listeners of eight rooms, and a mass reconnection would evict clients for the frames behind their `hello`.
- Counting each release. That needs a shared pointer in each reservation. An upper bound needs only a pass over the connections for each eighth of the limit that is allocated.

**Cost.** 16 bytes more for each reservation, and an atomic addition when a small one changes. It was not timed. Clients above the exemptions can now be disconnected: on
a node of 1 GiB, from about 25,000 connections with 40 rooms each, or about 7,000 that are all in the middle of a message of 10 KiB. Those figures are computed, not measured.
The exempt 8 KiB and a TLS session are part of a connection's fixed cost, which only the limit on connections bounds.

**Tests.** `gateway::small_buffers`. Each test that fills a pool also checks that ordinary clients are served meanwhile.
