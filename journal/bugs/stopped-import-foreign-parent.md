# A stopped import attached its rows to another caller's row

**Found by** an independent model tester of the operator's tools. Another caller took an order's key during the check. The import's order was rejected, and its item committed under the other order.

**Cause.** The command keeps 8 batches in flight, a session continues after a rejection, and a reference is checked only for existence.

**Fix.** A batch waits until no pending batch has rows of a table that it refers to. Having the node reject a batch whose predecessor failed would keep the pipeline, but changes the call's arguments and what a node must remember.

**Cost.** One pause between a table and those that refer to it. A table that refers to itself, or tables in a cycle, import one batch at a time. Not timed.

**Test.** `stopped_transfers::no_row_commits_after_the_rejection_of_a_row_that_it_refers_to`.
