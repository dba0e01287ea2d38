# A compiled `split` stalled every writer

**Found by** an independent model tester of the compiler. Splitting 17 KB of text with one `ö` held the executor for 80 ms, although a call should move to another thread after 5 ms. So did 300 cron schedules, for 369 ms.

**Cause.** Strings are UTF-8, and each part's offset was searched from the start. The loop never read the clock. A cron search counted as an ordinary operation.

**Fix.** `Strings::find_offset` continues from its last result, in either direction, which also covers `replace` and captures. Each match counts against the budget and may read the clock, and each cron search reads it.
In the tester's script, another client's median write latency is now 5.5 ms, and 6.4 ms beside ASCII text, in one run of a debug build on a busy machine.

**Cost.** A call with over 500 cron schedules bails out.

**Tests.** `compiled::bail_outs::splitting_and_replacing_text_that_is_not_ascii_take_linear_work` and `a_split_and_a_cron_search_notice_the_deadline`.
