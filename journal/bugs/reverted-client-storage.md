# A client's storage that reverts runs a refused mutation, or one twice

**Found by** the author of `persistence`, and reproduced by an independent model tester of the known issues. **It is open.**

## After `not_executed`

| Run | The first client, which is offline | The next client must |
|---|---|---|
| 1 | Saves a mutation, and is killed. | Send it, since the save was confirmed. |
| 2 | Saves it, and reports its timeout as `not_executed`. The storage then loses the later writes. | Not send it. |

The next client reads the same bytes in both runs, and the cluster has received nothing in either. So no client or cluster can tell them apart.

Reporting `unknown` for every saved mutation would make run 2 legal. Then no offline timeout, refusal or overload of a persistent client would be
`not_executed`, in plain use, to excuse a storage that breaks its contract. That was rejected.

## Twice

A mutation that is saved offline has no time of first send. In one run it waits for a month and is then sent. In the other it commits at once, and the
storage reverts a month later. Only the cluster's memory of that session separates the runs. An offline wait has no bound, so keeping each session's
highest id for longer than two hours only moves the threshold, and charges every session for it. Dating the mutation at its save would expire those
that wait offline for over an hour, which the guide promises to send.

## An attempt for Kotlin

TypeScript saves a mutation's session at once, so the cluster recognizes a copy for two hours. The Rust core picks the session at the first send, so a
copy of an unsent mutation runs again at any time. Saving the session with the mutation was implemented, and three copies of a store then sent one
session and id.

It was undone. Only a session has an order. Today a restored, unsent mutation joins the new client's session, so the cluster skips it if it times out
and arrives after a later one. In its old session it could commit after that one. That needs only a slow network, whereas the gain needs a copy that
is used within two hours. The reordering was derived from the code, and not run.

"a mutation keeps its time of first send if the storage returns to an older value" is expected to fail.
