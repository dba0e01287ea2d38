# Outcome budgets

## The problem

The outcome table had one limit of 2 GiB, and 1 GiB for a subject. At the limit it refused every mutation, a deploy or a revocation
too, for up to two hours. Three kinds of ordinary traffic reached it: 21,400 clients that each left after a 100 KB result, two subjects
with 270 results of 4 MB each, and 583 new sessions a second, because a session counted for at least 512 bytes.

Nothing can be evicted, since a retry must find its outcome. The only tools are to refuse earlier and to free earlier.

## Options

| Option | Result |
|---|---|
| A lower fixed share for each subject | It only changes how many subjects it takes. A backend with one subject needs the whole 1 GiB. |
| A share equal to the free space, as in a switch's buffer | Callers that arrive in turn take a half, a quarter and so on, and hold it for hours. By calculation, 24 subjects leave 128 bytes. Not built. |
| A share that halves in equal steps of the budget | Chosen. Each step takes twice as many subjects, so those who hold little are refused last. |
| Large results are refused above a threshold of the one total | Steady small sessions would then block large results for good. Chosen instead: a separate count and budget. |
| A large result is freed when it is sent | The reply may be lost, and the retry would find nothing. |
| A new frame acknowledges it | It needs a feature in `hello` and a new kind of record. A built-in mutation that carries `lowest` needs neither. |

A session now counts for at least 192 bytes. With 256, two hours of 583 sessions a second would pass one subject's 1 GiB by 0.08%.

## Wrong guesses

- The share first halved as soon as the budget was half full. One subject alone reaches that point, and its established sessions then
  stopped with its new ones. A test of anonymous callers found it.
- Exempting every call of an existing session looked free, since its outcome replaces the last one. But a session can grow from 192
  to 1,200 bytes, so one subject could have filled the table that way. Existing sessions get twice the share instead.
- `$acknowledge` is open to everybody, so at first a caller without any access could create sessions with it. It is now refused without a record
  unless its session exists.

## What remains

Callers without a token share one subject, so one of them can use up new sessions for the others. A share for each address group would
need the group in the stored outcome, and not in its key, since a client's address changes between retries. With 16 groups it would stop only
a caller that has few addresses. A gateway's rate limit cannot tell one caller from a proxy, and 777 sessions a second fill the share. Neither was built.

The last eighth of the table holds
1 KiB for each of about 250,000 subjects, and more subjects than that can fill it. Admins go on in both cases.
