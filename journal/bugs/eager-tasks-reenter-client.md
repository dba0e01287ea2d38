# With eager tasks, the Python client loses the failure of a connection

**Found by** an independent model tester who followed up earlier leads.

With `asyncio.eager_task_factory`, each URL without a route raised `KeyError` inside the client and cost its connect timeout: 7 s in place of 0.1 s.

The socket's task ran, failed and re-entered `_flush_outputs` before the session had stored the socket. The token provider's task re-entered it too.
Both tasks now yield to the event loop first, which costs one turn of the loop.

`test_an_eager_task_reports_a_connection_that_fails_at_once` shows it. On Python 3.11 it uses a factory of its own that runs a task's first step at once.
