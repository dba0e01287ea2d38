# A node passed its memory limit, or could not use it (K25)

The journal knew all three parts ([size-limit.md](../size-limit.md), [heap-reserve.md](../heap-reserve.md)). An independent model tester of overload reproduced the first two.

## Fixed: `RLIMIT_DATA`

Under a limit of 2 GiB, queries failed with "cannot map the interpreter's memory". Each interpreter mapped 544 MiB as writable, all of which that limit counts.
It now reserves that range without access, and its allocator makes it writable in steps of 4 MiB. A step that the kernel refuses ends the call with `memory_limit_exceeded`.
Subtracting the reservations from the node's memory instead would have left nothing of 14 GiB on 32 cores.

The cost is one `mprotect` for each 4 MiB that a call uses past the resident 16. `a_node_without_size_flags_refuses_growth_before_it_runs_out_of_memory` is back at 1 GiB from 3, with ten interpreters in place of three, and failed like that before the fix.

## Fixed: the heap never shrank

A node of 4 GiB that had held large rows, which are on the heap, and then held small ones, which are in the trees' own mappings, reached 4.7 GiB. Purging was disabled, because it stalls a virtual machine's network.
A thread now reads the resident size every 50 ms, and has the allocator return its free memory while that is over seven eighths of the node's. The same run ends at 2.5 GiB.
The purge delay is 35 years in place of disabled, so that the allocator still notes what it could purge.

The cost is that a node so near its limit risks that stall. `freed_memory_stays_resident_past_the_default_delay` now checks both sides of the threshold.

## Fixed: the default data limit was above the sizing rule

On 16 GiB, the default admitted 8.8 GiB of data, and the rule 5.9. With a full history, full outcome budgets and a checkpoint under heavy writes at once, that node needs 17.7 GiB.
The default is now the rule solved for the data. Smaller nodes have smaller budgets, and get what fits beside them, the log and an old version of the whole state.

The cost is capacity: 32 GiB hold 15.3 GiB in place of 19.5, which is about 108 million of the benchmark's rows. So `derived_limit_leaves_memory_for_everything_else` lost its assertion that 120 million fit; it contradicted
the rule. A cluster that holds more than the new limit opens and serves, since only the leader checks growth. The changelog has the step.

`derived_limit_covers_full_budgets_during_a_checkpoint` was expected to fail, and `derived_limit_is_that_of_the_sizing_rule` is new.

## Fixed: two queues of memory that nothing counted

Both were leads of model developers, found by reading.

- Reads that wait for a read barrier had a limit of 65,536, but none on their size and no share for a caller. They now have 64 MiB, shared as in the other queues. The cost is two lookups in a hash map for each.
  `large_queries_that_wait_for_a_barrier_fill_only_their_callers_share` shows it.
- The 1,024 retained catalogs could take 4 GiB. Beyond 64 MiB they now count as data, and the leader refuses a deploy that they would take past the limit, unless it drops a table or an index. Evicting them by size was rejected, because they
  are what refuses a repeated rename. `large_retained_catalogs_count_against_the_size_limit` shows it.
