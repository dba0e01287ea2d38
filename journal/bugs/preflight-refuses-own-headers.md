# A page could not send `traceparent`, or an endpoint's own header

**Found by** an independent model tester of the integrations, in Chromium.

**How it showed.** A page on an allowed origin sent `traceparent`, which the monitoring guide describes, or `x-signature` to
an endpoint. The browser failed both requests at the preflight.

**Cause.** The preflight response had a fixed list of headers. An endpoint can read any header, so no list is complete.

**Fix.** The response repeats `Access-Control-Request-Headers`, and varies by it. The wildcard `*` was rejected, because it
does not cover `Authorization`. Other origins still get status 403.

**Cost.** A browser sends another preflight when a page first uses a further header.

**Test.** `a_preflight_allows_the_requested_headers_only_for_an_allowed_origin`, in the end-to-end suite.
