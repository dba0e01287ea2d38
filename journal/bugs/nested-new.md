# QuickJS misparsed a nested `new`

**Found by** an independent model tester of the compiler. `const models = new Models(); new models.Job(city)` always threw a `TypeError`.

**Cause.** [The bundler](bundler-optimizations.md) joined the statements into `new new Models().Job(city)`. QuickJS let the inner `new` take every later argument list.

**Fix.** `nested-new.patch` lets a `new` inside another take only its own. That also repairs stored bundles, and costs nothing.

**Test.** `engine_patches::nested_new`.
