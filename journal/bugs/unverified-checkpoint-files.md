# The log was compacted behind checkpoint files that were unsynced or damaged (D4, C7)

**Found by** two independent model testers, of durability (D4) and of consensus (C7). A reader of the code noted that nobody synced a moved
directory's parent.

**How it showed.** D4: after the directories were moved with a plain copy, a power loss destroyed every node's checkpoint. C7: one flipped bit on each
node, at different times and with new checkpoints in between, left no node able to start.

**Cause.** The store trusted a file because its name existed. It synced only what it wrote itself, and the writer shared a range's file without reading it.

**Fix.**

- The store remembers which files this process has synced. Recovering or committing a manifest syncs all others. That also covers files that a
  transfer or a restore reuses from a copied directory, which the find did not name.
- Opening the data directory syncs every directory above it, with and without symbolic links resolved.
- The writer reads a file and checks its hash before it shares it, and writes the range again from memory if that fails.

**On the way.** The first idea was to sync every file in the directory at start. One unreadable leftover would then have counted as a damaged checkpoint.
A plain read of a shared file is served by the page cache, which hides damage on the device, so the writer evicts the file first. The test of evictions
asserted that a shared file is never evicted. Its disk now counts a file as cached again once it is read, and its assertions are unchanged.

**Cost.** Every checkpoint reads all the files that it shares, at the checkpoint's throttle. It can so take as long as one that rewrites everything, and
holds its version for that long. A start makes one `fdatasync` for each range file. Neither was measured at size. A node that writes no checkpoint still
reads none of its files.

D4's script was adapted in one step: after the move it runs `curlew recover`, which a move now needs.

**Tests.** `inherited_files` in curlew-storage, and `the_parents_of_a_symbolic_link_and_of_its_target_are_synced` in curlew-node.
