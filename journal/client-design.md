# The clients: one set of rules, in a core without I/O

## The problem

Half of the promises depend on the client. A client that resends with a new id commits twice, one that resumes from a reply's
cursor misses events, and one that reports a refused retry as "not executed" lies about the first attempt. These mistakes show
only under faults, so the code that applications run must also be the code that the simulator and the load generator run. The
load generator also needs over 15,000 connections in one process.

## Structure of the Rust client

| Option | Why or why not |
|---|---|
| An `async` client only | Neither seeded nor replayable. The simulator would need a second implementation of the rules. Not built. |
| A sans-IO core, and a task with channels around it | Chosen for applications (`Client`). |
| The core and its socket as one pollable value | Added as `Driver`, on which `Client` is built. A load generator needs no channel hop. |

Every request has the same timeout, so deadlines are ordered by id and the core has one timer. `Driver` moves that timer only to
an earlier time or after it fires, because nearly every frame postpones the liveness deadline.

Measured with a throwaway release-mode program on a shared 32-core AMD EPYC at a load average of about 30, in three runs:

| Figure | Value |
|---|---|
| `mutate`, its reply and draining the core, without encoding or I/O | 261 to 311 ns |
| `size_of::<ClientCore>()` | 992 bytes |
| Resident memory per idle `Driver` with its task and one room (4,000 loopback connections, no TLS) | 9,890 to 9,926 bytes |

The WebSocket library's default read buffer is 128 KiB, which would be 1.9 GB for 15,000 connections. Ours is 4 KiB.

## Rules that the protocol does not spell out

- **A retry keeps its slot in the window.** If a refused call freed its slot, later mutations, which wait for it on the leader,
  could fill all 1,024 slots, and the retry could not be sent until they timed out.
- **No `leave` while a join of that room is unanswered.** The client cannot know the order in which the two take effect. Rooms
  are pinned by unanswered joins, abandoned ones included, and left when the last pin and subscriber are gone.
- **Attempts are counted, not flagged.** After a resend with a new `previous`, two attempts of one call are unanswered on one
  connection. `not_executed` needs a refusal for each.
- **The ping's timeout doubles.** A fixed second would drop every connection on which a large request takes longer than that to
  upload, and then resend the request forever.
- **A slow subscriber is removed, not waited for.** Backpressure on the socket would also hold back replies, and an application
  that awaits a call between two events would deadlock.
- **Invalid arguments are refused locally.** The node closes a connection that sends a malformed frame, so one unpaired
  surrogate would fail every other pending call.

## TypeScript

It is a second implementation, because a WebAssembly build of the core would not run on every React Native engine and could not be
bundled from source.

- A join's result goes to a callback and not to the promise. `ws` can deliver several messages in one tick, so events would be
  handled before the `await` that has their starting state.
- A device's monotonic clock may stop while it sleeps. A mutation sent on waking, over a socket that still looks open, would carry a
  `firstSentMs` older than the session retention. A forward jump of the wall clock therefore forces a reconnect first. The wall
  clock is only a hint: no frame carries it.
- Background tabs throttle timers but not messages, so a received frame also triggers a ping that is nearly due.
- Wrong guess: that `@msgpack/msgpack` refuses only the key `__proto__`. Version 3.1.5 also refuses `constructor` and `prototype`.
  One event with such a key would have broken every resume past it, so the codec escapes those keys while decoding.
- That library's `useBigInt64` is needed to decode exactly, but with it the encoder writes every number over 32 bits as a float.
  It is set on the decoder only.

## Do the tests catch mistakes?

Five bugs were put into the core, one at a time.

| Bug | Scripted tests | Seeded simulation |
|---|---|---|
| `previous` is always 0 | caught | caught |
| One unanswered attempt counts as refused | caught | caught |
| A reply advances the stream's cursor | caught | caught |
| Joins are sent during a resume | caught | caught |
| The successor of an abandoned call is not resent | caught | missed: the successor only times out, which is safe |
