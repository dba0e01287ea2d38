# A gateway that switched nodes missed a deploy that withdrew access (NC1, NO1)

Independent model testers of the core and of the operator's tools each found it.

**Symptom.** A deploy changed only an access function's body while a gateway moved to another node. The refused listener kept the room for good.

**Cause.** The new node sent `Reset` only if the catalog had changed since the gateway's cursor, and such a deploy leaves the catalog equal.

**Fix.** The router remembers the version of its own last reset, which follows every deploy and every loaded checkpoint, and compares the cursor with that.
Storing the last deploy in the state would have changed what an old log replays to.

**Cost.** A gateway whose cursor precedes a node's start or checkpoint install checks its rooms with access functions once more.

**Test.** `a_stream_that_continues_across_a_deploy_of_code_only_is_told_to_check_again`.
