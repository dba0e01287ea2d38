# A time after a restore gave the abandoned rows

**Found by** a model tester of the archive's fixes, as a lead. An independent model tester reproduced it.

**How it showed.** A cluster's clock jumped 15 s ahead, and the operator restored an earlier point on correct clocks. The new cluster was archived once. `export --until` with a time 12 s later gave
the abandoned timeline's rows, with status 0. Without the jump, it said that the archive does not cover that time.

**Cause.** A time was ambiguous only if two timelines covered it. The new timeline had not reached it, and the old one's end lay in the future. The check of the files' modification times
refuses the times that the jump skipped, but takes the lead of the later ones for a constant difference between two clocks.

**Fix.** A time is also ambiguous if a later timeline has ended before it. With correct clocks, no earlier timeline covers such a time.

**Cost.** That time needs `--timeline`.

**Test.** `a_timeline_whose_clock_ran_ahead_covers_no_time_after_the_start_of_the_next`.
