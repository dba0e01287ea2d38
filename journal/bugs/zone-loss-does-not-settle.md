# After the silent loss of a zone, the clients never finish reconnecting

**Found by** an independent model tester of slow machines. The cause was unknown.

## How it showed

```sh
curlew-bench slow-machine --target zone --fault loss=100 --rows 700000 --duration-s 45 --seed 77
```

A third of 200,000 TLS clients lose their gateway at the peak load. Calls were still pending over a minute after the last one was sent.

## Causes

Each row is three runs on one otherwise idle 32-core AMD EPYC virtual machine, which also ran the generator. The cores are from `perf record -a` after the
load had ended.

| Commit | Settled | Generator's cores | Cores of `gateway-http` | Largest cost |
|---|---|--:|--:|---|
| e6cebbb3 | One run, after about 90 s. Two were stopped after 73 and 94 s. | 13 | 9 | P-384 arithmetic, on both sides |
| 2ab5e790, with the gateway's fix | None, in 104 to 120 s | 12 to 14 | 3 to 5 | The search for a free port in `connect`, and P-384 |
| b186514d, with the generator's fix too | All, after 4.0 to 5.6 s | | | |

1. **The gateway computed handshakes that could no longer finish.** It answered each `ClientHello` in order, even after its client had left, and a started
   handshake's next step waited behind up to 4,096 others. Once the wait reaches the clients' timeout, all that work is lost, and they try again.
2. **The generator ran short of ports.** In this profile all clients have one address. After the fault, each remaining gateway has 16,700 of them, which is
   over half of Linux's default range. `connect` then scans that half each time, which filled the generator's twelve threads. Real clients have their own
   addresses.

The generator's fix was not measured without the gateway's, so these runs do not show that the first cause alone sustains the overload.

## Fixes

The gateway runs at most 32 key exchanges between two passes over its other tasks. It skips one whose client has closed the connection, or that has waited for
8 s of the 10 s that a handshake may take ([now only while clients give up](tls-burst-times-out.md)). Time in that queue no longer counts towards the eviction of a connection.

The generator's host has the ports 1024 to 65535. Its traffic is unchanged.

## Wrong guesses

- The first attempt made the Rust client offer X25519 first, since ring computes P-384 without assembly. Its test failed: the server of rustls 0.23.49 ranks
  P-384 above the 256-bit curves on purpose, and asks for it in a `HelloRetryRequest`. Removing that curve would trade the library's security choice for speed,
  so the attempt was dropped. It did show that a browser's key exchange comes with its *second* hello, which the queue had missed.
- A Python reproduction with 6,000 clients measured only its own saturation.

## What remains

The three settled runs had no violation, and 10, 8 and 0 failed calls. The write p99 was 4.9 to 8.0 s, and 4 to 19% of the other zones' deliveries were late,
so the target of half a late second is missed. The generator and the gateways share the machine's cores during those handshakes.

Three more runs at 9f270011, after the queue stopped skipping clients that still wait, also settled with no violation. They had 80, 27 and 16 failed calls, a write p99 of 14.6, 9.6
and 9.7 s, and 55, 30 and 25% late deliveries. That is worse. The host withheld 748, 253 and 73 s of CPU from them, and the figures fall in that order, so they do not show how much of it
that change costs.

On an idle host, the commits before and after that change (b394a129, e042a753) ran alternately, three times each. All settled, with a delivery p99 of 4.7 to 6.3 s and of 4.8 to 5.6 s, so
the host was the cause. Two runs at ccb1f7b7 had no violation or failed write, 7 and 4 failed reads, a write p99 of 7.2 and 4.7 s, and 15 and 3% late deliveries in the other zones.

## Tests

`server::tls::tests` and `a_handshake_is_not_evicted_for_its_time_in_a_queue` in `curlew-gateway`. All five fail with the queue removed. The port range has no
test but that benchmark.
