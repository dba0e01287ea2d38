# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code as it was
then, and [the manual](../docs/README.md) describes it as it is. The files in [bugs/](bugs) each cover one bug, and are not listed here.

Every developer, tester, reviewer and reader that an entry mentions is a language model. No person reviewed or audited this code.

## Consensus and recovery

- [How much of the `raft` crate to use](raft-wrapper.md)
- [Consensus is split into parts that own their state](consensus-parts.md)
- [Rejoining with a wiped or rolled-back disk](rejoining.md)
- [Three rules for votes, service and leadership](votes-service-and-leadership.md)
- [A recovery seals nodes, and no node guesses which history wins](sealed-recovery.md)
- [Cursors across recoveries and rollbacks](cursors-across-recoveries.md)
- [Reading a data directory without a cluster](reading-directories-offline.md)
- [Cluster time is the lower median](cluster-time.md)
- [From a leader's death to the next commit](failover-timeline.md)
- [Failures of the log output, of reads and of a leader's progress](contained-failures.md)

## Threads and peer links

- [The replica as state machines](replica-threads.md)
- [Hand-offs between a node's threads](thread-hand-offs.md)
- [The peer transport](peer-transport.md)
- [The peer loop](peer-loop.md)
- [Replication's connections and messages](replication-lanes.md)

## Storage and bulk data

- [The write-ahead log](write-ahead-log.md)
- [Compressing the log](log-compression.md)
- [Checkpoints and their transfer](checkpoints.md)
- [Loading a checkpoint while it arrives](streaming-catch-up.md)
- [When a checkpoint is due](checkpoint-schedule.md)
- [Backup and restore](backup-and-restore.md)
- [A backup leaves out what a restore does not use](backup-contents.md)
- [Reading and retaining the committed log](committed-log.md)
- [Continuous backup and point-in-time restore](archive.md)
- [A release archive, an image and a Helm chart](deployment.md)
- [Import and export](import-and-export.md)
- [Importing other programs' exports](import-of-other-programs-exports.md)

## State in memory

- [The ordered map](ordered-map.md)
- [Taking sessions and rooms out of the leaves, and why there is no delta](cells.md)
- [One representation for application values](value-encoding.md)
- [Rows without names, and keys that compare as bytes](row-and-key-encoding.md)
- [The cost of applying a record](apply-cost.md)
- [Applying on several threads, with fewer copies](parallel-apply.md)
- [Which events leave the history](history-eviction.md)
- [The event history as a ring](history-ring.md)
- [Finding hot keys by hash, and leaving the others packed](state-in-place.md)
- [Why the leader still executes on an overlay](direct-execution.md)
- [The size limit](size-limit.md)
- [Memory under churn](memory-under-churn.md)
- [The heap of a node in a virtual machine](heap-reserve.md)

## Running calls and tasks

- [Executing once, on the leader](effect-log.md)
- [The pending overlay and the record](pending-overlay.md)
- [One host API for both engines](host-api.md)
- [Positional records](positional-records.md)
- [The cost of a query on its node](query-path.md)
- [Leaving only the ordering to the executor's thread](executor-pipeline.md)
- [Running calls in parallel](parallel-execution.md)
- [Running slow mutations on workers](slow-mutations.md)
- [One table of calls](table-of-calls.md)
- [The leader's path: batched steps and paced rounds](leader-path.md)
- [What limits the executor's thread](executor-thread.md)
- [Regressions, the release profile and the executor's last tuning](last-tuning.md)
- [A core for the executor, and `national` on its nodes](executor-core.md)
- [Keeping a burst of tasks from delaying other work](task-bursts.md)
- [Cron follows Vixie's rule for the day and the weekday](cron-day-rule.md)
- [Pausing a procedure or task](pausing.md)

## Retries and overload

- [How a mutation gets its answer](call-routing.md)
- [How long outcomes are kept](outcome-retention.md)
- [Outcome budgets](outcome-budgets.md)
- [An expired idempotency key leaves a fingerprint](key-fingerprints.md)
- [Overload and fairness](overload.md)
- [Credits: refusing excess calls at the gateways](credits.md)
- [The clients' backoff and retry budget](client-backoff.md)

## Applications and the interpreter

- [Resetting the interpreter between calls](call-isolation.md)
- [The interpreter binding and its limits](interpreter-limits.md)
- [The cost of a call in the interpreter](interpreter-speed.md)
- [Compiled handlers](compiled-handlers.md)
- [Containing crashes and timeouts of the engine](engine-containment.md)
- [Patching the engine](engine-patches.md)
- [Web globals and npm packages](web-globals.md)
- [A deploy is checked against the smallest member](top-level-limit.md)
- [Online schema changes](online-schema-changes.md)
- [Live tables and references](live-tables-and-references.md)
- [Tools for application authors](application-tooling.md)
- [Actions: HTTP requests from the leader](actions.md)
- [Presence](presence.md)

## Gateways and events

- [One ordered stream per connection, across joins and node switches](gateway-streams.md)
- [Version ranges and tagged messages](versioned-messages.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Cluster version 2](cluster-version-2.md)
- [One flow control on links, and budgets for rooms and the gateway credential](link-flow-control.md)
- [A call's cost in its gateway, and a gateway's own overload](gateway-call-cost.md)
- [Light callers beside a flood, and what limits gateways on one machine](gateway-limits.md)
- [Reconnections under saturation](reconnect-collapse.md)
- [Splitting the gateway's core](gateway-parts.md)
- [Fan-out: shard threads, shared room buffers and paced writes](fan-out.md)
- [Fan-out below 1.5 cores, and the hot room beside ordinary traffic](hot-room.md)
- [Few shards, threads for their writes, and a hot room's share of the network](write-threads.md)
- [Links to the leader](leader-links.md)
- [Choosing paths by measurement](path-selection.md)
- [Which voter leads](leader-placement.md)
- [Moving the clients of a slow gateway](slow-gateways.md)
- [Packet loss, and the whole matrix of slow machines](packet-loss.md)
- [Actions: HTTP requests from the leader](actions.md)
- [Presence](presence.md)
- [One table of calls](table-of-calls.md)
- [A recovery retired an epoch that only an empty node knew](bugs/empty-node-retires-epoch.md)
- [Replicas](replicas.md)
- [Moving a stream when another node is clearly ahead](stream-moves.md)
- [Spreading the gateways' streams over the followers](stream-balancing.md)
- [Moving clients between gateways](moving-clients.md)
- [Large messages on slow links](slow-links.md)
- [Streams that common HTTP clients read correctly](streams-for-common-clients.md)
- [Configurations for HAProxy and nginx](proxy-configurations.md)

## Live queries

- [Live queries on a node](live-queries-node.md)
- [Live queries in the gateway](watch-delivery.md)
- [The frames and patches of live queries](watch-frames.md)
- [Live queries in the TypeScript client](live-queries-in-the-typescript-client.md)
- [Live lists in the client](live-lists.md)
- [Keeping a live list equal to its query](record-ends-and-deploys.md)

## Clients

- [The clients: one set of rules, in a core without I/O](client-design.md)
- [One core for Rust, Python and Kotlin](client-core.md)
- [Values and subjects in the clients](client-values.md)
- [One conformance suite for three clients](client-conformance.md)
- [One locked slot for each persistent client](client-slots.md)
- [Persisting a client across restarts](client-persistence.md)
- [Several clients on one persistence key](shared-persistence-key.md)

## Security

- [Authentication](authentication.md)
- [A token expires by the later of two clocks](token-expiry.md)
- [Key sets as providers publish and rotate them](key-sets.md)
- [TLS for clients](client-tls.md)
- [Withdrawn access](withdrawn-access.md)

## Pages and monitoring

- [The web console](web-console.md)
- [The console when its node dies](console-failover.md)
- [The dispatch dashboard on live queries](dashboard-live-queries.md)
- [Pages that say when they are not live, and commit an intent once](page-staleness.md)
- [Metrics that do not slow the commit path](metrics.md)

## Tests

- [The simulator](simulator.md)
- [Checking recovery in the simulator and in a model](checking-recovery.md)
- [One dispatcher, wider seeds, and the last runs of the simulator](final-simulation.md)
- [A review of new unsafe code and changed tests](review-of-unsafe-code-and-tests.md)
- [The history checker](history-checker.md)
- [Fault tests on real processes](fault-tests.md)
- [Concurrent test jobs](concurrent-test-jobs.md)
- [Power loss on separate machines](power-loss.md)
- [Fuzzing the decoders](fuzzing.md)
- [Local clusters without orphans or port collisions](local-clusters.md)
- [Known faults of the first release, and their tests](known-faults.md)
- [Adapted reproductions](adapted-reproductions.md)

## Model-labelled reviews

- [Independent audit](independent-audit.md)
- [Audit of sealing recovery and client persistence](recovery-and-persistence-audit.md)
- [The independent test of live queries](live-queries-audit.md)
- [Audit of the rewritten engine](rewritten-engine-audit.md)
- [Audit of release 0.4.0](final-audit.md)
- [Outside tests of 0.4.0 and of its fixes](outside-tests-of-the-fixes.md)
- [Leads, and what became of each](leads.md)
- [A review of the seams between crates](code-review.md)
- [Second reading of the second design's unsafe code](second-reading.md)
- [A second reading of the changed tests](changed-tests.md)
- [A review of the tests that changed after 46df65c](review-of-the-sealed-recovery-tests.md)
- [Where the documents promised too little, or disagreed](documented-promises.md)
- [Conflicts between the pages of 0.4.0, and with the requirements](conflicts-between-pages.md)
- [A new user's trial](new-user-trial.md)
- [A trial of the manual, and its rewrite](manual-trial.md)

## Benchmarks

- [The load generator](load-generator.md)
- [A load generator for millions of deliveries a second](broadcast-load.md)
- [A million clients on one machine](link-load.md)
- [Checking and timing live queries under load](live-query-benchmark.md)
- [Valkey as the peer](valkey-peer.md)
- [Timing every feature](feature-timing.md)

## Measurements

- [The baseline](baseline.md)
- [The roofline of the commit path](roofline.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [Measurements at full size](full-size.md)
- [Backup, a deploy and catching up at full size, on a busy machine](operations-at-size.md)
- [The full workload on separate machines](fleet.md)
- [Capacity on separate machines](fleet-capacity.md)
- [`national` on separate machines](national-fleet.md)
- [The second design on one idle machine](second-design-results.md)
- [The third design on one idle machine](third-design-results.md)
- [The measurements of release 0.4.0](final-results.md)
- [Figures of earlier releases](earlier-figures.md)
- [What the correctness fixes cost](cost-of-the-fixes.md)
