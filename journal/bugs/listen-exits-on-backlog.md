# `curlew listen` exited on a large backlog (L15)

An independent model tester of the clients resumed it with 200,000 events, and it failed with `overloaded` after 68,000.

`Client` reads its socket in a task of its own, which never waits for the application, and ends a subscription with 65,536 unread items. A replay
is faster than printing. The command now polls a `Driver` between two lines, so the socket's own flow control holds the backlog. If the output
blocks until the gateway drops the connection, the command resumes from its cursor.

The limit stays in the Rust and Python libraries, whose callers may await a reply while they do not read. TypeScript calls its listeners
synchronously. Test: `listen_prints_a_backlog_that_arrives_while_its_output_is_blocked`.
