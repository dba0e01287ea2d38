# `--ignore-column` for one file dropped another table's field

**Found by** an independent model tester of the operator's tools, from a lead of a model tester of the inputs.

An import of a directory failed because `drivers.csv` had a surplus column `id`, and advised `--ignore-column`. With that flag it succeeded, and the
jobs 41 and 57 of `jobs.csv` got the keys 1 and 2. The flag applies to every file, and may also name a field.

The check now collects what each file left out. A name that is a field in one file and a surplus column in another has two readings, so the import is
refused before it writes. Applying the flag only to surplus columns was rejected: leaving out a nullable reference is the documented way to break a cycle.

**Test.** `a_column_that_one_file_ignores_is_not_dropped_from_another_table`, for CSV and JSON Lines.

**What the fix missed.** An independent model tester of the fix gave `drivers.csv` a header and no rows, as the export of an empty table has. The import
asked for the flag, and again dropped the jobs' keys, because only cells were collected. A surplus heading now counts without a cell. The test has that case.
