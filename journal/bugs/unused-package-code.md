# Unused code of a package failed the deploy

**Found by** an independent model tester of the fix for [the bundler's optimizations](bundler-optimizations.md). `import { mean } from "mathjs"` or `"d3"` deployed on 0.4.0, and now failed with "the time, crypto and ctx are available only inside a call". So did a `require("util")` in a branch for development.

**Cause.** Without tree shaking, every top level of a package ran. mathjs seeds a generator with the time, and d3-time creates two dates. Importing a part is no way out, because d3-scale imports d3-time.

**Fix.** `pruning.rs` removes whole top-level statements of packages from the linked bundle, and rewrites nothing. It removes an unused declaration without side effects, and the statements of an unused module if the package's `sideEffects` allows that. The application's own modules stay whole. A use of `eval` keeps everything.
Two kinds of statement stay whatever the package declares: one that has no name of its own module, such as zod's choice of its locale, and those of a module that imports and re-exports the same module.

If an import is unresolved, a second, optimizing build tells whether it is in a dead branch. Only that build's warnings are used.

**Rejected:**

- rolldown's tree shaking. No option separates it from the pass that rewrites function bodies.
- Skipping the modules that such a build omits. It omits a module that sets up what it re-exports.
- Keeping every module with a re-export. mathjs has one that instantiates the whole package.
- Adapting more files in `packages.rs`. That helps only the packages that it lists.

**Cost.** The bundle is parsed once more. A package that wrongly declares `"sideEffects": false` loses an unused module's effects, as in 0.4.0.

**Tests.** In `bundling` of `curlew-script`: `the_unused_parts_of_a_package_do_not_run`, `a_package_keeps_the_statements_that_affect_its_used_parts`, `an_error_has_its_location_after_removed_statements` and `a_node_module_may_be_required_in_a_branch_for_development`.

**An independent model tester of the fix** compared 156 small packages with Node: getters, proxies, iterators, patterns, class bodies, CommonJS imports and each form of `sideEffects`. Two kinds differed, as they did in 0.4.0, and were [fixed later](bundler-linking-differences.md):

- oxc assumes that `valueOf` and `toString` have no effect in a comparison, a computed key or a call such as `String(x)`, so such an unused declaration is removed (21 of the cases). A fix needs an analysis of effects of our own.
- With `export * from` a CommonJS module, that module does not run if none of its names is used. This also happens without `pruning.rs`.
