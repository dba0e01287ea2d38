# State that was cleared just after `close()` was saved with the old cursor (TG7)

**Found by** an independent model tester of the clients.

**How it showed.** After `client.close(); state.texts = [];` the next client resumed on the empty state, without `onJoined` or `onGap`.

**Cause.** The last write captured the application's state in the next task.

**Fix.** `close()` captures it at once, unless the application has yet to react to something that the client has already recorded: a listener is running, the handlers of a settled promise have not started, or
several promises were settled in this task.

**What failed on the way.** The first version overlooked `onRestoredMutation`, which is called from a promise, and the seeded crash test lost an outcome.

**What remains.** In those three cases a later change may be the reaction or a cleanup, and they look the same, so the state of the next task is saved.
`onEvent(event) { client.close(); texts.push(event.data); }` and `onEvent() { client.close(); texts = []; }` make the same calls into the library, which cannot interpret the state. These were considered, and none is sound:

| Option | Why not |
|---|---|
| Capture at `close()` | The first listener loses its event, since the cursor has passed it. |
| Capture at `close()`, with the previous cursor | A listener that pushes and then closes gets its event twice. |
| Drop the cursor if the state changes after `close()` | The first listener's next client joins at the present, and misses events without a notice. |
| Skip the last write | It loses the mutations that were made since the previous one, which `close()` promises to save. |

**Cost.** `query` and `mutate` settle two microtasks earlier. A change that the application makes after `close()` is not saved.

**Tests.** In `test/unit/restored-state.test.ts`: "state that a task clears after close is not saved", the same for a handler, and the expected failure for a listener.

## Why `close()` before the event is applied stays a gap notice

The state is the offers `[7]`, and the event says that offer 7 is withdrawn. One listener closes the client and applies the event. Another, which
ignores withdrawals, closes it and clears the state for a sign-out. In both runs `captureState` returns `[7]` at `close()` and `[]` afterwards. The
next client must start from `[]` in the first, and from `[7]` in the second.

Saving `[7]` with the previous cursor is right for both, if the client can prove that the event was not applied. But the next client then delivers the
event to the same listener, which closes it again, so no client ever passes that event. The gap notice makes progress, and loses nothing silently.

That option was built: the client captured the state before each frame, and saved that capture if a listener changed the state after its `close()`. The expected failure passed, and four other tests failed.
A listener that applied its event before `close()` lost that change until the event's second delivery, and a pending gap notice was not repeated. By reading, a mutation that the listener had made stays saved, and
the second delivery makes it again. Every frame also costs a capture of the whole state. It was undone.
