# An endpoint committed, and then answered 504, if a response header was not ASCII

**Found by** an independent model tester of the integrations.

**How it showed.** A handler put `Malmö` in `Location`. It committed, and the sender got `outcome_unknown`, so its retries made three orders out of one. An action with such a header was never sent.

**Cause.** The node refuses only control characters, before the commit. The gateway and the egress client then converted the value from a string, which the `http` crate limits to ASCII.

**Fix.** Both convert it from its UTF-8 bytes, which accepts exactly what the node does, and which is how received headers are decoded. Refusing such values was the alternative, and would have failed
a handler because of a user's name. The other parts of the conversion cannot fail after the node's checks: the status is from 200 to 599, a name is a token, and the head's size is limited. It costs nothing.

**Tests.** `a_response_header_that_is_not_ascii_is_sent_as_utf8` and `a_header_value_is_sent_as_utf8`.
