# A call of a missing member of `Intl` failed with "not a function"

**Found by** an independent model tester of the inputs, through luxon. It was also in 0.4.0, and
[luxon's fix](luxon-duration-format.md) left it for all other code. `new Intl.NumberFormat()` named neither the member nor the missing locale data.

**Cause.** The member is `undefined`, and QuickJS does not name a callee.

**Fix.** The bundler turns the callee `Intl.NumberFormat`, and the ten other missing standard members, into
`(Intl.NumberFormat ? Intl : { NumberFormat: function () { throw ... } }).NumberFormat`. A feature test, an optional call, a polyfill and a local variable named `Intl` work as before.

**Rejected.** A member that throws would pass the feature tests of stored bundles and of packages, which then skip their fallback.

**Limit.** A stored bundle keeps the old message until the next deploy. So does a call through another name, as after `const { Collator } = Intl`.

**What the fix broke.** It first used `Intl.NumberFormat ?? ...`, which calls a polyfill without its receiver. An independent model tester of the fix
installed one that tests `this === Intl` to detect a call without `new`. It returned `undefined`, and an object in 0.4.0 and Node.

**Test.** `web::a_call_of_a_missing_member_of_intl_names_it` in `curlew-script`.
