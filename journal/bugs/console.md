# The console showed data without a token, repeated calls, and acted on other items (W1 to W7)

Found by an independent model tester of the pages, in Chromium. The tests are in `sdk/typescript/test/cluster/console-answers.test.ts`, and each
fails on a382b02.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| W4 | Earlier calls appeared after Sign out, to any token while the node was silent, and to the next admin. Views kept their rows after expiry. | The list of calls was drawn whenever a token was *stored*, and only the status was polled, which needs no token. | Calls are drawn only once a node has accepted the token, and another subject's are anonymous. The token is checked with each poll, and by the browser's clock while the node is silent. |
| W1 | A committed mutation was shown as `not_executed`, and run again. | Chromium repeats a POST when a kept-alive connection closes, so the console's first attempt may be the second. | A gateway now says `unknown` when it refuses a call with a key, so the console keeps the key. A first fix in the page was removed again. |
| W3 | A lost response committed twice after a deploy made a query a mutation. | Queries got a new key for each run. | Every call keeps its key until it is answered. |
| W2 | Cancel deleted the task that had replaced the one shown. | `$cancelTask` took only the key. | A listed task has a fingerprint, which Retry and Cancel send and the leader compares. |
| W5 | A filter applied to another field than its label. | The form kept the index of the time at which it was drawn. | The description is read after each page, and a changed declaration resets the form. |
| W6 | A room that the server had removed was "live". | `left` was ignored. | It is a row, and the state names the room. |
| W7 | Large integers and `-0.0` were changed, the text "null" found null rows, large task arguments were `null`, some room keys could not be typed, a refused Resend said nothing, and six tailing tabs starved each other. | Parsing through doubles, and input syntax that overlapped with values. An event stream holds one of a browser's six connections to a host. | Such numbers keep their source text. Null is a checkbox, and rooms are one to a line. The tail uses a WebSocket. |

Hiding another admin's unknown calls altogether was the first idea. The same person with another subject would then repeat a call that may have
committed, so the entry stays, without its content.

The first test of seven tabs passed on the old code too: a status poll that timed out ended its tab's stream, which let the next tab in. It now answers the polls itself.

A fingerprint does not tell apart two tasks with the same declaration, arguments and schedule, and the console shows them alike.

**Cost.** One more request a second for each open console.
