# Faults of the console and the example pages

**Found by** an independent model tester who used them in Chromium, except for the last row.

| It showed as | Cause and fix |
|---|---|
| A call with an unknown outcome could not be settled from another member's console. | The tab's storage is per origin, and the key was hidden. The list shows the key, with the command that resends it. Running the call anew in another console still commits it again. |
| An expired call offered Resend. | Only the click checked the expiry. The list does too. |
| "Calls per second" fell to 0 after a failover. | It is one process's figure. Each such chart names its process. |
| "Cancel the task cron:21?", and "No failed tasks." under a filter | The question names the task and the consequence, and the text names the filter. |
| A key that starts with `""` could not be looked up, and old rows stayed under a new order. | An empty input meant "not given". Before a filled one it is now `""`, and a refused filter clears the rows. |
| A standalone gateway showed 0 calls, and did not name a lost majority. | Only nodes have those metrics. Its overview says so, and hides their charts. |
| Retry said "It committed", although the task failed again. | It says that an attempt was scheduled. For a minute the view reads its page every second, and reloads it if that task has changed. |
| A mistyped room removed a tail's events. | They were cleared before the join. The tail and its events stay until the new join succeeds. |
| A click or the focus was lost when another user added a row. | Every row was replaced. An unchanged one stays. |
| A deadline tomorrow read as past. | The time has its date unless that is today. |
| A title with U+202E reversed its row, and 101 emoji were "over 200 characters". | Users' text is in `bdi`, and the limit counts code points. |
| "Not live: connecting" for good when IndexedDB failed | The top-level `await` threw. The page names the error. |
| A committed call was shown as `not_executed`, in the existing test of a browser's own resend. | The console had begun to trust `Curlew-Only-Attempt`, but a browser may resend a request by itself. A temporary refusal, or one of the token, leaves the call unknown again. Doing that for every refusal was tried, and kept a task list from reloading after `failed_precondition`. |
| An invalid call was `not_executed`, although a delayed copy could commit after a deploy. | The console claimed what it could not prove. It shows `invalid`, and the same call reuses the key, so it commits once. Showing `unknown` was rejected: each typing error would have needed a Dismiss. |
| "Missed deliveries" omitted jobs that expired unassigned, and the board listed the ended jobs with the highest ids. | No row held either fact. A row for each zone now does. An index by time was rejected, because the benchmark shares the table `jobs`. The benchmark removes the summary's two writes, so its workload is unchanged. |
| The list of assignments moved under the pointer, and stopped at 200 rows silently. | The hovered job keeps its index, or leaves a blank row. Freezing the whole list was rejected: a resting mouse would have hidden all new jobs. The list names the number that it omits. |
| A reload hid an unconfirmed booking. | The client resent it, but the page had no copy to show. The browser's storage [has one](booking-stays-unconfirmed.md) until the outcome arrives. |

**Tests.** `console-answers.test.ts`, `example-pages.test.ts` and `dashboard.test.ts` end with a test for each. Those of the last four rows, of Retry and of the tail were expected failures before their fixes.
