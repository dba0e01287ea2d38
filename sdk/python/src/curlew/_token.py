"""Holds the client's token, and fetches another before it expires."""

import asyncio
import base64
import json
from collections.abc import Awaitable, Callable

from ._timing import draw_backoff_s, jitter

TokenProvider = Callable[[], Awaitable[str]]
"""Returns a fresh token. All of its tokens must have one subject. If it fails, it is called again."""

FETCH_TIMEOUT_S = 10.0
MAX_REFRESH_LEAD_S = 120.0
# Bounds the rate of refreshes when the provider keeps returning a token that is about to expire.
MIN_REFRESH_DELAY_S = 0.25


def read_subject(token: str) -> str | None:
    """Returns the `sub` claim of `token` unverified, or None if it has none, in which case nodes refuse it."""
    try:
        subject = json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))["sub"]
    except (LookupError, TypeError, ValueError):
        return None
    return subject if isinstance(subject, str) else None


class Token:
    def __init__(
        self,
        source: str | TokenProvider | None,
        on_fetched: Callable[[str], None],
        on_fetch_repeated: Callable[[], None],
        on_fetch_failed: Callable[[str], None],
    ) -> None:
        self._provider = source if callable(source) else None
        self.value = None if callable(source) else source
        self._on_fetched = on_fetched
        self._on_fetch_repeated = on_fetch_repeated
        self._on_fetch_failed = on_fetch_failed
        self._failure_count = 0
        # Whether a node has refused a token as invalid since one was last accepted.
        self._was_invalid = False
        self._fetch_task: asyncio.Task[None] | None = None
        # Whether the current connection has yet to see the value.
        self.is_unsent = False
        self._schedule_fetch(0)

    @property
    def has_provider(self) -> bool:
        return self._provider is not None

    @property
    def is_missing(self) -> bool:
        """Whether a connection must wait for the provider."""
        return self.has_provider and self.value is None

    def take_value(self) -> str | None:
        self.is_unsent = False
        return self.value

    def schedule_refresh(self, lifetime_s: float) -> None:
        """Schedules the refresh of a token that a node has accepted for `lifetime_s` more."""
        self._failure_count = 0
        self._was_invalid = False
        lead_s = min(lifetime_s / 2, MAX_REFRESH_LEAD_S) * jitter.uniform(0.5, 1)
        self._schedule_fetch(max(lifetime_s - lead_s, MIN_REFRESH_DELAY_S))

    def record_invalid(self) -> bool:
        """Records a refusal as invalid, and returns whether to try one new token.

        The refused one may have outlived its signing key while the client was offline, unless it is malformed.
        """
        can_replace = self.has_provider and not self._was_invalid and read_subject(self.value or "") is not None
        self._was_invalid = True
        return can_replace

    def discard_expired(self, backoff_s: float) -> None:
        """Drops the token that a node refused as expired, unless a newer one has replaced it.

        The next one is fetched after the connection's `backoff_s`, because a token that was fetched before may
        expire in it.
        """
        if not self.is_unsent:
            self.value = None
            self._schedule_fetch(backoff_s)

    def cancel_fetch(self) -> None:
        if self._fetch_task is not None:
            self._fetch_task.cancel()

    def _schedule_fetch(self, delay_s: float) -> None:
        self.cancel_fetch()
        if self._provider is not None:
            self._fetch_task = asyncio.get_running_loop().create_task(self._fetch_token(self._provider, delay_s))

    async def _fetch_token(self, provider: TokenProvider, delay_s: float) -> None:
        task = asyncio.current_task()
        assert task is not None
        await asyncio.sleep(delay_s)
        while True:
            try:
                async with asyncio.timeout(FETCH_TIMEOUT_S):
                    token = await provider()
                if not isinstance(token, str):
                    raise TypeError(f"it returned {type(token).__name__}, expected str")
                break
            except (Exception, asyncio.CancelledError) as error:
                # Unless this task is being cancelled, a `CancelledError` is that of something that the provider awaits.
                if task.cancelling():
                    raise asyncio.CancelledError from error
                delay_s = draw_backoff_s(self._failure_count)
                self._failure_count += 1
                self._on_fetch_failed(f"the token provider failed: {error!r}")
            await asyncio.sleep(delay_s)
            self._on_fetch_repeated()
        self.value = token
        self.is_unsent = True
        self._on_fetched(token)
