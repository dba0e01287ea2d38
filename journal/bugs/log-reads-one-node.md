# `curlew log` read only the first node that answered

**Found by** an independent model tester of the operator's tools, on 0.4.0.

**How it showed.** After the first URL's disk was replaced, `log --after` failed with `log_compacted`, and `log --table` printed nothing, although two other URLs had the records.

**Cause.** `commands/log.rs` took the first answer.

**Fix.** Without a position, and after `log_compacted`, it asks every URL for its first page, and moves to the one that starts earliest. It ignores URLs in another epoch than the first that answers, because a lost member may have the longest log.

**Cost.** One more page from each URL, and 2 s if one is silent. A gateway's URL still stands for the one node that it picks, as does `GET /v1/log`.

**Test.** `test_the_log_is_read_from_the_next_url_if_a_node_lacks_its_records` in `interop/test_log_readers.py`.
