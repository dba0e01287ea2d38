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
