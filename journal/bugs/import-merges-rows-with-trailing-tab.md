# Stray quotes merged the rows of a file with trailing tabs (TL2)

An independent model tester of links, import and export found it: three rows became one, with exit code 0. The guard against a quoted cell whose lines each look like a row
required exactly the header's cell count on each line. The reader is more tolerant: it accepts extra or missing empty cells at the end, and skips blank lines.

The guard now accepts as a row what the reader does, and both take the lowest cell count from one function. Cost: a few more ambiguous files are refused.

Test: `commands::import::tests::empty_cells_and_blank_lines_do_not_hide_rows_in_a_quoted_cell`.

**Open: TZ2.** An independent model tester of the last changes found such a file that is valid: a cell of two lines, followed by enough empty columns that its last line has a row's
cell count. It is refused with advice, and nothing is imported. The same bytes can be two rows with stray quotes, so no reader can accept them all.
Checking each line against the columns' types was considered and rejected. It does not help if the first column is text, and a row with a mistyped cell would then be merged silently instead of refused.
Expected to fail: `a_multiline_cell_before_empty_columns_is_imported`.
