# `ctx.toLocalTime` refused 9999-12-31

**Found by** an independent model tester of inputs, on 0.4.0. That date often stands for "no end", and `Intl.DateTimeFormat` threw for it too.

**Cause.** The timestamps of `jiff` end about a day before its dates do, at both ends.

**Fix.** Such a time is converted 400 years nearer, where dates, weekdays and a zone's final rule are the same, and the year is then corrected. Both engines share the function. `import` already did this.

**Cost.** None. The local year can be 10000.

**Tests.** `the_last_day_of_year_9999_has_a_local_time`, and both ends in `converts_to_local_time`.
