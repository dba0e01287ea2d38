# Cron: a missed occurrence, a wrong range and a search of seconds (E6, `0-SUN`, E3)

**Found by** an independent model tester of the executor.

| Id | How it showed | Cause |
|---|---|---|
| E6 | `30 23 27 3 *` in America/Nuuk was due a year late. | `croner` runs a skipped time only if the date after the gap matches too. |
| E3 | `* * 2 * MAR SUN#2` in New York held all writes for 2 s. | `croner` steps through each skipped second up to the year 5000, and no timer interrupts that. |
| | `0-SUN` and `SUN-SUN` matched every day. | `croner` reads the `SUN` that ends a range as 7. |

**Fix.** `croner` now matches only wall-clock times. `find_occurrence` applies the time zone, with one search for each period of constant
offset, for at most 41 years. A range from Sunday to `SUN` is rewritten before parsing.

**Cost.** A stored task with `0-SUN` runs only on Sundays after its next occurrence. Records hold resolved times, so old logs replay unchanged.

**Tests.** In `curlew-types`: `a_skipped_time_runs_at_the_change_although_that_is_on_the_next_day`, `a_range_from_sunday_to_sunday_is_one_day`
and `an_expression_that_matches_only_skipped_times_is_refused_promptly`. All three failed before.
