# Enums and namespaces got other values than with `tsc`

**Found by** an independent model tester of the compiler. Each case committed a wrong value in both engines.

| It showed as | Cause |
|---|---|
| `Status.Open` stored 2, the value of `Refund.Status.Open`. A parameter with an enum's name read the enum. | rolldown inlines members from a map whose key is the enum's name. No option turns that off. |
| After `Pricing.centsPerKm = 150`, the namespace's own function still used 100. A second block did not see the first one's exports. | oxc copies a namespace's variables, and its warning was dropped. |
| With `Open = DEFAULT_STATE`, `t.enum(Object.values(State))` accepted `"Open"`. | oxc takes an initializer that it cannot evaluate for a number, and adds the reverse mapping. |

## Fix

`curlew-bundler/src/lowering.rs` rewrites both constructs before rolldown parses the file, so neither library sees one. It evaluates nothing: a member's reverse mapping depends on its value at run time.
A namespace's exported variables exist only as properties, and names resolve across merged declarations. The edits keep line numbers, and come with a source map.

**Rejected:** running oxc's own transform first, which fixes only the first row. Refusing the other two needs the same resolution of names as translating them, and would break programs that work.

A wrong guess on the way: oxc's `is_typescript_syntax` is true for an abstract class, so the first version dropped one from its namespace. The generated programs now have them.

**Cost.** Each TypeScript file is parsed twice. A member is read from its object, and a `const enum` must be declared before it is used, as with `isolatedModules`.

**Tests.** `differential::bundled_programs_agree_with_tsc_and_node_in_both_engines` and `bundling::ambient_declarations_and_aliases_have_the_values_that_tsc_gives_them`.
