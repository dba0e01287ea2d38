"""Checks that a token works until its subject is revoked, and never after."""

from collections.abc import Iterator

from curlew_audit.history import Finding, History


def check_revocations(history: History) -> Iterator[Finding]:
    for token in history.revoked_tokens:
        for use in token.uses:
            if use.code == "token_revoked" and use.received_s < token.revocation_sent_s:
                yield Finding("revocation", f"a new token of {token.subject} was refused: {use}")
            if use.seq is None or token.revocation_seq is None:
                continue
            # The revoking record's own events may arrive, but a query that reads its state may not run.
            is_later = use.seq >= token.revocation_seq if use.kind == "query" else use.seq > token.revocation_seq
            if is_later or use.sent_s > token.revocation_received_s:
                yield Finding("revocation", f"{token.subject}, revoked at seq {token.revocation_seq}, got {use}")
