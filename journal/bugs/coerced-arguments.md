# The TypeScript client committed values that it could not send exactly (L11)

**Found by** an independent model tester of the clients.

**How it showed.** With JSON, `5n` for a `t.json()` was stored as `"5"`, and bytes for a `t.string()` as base64. With either codec, an instance with private fields was stored as `{}`.

**Cause.** JSON carries a `bigint` and bytes as strings, and the client does not know the declared types. `copyValue` took any object whose tag is `Object`.

**Fix.** A JSON frame with such values has the field `argTypes`, from which the gateway restores their types before the usual check. A marker inside the value would have been ambiguous, or malformed for
an older gateway, which ignores the field. `copyValue` refuses an object that inherits methods or getters, since only those can expose private fields. An instance with public fields only is still sent.

Python and Rust send MessagePack, which has both types. Calls over HTTP are plain JSON, in which the declared type still decides.

**Cost.** The gateway searches each JSON call for the field's name, and parses a frame that has it twice. The protocol keeps version 2.

**Tests.** `test/cluster/inexact-arguments.test.ts`, `test/unit/values.test.ts`, and the unit tests of `argument_types.rs`.
