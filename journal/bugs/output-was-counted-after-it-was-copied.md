# Large events, results and replies exhausted a node's memory, and a full pool reset the wrong clients

Independent model testers of live queries and of the gateway under load found five cases, on nodes of 1 to 3 GiB.

| Symptom | Before | After, in a debug build |
|---|---|---|
| One mutation emits 1 MB to each of eight rooms of 250 listeners | SIGABRT at 1,880 MiB | 170 MiB, and no reset |
| One write fills a list with 240 watchers to 7 MB | 1,600 MiB, and 231 resets | 287 MiB, and no reset |
| One connection repeats a mutation with a result of 7 MB 1,000 times | SIGABRT in two runs of three | 274 MiB |
| A prompt reader has 28 MB of replies, on a node with four gateway threads | Reset on every retry | No reset |
| 3,000 listeners stall, and another client asks for 1 MB | That client is reset 15 times | No reset |

The scripts' data repeats one character, which equal blocks make cheaper than real data. The gateway's own tests use random text.

**Cause.** Each recipient's outbox got its own copy, and nothing asked the pool first. The only check was a timer, which ran after the whole batch
and reset the connection that had just got output. An embedded gateway's mailbox had no bound on results, nor had the results on their way to an HTTP
thread. What a socket had taken but not sent, up to 64 KiB of TLS records or 128 KiB of a batched write, counted nowhere.

**Fix.** [The internals](../../docs/internals/memory.md#the-stream-output-pool) describe it. Outboxes share equal blocks, a large message needs
capacity first, and a full pool resets stalled connections and then its largest caller. The mailbox discards large answers as a remote link does.
Large messages are split into parts from their end, so that frames with different ids or cursors still have equal blocks.

**Rejected, and what failed.**

- References into the room buffers would cover only live events, and not history pages, watch results, or the forms with parts and chunks.
- Postponing copies without sharing them serves 9 watchers of 7 MB at a time, which by calculation takes an hour for 240 at 50 KB/s.
- The first version evicted against the limit that admits messages. A shard that had borrowed lost its connections as soon as the other shards used
  their own parts. A test showed it, and eviction now ignores those parts.
- The first version admitted a watch's update by its MessagePack size. Results that were six times as large in JSON then exceeded the pool, and
  their connection was reset on each attempt. Updates are now admitted by their encoded size. A reply still is by its MessagePack size, so the pool
  can be exceeded by one reply until the end of the turn.

**Cost.** Output of over 16 KiB is hashed and copied twice more, and is written 128 KiB at a time. That was not timed. Under memory pressure a
query can get `overloaded` after it has run, and a mutation's result can close its connection. The shards together can hold almost twice the pool.
A reset carries no error, because the connection is usually inside a frame.

**Two regressions of that fix.** An independent model tester of the fix checked every byte of mixed events, results and replies, with the TypeScript
clients of both releases and with event streams, plain and over TLS, at 1 MB/s and up, and found no wrong or missing one. It found these:

- One burst of 800 KB reset 590 of 1,500 TLS listeners that read steadily, and none on 0.4.0. Each blocked socket held 64 KiB of records, so 1,024
  filled a pool of 64 MiB. A socket now encrypts one record of 16 KiB at a time, which takes four times as many system calls for large TLS output.
  `server::socket::tests` shows it. Enough slow listeners still fill the pool, and are then reset: that is its purpose.
- With four gateway threads, a prompt reader of eight results of 4 MB got `overloaded` for a quarter of them, and for none on 0.4.0. A mailbox had
  only its shard's part of the pool. It now borrows the other shards' unused parts, as the outboxes do, and `server::mailbox::tests` shows it.

The first 16 KiB of each connection's input, rooms and watches were [bounded later](small-buffers-outside-pools.md).

**Tests.** `gateway::output`, `tls::the_records_that_stalled_sockets_have_not_sent_count_against_the_output_pool` and
`end_to_end::security::gateway_memory` fail on the old code. `server::mailbox::tests` and `core::outbox_buffer::tests` test the new parts.
