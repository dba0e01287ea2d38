# Streams that common HTTP clients read correctly

An event stream had no charset and no chunked encoding, and its JSON held any character that JSON allows. That is valid, and
browsers read it. Python's clients did not:

| Client | Cause | Effect |
|---|---|---|
| `requests` | A `text/*` body without a charset is ISO-8859-1. | `café` became `cafÃ©`. |
| `requests` | `iter_lines` reads an unchunked body 512 bytes at a time. | An event waited for later ones. |
| Both it and `httpx` | They call `str.splitlines`, which also splits at U+0085, U+2028 and U+2029. | A user's text cut the JSON in two, also in `/v1/log`. |

## Where to frame chunks

| Option | Verdict |
|---|---|
| In the socket, one chunk for each write | Rejected on reading. After a short write the core drops the rest of its batch and later builds another, of another length, so the socket would have to keep up to 64 KiB for each stalled listener. |
| In the rooms' shared encodings, one chunk for each event | Rejected on reading. HTTP/1.0, which nginx speaks by default, must not get chunks, so each room would hold a second encoding. |
| One chunk for each run of events and each append to an outbox | Chosen. The core already keeps the rest of a partly written run, and the shared bytes stay as they are. It adds at most 8 bytes to a run of 8 KiB. |

A stream that the gateway ends now has a last chunk, so a client can tell that from a crash.

## Escapes

The three characters can occur only inside JSON strings, so one pass over the encoded text escapes them. A `serde_json` formatter
would not have covered the log, whose lines reach the gateway as text. Escaping all of non-ASCII would have doubled the size of most
other scripts. The test takes its list of separators from Python itself.
