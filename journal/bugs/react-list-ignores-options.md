# `useLiveList` ignored changed options (UL1)

**Found by** an independent model tester of the clients, in the fix of L11.

**How it showed.** With a `bigint` or bytes among its query's arguments, the hook kept its old rooms and order, and showed wrong rows as `live`.

**Cause.** The hook compared its options by their text in the JSON codec. Since L11's fix, that codec takes any object with a `query` for a frame, and drops its other properties.

**Fix.** Both hooks use the tagged JSON of the saved state, which also tells `7n` from `"7"`. The codec's only other caller outside a socket encodes an array of key values, which is never taken for a frame.

**Test.** `test/cluster/react.test.ts`: "a list whose query has a bigint argument follows its other options".
