# Web globals and npm packages

## Problem

zod's `z.url()` catches the exception of `new URL`, so without `URL` it refused every correct URL. uuid and luxon threw,
and nanoid and h3-js did not deploy.

## Decisions

| Subject | Chosen | Rejected |
|---|---|---|
| `URL` | The `url` crate behind stateless native functions. A setter parses the `href` again. | Native objects, whose state the snapshot would not reset. `ada-url`, which needs a C++ toolchain. |
| `TextDecoder` | `encoding_rs`, in chunks of 1 MiB. An incomplete last character stays in the JavaScript object. | A native decoder for each stream, for the same reason. Only ISO-2022-JP needs one, so it is refused. |
| `structuredClone` | JavaScript. | The engine's serializer, which refuses errors and getters. |
| `crypto.getRandomValues` at the top level | It throws. | A fixed seed, which would give every deployment the same secrets. |
| `Intl` | Numeric `en-US` formats on `jiff`'s time zones, and an exception for the rest. | ICU's locale data. |

A panic in a native function aborts the node, and users choose the URLs. Six million random parses, joins and setters
caused none in a release build of `url` 2.5.9. The slowest of six degenerate URLs of up to 4 MB took 164 ms.

## Wrong guesses

- luxon was expected to need only the missing web globals. It asks `Intl.DateTimeFormat` for the default locale, and for every zone's offset.
- lodash-es was expected to work already. Its top level reads `Date.now()` to throttle a helper. A fixed time for all
  packages would be a silent wrong answer in one that keeps it, so the bundler removes that one reading from lodash.

## Cost

The globals are part of the snapshot, so a call that does not use them runs no additional code. This table has the
nanoseconds for each call in the application of 300 procedures, from eight alternating runs of
`cargo run --release -p curlew-script --example measure_calls WORKLOAD`. The 32 AMD EPYC cores had a load average of 160,
so the ranges overlap, and a difference below about a quarter would not show.

| Workload | Range of medians before | After | Best before | After |
|---|--:|--:|--:|--:|
| `empty` | 634 to 898 | 659 to 1,022 | 495 | 620 |
| `builtins` | 3,379 to 5,152 | 3,259 to 7,381 | 2,759 | 2,780 |
| `write` | 9,089 to 12,619 | 6,643 to 14,319 | 7,798 | 6,560 |

In three earlier runs, `empty` was faster after the change: 873 to 919, against 1,158 to 1,567.
