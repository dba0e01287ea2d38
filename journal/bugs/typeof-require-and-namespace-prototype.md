# `typeof require` was `"undefined"`, and a namespace had a prototype

**Found by** an independent model tester of the clients. Both were also in 0.4.0.

| It showed as | Cause | Fix | Test in `bundling` of `curlew-script` |
|---|---|---|---|
| A module that guards its `require` took its fallback, and a fee was 0. graphlib did not deploy. | rolldown links the calls of `require`, and leaves every other use to a global. | In a CommonJS module those uses get a function that throws `MODULE_NOT_FOUND`. | `require_is_a_function_in_a_commonjs_module` |
| `"constructor" in rates` was true after `import * as rates`. | rolldown's helpers start from `{}`, or from the prototype of a CommonJS module's exports. | They start from an object without a prototype. | `a_module_namespace_inherits_nothing` |

**Rejected.** Replacing only `typeof require`: the common `typeof require !== "undefined" && require.main === module` would then throw.
A global `require`: ES modules and stored bundles would see it.

**Unchanged.** If a CommonJS module exports an instance of a class, its namespace keeps that prototype, because bundlers let a named import read its
methods. The result of `require` for an ES module keeps `Object.prototype`, because Node would give such a caller the package's CommonJS build.
A namespace is still extensible.

**Cost.** `rates.hasOwnProperty(name)` throws after the next deploy, as in Node. So does a guarded `require` of a computed name outside `try`.
