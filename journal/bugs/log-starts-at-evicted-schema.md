# `curlew log` fails after 1,024 schema changes

**Found by** an independent model tester of the operator's tools.

**How it showed.** Without a position, `curlew log` printed nothing and failed with `log_compacted` once the retained log spanned over 1,024 schemas.

**Cause.** The read started at the log's first record, whose rows could not be formatted because its schema had been evicted.

**Fix.** With 1,024 schemas retained, a read without a position starts no earlier than the record that deployed the oldest. An explicit position behaves as before.

**Test.** `a_read_without_a_position_starts_at_the_oldest_retained_schema` in `curlew-replica` fails without the fix.

**Cost.** The first page of such a read can be empty. It also omits earlier records that wrote no row, which could have been formatted.
