# An import passed its check and then the time limit (TL5)

An independent model tester of links, import and export found it: 3,000 of 8,000 rows were imported. The check halved a batch only until it passed once with the whole time
limit, so a batch whose `publish` calls took just under 1 s could fail at its commit.

A batch that can be split is now checked with a quarter of the limit. One row or one cycle keeps the whole limit: a lower one would refuse imports that can commit, or expose dangling
references. Such a record can still pass its check and fail its commit, as can any record on a leader that is four times slower than the checking node. The import then reports its lines.

No fix exists for that rest. The check and the commit are two runs, on different machines or under different loads, so no measured time bounds the second. A margin for single rows only moves the boundary, and refuses rows that
commit. Lifting the limit for the commit would let one row stall every write without a bound.

Cost: up to four times as many records for a table with a slow `publish`, and two more rounds of the check. `CheckImport` gains a field.

Test: `import::tests::the_check_leaves_a_time_margin_in_a_call_that_can_be_split`, with a simulated clock.
Expected to fail: `a_row_that_passes_its_check_commits_on_a_slower_leader`.
