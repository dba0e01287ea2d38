# A key fetch blocked a gateway's link for 3 s

**Found by** reading, in the independent model review of the release, as a lead that nobody had tried.

**Symptom.** With a login service that did not answer, one request whose key the node lacked delayed every request behind it on the link of a gateway with a gateway credential.
That can repeat every 8 s. A key that another node has already fetched is enough.

**Cause.** The node verifies each request's token on the thread that reads the link, and an unknown `kid` made that thread fetch the keys.

**Fix.** The fetch has its own thread, and the link waits 100 ms for it. The request then gets `unavailable`, as it does between two fetches, and the fetch goes on.
Not waiting at all would have refused a request on each node at each routine rotation.

**Cost.** If the service takes over 100 ms, the first request with a new key is retried. **Test.** `jwks::a_link_does_not_wait_for_a_silent_login_service`.
