# Compiled `JSON.parse` accepted a byte-order mark

**Found by** an independent model tester of the compiler. A call that QuickJS rejects committed, and its recheck then turned the node's compiler off. The tester found one other difference: `Array.prototype.length` was `undefined`.

**Cause.** The builtin uses the parser for files and requests, which ignores the mark. The heap dump lists no `length` for an array, and `Array.prototype` is imported without items.

**Fix.** Text that starts with the mark bails out, and the prototype gets its `length`. Neither has a cost.

**Test.** `compiled::bail_outs::a_byte_order_mark_and_the_length_of_the_array_prototype_are_as_in_quickjs`.
