# `close()` in `onEvent` saved a cursor inside a record (VL3)

**Found by** an independent model tester of the clients.

**How it showed.** An application that applied events at `onRecordEnd` closed its client at the second of three. The next client got only the third, as a whole record.

**Cause.** Delivery stopped at the closure, after the cursor had advanced and before `onRecordEnd`. Python and Rust save no cursor.

**Fix.** With `persistence`, the record is delivered to its end. The state is captured in the next task anyway. Moving the cursor back instead would repeat events for an application that applies them in `onEvent`.

**Cost.** Such a client's listeners can be called after `close()`, for the rest of one record.

**Test.** "a client that closes inside a record saves the whole record" in `test/unit/restored-state.test.ts`.
