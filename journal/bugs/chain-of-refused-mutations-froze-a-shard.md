# A chain of refused mutations froze a gateway thread for seconds

An independent model tester of the gateway under load found it.

**Symptom.** A caller without a token sent refused mutations with descending ids, and then 400 calls that followed the first. Another user's ping
waited for 6 to 8 s.

**Cause.** Each call followed the chain of refused predecessors to its end, about 75,000 steps.

**Fix.** It stops after 64 steps. The ping now waits for under 30 ms.

**Cost.** A mutation behind over 64 refusals that arrived in descending order waits at the leader for its predecessor, as after a forgotten refusal.

**Test.** `core::calls::sessions::tests::a_chain_of_refusals_is_followed_for_a_limited_number_of_steps`.
