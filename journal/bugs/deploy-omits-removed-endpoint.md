# A deploy did not say that a removed endpoint breaks its callers

**Found by** an independent model tester of an application's life cycle, by reading. Another reproduced it: a deploy dropped an endpoint, and listed no change that can break old clients.

**Cause.** The comparison of two catalogs predates endpoints.

**Fix.** It lists each method and path that no new endpoint has. The names of the export and of its parameters do not matter. A new `rateLimit` is still listed only as a change, since its callers' requests stay valid.

**Cost.** A route that a wider pattern replaces is listed too.

**Test.** `an_endpoint_is_listed_if_its_route_no_longer_exists`.
