# `useQuery` and the dashboard's feed kept outdated values

**Found by** an independent model tester of the clients, by reading. Both tests failed before the fixes, which have no cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an argument changed from `null` to `NaN`, `useQuery` kept the first result. `useLiveList` compared in the same way. | Calls were compared as JSON, in which `NaN` and the infinities are `null`. | The hooks' key names them. The saved format is unchanged. | "a query runs again when an argument changes from null to NaN" in `test/cluster/react.test.ts` |
| After a restore to a backup without zones, the feed kept its assignments. | Only a load of the jobs emptied it, and none happens without zones. | The board reports the empty list. | "the feed is emptied when a reload finds no zones" in `test/cluster/dashboard.test.ts` |

Three other leads of that tester were read and left:

- `close()` and `localStorage.clear()` in one task: the final write stores the state again. Nothing is lost, and `ClientStore.remove` waits for that write.
- `ClientStore.remove` rejects for a value that it cannot parse, which may be a later version's.
- An overflowing Python or Rust subscription can end inside a record. The last event lacks `is_record_end`, and the removal follows it.
