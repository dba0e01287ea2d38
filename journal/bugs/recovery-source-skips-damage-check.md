# `recover --from` also gave up a damaged member's records

**Found by** an independent model tester of the operator's tools.

**How it showed.** The epochs had diverged, so the error asked for `--from`. With it the command succeeded, and 10 acknowledged writes that
were intact behind one damaged byte of another member left the cluster. No message named that member.

**Cause.** One flag answered two refusals, and the first hid the second.

**Fix.** `--from` only chooses the epoch. The refusal for a damaged log has its own flag, `--skip-damaged`, an optional field of the request.

**Rejected.** Naming the damaged member in the error for diverged epochs: the manual also has operators pass `--from` without a previous
error. Naming it in `--lost`: that member answers, takes part, and may hold the chosen log.

**Cost.** One more flag, which is also needed if the damaged log is of the epoch that `--from` gives up.

**Test.** `recovery_names_a_member_whose_unusable_log_is_newer` in `curlew-consensus`.
