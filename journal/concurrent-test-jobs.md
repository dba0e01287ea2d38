# Concurrent test jobs

`scripts/test` ran every step in turn, and took 1,406 s on 32 cores at 46df65c. Most steps wait for clusters, and use few cores.

It now has three stages: installation, the build beside the linters, and the test suites. The jobs of a stage run concurrently on 16 cores or more.
Clippy has its own target directory, because Cargo locks one. The launcher already reserves ports across processes, so the suites needed no change.

| Step, in one run on 32 busy cores with the dependencies built | Seconds |
|---|--:|
| The TypeScript cluster tests | 524 |
| `cargo nextest run` | 452 |
| The interoperability tests | 123 |
| The conformance suite | 122 |
| The whole command | 657 |

The first version stopped after any failed job of a stage, so one formatting error hid all test results. Only a failed installation or build stops it now.
The next gain is to run the files of the TypeScript cluster tests concurrently. That was not tried.
