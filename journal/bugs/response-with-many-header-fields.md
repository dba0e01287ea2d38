# A response with many header fields, or a folded one, was discarded

**Found by** an independent model tester of outside systems. With 120 short fields, or one folded field, the origin got five POSTs, and the handler status 0 and `isUncertain`.

**Cause.** hyper's defaults allow 100 fields and no folding, although the documented limit is 32 KiB.

**Fix.** The client allows as many fields as its read buffer can hold, folded fields (RFC 9112, section 5.2), and spaces before a colon, which section 5.1 has a proxy remove.

**Cost.** Parsing a head allocates two uninitialized arrays of about 320 KiB in place of two on the stack. That was not timed.

**Test.** `a_response_may_have_many_header_fields_or_a_folded_one`.
