# A client that was moving missed a change of the branch

**Found by** the simulator, in one of 12,000 seeds, soon after cursors got a branch.

**How it showed.** A resume got the gap notice `unknown_cursor`, although nothing was lost.

**Cause.** A lagging gateway welcomed the client's standby socket with an old branch, and named the new one in a heartbeat. The standby ignored heartbeats. After
the move, the client built its events' cursors with the old branch, until the next heartbeat.

**Fix.** In the Rust, TypeScript and Python clients, a standby's heartbeat updates the branch of its stored `welcome`. It costs nothing.

**Test.** `events_after_a_move_have_the_branch_that_the_standby_last_named`, for the Rust client. The conformance test
`events after a move have the branch that the new node named while the move waited` runs on all three. Without the fix, Python and both TypeScript codecs resume from `e-2-0` in place of `e-2-0-7`.
