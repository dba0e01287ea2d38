# A node passed its memory limit, or could not use it (K25)

The journal knew all three parts ([size-limit.md](size-limit.md), [heap-reserve.md](heap-reserve.md)). An independent model tester of overload reproduced the first two.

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

## Open: the default data limit is above the sizing rule

On 16 GiB, the default admits 8.8 GiB of data, and the rule 5.9. With a full history, full outcome budgets and a checkpoint under heavy writes at once, that node needs 17.7 GiB.
The fix is a lower default, but 32 GiB would then refuse the 120 million rows that `derived_limit_leaves_memory_for_everything_else` requires, and an upgrade would make running clusters refuse writes.
Lower budgets would refuse calls instead. I changed neither. `derived_limit_covers_full_budgets_during_a_checkpoint` is expected to fail.
