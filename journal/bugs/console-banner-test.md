# The console's test of a frozen node read the banner too early

**Found by** one failed CI run of "every view says since when its frozen node is silent, and recovers", in `sdk/typescript/test/cluster/console.test.ts`.

**How it showed.** The first of its two reads of the banner gave an empty text.

**Cause.** The test took `unknown` members as the sign that this tab's status poll had failed. If the node freezes between its status and its metrics, the metrics time out after 2.5 s,
which makes the members `unknown`, and the next status poll 1 s later. With the freeze forced there, 1 of 5 runs failed in the same way. The console was right.

**Fix.** The test waits for that tab's banner, and 5 of 5 such runs pass. Its assertions and timeouts are unchanged. The dashboard's tests have a similar read, but that page sets both texts in one function.
