# A new user's trial

A model-labelled trial: one model, with only the README, `docs/` and the starter application, built an auction house and a
meeting room booking outside the checkout. It used `curlew new`, `dev`, `test`, `codegen`, `deploy --dry-run` and `import`, and
the npm and Python packages built from the repository. It made common mistakes, most of them on purpose, and read the source only
afterwards. No person took part, so the order below is that model's judgement. The booking application is `examples/booking`.

## What worked

No stored value, event or query result was wrong. The booking application's eight tests and both of its type checks passed on
their first run. Errors about arguments, options, indexes and CSV cells named the path or the line. A unique index over
duplicate rows failed its deploy with the two keys, and a rename with `renamedFrom` kept the data.

## What got in the way, worst first

| Obstacle | Change |
|---|---|
| A bidder got `procedure_failed: the procedure failed`. The cause was neither in the terminal of `curlew dev` nor in the node's log. `console.log` went only to a file. | Nodes log such errors with their stack, and `curlew dev` prints them and the `console` output. |
| After a field's rename, the only advice was `--allow-drop meetingRooms`, which deletes the whole table. | If a field disappears while one of a compatible type appears, the error first offers `renamedFrom`. So does that of a missing table. |
| A live list with `table: "bid"` for `"bids"` loaded, reported `live` and never changed. | With generated rooms it does not compile. |
| A spreadsheet with a date column could not be imported, and no page said how to store a time. `Art` was refused for `art`. | `--time-column` and `--time-zone`. An enum's case does not matter unless it is ambiguous. |
| `t.number()`, `t.boolean()`, `.optional()` and `expect(x).toBeTruthy()` all gave `TypeError: not a function`. | The error names the member and lists those that exist. Six common matchers are new. |
| A cron task could not be tried on a cluster before its time, and a migration needed a mutation only to start it. | `curlew task run`. |
| An `async` handler deployed, although no call of it can succeed. | The deploy is refused, with its line. |
| Trying an access rule took a `curlew token` for each user. | `--as` and `--role`. |
| `0 25 * * *` gave `Component error: Number out of bounds.` | The error shows the format. |

## Decisions

**Where a call's bug is logged.** Giving every caller the admin's message under `curlew dev` would be less code. But then
development would differ from production, and production would still have no record of a failed query. Following `curlew log`
fails on that point too, because queries have no record. So the executor and the query workers log it, each at most 10 times
a second, and `curlew dev` follows the nodes' log files. Only the two codes that hide their cause are logged: `duplicate_key` and
`row_not_found` are ordinary outcomes for many applications. A speculative run that ends in such a bug is discarded, as one that
logs already was, so that the entry appears once. A procedure that always crashes therefore gets no parallelism. That cost is not measured.

**Times in CSV are opt-in and year-first.** An `int` field may hold seconds or days, `01/02/2030` has two readings, and so does a
time that a clock change repeats. A guess would store a wrong value without an error.

**Unknown members are caught by a proxy as the prototype.** A member that exists never reaches it. Listing the likely
mistakes instead would need a stub for each, and would miss the rest.

## Left as it is

- `toLocaleString` and `localeCompare` pass the type checker and throw. Both went into the auction by habit, one on an error
  path only. The error is clear, and now visible.
- A room without `export` deploys, and the plan says `drop room`. A library may declare rooms that an application leaves out.
- A live list with the wrong room, or an untyped one with the wrong table, is still silent. A quiet room looks the same to the client.
- An import reports only its first invalid row, reads no Windows-1252, and takes a `Total` row as data if its cells fit the types.
- `curlew export` writes no CSV.
- A live list's `error` has the type `unknown`, so reading its `message` needs a check.
