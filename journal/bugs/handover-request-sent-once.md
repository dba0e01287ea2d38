# A handover waited for its timeout if the successor ignored one message

**Found by** the simulator's check of task lateness, in one of about 17,000 seeds. The code of a382b02 is the same.

**How it showed.** A leader whose disk had just been full handed over to a node that had just become a voter. No node took writes for over 1 s, although a majority was healthy.

**Cause.** `raft` sends `TimeoutNow` once. The successor got it together with the commit of its promotion, and did not campaign. A lost message has the same effect. The leader takes no
writes until the handover's timeout, which is 200 ms by default, and up to 16 times that after several elections.

**Fix.** The leader repeats the message at each heartbeat response of the successor, once that has the whole log.

**Cost.** One small message for each heartbeat of a handover.

**Test.** `consensus::successor_that_missed_the_request_to_campaign_is_asked_again`. Without the fix, no node takes writes for 417 ms.
