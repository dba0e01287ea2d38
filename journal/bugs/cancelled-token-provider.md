# One `CancelledError` from a token provider stopped the Python client (P6)

**Found by** an independent model tester of deploys.

**How it showed.** A provider awaited a shared task that the client's timeout had cancelled. It was never called again, and the client stayed `Reconnecting`.

**Cause.** The fetch loop caught `Exception`, and `CancelledError` is not one, so its task ended silently.

**Fix.** A `CancelledError` is a failure of the provider unless the fetch task itself is being cancelled. TypeScript catches every rejection, and a Rust provider returns its errors. There is no cost.

**Test.** `test_a_provider_that_raises_cancelled_error_is_called_again` in `sdk/python/tests/test_client.py`.
