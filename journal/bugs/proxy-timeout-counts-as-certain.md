# A charged card was recorded as unpaid after a proxy's 504

**Found by** an independent model tester of the connections to outside systems, with the guide's example behind nginx. The charge outlasted the proxy's timeout, the retry got 409 because the first request still ran, and the handler wrote `unpaid`.

**Cause.** Every response counted as certain, and a 409 was retried only after an uncertain attempt.

**Fix.** Every 5xx status but 501 and 503 sets `isUncertain`. A 409 right after a 503 does too, because some proxies answer 503 for a request that they have forwarded. The guide, the workflow recipe and the orders example also send a last status of 5xx to review.

Making every 503 uncertain was rejected: it is the ordinary refusal of an overloaded origin, so each later decline would need a person. Retrying a 409 after any earlier attempt was rejected too, because after a 429 or a refused connection it is a real conflict.

**Cost.** More occurrences report `isUncertain`, and a real conflict after a 500 uses all attempts. No stored form changes.

**Test.** `an_outcome_is_not_certain_after_a_gateway_timeout`.

## A later attempt hid a 503

An independent model tester of the fix had the origin answer 503, 429 and 409, and then 503 and only 429. Both outcomes were certain and below 500, so the example would have written `unpaid`, although the proxy may have forwarded the first request. Only the previous attempt's error was compared.

Each later error now ends with the earlier 503, which changes no stored form. A 409 after it is uncertain, and so is a last status of 0, 408, 429 or 501. At the size limit, where the error is omitted, a 503 sets `isUncertain` at once. The test has these sequences too.

## A decimal `Retry-After` was ignored

The header was parsed as an integer, so `4.0`, which some services send, asked for no delay. It is now any finite number that is not negative. Test: `a_retry_waits_for_a_decimal_retry_after`.
