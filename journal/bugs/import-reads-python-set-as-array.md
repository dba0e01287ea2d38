# An import kept the quotes of a Python set's element

**Found by** an independent model tester of input files, as a lead on 0.4.0. pandas writes a set of one string as `{'a'}`, which was stored as `["'a'"]`
with status 0. Longer sets were refused already.

**Cause.** That text is also PostgreSQL's array of the element `'a'`.

**Fix.** It has two readings, so it is refused.

**Cost.** A PostgreSQL array whose only element starts and ends with an apostrophe must be written as JSON.

**Test.** `commands::import::tests::row_names_numbers_bytes_and_escapes_are_exact_or_refused`.
