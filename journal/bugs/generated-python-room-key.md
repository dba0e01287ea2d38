# A generated Python room function joined the room of an enum member's name

**Found by** an independent model tester of the clients. With a `(str, Enum)` key, the join of `channel:Channel.NEWS` succeeded, and no event arrived.

**Cause.** The generated code called `str(key)`.

**Fix.** It formats an enum member's value, which covers `(int, Enum)` too. Users must run `curlew codegen` again.

**Test.** `typed_app/inference.py`, which `tooling.test.ts` runs.
