# Cluster time is the lower median

[Floors](bugs/slow-clock-among-two-voters.md) have since extended this rule for two voters.

**Problem.** With two reachable voters whose clocks disagree, the old estimate chose a time between them. It continued its own last
value, took over a peer's "confirmed" one, and treated a clock behind the last record as the wrong one. Three fixes built that
([first](bugs/slow-clock-delays-tasks.md), [second](bugs/slow-clock-hands-time-to-fast-clock.md), [third](bugs/delayed-reports-slow-cluster-time.md)), and
five expected failures remained. In two of them tasks ran early, which is a wrong answer: an offer expires before its deadline.

**No rule is both safe and punctual.** Two readings an hour apart fit one fast clock as well as one slow clock.

| Option | One fast clock of two | One slow clock of two |
|---|---|---|
| Keep an estimate (46df65c) | Early after a restart, or at a fast rate, without bound | Late after a restart, or after the clocks stood still |
| Upper median | Early by the whole error | On time |
| Lower median, with no memory | On time, or early by one second's drift | Late by the whole error |

The options were compared by argument, and only the last was built. A late task can catch up, and an early one cannot be taken back.

**Result.** The estimate depends only on the last second's reports. `MemberReport` lost two fields, and the rule is one line.
A leader whose clocks gain 5% is ahead by at most 50 ms, where it gained 3 s a minute.
`one_wrong_clock_moves_cluster_time_only_if_it_is_the_slower_of_two` tries five faults on each voter of two to five.

**Cost.** A slow clock now matters as soon as a cluster of three loses a node, and no longer only after a restart. Tasks wait, and tokens of
a correct issuer are refused, because their issue time is ahead. `curlew_clock_offset_seconds` shows the slow node while all three run, so the
alert comes before the harm. With two nodes it is the correct node that reports an offset, so the alert says to check every node.

**A side effect that reading the callers found.** The command line backdates its token when a node says that the issue time is ahead. It moved the
expiry back too, so with cluster time an hour behind, the node with the correct clock refused the token as expired. Only the issue time moves now.

**Changed tests.** `a_clock_that_is_behind_the_last_record_does_not_delay_cluster_time`, and the tests of the inherited estimate, demanded
punctuality with one slow clock of two. Their replacements assert the exact error. The reproduction of that delay on real processes
now starts the third node at the due time, keeps its limit of 3 s, and also fails if the task is early.
