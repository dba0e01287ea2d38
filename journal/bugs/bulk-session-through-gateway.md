# Backup and restore failed through a gateway with several threads (O1)

An independent model tester of the operator's tools found it. A backup, a restore and an export are sessions on one node. A standalone
gateway chose the node for each request, on the thread that had accepted the connection, and its threads use different nodes. The
commands open six connections. A slow export also failed on one thread, when the gateway was rebalanced.

All requests of sessions now go to the gateway's first thread, which reads the session's id from the response that begins it, and
sends the later requests to that node. Sending them to the first thread alone would not have survived a move. One node for all
sessions would have kept new ones on a node that had fallen behind.

Cost: one thread relays all sessions of a gateway. It remembers a session for 10 idle minutes, and not across its own restart.

Tests: `backups::every_connection_to_a_gateway_reaches_the_node_of_a_session`, and the gateway's
`scenarios::bulk_session_stays_on_its_node_when_the_gateway_moves`.
