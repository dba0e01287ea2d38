# A CommonJS module ran in strict mode

**Found by** independent model testers of the bundler. It was [a known issue](bundler-linking-differences.md), and also in 0.4.0.
A plain call got no `this`, a primitive `this` was not boxed, a block's function was invisible after the block, a failed
assignment threw, and an alias of `arguments` missed the parameters.

**Cause.** A bundle is one strict script, and the language has no way back to sloppy mode inside it.

**Fix.** `sloppy-directive.patch` adds that way to QuickJS: the directive `"curlew sloppy mode"`. The bundler starts each CommonJS module
without `"use strict"` with it. rolldown drops directives, so it is a statement until the bundle is linked. A file without imports or exports is
CommonJS too, unless its `package.json` says otherwise. The accessors that imitated `arguments` are gone.

The compiler had refused all sloppy code, which would have moved each handler that uses such a package to QuickJS. It now translates it. Of the
operations that it implements, only reading `this` differs, and that bails out unless the receiver is an object. A failed write bailed out already.

**Rejected.** Imitating each difference in strict code: a silently failing assignment would need a helper around every write. `Function(text)` for each
module loses the source map, and the module's links to the others.

**Cost.** A call bails out of compiled code if a sloppy function that mentions `this` gets no object. A stored bundle has no directive, and runs as
before. A node of 0.4.0 ignores the directive, and runs a new bundle in strict mode.

**Compared** with 0.4.0 and Node on 44 groups of uses of about 50 npm packages. No result changed, except from an error to Node's.

**Tests,** in `curlew-script`: `bundling::a_commonjs_module_without_use_strict_runs_in_sloppy_mode`,
`a_script_without_exports_is_commonjs_unless_its_package_says_otherwise`, `a_sloppy_function_compiles_if_its_receiver_is_an_object` and
`engine_patches::sloppy_directive`.

## Tested by an independent model tester of the fix

108 sloppy functions ran three times each in compiled code and in QuickJS. The engines agreed, no implicit global survived a call, and only the
non-standard `caller` and `arguments` properties of a function differed from Node. 39 small applications, compared with 0.4.0, showed two regressions:

| It showed as | Cause | Fix | Test in `bundling` |
|---|---|---|---|
| A `.js` file without imports or exports that declares `const exports` no longer deployed. | It became a function with that parameter. | It stays a module, as in Node. | `a_script_that_declares_exports_as_a_lexical_variable_is_a_module` |
| After `typeof require === "function"`, `require(name)` threw "require is not defined". | Every direct call kept the name, but rolldown links only literals. | Any other call throws `MODULE_NOT_FOUND`, with the cause. | `require_is_a_function_in_a_commonjs_module` |

0.4.0 skipped such a guarded call, so a module that does not catch its error now fails. That follows from `typeof require`, whose old value silently skipped linked modules.
