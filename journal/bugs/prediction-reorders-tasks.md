# A fast task was overtaken because earlier tasks of its declaration were slow

**Found by** an independent model tester of the executor. On an idle cluster, a task that was due 1 ms later ran first in 8 of 8 rounds.

**Cause.** After three slow tasks, the declaration's next went to a worker without a trial, however much later. Likewise, a small task waited for bandwidth if its declaration's last record was large.

**Fix.** A prediction defers a task only while another task of its declaration is deferred. Otherwise the task runs on the executor's thread. If it was predicted to be slow, it has 5 ms there, even on an idle leader.
If it was predicted to be large and there is no bandwidth, it is undone and deferred once its effects prove large.

| Option | Verdict |
|---|---|
| Let the prediction expire | A fast task soon after a slow one would still be overtaken. |
| A trial for every task | A stream of slow tasks would keep the executor's thread busy with trials, and could start at most 200 a second. |
| The usual 50 ms for a trial on an idle leader | A recurring task of 60 ms would no longer fit an interval of 100 ms. |

**Cost.** A slow task that runs alone in its declaration, such as a recurring one, delays other writes by 5 ms, and logs its first lines twice. [A budget](lone-slow-task-blocks-writes.md) limits that to once a second.

**Tests.** In `curlew-replica`, `a_fast_task_keeps_its_order_after_slow_tasks_of_its_declaration` and `only_a_large_task_waits_for_bandwidth_after_a_large_task_of_its_declaration`.

**Open.** While a slow or large task of the declaration is deferred, a fast one can still be deferred behind it and overtaken. `a_fast_task_keeps_its_order_while_a_slow_task_of_its_declaration_runs` is expected to fail.

**Attempt.** Every task got a trial while its declaration had budget, also beside a deferred one. That test then passed, but `a_backlog_of_slow_tasks_stays_in_the_state_and_delays_no_other_task` failed: a backlog of 60
had 13 runs on the executor's thread in place of 3. A backlog so spends the whole budget, after which a fast task is [overtaken anyway](lone-slow-task-blocks-writes.md), even if the backlog has ended. The change was undone.
