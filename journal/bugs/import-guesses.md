# `curlew import` chose one of two readings silently

**Found by** independent model testers of input files and of archives. The row on text exports was a known issue. Each import ended with status 0.

| It showed as | Cause | Fix |
|---|---|---|
| `2,1,250,300,` gave a fee of 1 and a tip of 250. | Blank cells after the last heading were dropped. | A row may not be longer than the header, and all rows have one length, so an empty last heading hides nothing either. `--trailing-delimiter` declares the extra cell. |
| A SHA-256 hash in hexadecimal became 48 bytes. | Only `0x` counted as a second reading of base64. | Hexadecimal text without a prefix needs `--bytes`. |
| With `--null ''`, a null became the default, or `""`. | The empty marker skipped the check for a nullable field. | It is refused, and `--default ''` settles it. With both flags a nullable field gets null: otherwise that advice would turn other nulls into defaults. |
| The enum value `NA` became null. | Only strings showed that a file leaves text unquoted. | Enums do too. |
| The enum value `""` became the default. | Enums were not textual. | One with a blank value is. |
| `14:00-18:00` was a time at the offset -18:00. | Every offset that jiff parses was accepted. | An offset below -12:00 is refused, and so is a negative one in the form of a range, such as `08:00-12:00`. |
| A second header became a row. | Records were compared exactly. | The cells are compared as headings are, in any order and with `--columns`. A byte-order mark at the start of a row is refused. |
| A text export's empty strings became null. | With commas and a header, a spreadsheet was assumed. | That exception is gone. |

Two refusals are fixed with them. `--delimiter` settles a tie between delimiters. A time in the year 9999 is computed 400 years earlier, because jiff's timestamps end on 9999-12-30. `ctx.toLocalTime` still refuses the last day.

**Rejected.** Accepting extra cells if every row has them: a file of one row, or of amounts that all pass 999, would still shift. Preferring the tab in a tie, and refusing hexadecimal text only if a whole column has it: both are new guesses.

**Cost.** More files need a flag, which the error names. The commonest is a CSV file without any quote or byte-order mark whose only empty cells are nullable or defaulted strings: it needs `--escapes quotes`. pandas' files need `--default ''` if a required string is empty. A time range in the ISO form `T08:00-12:00` is still read as a time with an offset.

**Tests.** The last five of `commands/import/tests.rs`, `null_the_empty_string_and_the_default_are_told_apart_or_refused`, and `time::tests`.

## Two files that still passed

**Found by** a second independent model tester of the fix.

- A second header became a row, and later cells went to other fields, if it moved an ignored column or named another field. It was compared only
  with the first header's fields. Now a row is also refused if it has several filled cells, and each names a different field or ignored column.
  Real data of that form needs JSON lines. `a_second_header_with_other_columns_is_refused` shows it.
- With `--trailing-delimiter`, a file of one column kept `|` or `;` in its values. Its header has no delimiter, so the comma was assumed, and the
  extra cell was optional. Now such a file's rows need it, and the error names `--delimiter`.
  `a_trailing_delimiter_is_never_part_of_the_only_cell` shows it.

## Rows above the header, and a column that was not ignored

**Found by** a third independent model tester, of the operator's tools. Both imports ended with status 0.

| It showed as | Cause | Fix |
|---|---|---|
| Two concatenated files, of which the second had one more column, gave 5 of 30 rows. | The widest header won, and any narrower line above it passed for a title. | The comparison of widths is gone. A line above the header is skipped only if it is one text that no delimiter splits, names no field, and cannot be a row: a required cell would be invalid. Anything else is refused, and `--header-line` settles it. |
| `--replace --ignore-column driverId` overwrote that field from the heading `driver_id`. | Only this flag was compared exactly. | It takes any spelling, unless a heading is exact or the two names are different fields. A JSON row with only another spelling is refused. |

**Rejected.** Testing the titles for a second header, as the tester proposed: a file without a header, a sheet whose header was sorted among
its rows, and a file with another delimiter would still lose rows. Refusing every title: a line that cannot be a row has one reading.

**Cost.** A title with a comma or two cells, or above columns that accept any text, now needs `--header-line`. So one title of
`variants_give_the_clean_files_rows` changed. A misspelled `--ignore-column` that matches nothing is still no error, because one command may
read several files.

**Tests.** `a_line_above_the_header_is_skipped_only_if_it_cannot_be_data` and `an_ignored_column_may_be_spelled_like_any_heading`.

**A regression of that fix,** found by an independent model tester of the fix. `--ignore-column _id` ignored the column `id` of a file without
`_id`, so its rows got new serial keys, with status 0. Release 0.4.0 kept the keys. A name that is neither the heading nor its field's name has two
readings, and is now refused. The second test above shows it.
