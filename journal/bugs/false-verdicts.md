# Commands and tests reported what was not true (R4, O12, R2, R6, and two items of K30)

Found by independent model testers of the operator's tools and of a backend's ordinary month. The tests are in `crates/curlew/tests/end_to_end/verdicts.rs`.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| R4 | `curlew test` printed "ok" for a failed assertion in a callback that nothing awaited, for two different URLs or errors, and for a test inside a test. Equal sets in another order were unequal. | Nothing looked at rejected promises, and `toEqual` compared only enumerable properties. | The engine counts rejections that never get a handler. Objects with hidden contents are compared by those, or by identity. A nested test fails. |
| O12 | With its output closed, a failed `test` and a partial `pause` exited with 0. | Any closed output ended the command successfully. | Only the streams of `log`, `listen` and `export` end with their reader. Every other command goes on to its verdict. |
| R2 | `deploy` reported "connection refused" for a deploy that then committed. | Each round of waiting began as a new call that had not run. | After the first round, any failure without the stored outcome is `unknown`. |
| R6 | The documented migration failed at a name above U+FFFF, `curlew test` accepted arguments and claims past the limits, and four statements were wrong. | `slice` cuts a surrogate pair. The limits were checked only by the gateway. | The example takes a code point, and a test runs it from the page. The finder's script holds a copy of the example, and passes with the new one. The test runner checks both limits. The pages say what the commands do. |
| K30 | The index `"$ref:customer"` failed `tsc`, and a copy of the outbox example did not deploy. | The types knew only declared indexes. The example's `tsconfig.json` extended another example's. | The types accept the name (`sdk/server/test/schema.ts`), and the file stands alone. |

The flag that makes a procedure fail on a rejected promise could not serve for tests: it stays set when the promise is awaited later, as in any `try { await .. }`.

**A later find of the same kind.** An independent model tester of the operator's tools noted that `expect("a1").toContain(1)` passed, because the matcher converted its argument to a string.
A string now contains only strings. `verdicts::a_false_assertion_fails_its_test` has the case.

## Iterators

A later model tester of the operator's tools read that `toEqual` finds any two iterators equal, since they have no properties. `a_false_assertion_fails_its_test` confirmed it.
Reading an iterator would consume it, so it now equals only itself, like a promise.
That check first took any iterable with a property `next` for an iterator, so two equal pages with `next: null` differed. A model reviewer found it. `next` must now be a function, and `a_true_assertion_passes_its_test` has the case.
