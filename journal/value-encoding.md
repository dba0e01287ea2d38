# One representation for application values

## Problem

Arguments, results and event data cross a gateway, a link, the interpreter and the log. Gateways have no schema, clients
speak JSON or MessagePack, and no integer may be rounded on the way. A prototype had already shown that `rquickjs`
silently rounds an `i64` above 2^53, so exactness cannot be left to the libraries.

## Decision

Every value outside the interpreter is MessagePack bytes. A gateway transcodes JSON without a schema and marks the
dialect. The node checks the bytes against the declared type in one pass, and writes a normalized copy. The alternative,
a tree of values, allocates for every string and container at every hop. It was not built.

Timings are medians of five runs of 100,000 iterations, in a release build, on a 32-core virtual machine with a load
average near 57. Unchanged code differed by up to 2× between invocations. The value is a job of ten fields, 184 bytes.

| Operation | ns |
|---|--:|
| Check, fields in declared order | 277 |
| Check, fields reversed | 358 |
| Encode a reply of 20 jobs as JSON | 14,438 |
| Encode it as MessagePack, through `rmp_serde` | 7,928 |
| Encode it as MessagePack, copying the payload | 1,018 |
| The same two for a reply of one job | 525, then 322 |

`rmp_serde` cannot embed or extract an encoded value, so it rebuilds a payload token by token. That is why the crate has
its own serde serializer and deserializer. `rmp` still writes the tokens, and tests compare the output with
`rmp_serde`'s. The remaining microsecond is a structural walk, kept so that a broken payload cannot change a frame's shape.

## What failed

The first JSON reader assumed that `serde_json` gives visitors an `f64` for an integer beyond 64 bits, and scanned the
text a second time to detect lost digits. All of the crate's tests passed. In the `curlew` binary, though, the bundler
turns on `serde_json`'s `arbitrary_precision` feature, and Cargo unifies features: every float arrived as an object with
a private key. The demo's couriers found it (`expected int, got object`).

The transcoder now reads that form, which also gives it each literal and made the second scan unnecessary. The types
crate enables the feature itself, so that a test build of any crate behaves as the binary does. The cost is that floats
cannot be deserialized from JSON through `#[serde(flatten)]` or `untagged`, anywhere in the workspace.

## Smaller choices

- An integer beyond 2^53 is accepted as a float only if it is that float's exact value or the digits that JavaScript
  prints for it. So `JSON.stringify(1e20)` passes, and 9007199254740993 does not.
- Filling in defaults can expand a one-byte `{}` without limit, so the checker bounds its output as well as its depth.
- An access function never runs for a caller without a token. The natural rule `row.driverId === ctx.auth.subject` would
  otherwise admit anonymous callers to every row whose field is null.
