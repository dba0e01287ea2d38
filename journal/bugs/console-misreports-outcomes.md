# The console misreports whether a call can commit

**Found by** independent model testers of the console and of the clients.

## A call commits after `not_executed`

A proxy reset a kept-alive connection and delayed its request. Chromium sent the request again by itself, with `Curlew-Only-Attempt: true`, and the
leader refused that copy as `paused`. The first copy committed after `curlew resume`.

A page cannot promise an only attempt, so the console no longer sends that header, and a refusal stays listed as `unknown`, with its reason and its key.

The first attempt was to use up the key with a call that changes nothing, after which `not_executed` would be true. No built-in mutation serves:
`$acknowledge` stores nothing without a session, the refusals of `$cancelTask` and `$resume` are not stored, and the others have effects.

**What remains.** A call with an unknown name or invalid arguments is still `not_executed`, because every typing error would otherwise be listed as a
possible commit. Its delayed copy can run if a deploy makes exactly that call valid meanwhile. An expected failure shows that.

## Another member's console commits a call again

The keys of unknown calls were in the tab's session storage, which is per origin. Now each link to another console has those keys in its fragment,
each with a hash of the subject, name and arguments, and an equal call there reuses the key. Passing the calls themselves was rejected: a forged
link could then offer an admin any call under "Resend", and the arguments would be in the browser's history.

## A query is listed as a possible commit

A deploy may have made a query a mutation, so a query that was refused during an outage stayed listed as `unknown`. Now the console first reads the
procedure's kind, and sends nothing if that fails. It costs one more request for each query. A query whose own response is lost after that check is
still listed, since HTTP has no call that only a query can answer.

`console-answers.test.ts` shows all three.
