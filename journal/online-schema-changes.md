# Online schema changes

## The problem

A deploy that added an index read the whole table twice in one step: the executor checked it, with a hash set of all
unique fields, and then every applier built the index inside one record. The same inserts take 20 s for 20 million rows
(below), and no write would commit for that long.

## The options

None of the rejected ones was built, so they have reasons and no figures.

| Question | Chosen | Rejected |
|---|---|---|
| When does the new code start? | After the backfill. Until then the old catalog carries the new indexes, hidden. | At once, with an index that is not yet usable. A unique violation would then have to undo a running application. |
| What does a backfill record hold? | A row count. Each node reads its own rows from a replicated position. | The keys. They would pass through the executor, the overlay and the log: over a gigabyte for 60 million rows. |
| What does a write do that breaks a new constraint? | It commits, and the deploy fails. | It is rejected. A deploy that fails later would have rejected valid writes. |
| Where are written rows checked? | In the applier, at the end of each batch. | In the executor. Its overlay lacks the keys of a pending backfill record, so a duplicate of one of those rows passes both checks. That needs a second pass behind a barrier, and speculation widens the hole. |
| Who answers the deploy's call? | Its last record, so `$deploy` still means "usable, or nothing changed", with the usual idempotency. | The first record, with a status to poll. A caller of `$deploy` would get success for a deploy that later fails. |
| What paces it? | One pending record of 512 rows. A slow disk or applier slows it by itself. | A fixed rate, which has no feedback. |

A new index may cover a field that the same deploy adds. The old catalog knows such a column only by id, and no stored
row reaches it, so every row reads as its default.

A wrong first version let any `$deploy` at the head of the queue wait for a drained overlay. The router forwards an
unanswered call again, and the backfill refills the overlay whenever it drains, so a second deploy would have held up all
calls until the first had ended. Now only a deploy that can start waits.

## Measurements

All are from a 32-core machine that was busy with builds (load average 20 to 80), without LTO. Read the medians.

`cargo run --release -p curlew-state --example backfill_cost ROW_COUNT` applies and publishes each record, with random
index keys. These are the medians for one record of 512 rows, one figure for each run:

| Rows | Inserts | Plain index | Unique index |
|---|---|---|---|
| 20 million | One at a time | 494, 499, 641, 575 µs | 578, 780, 733 µs |
| 20 million | Prefetched together (kept) | 530, 424, 364 µs | 764, 524, 528 µs |
| 60 million | Prefetched together | 453 µs | 597 µs |

Alternating runs, with prefetching first, gave 530, 641, 424, 575 and 364 µs while the machine's load fell, so it gains
roughly a quarter. A record's cost barely grows with the table. The record that drops the index took 15 to 48 µs at both sizes.

`curlew-bench peak --scale 0.04 --rows 2400000 --calls-per-s 25000 --duration-s 30 --action deploy --action-at-s 10`
adds a field and an index on five nodes. Two runs had no violation and no failed call. The second lasted 26 s, and had
prefetching and the fix below:

| | Write p50 | p99 | Maximum |
|---|---|---|---|
| Run 1, before | 2.5 ms | 10.6 ms | 19 ms |
| Run 1, during the deploy (12.5 s, 190,000 rows a second) | 3.0 ms | 12.8 ms | 82 ms |
| Run 2, before | 2.3 ms | 7.6 ms | 19 ms |
| Run 2, during the deploy (11.5 s) | 2.7 ms | 5.5 ms | 65 ms |

The first run's maxima were in the deploy's first second (82 ms) and its last (40 ms), when the executor drains and evaluates a
bundle. Staging also made every interpreter load the old bundle again, because its catalog had changed. Catalogs that differ
only in hidden indexes now count as equal there. In the second run the first second's maximum was 13 ms, and the last's, when the new bundle
loads, 65 ms. The load has not been run on 60 million rows.

## Not done

A deploy that removes a task or changes its arguments still reads every scheduled task in one step.
