# Resumes through a slow link never finished

**Found by** an independent model tester of overload. A standalone gateway had 2 MB/s to its node, and 100 listeners resumed, each behind by five events of 500 KB.
44 of the 500 events arrived, and then none, although the link stayed full. Every other call through that gateway timed out.

**Cause.** A shard kept 64 pages of history in flight, whatever their size. The last waited 16 s, expired after 11 s, was discarded on arrival, and was requested again behind the others.
Replies waited in the same queue.

**Fix.** Two rules, in `core/history_queue.rs`:

- The pages in flight may hold the bytes that arrived in the last 500 ms, plus 512 KiB. A page's size is unknown until it arrives, so a moving average predicts it.
- A page's timeout counts from the last page, or part of a message, that its link delivered. So a wrong prediction delays the link once, and wastes nothing.

| Option | Why not |
|---|---|
| A window by the pages' round trip, as for hot rooms | A shard that is busy with a reconnection storm delays small pages too. It would shrink the window to a few pages when most listeners need one. |
| Pages that never expire | One lost answer would hold a part of the window for as long as the link lives. |

**Result.** The same run delivered 239 events in 60 s, of the 240 that the link can carry, and every other call got 200.

**Cost.** After an idle period a shard starts with four pages, and needs up to four round trips to reach 64. Beyond a round trip of 500 ms, full pages are limited: to about 1 MiB a second for
each shard at 1 s. While pages fill a link, they still delay its other traffic by about a second.

**Tests.** In `links::delays` of `curlew-gateway`: `resumes_finish_at_the_rate_of_a_slow_link`, which was expected to fail before, `large_pages_delay_the_other_traffic_of_a_slow_link_by_about_a_second` and
`a_page_is_requested_again_only_if_its_link_delivers_no_part_of_it`. `large_pages_fill_a_fast_link_and_small_ones_are_not_limited_by_a_long_round_trip` guards the rate.

**Ordinary links.** An independent model tester of the fix compared it with 0.4.0, in one run each on a busy machine: 40 to 2,000 listeners, events of 100 bytes to 900 KB, and round trips of 0, 30 and 150 ms.
Every event arrived in order. The resumes took at most 0.11 s longer at 30 ms, and 0.45 s longer at 150 ms.
