# `log --data-dir` showed an error's text as a record's result

**Found by** a model that made a test of damaged schemas compare whole records. It had compared five fields and two columns.

**How it showed.** Beside a damaged file of schemas, each result and each event's data that was a declared object became the string `MessagePack marker 0xc1 is not supported`.
Their intact values could not be read.

**Cause.** Such a value is stored without its field names, which the damaged file holds. The formatter passed the stored bytes on as MessagePack.

**Fix.** They are shown in base64, like the keys. An array, as for a row, is not possible: without the schema, nothing says where a nested object ends.

**Test.** `records_after_a_gap_in_the_log_are_shown_beside_any_damaged_checkpoint_file` decodes those bytes. It failed before the fix.
