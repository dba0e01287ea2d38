# After a `throw`, closures of different iterations shared their variables

**Found by** an independent model tester of the compiler. In a loop over charges, the refund that a `try` block had queued for one account went to the next iteration's account, in both engines.

**Cause.** QuickJS detaches a scope's captured variables only where control leaves it by its end, `break` or `continue`. The compiler translates the same bytecode.

**Fix.** `try-closures.patch` detaches the variables of every scope inside a `try` statement at the start of its `catch` and `finally` blocks. That also covers a `catch` parameter, and a `return` that `finally` cancels.
Detaching when a scope is entered was rejected: it costs every iteration, the engine never runs the entry of a `catch` scope, and it learns only later what an `eval` captures.

**Cost.** One instruction for each such variable in those blocks. Stored bundles get the fix without a deploy.

**Tests.** `engine_patches::try_closures`, and the generated loops of `differential::bundled_programs_agree_with_tsc_and_node_in_both_engines`.
