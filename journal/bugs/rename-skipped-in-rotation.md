# A second rotation of tables skipped one of its renames (UO5)

An independent model tester of the operator's tools found it. After `previous` was renamed from `current`, a deploy renamed `previous` to `archive` and kept that `renamedFrom` on `previous`.
It succeeded with an empty `previous`, and `current` kept its rows.

**Cause.** A `renamedFrom` counted as applied if the deployed declaration of that name had it, even if the deploy renamed that declaration away.

**Fix.** It then counts as a new rename, for tables, fields and tasks. That repeats an earlier rename on other data, so the deploy is refused with the name to change.
Doing both renames was rejected, because the `renamedFrom` may as well be left over.

**Cost.** None beyond that refusal.

**Test.** `renames::an_applied_rename_is_not_skipped_if_its_data_is_renamed_again` in curlew-state.
