# A mutation that was queued before the first token committed as whoever that token named (K9)

**Found by** a reading of clients.md, which described it as a caveat.

**How it showed.** A client without `subject` is offline, so its provider fails, and the user makes a call. Another user logs in, the provider
returns that user's token, and the call commits in that name. All three clients did this.

**Cause.** The first token decided the subject of every queued request, however much later it was fetched.

**Fix.** While the subject is unknown, each repeated call of the provider fails the queued mutations as `invalid_token` and `not_executed`, with a message that names the
option `subject`. So a mutation is only ever sent with a token from the first call of the provider, or from one that began before the mutation. Queries and joins still wait.
Requiring `subject` with every provider was rejected, because it breaks programs whose provider never fails.

**Cost.** A client without `subject` whose first fetch fails loses the wait for its mutations, and says so. A single call of the provider that itself spans a change of user cannot be detected.

**Test.** The conformance case "without the option subject, a mutation does not outlast a failed first fetch", for every client.
