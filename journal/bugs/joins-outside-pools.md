# Results of waiting joins, and joined rooms, were in no pool (TG1, TG6)

**Found by** an independent model tester of the gateway.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| TG1 | 500 anonymous listeners that stopped reading, and joined with a 4 MB query, took a node with a limit of 1 GiB to 2.2 GiB. | A join keeps its result until the listener reaches its version, and by then the request has left every pool. | A result that has to wait counts against the input pool. Past the caller's share the join gets `overloaded`. The peak is now 174 MiB. |
| TG6 | Each connection joined 4,096 distinct rooms, at 3.3 MiB a connection, without a refusal. | Only the count for each connection was limited. | A connection reserves its rooms in a pool of their own before it subscribes to them. |

Rooms are held for hours, so in the input pool they would have starved large requests. Each member counts the whole room, because the others may leave.

**Cost.** Connections with hundreds of shared rooms count several times what they hold, so this pool has no maximum and grows with the memory. As in the other pools,
a connection's first 16 KiB, about 40 rooms, need no reservation: listeners of a few rooms are never refused, however many there are.

**Tests.** `operations::results_of_joins_that_wait_for_their_listeners_count_against_the_input_pool` and
`operations::joined_rooms_count_against_their_callers_share_of_the_room_pool_until_they_are_left`.
