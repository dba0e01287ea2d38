# Live inserts got the serial keys of a running import (O3)

An independent model tester of the operator's tools found it. The serial counter advanced row by row, so an insert during an import
got the key of the file's next row. The import stopped there and advised `--replace`, which overwrote the acknowledged rows.

The check now collects each table's highest serial key, and one `$import` call without rows advances the counters before the first
batch is sent. It is a call of its own because batches are pipelined: had the first one carried the reservation and failed, later
ones would have committed without it. It uses the existing `AdvanceSerial` effect, so no stored format changes.

A stopped import now advises importing only the remaining lines. An insert that commits before the reservation can still take
one of the file's keys, like a row that was there before the command. Without `--replace` the import then stops and overwrites nothing.

Cost: one more commit for each import. Keys that a stopped import reserved are not assigned later.

Test: `imports::an_insert_is_not_assigned_the_key_of_a_row_that_an_import_has_yet_to_commit`.
