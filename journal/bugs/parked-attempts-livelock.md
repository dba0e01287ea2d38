# Two attempts of one call stopped the executor for seconds

**Found by** the simulator's new check of task lateness, in one of its first 600 seeds. The code of a382b02 is the same.

**How it showed.** A healthy leader committed nothing for 3.8 s, and its executor spun. It ended when a call expired in the queue. The check of progress allows 60 s, so no seed had failed.

**Cause.** A session's call had two attempts on the leader, as after a reconnect. Its predecessor had entered the window, but had no record yet. A call that
entered the window released its session's parked calls, its own other attempt included, to the front of the queue. It was then parked itself, and the other
attempt did the same. Neither ran, so neither was charged, and no other call or task got a turn. It needs a window of one item: a procedure that is
estimated at 8 ms or more, or no speculation workers.

**Fix.** A call releases its own parked attempts only once it is decided. Entering the window releases only later calls, so every chain of releases ends.

**On the way.** The first scenario passed without the fix, because both attempts fitted into the window.

**Cost.** None.

**Test.** `sim::two_attempts_behind_a_slow_call_leave_the_executor_idle`, which fails without the fix.
