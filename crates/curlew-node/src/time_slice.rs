//! Asks the scheduler for short time slices, so that a server's threads run as soon as they wake.
//!
//! Since version 6.12, Linux lets a thread that wakes preempt one with a longer slice, whose share of the CPU stays
//! the same. Otherwise each of a write's hand-offs can wait about 3 ms on a machine that has other work.

use std::time::Duration;

/// A node's is the shorter, so that a commit does not wait for a gateway's sweep on the same machine.
pub(crate) const NODE_TIME_SLICE: Duration = Duration::from_micros(500);
pub(crate) const GATEWAY_TIME_SLICE: Duration = Duration::from_micros(1_000);

/// Sets the slice of the calling thread, and of those that it starts later. Older kernels ignore it.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix has no sched_setattr")]
pub(crate) fn request_time_slice(slice: Duration) {
    // The call sets the nice value too, so it gets the current one.
    let Ok(nice) = rustix::process::getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: The call only reads `attributes`, which has the size that it states. Thread id 0 is the caller.
    if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
        tracing::debug!(error = %std::io::Error::last_os_error(), "cannot set the threads' time slice");
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn request_time_slice(_slice: Duration) {}
