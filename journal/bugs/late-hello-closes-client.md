# A stall while connecting closes a client permanently

**Found by** an independent model tester of the client libraries.

A Python process that blocked for 10 s between its WebSocket handshake and its `hello` ended in the state `Closed`, with a valid token.

The gateway reported its timeout as `closed` with `unauthenticated`, and all clients take `closed` as final. It now sends `unavailable` with
`heartbeat_timeout`, which also repairs released clients. The clients reconnect after `unauthenticated` before `welcome`, for gateways of 0.4.0.

The gateway's other causes of `closed` were read for the same mistake. Each is a refused token or a frame that the client would send again.

Two tests of the gateway had asserted the old frame, and now assert the new one: `slow_clients_time_out`, and the silent socket of
`hostile_input.rs`. `handshake.test.ts` of the conformance suite sends the old frame to every client. The fix costs nothing.
