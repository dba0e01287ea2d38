# Cron follows Vixie's rule for the day and the weekday

**Problem.** `0 0 */1 * FRI` ran daily, and cron runs it on Fridays. In Vixie cron's `entry.c`, a day field counts as a wildcard if its first
*character* is `*`. A date must then match both fields, and otherwise either. `croner` asks whether the first *list entry* is `*`. The two differ for every field that starts with `*/`,
in the weekday too: `0 0 1-7 * */7` is the first Sunday of each month.

**Fix.** `find_next_ms` sets `croner`'s `dom_and_dow` by the first characters. A test compares a year of occurrences with a direct evaluation, for 72 pairs of fields.

**Stored schedules** have [since](bugs/stored-cron-keeps-old-day-rule.md) taken the new rule too. The first decision was this. An upgrade must not silently drop six of a task's seven weekly runs.

| Option | Why not |
|---|---|
| Rewrite stored expressions, `*/2` to `1-31/2` | Applications read the expression back, and a deploy compares it with the declaration. |
| Add a field to `CronSchedule` | Catalogs hold that type too, and postcard has no optional fields. |
| **Add a variant of `Recurrence`** | Chosen. The old variant keeps its number and its rule, so no stored byte changes. |

Vixie cron also decides by the first character which times follow a clock change. Curlew's documented rule, that any step does, is unchanged.
