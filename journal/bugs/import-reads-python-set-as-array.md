# An import kept the quotes of a Python set's element

**Found by** an independent model tester of input files, as a lead on 0.4.0. pandas writes a set of one string as `{'a'}`, which was stored as `["'a'"]`
with status 0. Longer sets were refused already.

**Cause.** That text is also PostgreSQL's array of the element `'a'`.

**Fix.** It has two readings, so it is refused.

**Cost.** A PostgreSQL array whose only element starts and ends with an apostrophe must be written as JSON.

**Test.** `commands::import::tests::row_names_numbers_bytes_and_escapes_are_exact_or_refused`.

**What the fix missed.** An independent model tester of the fix imported the set `{'a,b'}`, which was stored as `["'a", "b'"]`, because only an array of one
element was refused. The check now looks for one quoted string between the braces, with or without commas. The test has that case.

**Limit.** A set of one value that is no string in single quotes, such as `{None}` or `{"it's\n"}`, is still read as PostgreSQL's array.
