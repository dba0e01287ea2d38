# Secrets reached the node's log and the replicated log

**Found by** an independent model tester of access control, in two ways. A third was a known issue.

| How it showed | Cause |
|---|---|
| An endpoint's `verify` compared a header with a secret, and its handler logged the headers. An access function read a key, and the handler's error put it in a record. | A function redacted only after it had itself read `ctx.env`. Compiled code never did. |
| `console.log({ key: ctx.env.PUSH_KEY })` logged all lines of a private key, and so did a line of over 4 KiB. A type error quoted 64 bytes of a secret. | The text was escaped as JSON, or truncated, before the search. |
| A handler logged the `Basic` header that it had built. | Only the exact value was searched for. |

## Fix

`curlew-script/src/redaction.rs` is the one place that redacts. Both engines' `console` lines and every error that leaves the interpreter pass it, with the node's current variables, before they are truncated.
It searches for each value in JSON, base64 at three offsets, base64url, hexadecimal and three URL encodings, and for each long line of a value, with one Aho-Corasick automaton that a thread keeps until the variables change.

The first design matched any 16 consecutive bytes of a value, which would have covered every truncation and escape at once. It was dropped before it was built, because it is an oracle:
whoever knows 15 bytes, such as a PEM header, and can read the redacted form of a text of theirs, learns the next byte in 256 guesses, and so the whole key. A `curlew:reader` can do that through `curlew log`.
So only whole values and lines match. The exception is a type error's quotation, which is truncated in a crate that has no variables. A value's first 16 bytes match there, and the rest of the quotation is replaced unread.

What a caller sees of an error is redacted only if some function of the call has read `ctx.env`, or if the work has no caller. Otherwise any `AppError` that quotes its input would confirm guesses of a whole secret,
and a secret in it can only have come from the caller or from a stored row. The flag is the transaction's, so it spans `verify`, `access`, the handler and `publish`. An `AppError`'s data is now redacted too.
In its code only 16 bytes or more are, since `not_in_production` must survive `MODE=production`.

**Not covered.** Any other transformation or part of a value, since no search can recognize all of them. A value that a handler writes, returns or emits, or that a stored response of an action echoes, is the application's data, and stays exact.

**Cost.** Each `console` line, and each error with a detail for admins, is searched once or twice. That was not timed. Each thread that does so keeps an automaton, whose size is proportional to the variables'.

**Tests.** `curlew-script/tests/interpreter/redaction.rs`.

## Two more leaks

An independent model tester of the fix passed five secrets through 44 kinds of error and `console` line, and replaced the file of variables under load.

| How it showed | Cause | Fix |
|---|---|---|
| Each replacement of the file let one call log and throw its old value. Release 0.4.0 had redacted it. | The search used the node's current variables, and not those that the call had read. | The transaction keeps the variables of its first read, for all of its functions and for the search. |
| `undefined[secret]`, an unknown field, an unsupported value under such a key, and `JSON.parse(secret)` quoted up to 64 bytes. | QuickJS and Curlew's paths truncate without the marker that the search needs. | Paths and header names use that marker, and the search knows QuickJS's two quotations. |

The tests are `a_value_that_a_call_has_read_is_redacted_after_the_variables_change` and `an_error_that_truncates_a_name_or_a_token_quotes_no_start_of_a_value`.
A value with quotes or backslashes is still missed after three levels of JSON, and in the partial encoding of `new URL()`. Those are the known issue's uncommon encodings.
