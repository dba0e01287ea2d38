# The console's room tail said "live" while it was 20 s behind (VL9)

**Found by** an independent model tester of the clients, as the rest of NL5.

**How it showed.** A standalone gateway's link to its node had a backlog of 8 MB at 400 kB/s. The tail said `live` for all of the 20.8 s.

**Cause.** Its pings had no `id`, so the gateway did not measure the link. Nor did the tail measure its own connection, and late events advanced the time in "Not live since".

**Fix.** It sends a ping with an id each second, and says `catching up` if the answer is `behind`, or takes over 1.5 s. The tester's run now shows that after 1.9 s.

**Cost.** One ping a second for each tail, in place of one in 5 s.

**Test.** "a tail is not live while the answers to its probes are behind", and "late", in `test/cluster/console-answers.test.ts`.
