# The dispatch dashboard on live queries

## Problem

The map came from live queries, but the feed and two counts came from room events, with one more query for each address. Events and
results do not advance together, so the feed could call a job assigned while the map showed it open. A model-labelled trial in Chromium also
found that one job at 0, 0 shrank the city to a dot for good, and that the page kept the name of a frozen node after leaving it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The feed | Events, or a query | `listBoardJobs` joins the driver's name and adds each zone's newest ended jobs. One function draws the page from one state. The join reads drivers' rows, so a busy driver's move runs the query again, though it sends nothing. |
| Counts of ended jobs | `db.count`, or the drivers' counters | The counters. A count reads each row: 10 million jobs in 300 cities are 33,000 a city, past the limit of 32,000 rows. Jobs that expire unassigned were therefore not counted, until [each zone got a counter](bugs/console-and-example-pages.md). |
| Cities | A table or an index, or a scan of `zones` | The scan, because the benchmark shares the schema. It runs again only when a zone changes, and fails past 32,000 zones. |
| The first view | Fit everything, trim outliers, or fit the zones | The zones, which only an admin writes. Trimming would still move the map as jobs come and go. |
| The map | A map library, or a canvas | The canvas. The demo bundles its pages without npm packages, and has no tiles. |
| A customer's access | A public query, a customer field, or a token for one job | The token. Job ids are sequential, so a public query would list every address. |

Only the chosen options were built.

## A wrong guess

The stale node name seemed to need a listener on the client's state, so one was added. The test that freezes the named node also passed
without it: a move now reloads every live query, which the `StalenessMonitor` reports. The listener was removed, and the test stays.

## Figures

`curlew demo` in the development profile and headless Chromium without a GPU, at 1,280 by 760 px, on a shared 32-core machine with a
load average of 87. The large city was added with `seedZones`, `seedDrivers` and `seedJobs`, and its drivers did not move.

| City | Page load to the counts, three runs | Frames per second | `createJob` to the screen, ten runs |
|---|--:|--:|--:|
| 42 drivers, 18 zones in all | 512, 241, 215 ms | 60 | not measured |
| 660 drivers and 800 live jobs, 12,018 zones in all | 358, 336, 382 ms | 52 | 24 to 40 ms |
