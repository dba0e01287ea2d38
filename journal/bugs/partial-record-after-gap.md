# Parts of transactions follow a gap notice

**Found by** an independent model tester of the client libraries.

A slow listener of a room with ten events in each transaction got two partial records after nearly every gap notice, each ended as a whole one.
The client kept the record that was open at the notice, and the gateway's history, which evicts single events, continued inside the gap's last record.

Now the TypeScript client and the Rust core deliver no event of a notice's rooms through its `seq`. The events still advance the cursor: dropping
them on arrival would let the next connection resume inside that record, without a notice. [A later bug](events-follow-their-gap-notice.md)
changed how long this bound lasts.

A listener can lose a few whole records that the notice covers, which its reload includes. `conformance/gaps.test.ts` shows it for all four clients.
