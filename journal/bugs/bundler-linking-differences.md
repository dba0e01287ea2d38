# Four ways in which a bundle differed from Node

**Found by** independent model testers of the fixes for [the bundler's optimizations](bundler-optimizations.md) and for
[unused code of packages](unused-package-code.md). Each was a known issue, and also in 0.4.0.

| It showed as | Cause | Fix | Test in `bundling` of `curlew-script` |
|---|---|---|---|
| A CommonJS module after `export * from` did not run. | rolldown requires it only to copy its names. | Each such statement gets a bare `import` of the same module. | `a_commonjs_module_runs_if_none_of_its_re_exported_names_is_used` |
| An unused `String(key)` of a package did not call `toString`. | oxc takes conversions for pure. | `conversions.rs` counts a comparison, a computed key or a built-in's argument as an effect, unless the operand is known to be primitive. | `an_unused_declaration_of_a_package_converts_its_operand` |
| `fees.getRate()` got no `this` after `import * as fees`. | rolldown links it as `getRate()`. | If the bundle plainly calls a function that reads `this`, a probing build shows which member calls reach one. A third build keeps their namespace. | `a_function_called_through_a_module_namespace_gets_it_as_this` |
| `arguments[0]` did not follow an assigned parameter in CommonJS. | The bundle is strict. | A sloppy function that uses `arguments`, and changes a parameter or an element, gets accessors on `arguments`. | `arguments_follows_the_parameters_only_in_a_sloppy_function` |

**Rejected,** by reading:

- Keeping the namespace in every call. Its object makes all of d3 or mathjs reachable, whose top levels read the time.
- Refusing sloppy functions that assign a parameter. That is an idiom of older packages, and mostly harmless.
- Replacing a sloppy `this` with `this ?? globalThis`. Packages use that `this` to find the global object and write to it, which could
  fail deploys that succeed today.

**Cost.** Each bundle is parsed once more, and some are built two or three times. A package keeps a few more declarations. 24 uses of 20
packages, lodash, luxon, mathjs, d3 and zod among them, deployed and gave the same results before and after.

## What remains

Both were fixed later: see [sloppy mode](commonjs-sloppy-mode.md), which replaced the accessors on `arguments`, and
[computed functions](computed-function-loses-namespace.md).

- A plain call of a sloppy function gets no `this`, and an assignment to an undeclared variable throws. A change to `arguments` through
  another name does not reach the parameter. `a_commonjs_module_without_use_strict_runs_in_sloppy_mode`.
- An export that is computed at run time, such as a wrapper's result, gets no namespace as `this`. Whether it reads `this` cannot be
  seen in the source, and most of ramda and mathjs have that form. `a_computed_function_called_through_a_module_namespace_gets_it_as_this`.

## A test of the fix

An independent model tester of the fix compared 55 programs with Node. An unused `Math.max(...[key])` or `String(...[key])` still lost its
conversion, so a spread argument now counts as an object. Five others differ in the two ways that remain. Sloppy mode: `[arguments[0]] = [4]`, a
frozen `arguments`, and `var arguments`, which fails the deploy. A namespace as `this`: a function that is assigned after its declaration, and `this`
in the computed key of a class.
