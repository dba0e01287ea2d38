# A restore changed the idempotency key of a declared cron action

**Found by** an independent model review of the design, and shown on real nodes. A cluster that was restored from before an action's first occurrence sent it under another `Idempotency-Key`.

**Cause.** A deploy schedules that task without a seed. It got one when it fell due, from the epoch, the time and the record's number, which all differ after a restore. So did each pending task of a declaration that a deploy turned into an action.

**Fix.** The first deploy with an action stores a random salt. A missing seed derives from it, and from the task's key, declaration and due time. Seeding the task in the deploy was rejected, because it would miss the tasks that become actions. Deriving without a salt was rejected, because two clusters with one application and one payment account would then share keys.

**Cost.** One entry in tree 61, at cluster version 2. A cluster of 0.4.0 gets it with its first deploy after the upgrade is finalized.

**Test.** `an_occurrence_without_a_seed_keeps_its_idempotency_key_in_a_restored_copy`.
