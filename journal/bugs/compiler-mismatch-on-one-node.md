# Only one node stopped using a compiler that was known to be wrong

**Found by** a model's reading of the project's own documents, which admitted it. It has no reproduction on an unchanged build, because it needs a compiler bug, and [the two known ones](compiled-byte-order-mark.md) are fixed.

**Cause.** A recheck that found a difference set a flag in its own process. After a restart or a change of leader, the miscompiled handler committed again until it was next sampled.

**Fix.** `MemberReport` has an optional field for the mismatch. A member of the same release turns its compiler off and repeats the field, so a restarted node learns it too. A node with `--no-compile` does not repeat it, and another release ignores it.
So the documented restart with that flag clears it, and so does an upgrade.

A cluster whose members all stopped at once, such as a single node, still forgot the mismatch. Each node now also stores it as an empty file that names its release, and removes that file when it starts with `--no-compile`.
If the file cannot be created, the node warns.

**Rejected:** a record in the log. It would need a cluster version and a command that clears it, and a restore would bring it back.

**Cost.** One mismatch now slows the whole cluster to the speed of QuickJS.

**Tests.** `a_mismatch_survives_restarts_of_its_release_until_one_with_a_disabled_compiler` of `curlew-node`, and `tests::router::a_compiler_mismatch_spreads_to_the_members_that_compile_with_the_same_release` of `curlew-replica`.

## What remains

The sampled call has committed before its recheck, and calls outside the sample are never checked. Only QuickJS can show that a compiled result is wrong, so preventing this means running every call in both engines, which is slower than `--no-compile`.
`compiled::a_miscompiled_call_gives_the_result_of_quickjs` is expected to fail.
