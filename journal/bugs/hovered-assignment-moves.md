# The assignment under the pointer still moved

**Found by** an independent model tester of [the pages' fixes](console-and-example-pages.md). In `curlew demo`, a pointer that rested for 3 s had another
job under it at 10 of 12 positions. A click was lost if a row arrived while the button was down. The first fix's tests had hovered only the first row.

**Cause.** A new first row makes the row above the hovered one pass it, and the list did that by inserting the hovered row again. That cancels
a click, and the row does not match `:hover` until the next frame. A second update within that frame therefore found no hovered row.

**Fix.** The list takes the hovered index from pointer events, and moves the other rows. All 12 positions then kept their job.

**Tests,** in `dashboard.test.ts`: "a click on a later assignment opens its job, although rows arrive during it" and "the row under a resting pointer
keeps its job while the demo runs".
