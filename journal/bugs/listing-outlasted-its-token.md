# A listing outlasted its token

The model that fixed [unverified reports](unverified-report-kept-subject-online.md) noticed it. The holder of a gateway credential who had reported a subject with a valid token could keep it online for as long as the link was open.

## Cause and fix

Only the gateway ended a listing. Now each listing holds the latest expiry of the tokens that a node has verified for it. Every 30 s the leader ends those that are 10 minutes past it by cluster time, with the grace period of a lost gateway.
A gateway reports every refreshed token, and the 10 minutes cover its longest backlog, so a connected subject is not affected.

The expiry belongs to the listing. If it belonged to the subject, a connection to another gateway would extend it.

## Cost and tests

Eight bytes for each listing, and a pass over all of them every 30 s. A revocation does not end a listing before the expiry.

`a_gateway_credential_keeps_no_subject_online_a_day_after_its_token_has_expired` and `a_listing_lasts_until_ten_minutes_after_the_latest_of_its_own_tokens`. Neither this bug nor its fix was shown on running processes, because that needs a
modified gateway.
