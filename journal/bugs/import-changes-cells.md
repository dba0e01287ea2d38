# An import changed cells silently (O5, O6, NO3)

Two independent model testers of the operator's tools found them. Each import exited with 0.

| Cell | Stored | Cause | Now |
|---|---|---|---|
| `2030-01-31 9:30+05:00` (O5), `09:30[America/New_York]` (NO3) | 09:30 in `--time-zone` | The fallback parsed a civil time, which ignores an offset and a zone | One parser returns all pieces, and each is used. An offset that contradicts its zone is an error. |
| `"Big" Joe`, or a quote that a later row closes (O6) | `Big Joe`, or several rows as one | `csv_core` accepts text after a closing quote | The reader tracks quotes, and the row is refused. |
| A lone surrogate in UTF-16 (NO3) | U+FFFD | `encoding_rs_io` can only replace | `encoding_rs` decodes without replacement. |
| `9007199254740993` or `1e-400` in a float (NO3) | A rounded integer, or 0 | `str::parse` | Refused, as in JSON Lines. |

Reading the libraries showed two more of the kind. jiff reads second 60 as 59, which is now refused. And a quote at the start of one
cell with another at the very end of a later one is valid CSV, so no parser notices the merged rows. With tab or `|`, whose
writers often do not quote, a record is refused if each of its lines has the header's cell count. With commas and semicolons it is
accepted, because their writers quote, and a text of two lines with a comma in each is ordinary.

A stray quote is recorded on the record and refused only in a data row. An error in the reader would have refused titles above the
header, and hidden the real error when the header search tries a wrong delimiter.

Cost: a file with a space after a closing quote was accepted, with the space in the cell, and is now refused. Decimal fractions are still rounded to the nearest float.

Tests, in `commands::import`: `time::tests::a_time_is_read_exactly_or_refused`, `tests::a_quote_that_may_be_text_is_refused`,
`tests::invalid_utf16_is_refused_with_its_line` and `tests::a_float_cell_is_refused_if_parsing_loses_its_value`.
