# A test whose function is a generator always passed

**Found by** an independent model tester, who was checking the fix of R4.

**How it showed.** `curlew test` passed `test("x", function* () { expect(1).toBe(2); })`.

**Cause.** Calling a generator function runs none of its body, and the runner ignored the result.

**Fix.** A test whose result is a generator fails. It costs nothing.

**Test.** `verdicts::a_false_assertion_fails_its_test`.
