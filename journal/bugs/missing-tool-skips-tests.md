# CI passes although a missing tool skipped tests

**Found by** an independent model reader of the project's checks.

Without SeaweedFS, Helm, Kotlin, `promtool` or Valkey, their tests were skipped or reduced, and `scripts/test` still exited with 0. That suits a
developer's machine, but let CI pass without testing S3, the chart, a client or the alert rules.

With `CI=true`, `install_tools` now fails and names each missing program. It has no automated test. It was checked by hand, with a `PATH` that
lacks the tools.
