# Queued joins and unread HTTP responses counted against no pool (G6, G8, S2)

Independent model testers of the event path (G6, G8) and of overload (S2) found them.

## Symptoms

A caller without a token grew a node with `--memory-limit 2GiB` by 3.8 GiB with queued joins. 300 HTTP clients that read nothing stayed connected, and held 2.4 GiB.

## Causes

Queued joins were bounded only for each connection. hyper has no write timeout, and nothing counted its buffers. The pools had 1 GiB each, whatever the memory.

## Fix

- A connection's queued operations hold a reservation in the input pool. A failed `resize` used to release the reservation, and now leaves it as it was.
- A call's HTTP response holds a reservation in a pool of its own until the socket has taken it. Past the caller's share the response is `outcome_unknown`. `overloaded`
  would make a caller without a key repeat a committed mutation.
- `HttpStream` resets a connection whose write is blocked for 30 s. The socket has `TCP_NOTSENT_LOWAT`, since Linux otherwise reports
  it writable only after over 1 MiB has left, which a slow reader may not take in 30 s.
- The five pools and the room buffers share an eighth of a node's memory, or half of a standalone gateway's. A pool keeps at least 64 MiB, and 16 MiB
  for each shard, so that the largest message fits. Below 3 GiB their sum therefore exceeds that eighth, up to 320 MiB with four shards.

## Cost

On a small node, fewer large requests and responses fit at once. A reader of `/v1/log` that pauses for 30 s with a full socket is reset.

## Tests

`operations::queued_joins_count_against_their_callers_share_of_the_input_pool`, and in `http_responses`: `client_that_reads_no_response_is_reset`,
`unread_responses_count_against_their_callers_share` and `pools_shrink_to_a_memory_budget_but_hold_the_largest_message`.
