# An endpoint's `Vary` header was replaced

**Found by** an independent model tester of access and integrations, as a lead. Another reproduced it.

**How it showed.** An endpoint returned `Vary: Accept-Language` with `Cache-Control`. A request with `Origin` got only `Vary: Origin`, so a cache could give one caller's response to another.
The endpoint's `Access-Control-Expose-Headers` was lost in the same way.

**Cause.** The gateway set both headers, although they are lists.

**Fix.** It appends its values. That costs nothing.

**Test.** `a_response_keeps_its_own_vary_and_exposed_headers`.
