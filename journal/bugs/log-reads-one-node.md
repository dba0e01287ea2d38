# `curlew log` reads only the first node that answers (open)

**Found by** an independent model tester of the operator's tools, on 0.4.0.

## How it showed

After the first URL's disk was replaced, `log --after` failed with `log_compacted`, and `log --table` printed nothing, although two other URLs had the records.

## Cause

`commands/log.rs` takes the first answer.

## Fix

None has been tried. It could ask every URL, and print the first record that it searched.

## Test

`test_known_history_issues.py::test_the_log_is_read_from_the_next_url_if_a_node_lacks_its_records` is expected to fail.
