# A persistent TypeScript mutation that never ran expires offline

**Found by** a model's reading of the two clients, as a lead, and then reproduced with a scripted node.

A mutation's time of first send is saved before that send. If the connection was lost during that write, or after a node had refused the mutation, the
time stayed. After an hour offline, the cluster would answer `call_expired`, although the mutation had `timeoutMs: Infinity` and had never run.

At a loss, the client now discards that time unless an attempt may have run, as the Rust core does with a store. A write that is still in progress can
hold the old time, so only a write with the current one lets the mutation be sent. It costs one write for each such loss.

"a mutation that is refused at a loss gets a new time of first send" in `restored-state.test.ts` shows it, and so does its `unsent` case.
