# Fuzzing the decoders

## Problem

Most decoders had a property test in their crate, but several checked only for panics, eight drew a new seed in
every run, and none was guided by coverage. Random bytes never pass a checksum, a signature or a cipher, so the parsers
behind those were barely reached.

## Design

Each decoder has one *oracle* in `crates/curlew-oracles`: a function from bytes to "accepted or not" that panics on a
violation, and a few valid seeds. `cargo test` runs each on 2,000 fixed-seed mutations and on the inputs in
`regressions/`, and fails if almost all or almost none are accepted. `fuzz/run SECONDS` runs the same functions under libFuzzer.

The other option was an oracle in each crate's tests, included by path in `fuzz/`. That needs the mutator, a counting
allocator and the reference libraries in nine crates, and a changed API would break the fuzz targets unnoticed. With
one workspace crate, a target is three lines. The gateway's and the transport's private decoders are checked by
modules behind those crates' `oracles` feature.

The storage oracles take payloads and add the envelopes and checksums, the transport oracles encrypt, and the token
oracle signs. The oracles of values, frames, messages, batches and range files also bound the peak allocation by a
multiple of the input.

## Runs

90 s for each target, one core each, on a heavily loaded 32-core machine, after about 70 s of earlier runs on the same corpus.
Stable Rust, so overflow checks and debug assertions but no sanitizer. Inputs have at most 4 KiB. "Edges" is libFuzzer's
`cov`, which includes Rust libraries and the oracle, and excludes QuickJS's C code.

| Target | Oracle | Executions | Edges |
|---|---|--:|--:|
| `msgpack` | Accepts what `rmpv` accepts within our restrictions, token for token; validator, serde and JSON transcoder agree | 1,634,478 | 1,419 |
| `json` | Agrees with `serde_json::Value`; a refusal of valid JSON has a known reason | 1,270,142 | 1,612 |
| `identifier` | Cursors, epochs and session ids round-trip; an accepted room address is the canonical one | 2,162,830 | 433 |
| `typed_value` | A normalized value is a fixed point, and round-trips through JSON | 2,366,017 | 1,429 |
| `row` | A row reads back as the type checker's output; index keys compare as their values; keys round-trip | 2,072,727 | 1,714 |
| `deploy` | The catalog round-trips; a repeated deploy changes nothing; old rows fit the new schema and keep their keys | 1,441,281 | 4,699 |
| `client_frame` | Frames and admin requests round-trip in both encodings | 1,470,395 | 5,494 |
| `server_frame` | The same for server frames and HTTP bodies; the split of the bytes does not matter | 1,526,017 | 8,165 |
| `link_message` | Round trip; a truncated message is refused | 2,577,419 | 1,716 |
| `peer_message` | Round trip | 2,745,558 | 2,803 |
| `transport_record` | Encrypted input gives the messages of a plain model; a flipped bit gives only a prefix | 860,930 | 216 |
| `handshake` | Raw bytes are refused; an encrypted hello is read; a flipped bit is refused | 327,593 | 696 |
| `websocket` | The same messages as `tungstenite`'s server, for any split of the bytes | 664,887 | 646 |
| `query_string` | Round trip; no value becomes a parameter | 974,034 | 253 |
| `token` | Signed claims give the identity that they state; unsigned ones give none | 1,357,780 | 2,472 |
| `consensus_log` | A node starts from any state and entries, or refuses an unknown version; it commits only what the log holds | 2,192,792 | 2,920 |
| `batch` | Round trip; an undecodable batch leaves the state hash unchanged | 1,265,412 | 1,439 |
| `state` | A loaded state (metadata, catalog) equals its own copy | 1,630,619 | 2,193 |
| `wal` | A refused or damaged log is unchanged; a recovered one is consecutive and survives a write and a reopen | 1,399,365 | 1,769 |
| `checkpoint` | The manifest is read as written; keys ascend across ranges; exactly the unknown versions are refused | 1,405,234 | 1,507 |
| `javascript_value` | A handler that returns its arguments returns the same value | 1,875,531 | 4,600 |
| `source_map` | A map can only append locations to an error | 44,857 | 1,333 |

