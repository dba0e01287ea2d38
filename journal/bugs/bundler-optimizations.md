# The bundler's optimizations changed what programs do

**Found by** an independent model tester of the compiler, which compared results with `tsc` and Node. Both engines run the same bundle, so a recheck could see none of this.

| It showed as | Cause in rolldown or oxc |
|---|---|
| `try { decodeURIComponent(path) } catch { throw .. }` accepted `100%`, and the row was committed. `Number(" 12 ")` was `NaN`. | Tree shaking takes the call for pure, and constant folding trims only the start. |
| `-(~1n)` gave an empty bundle. This was a known issue. | Constant folding. |
| `const first = queue.shift()` ran after a template had shown `queue`. Two statements became a [nested `new`](nested-new.md). | The dead-code pass inlines variables that are used once. |
| `if (false) exports.isTestMode = true` read as `true`, and a charge was 0. | `inlineConst` counts assignments, but not where they are. |
| The error code `new.target.name` was `NotFound$1`. | Linking renames declarations that clash. |

## Fix

`build.rs` turns off tree shaking, the dead-code pass and constant inlining, and turns on `keep_names`. Warnings of an inexact translation, such as that for `import defer`, now fail the build.

The new differential test, and 40 programs written after reading rolldown's linker, then showed what no option turns off. `normalization.rs` and `plugin.rs` handle each:

- With `exports.add = ..` in a module, `library.add()` of a default import got a read-only copy of `exports` as `this`. With `__esModule`, it read `exports.size` in place of `exports.default.size`.
- `__proto__` as a nested key of a JSON file, or as a shorthand property, set the prototype.
- `keep_names` restores a function's name after its declaration, so earlier statements saw `helper$1`. Declarations now come first.
- A top-level class became a `var`, so reading it too early gave `undefined`.
- A second `require` of a module that had thrown returned its partial exports.

`keep_names` puts `Object.defineProperty` into a handler whose local function is renamed, as in `const add = (x) => math.add(x)`. That handler had compiled, so the compiler now implements that one use.

**Rejected:** optimizing only packages. A package validates by throwing too, and rolldown's passes have one switch for all files. `strictExecutionOrder` would turn every top-level `const` into a `var`, and the test found no wrong order without it.

## Cost

The application's unused code stays in the bundle, and its top level runs. The dispatch example's grows from 39 to 45 KB, comments included.
At first that held for packages too, which [broke some of them](unused-package-code.md).
`--explain` no longer names `Object.defineProperty`, whose other uses bail out. A stored bundle keeps its mistakes until the application is deployed again.

**Tests.** `differential::bundled_programs_agree_with_tsc_and_node_in_both_engines` and `bundling::*` of `curlew-script`.

## The test of the fix

An independent model tester of the fix compared it with 0.4.0 on 64 uses of npm packages, 83 small programs with enums, namespaces, classes and CommonJS, the guide's recipes, and a rolling upgrade with a stored bundle.
It found [one regression](unused-package-code.md), and no wrong value. An enum that the top level reads before its declaration, or through a cycle of imports, now fails the deploy, as the output of `tsc` with `isolatedModules` does.

What differed after that is in [its own entry](bundler-linking-differences.md).
