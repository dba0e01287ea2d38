# A stalled adopter of a `FileStorage` blocks every later process

**Found by** the author of the file store, who listed it as a known issue.

A Node process adopted a closed client's mutations, and was then offline or frozen. Later processes of the key must run their own mutations after
those, so they waited until it ended. A tab takes such a slot after 5 s, because IndexedDB checks revisions in a transaction. The file store has only
locks, which a frozen process keeps.

## Fix

The blocked client now renames the slot's directory. The renamed slot has new lock files, so it is an ordinary orphan, also if that client then
crashes. Two rules keep the stalled client from confirming a write that the adopter has not read:

- After each write, a client checks that its slot still has its name. If not, the write's mutations fail as `unknown`.
- The stalled client may itself be adopting the renamed slot. So an adopter writes its new log before it checks the adopted slots, and whoever locks a
  renamed slot first deletes every unfinished new log. An adoption that has committed names the slot by its old id, which readers match.

Going ahead without the adoption was rejected, because it breaks the order of mutations. Copying the mutations was rejected, because both clients
would report the outcome, and the stalled one could send them again after the cluster has forgotten them.

## Cost

Each write has one more `stat`. An offline process loses its own pending mutations to the adopter, and reports them as `unknown`, as a tab does.
Windows should refuse the rename, so clients there wait as before. That is untested.

The logs' format is unchanged. A process of 0.4.0 on the same directory lacks both rules, and cannot adopt a renamed slot. A renamed slot outlasts a
few milliseconds only if the renaming client dies, and the next client of this release adopts it.

## Tests

`stalled-file-clients.test.ts` has the offline adopter, and freezes an adopter before each of its file operations. It fails without the rename, and
without either rule. `persistence-processes.test.ts` runs an offline and a stopped process against a cluster.

## A listing missed the renamed slot

An independent model tester of the fix froze, cut off and killed about 600 processes, some with the library of 0.4.0. None of 56,000 mutations was
lost, repeated or run after `not_executed`. One process did overtake the mutations of four that had ended before it started. With delayed disks, that
happened in 10 of 54 rounds, and in none of 18 without a rename.

A listing read the directory's names, and then looked for each log. A slot that was renamed in between was under neither name, so a second waiting
process saw nothing to wait for. `ClientStore.open` could miss the saved state in the same way. A listing with a name that has no log is now repeated
until two agree, which costs a second pass while such a directory exists. "a slot that is revoked during another client's scan is not overlooked" and
its twin for `open` fail without that.

## Waiting clients restarted each other's timeout

An independent model tester of the listing froze an adopter, started three processes, and killed one. The other two waited up to 21 s in place of 5 s,
and over 30 s in all 5 rounds with a delayed disk. Nothing was lost.

Each scan locks the ended slot for a moment, and the other client then counts that slot as a blocker. All blockers had one timeout, which restarted
whenever their set changed. Each blocker now has its own, and a client adopts once all have expired. The waits were then at most 6 s with the delayed
disk. "another waiting client's scan of an ended slot does not restart a stalled adopter's timeout" fails without that.
