# The example pages acted on other items, hid failures, and were stranded by a restart (W9 to W14, O17)

Found by independent model testers of the pages and of the operator's tools. The tests are the last four of `example-pages.test.ts` and the last of
`dashboard.test.ts`, in `sdk/typescript/test/cluster`.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| W9 | A click ticked another to-do. | Messages above and inside the list changed their height. | They have a fixed size, or lie below the list. The booking page had the same layout. |
| W10 | A room that the user did not choose was booked. | A `select` without a selected option takes its first. | A removed room leaves an empty choice and a warning. |
| W11 | A failed booking was never seen. | All outcomes shared one line. | A failure stays until it is dismissed. |
| W12 | One booking froze a schedule for everyone. | `formatRange` throws for a time that no `Date` holds. | `bookRoom` and the form refuse it, and the page shows a stored one as invalid. |
| W13 | The dashboard lacked seeded rows while it said "Live". | The seeding mutations emitted nothing. | They emit one event to the room `seeds`, on which the dashboard reloads. An event for each row would pass a call's limit. |
| W14 | Open tabs were stranded by a restart. | `dev` chose a new port for the page, and the dashboard read the nodes' URLs once. | `dev` reuses the port, and a disconnected dashboard reloads when the URLs change. A demo is temporary, so its page keeps its address only with `--port`. |
| O17 | `dev` did not deploy when a missing import was created in a new place. | It watched only the directories of resolved files. | It repeats a failed build every second. |
