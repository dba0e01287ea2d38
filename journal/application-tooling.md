# Tools for application authors

The goal was ten minutes from `curlew new` to a tested, typed, live application, with packages that are in no public registry.
The options below were weighed by reasoning. Only the chosen ones were built.

## Where a test's code runs

| Option | Why not, or why |
|---|---|
| In Node, against a mock `ctx` | A second implementation of tables, validation and limits, which would drift. |
| In Node, against a real node | Needs Node, and a way to set a production cluster's clock. |
| In the application's own runtime | Its memory is reset after every call, which would erase the test. Turning that off would hide bugs with module state. |
| **In a second QuickJS runtime** | Chosen. One native function passes requests to an in-memory `State` and the unchanged `Interpreter`. |

The starter's three tests take 0.3 s, bundling included (development build, busy machine, one run). Each gets a new runtime and
a new state.

A closure cannot cross runtimes, so there is no `run(ctx => ..)`. `app.db` and `app.tasks` instead forward each operation to one
mutation that only the test bundle has. The driver, router and gateway are not involved, so tests see no idempotency keys or gaps.

A typed `DeepPartial<T>` for `toMatchObject` failed on the first real test: `Value` is recursive, and `tsc` gave up with TS2589.
It takes any object now.

## Types in clients

Inferring a result from the handler (`import type` of `app.ts`) would need no `returns`. But it serves only TypeScript, and ties the
client's build to the server's sources. The generator reads the manifest instead, and `t.row(table)` makes `returns` short.

The manifest cannot say which rooms a `publish` function names, or which view it passes, so `$change` was first typed as any published
table's whole row, which is wrong for views. Typing every `row` as an unknown object is sound, but costs applications without views
their types. The generator therefore parses the bundle, and keeps the row types only if every use of `publishTo` is a direct call
without a view. One view untypes the changes of all tables. Declaring views on the room would type them too.

Generated Python qualifies every builtin, because an export named `list` would shadow the type. An omitted argument is a sentinel
and not `None`, because a nullable field with a default distinguishes the two.

## The starter's client

Node 20 runs no TypeScript and has no WebSocket, so a Node client would need an install before the first run. A page needs only the
bundler that the binary already has. Its token endpoint refuses `admin`, because any local process can reach it.

## The log over HTTP, and the outbox

`GET /v1/log` polls the same admin request as `curlew log`, every 100 ms once it has caught up. A push from the applier would cut
that delay but put work on the commit path. A page is read only when the client has taken the last, so a slow reader holds one page.

Writing the shared reader showed that a follower continued silently after a forced recovery, at a sequence number of the old
history. Pages now carry the epoch.

The outbox worker reads the table and not the log, because the log's retention is bounded and the table's is not. Its room only
wakes it early. It follows no redirect: `urllib` repeats a redirected POST as a GET, and that 200 would have deleted the row.
