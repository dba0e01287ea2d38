# The history checker

## Problem

A benchmark result counts only if every answer in it was right, through leader kills, at 25,000 calls a second and for up
to 30 minutes (45 million calls). The checker has to be exact at that size, and must not trust the system that it checks.

## Options

None of the rejected options was built, so they have no figures.

| Option | For | Against |
|---|---|---|
| Search for a linearization, as Knossos and Porcupine do | Needs no sequence numbers | Exponential in the worst case, and covers neither events nor tasks. Curlew puts a sequence number on every answer, so there is nothing to search for. |
| Read the committed log, and compare the answers with it | Simple, and sees every record | Trusts the cluster's own account. The log is compacted within minutes, and reading it adds load to the run. |
| Check invariants per row (revisions rise, one `assigned` per job) | Cheap | Cannot judge a list query, a rejection, or a read that is consistent but not the state at its sequence number. |
| **Rebuild the order from replies and events, and replay it on a model** | Exact for every field of every answer, in O(n log n), from what clients saw | The application's logic exists twice. Every change must be visible to some client. |

## Choice

The last. Each change of the application emits an event, the dashboards cover every zone, and they join before the first
timeout is scheduled, so every change has a known sequence number even if its caller never got a reply. Three details make
it exact:

- No two calls of a run ask for the same change (a job id, a job and a driver, or a driver and a sample time), so an event
  names its call without a call id in the application's data.
- The timeout task does not look at the job's state. A defensive check there would hide a timeout that fires twice or after
  its cancellation.
- Timeouts keep firing during the final read. Instead of stopping them, each page of that read is checked at its own
  sequence number like any other read, and the listeners are then read up to the last page.

Seeded rows are a pure function of the seed and the id, so nothing stores them. A read is recorded as a 32-bit hash and a
revision, and a delivery as an index into its worker's table of events.

P5 needs no grace period. Frames that were on their way when a partition began may arrive late, so arrival time alone proves
nothing. But a record whose call was sent after the partition began cannot have reached the cut-off node, nor can any later one.

## What the simulator shares

`curlew-checker` holds the rules of a listener's stream: each committed event once, in order, or an earlier gap notice. They were written three times. The
simulator and the dispatch profiles now run one `StreamChecker`. The broadcast profiles compare bytes at 25 million deliveries a second, and share only its gap rule.

The rest stays apart. The simulator reads the committed log, and checks each reply against its record as it arrives. The benchmark must not trust the log,
so most of its checker rebuilds the order from replies and events. Each also has the model of its own application.

## Limits

If every listener of a zone gets a gap notice, a timeout there may go unseen. Differences that such a change could explain
are then counted in `unchecked_count` instead of as violations. A revision below the model's, two drivers for one job and an
early timeout stay violations.

## Evidence

The unit tests plant each kind of violation in a history that is written out without the model. They do not cover the
recording, so four bugs were also planted in the deployed application, one at a time, and run on five nodes
(`peak --rows 1000 --tasks 120 --connections 150 --calls-per-s 1000 --duration-s 12`):

| Planted bug | Found |
|---|---|
| `acceptJob` does not check that the job is open | 558 `TwoDrivers`, 17 `WrongResult` |
| `completeJob` does not cancel the timeout | 339 `StaleTimeout` |
| `acceptJob` does not replace the timeout | 27 `StaleTimeout`, 9 `MissedTimeout` |
| Nothing is emitted to the driver's room | 1,177 `MissingEvent` |
