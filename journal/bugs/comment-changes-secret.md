# A comment line in the secret file changed the secret

**Found by** an independent model tester of the core, on 0.4.0.

## How it showed

A file with the old secret, a comment and an `accept` line was reloaded without a warning, and every token then got `invalid_token`.

## Cause

The parser splits only at `accept` lines, because a secret may have several lines. The manual says that the first line is the secret.

## Fix

The parser ignores lines that start with `#`, and the indentation of `accept`. Other stray text cannot be told from a secret of several lines, such as the output of `openssl rand -base64 64`.
So a reload is refused if the current secret is only a part of a new one.

A cluster of 0.4.0 may have run with a comment from its first day, and then has keys of the whole text. Refusing that file would stop its upgrade, and only ignoring the comment would end its tokens.
So the whole text stays an accepted secret. A peer of 0.4.0 knows no other, and so a dialer that is refused now tries its further secrets.

## Cost

A dial with a wrong secret takes one connection for each secret of the file. In such a cluster, nodes of 0.4.0 refuse the tokens and the gateway credentials that the new command line makes, and have another hash of `--env-file`, until they are upgraded.

## Tests

`a_secret_file_with_a_comment_line_keeps_its_secret_or_is_refused` now reloads both kinds of file on a node. `comments_and_an_indented_accept_change_no_key` and
`a_secret_of_several_lines_or_with_a_comment_sign_stays_accepted` test the parser, and `a_dialer_tries_its_accepted_secrets` the handshake.

## What the fix broke

An independent model tester of the fix replaced the secret, and kept the old one in a comment. The node found the old secret in the whole text, took that for a forgotten `accept`, and refused the file. So the old secret stayed in force until a restart.
That check now ignores comments, unless the file has no other secret. `a_secret_in_a_comment_does_not_prevent_its_replacement` tests it.
