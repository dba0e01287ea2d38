# A recurring task in which a node crashed was evicted (TS6)

An independent model tester of the state found it, in the fix of K17 ([crash-repeated-on-next-node.md](crash-repeated-on-next-node.md)).

That fix lets a recurring task stay failed. A declared cron task and an unkeyed `everyMs` task have no application key, so they entered the
order of the 10,000 failed unkeyed tasks. Later failures removed them, and nothing was left to list or retry.

A task that recurs no longer enters that order. Their number stays small, since it takes a node's crash, or a schedule without
a next time, to fail one. This is a rule of batch version 4, and earlier batches replay as before.

Cost: apply decodes an unkeyed task once when it fails for good.

Test: `failed_tasks::a_recurring_task_in_which_a_node_crashed_is_not_evicted` in curlew-state.