Coverage was still growing in most targets. `source_map` is slow because each input starts an interpreter. A batch that
decodes is not applied, because applying one that no executor produced panics by design.

## Findings

The fuzzers found three panics. Each needs a valid checksum, so only a bug or another release could have caused it:

- A configuration with the Raft id 0 panicked inside `raft` at start. Its ids are now checked while decoding.
- So did a stored state whose own id is 0. It now counts as unreadable.
- A short key in the tree of catalogs panicked the state loader, which does not need that key.

Two reports were errors in the oracles. `tungstenite` refuses invalid text at its fragment and we refuse it at the last
one; RFC 6455 allows both. A log with an unknown version and an unknown entry kind may be refused for either.

Reading the code for versions found four gaps, all closed. Link messages had no version. The version of consensus
messages was never sent. A damaged log of an unknown state version was replaced instead of refused. An unknown entry kind
was read as data. Catalogs and configurations have no version of their own: those of the state, the batch and the
consensus state cover them. A committed batch of an unknown version stops the node with a panic that names it, when it
is applied and not at start. Nothing yet forces a version to change when a serialized type does.

Copies of the input files with other line ends, spacing and text were all read correctly or refused. A byte-order mark
was not: in a secret file it silently gave other keys, and before JSON it gave "expected value". Both now ignore it.
UTF-16 files are refused.

## The worst 4 MiB requests

One request at a time to one node under `curlew dev`, from a script on loopback. The figures are the node's processor time and the growth of its
peak resident memory. They are single runs on the loaded machine, and the allocator's reuse makes memory figures noisy.

| Request | Before (dev build) | After (dev build) | After (release build) |
|---|---|---|---|
| `join` with 4 million rooms, MessagePack | 620 ms, 134 MiB | 130 ms, 14 MiB | 40 ms, 14 MiB |
| `join` with 1.4 million rooms, JSON | 210 ms, 38 MiB | 70 ms, 8 MiB | 30 ms, 9 MiB |
| 600,000 values of an enum of 4,096 | `outcome_unknown` after 2 s | 380 ms, 70 MiB | 160 ms, 61 MiB |
| One string | | | 40 ms, 14 MiB |
| 2 million zeros, flat or 63 levels deep | | | 310 ms, 52 MiB |
| Integers of 309 digits | | | 330 ms, 16 MiB |
| Objects of 256 fields in reverse order | | | 530 ms, 10 MiB |
| Empty objects that take 256 defaults each | | | 240 ms, 33 MiB; refused at 32 MiB |
| 4 million empty objects as `t.json()` | | | 480 ms, 228 MiB; refused at the call's memory limit |

A room list now keeps one room more than the limit and skips the rest. Failing the whole frame would be simpler, but the
refusal of a `join` needs its `id`. Type checking switches from a linear search of an enum to a hash set after 16,384 comparisons.

What remains is linear, at up to about 130 ns for each byte. For an HTTP mutation, the type check and the fingerprint run on the
router's thread, so such a request delays the node's other clients. Moving large ones to a worker would fix that.

## A resent query that is refused

A gateway does not know whether an HTTP call is a query. If it resends one after a node switch and gets a refusal
without a cursor, it answers 504 `unknown`. We considered a flag in the reply that says "this was a query", and left it out:

- A query's own errors (access, arguments, a throw) already carry a cursor, and are reported as they are.
- The other refusals mostly come from a node that is unavailable or has not passed its read barrier. Its catalog may
  predate a deploy that made the procedure a mutation, so the flag could report `not_executed` for a call that committed.
- That leaves an overloaded or stuck query worker just after a switch, where 504 is true and a retry is harmless.
