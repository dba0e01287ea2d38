# One slow access check disconnected up to 31 other listeners

**Found by** reading, in the independent model review of the release, as a lead that nobody had tried.

**Cause.** A gateway sends up to 32 checks in a request, and they share a limit of 1.5 s. If that passed, or the worker was abandoned, every check got `Failed`, on which the gateway
ends the connection. So did 32 functions of 50 ms each, although none was near its own limit.

**Fix.** A check that fails in a request with others is sent again in a request of its own. Only a failure there ends its connection. The gateway decides this, because the node cannot
say which check an abandoned worker was running.

**Cost.** The slow function runs once more, and the other listeners' events wait for the first request's timeout, as before.

**Test.** `operations::slow_access_check_disconnects_only_its_own_listener`, on a gateway with a model of the node.
