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
- A few invalid programs are accepted, such as `1 + [a] = [1]`. The bundler's parser refuses them first.

## The second set of patches

The first set left parameters, labels and the order of getters as documented deviations. About 95 one-line probes, chosen from the
titles of quickjs-ng's pull requests, ran in the engine (under AddressSanitizer) and in Node 20. The patches follow the specification's
steps. Three probes were wrong in code that an application could well contain, and reading the source found the last one:

| Code | Before | Correct |
|---|---|---|
| `(function (a, read = () => a) { a = 2; return read() })(1)` | 1 | 2 |
| `proxy.length = 1`, for an array's proxy that forwards `defineProperty` | `TypeError` | It truncates |
| `Object.freeze([1, 2]).sort()` | No error | `TypeError` |
| `words.set(bytes)`, for views of one buffer | It read what it had overwritten | A copy |

The first patch for parameters kept the body's copy of a destructured parameter and redirected the lookup by name. That failed,
because the scope chain finds the copy earlier. The copy now exists only if the body declares it.

Every added line of the first set was compared with the 400 newest upstream commits and pull requests that change `quickjs.c`. No patch
was a copy. One two-line hunk of `array-length.patch` was the same as upstream's, and was rewritten. `array-buffer.patch` shares two
one-word corrections with upstream (`memmove`, `RangeError`), and three other patches share a single statement.

## The last three deviations

They had been left as unreachable, because bundles are strict and procedures cannot await. That was wrong: `Function` runs sloppy code, and the
top level runs promise callbacks.

| Code | Before | Patch |
|---|---|---|
| `for await` over an iterator whose `next` rejects | It closed the iterator | The first guess was that this needs a new opcode. Existing stack operations can hide the iterator from the unwinder while it waits. |
| `with (o) f?.()`, for a nullish `f` | An error | It drops the receiver too. |
| `function (a, b = 1) { eval("var a = 2") }` | It assigned to the parameter | The variables of `eval` are searched before the parameters. |

On 19 probes of these, the patched engine under AddressSanitizer agreed with Node.

The new patches shifted the lines of `set-difference.patch`, whose hunk then matched in `Set.prototype.intersection`. That failed to compile, by luck.
Five patches had a hunk that matched more than once. They now have more context, and the build requires exactly one match.

## The comparison with Node

`differential::the_engine_agrees_with_node` evaluates 30,000 generated expressions in both engines. On the patched
engine, 25 seeds found no further defect in it. They found three differences that were not the engine's fault:

- `parseInt` in radix 36, which the specification lets an engine approximate. The grammar now omits it.
- Node 20 clears a URL's port when it is set to text that starts with no digit. The standard ignores that value. The grammar now uses numbers.
- For one seed, Node matches `/(?!😀)/giu` between the halves of a surrogate pair, where the specification has no position.

The grammar covers operators and builtins. It has only one production with statements, so it is weak on the compiler.
