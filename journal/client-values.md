# Values and subjects in the clients

## Values that changed on the way

A string of over 200 bytes lost a leading U+FEFF in the TypeScript client's MessagePack codec. Reading each codec for the same kind of
fault found four more:

| Where | Fault |
|---|---|
| `@msgpack/msgpack`, decoding | A string or a key of over 200 bytes goes through a `TextDecoder` without `ignoreBOM`. |
| `@msgpack/msgpack`, encoding | -0 passes `Number.isSafeInteger`, and is written as the integer 0. |
| `JSON.stringify` | It prints -0 as `0`, in frames and in the saved state. |
| The gateway's JSON | It printed every whole float as an integer, -0 included. |

The Python and Rust clients had none. The conformance suite now sends 150 seeded rows from each client, and every client reads them.

The options for MessagePack were:

| Option | Verdict |
|---|---|
| The library's `rawStrings` | It returns strings and bytes as the same type. |
| Overriding the library's private methods in a subclass | It breaks silently at an update, and the library is a peer dependency whose version the application picks. |
| A reader and a writer of our own | Chosen. |

The library already needed a second pass over each value, to undo an escape of the keys that it refuses and to tell a `bigint` from a
64-bit integer. The replacement has about 230 lines in place of those 60, and removes a dependency. A unit test compares it byte for byte
with the library at every width of header.

In JSON, -0 is `-0.0` and not `-0`, because Python's parser reads the latter as the integer 0.

## The subject of a call

A client learned its subject from the first `welcome`. A call that was queued offline therefore ran for whichever user the token provider
knew when the network returned. The clients now read the `sub` claim of each token themselves. They need not verify it: it only decides
what the client refuses to send.

A provider that has never returned a token names nobody. Failing the calls that are queued meanwhile would fail every start at which the
provider's first attempt fails, so they belong to the first token, and the option `subject` names the user earlier.
