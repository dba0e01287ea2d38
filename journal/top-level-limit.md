# A deploy is checked against the smallest member

**Problem.** Each interpreter holds a copy of the bundle's top level. The leader checked the copies against its own memory and threads, so a leader of 4 GiB accepted a bundle that does not fit
a follower of 256 MiB.

| Option | Against |
|---|---|
| Use the least memory, which the replicated size limit already has | It misses a follower with more threads. |
| Replicate the least limit | It changes the encoding of the state's metadata and of an effect, for a check that only the leader makes. |
| Refuse a large top level while any member is silent | An outage would block the deploy of a fix. |
| **Each member reports its limit, and every node remembers the last report** | A restart forgets it, so the first option stands in for a member that has not reported since. |

Only the last was built. Two cases remain unchecked: a member with more threads that has been down since before the leader started, and a smaller node that joins after the deploy.
