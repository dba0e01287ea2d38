# A token refresh that lost a room dropped that room's earlier events (UL5)

**Found by** an independent model tester of the clients. A listener with a backlog refreshed to a token without the role for one of its two rooms. It got `left` first, and then twelve
records that lacked their event of that room.

**Cause.** Only a join waited until the listener had reached its hold. The check after a refresh left a refused room at once.

**Fix.** A refresh that finds a room refused waits like a join, until the listener has everything through the end of the record at which the token arrived. It closes an open record before `left`.
A refresh that keeps every room still waits for nothing.

**Cost.** In that case `authenticated` follows the backlog. The new token is in effect meanwhile. **Test.** `tokens::refresh_that_loses_a_room_first_delivers_its_earlier_events`.

## On a stream that lags

An independent model tester of the gateways stalled a gateway's link for 400 ms, committed an event, and then refreshed to a token without the room's role. The listener got `left` with neither the event nor a gap notice.

**Cause.** The gateway took its own frontier for the end of the old token, although later records had committed before the new token arrived.

**Fix.** The new token's check for a revocation has a read barrier, so its version has all of those records. A gap notice through that version now precedes `left`, unless the listener has its events through there.
Delivering them was rejected, since some may follow the refresh or the old token's expiry.

**Cost.** The notice also comes if the records committed just after the refresh, or during a suspension, or have no event of the room. Four tests of such cases now expect it, and still no event.

**Test.** `tokens::refresh_that_loses_a_room_gives_a_gap_notice_for_earlier_events_that_the_stream_lacked` fails without the fix.
