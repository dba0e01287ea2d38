# An overloaded endpoint got the others refused

An independent model tester of access and integrations found it. Under 150 concurrent requests to an endpoint with a slow `verify`, 18 to 20 of 20 webhooks to an idle endpoint got 429.

## Cause

Nodes and gateways divide time by procedure name, and every `verify` ran as the one query `$verifyRequest`. The node's log named that query too, in place of the endpoint.

## Fix

A gateway keeps a copy of the routes, which a request fetches again once it is a second old, and calls `NAME.verify`. The node still matches each request itself, so an outdated copy only chooses another share. A request without a
match, or whose procedure a node does not know, as with 0.4.0, uses `$verifyRequest`.

| Rejected option | Why |
|---|---|
| A share for each path | A path with a parameter would give a flood any number of shares. |
| A query that resolves each request's route | The flood would drive that query too. It waits for the same workers, so gateways would refuse it for all endpoints. |

## Cost and tests

At most one request a second on each gateway takes another round trip. The holder of a gateway credential can read the endpoints' names, methods and paths.

`an_overloaded_endpoint_gets_no_request_to_another_refused` and `a_request_reaches_its_endpoint_right_after_a_deploy_changes_the_routes`.

An independent model tester of the fix sent requests through a rolling upgrade from 0.4.0, its way back and its finalization, and found no wrong answer.
