# `StalenessMonitor` forgot a list that two views watched (VL7)

**Found by** an independent model tester of the clients.

**How it showed.** Two views called `watchList` with one list, and one stopped. The list later failed, while the monitor said live and never reloaded it.

**Cause.** The lists were in a `Set`, so the first view to stop removed the only entry. `onStateChange` kept its listeners in the same way. Python and Rust have neither function.

**Fix.** Each call has its own entry. It has no cost.

**Test.** "a list and a state listener that two views share stay registered until both have stopped" in `test/unit/staleness.test.ts`.
