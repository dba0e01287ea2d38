# After a deploy, each resume ran the top level twice

**Found by** an independent model tester of the clients. With a top level of 28 MB on a node of 1 GiB, 400 resumes from before a deploy took 46 s and filled the query threads.
0.4.0 took under 3 s.

**Cause.** Two fixes met. A resume [runs the rule on the state at its cursor](resume-precedes-grant.md), which needs the previous bundle, and an interpreter keeps two bundles only
if each fits half of its share. So the two evicted each other. The search for a withdrawal had the same mistake.

**The fix.** An interpreter remembers the hashes of its last two bundles that were too large to share it. A state whose access function would need such a swap counts as
unknown. A rule that is a list of roles needs no bundle, and is still applied. The 400 resumes now take 2.9 s.

Keeping both bundles was rejected, because the deploy's check reserves memory for one. So was a gap notice for such a state: every listener that was away during a deploy would lose events.

**Cost.** For such an application, a resume can read events from before a grant that preceded the last deploy, or that the deploy made, as in 0.4.0. A listener whose withdrawal
is searched across a deploy gets a gap notice in place of its last events.

**Tests.** `a_rule_of_the_previous_bundle_runs_only_if_both_bundles_fit`. `a_resume_finds_the_grant_of_a_deploy_whose_top_level_is_large` is expected to fail.
