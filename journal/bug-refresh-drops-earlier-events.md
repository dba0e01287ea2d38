# A token refresh that lost a room dropped that room's earlier events (UL5)

**Found by** an independent model tester of the clients. A listener with a backlog refreshed to a token without the role for one of its two rooms. It got `left` first, and then twelve
records that lacked their event of that room.

**Cause.** Only a join waited until the listener had reached its hold. The check after a refresh left a refused room at once.

**Fix.** A refresh that finds a room refused waits like a join, until the listener has everything through the end of the record at which the token arrived. It closes an open record before `left`.
A refresh that keeps every room still waits for nothing.

**Cost.** In that case `authenticated` follows the backlog. The new token is in effect meanwhile. **Test.** `tokens::refresh_that_loses_a_room_first_delivers_its_earlier_events`.
