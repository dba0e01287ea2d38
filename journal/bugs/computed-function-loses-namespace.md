# A computed export got no namespace as `this`

**Found by** an independent model tester of [an earlier fix](bundler-linking-differences.md). It was a known issue, and also in 0.4.0.
After `import * as fees`, `fees.getRate()` read `this?.rate ?? 0` as 0 if the function was a wrapper's result, an alias, or assigned later.

**Cause.** The namespace was kept only for a function whose declaration shows `this`. Keeping it for the others made all of mathjs or d3 reachable.

**Fix.** The test is reversed: a call loses its namespace only if the export is a constant function that has no `this` and no `eval`. For an export
whose function is unknown, the pruning follows only the called member. The getter of each export that it removes throws an error that says so.
Without that, a removed `escape` would have been read from the global of that name.

**What remains.** Such a function of an npm package that reads, through `this`, an export that nothing names, fails the call. It no longer gives a wrong
value. Failing the deploy would refuse ramda, whose wrappers all pass `this` on. The application's own exports are never removed.

**Cost.** A bundle with a namespace import is built two or three times. Such a call goes through a getter.

**Tests,** in `bundling` of `curlew-script`: `a_computed_function_called_through_a_module_namespace_gets_it_as_this` and
`the_namespace_of_a_computed_function_keeps_no_unused_export_of_a_package`. `a_computed_function_of_a_package_reads_an_otherwise_unused_export` is expected to fail.
