# A date with the day `00` became a date in 2000

**Found by** an independent model tester of the compiler. `new Date("0000-00-00")` and `new Date("2031-04-00")` were valid, and a handler stored them.

**Cause.** QuickJS's parser for other formats than ISO takes any number that cannot be a day for the year, even if it has read one. So `2031-04-32` was in 2032, and `Apr 5 2031 GMT+0100` in the year 100.

**Fix.** With `date-second-year.patch` a second year makes the date invalid, and an offset may follow a zone's name without a time. A check of ISO-shaped text in the prelude would have missed the other formats.

**Cost.** Such text is now an invalid date in stored bundles too.

**Test.** `engine_patches::date_second_year`.
