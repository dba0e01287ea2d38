# Patching the engine

## Problem

With `p = "y".repeat(513)`, `"id:" + p == ["id:", p].join("")` was `false`: the engine took a rope and a flat string for
values of two types. quickjs-ng corrected that in its commit 5ed61a2. The newest `rquickjs-sys`, 0.15.0, has the
`quickjs.c` of the earlier commit e74f897.

## Options

| Option | Verdict |
|---|---|
| Upgrade `rquickjs-sys` | No release has the correction. |
| Rewrite `==` in the bundler | It misses `eval` and bundles that are already deployed, and corrects one operator. |
| Copy the engine into the repository | Over 65,000 lines to carry, in which our changes would be invisible. |
| **Apply patch files at build time** | Chosen. `curlew-quickjs` finds the package's source with `cargo metadata`, and compiles `quickjs.c` again. |

The cost is a second compilation of `quickjs.c`. The patched object is linked whole and first, so the linker never takes
the original one from its archive.

## What else was wrong

The guess was that the 29 later commits that change the engine's source would hold the other defects. They held only
small ones: two in async generators, the error of `ArrayBuffer.prototype.transfer`, an overlapping `memcpy`, and `Error.isError`.
The worst were described in pull requests that quickjs-ng had not merged. Their diagnoses led to these patches.

| Code | Before | Correct |
|---|---|---|
| `for (let i = 0; i < 2; i++) { fs.push(() => i); continue }` | The closures give 2, 2 | 0, 1 |
| `-14n < -7.25` | `false` | `true` |
| `new Date("2000-01-01 10:00:00-05:00")` | 05:00 UTC | 15:00 UTC |
| `{ ..."ab" }` | `{}` | `{ 0: "a", 1: "b" }` |

Reading every test of the flat string's tag found one more: `<` rounded a rope to a number before it compared it with a
bigint.

Not patched:

- Leaks, and a reference count on the failure path of `JS_NewObjectFrom`, which Curlew does not call. The snapshot resets the heap.
- A greedy quantifier's 24 bytes for each matched character. It can pass the memory limit, but gives no wrong result.
- Parameters that a default value's closure shares with the body. The proposed correction changes variable resolution in six places.
- Several labels on one loop, which is a syntax error and so refuses the deploy.
- The order of getters and traps, and missing exceptions, in `Object.defineProperties`, `Object.isFrozen`, `groupBy`,
  `Set.prototype.difference`, `Array.from`, `sort` and the typed array constructors. These were read about and not reproduced.

## The comparison with Node

`differential::the_engine_agrees_with_node` evaluates 30,000 generated expressions in both engines. On the patched
engine, 25 seeds found no further defect in it. They found three differences that were not the engine's fault:

- `parseInt` in radix 36, which the specification lets an engine approximate. The grammar now omits it.
- Node 20 clears a URL's port when it is set to text that starts with no digit. The standard ignores that value. The grammar now uses numbers.
- For one seed, Node matches `/(?!😀)/giu` between the halves of a surrogate pair, where the specification has no position.

The grammar covers operators and builtins. It has only one production with statements, so it is weak on the compiler.
