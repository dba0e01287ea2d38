# A nested `renamedFrom` was accepted and ignored

**Found by** an independent model tester who followed the guide as a new user.

Exchanging two nested names with `renamedFrom` deployed, and moved no data, so each value was then read under the other's meaning. Nested
fields are matched by name alone, and only a name that disappeared was refused.

A deploy now refuses a nested `renamedFrom` whose former name exists in the deployed object. Refusing every nested one was rejected: an
application that has a harmless one, as from a type that a table's field shares, must keep deploying. So must one that 0.4.0 accepted with an
exchange, and its data stays as it is. Implementing the rename would need rows to be rewritten.

**Test.** `a_nested_renamed_from_that_would_move_data_is_refused`

**What the fix broke.** An independent model tester of the fix removed a leftover nested `renamedFrom` in a deploy. The rollback of that deploy was refused,
and advised `--allow-drop` of the table, although 0.4.0 ran it. A rollback now treats the earlier application's nested renames as applied, since none has moved
data. The test has that case.
