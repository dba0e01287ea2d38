# The simulator blamed a leader for a term that a partition had hidden

**Found by** seed 79056, the only failure among 60,000 at eaeed6c: a leader stepped down after 2.9 s with a healthy majority.

**Cause.** The check was wrong. Both followers had been cut off from the leader, and one granted the other a pre-vote, so that one raised its term. It was cut off again before its vote request arrived.
The leader regained the first follower and went on. When the last partition ended, it heard of the higher term, and Raft requires it to step down then.

**Fix.** If a higher term deposes a leader, `check_end_of_leadership` measures the healthy time up to when a member first had that term. A term that begins beside a healthy majority still fails the seed.

**Test.** That seed, which passes at eaeed6c with the new check. There is no scenario, since the product did not change.
