# One silent address fails actions and logins (open)

**Found by** an independent model tester of the clients and connectors, on 0.4.0.

## How it showed

The first address of a login service or an origin dropped packets, and the second served. A starting node got no keys in 45 s. An action with a timeout of 5 s
spent all five attempts on the first address.

## Cause

The key set's client has no connect timeout. The actions' connector divides a fixed 20 s among the addresses. Each retry starts at the first again.

## Fix

None has been tried. Both could race and rotate the addresses, as the clients now do.

## Test

`egress::a_silent_address_leaves_a_short_attempt_time_for_the_next`, which covers only the actions, is expected to fail.
