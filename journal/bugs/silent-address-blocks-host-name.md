# One silent address of a host name keeps a client offline

**Found by** an independent model tester of the clients and connectors.

A URL's host name had three gateways, and the first in the resolver's order dropped packets. The Python client and `curlew listen` never connected.

Both tried the addresses in sequence. The first one got the kernel's timeout of 127 s, the core ended the attempt after at most 10 s, and the next
attempt started at the same address. Kotlin uses the Rust socket.

The clients now start the next address after 250 ms, as RFC 8305 does. Each connection to a URL also starts one address further, because a frozen
gateway's kernel accepts connections and would win every race. That is why Python's own `happy_eyeballs_delay` was not enough.

A reconnect may therefore use an address that the resolver sorts later. The TypeScript client is unchanged: a WebSocket API cannot choose an address.

The tests of `tcp.rs` and `test_a_silent_first_address_is_left_for_the_next` show it.
