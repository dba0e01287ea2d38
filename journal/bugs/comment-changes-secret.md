# A comment line in the secret file changes the secret (open)

**Found by** an independent model tester of the core, on 0.4.0.

## How it showed

A file with the old secret, a comment and an `accept` line was reloaded without a warning, and every token then got `invalid_token`.

## Cause

The parser splits only at `accept` lines, because a secret may have several lines. The manual says that the first line is the secret.

## Fix

None has been tried. A reload that shares no secret with the previous file could be refused.

## Test

`end_to_end::a_secret_file_with_a_comment_line_keeps_its_secret_or_is_refused` is expected to fail.
