//! The clock that all workers of a run share, and a timer for it.

use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Unix time in microseconds that never jumps. Copies agree across the processes of one machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    offset_us: u64,
}

fn read_monotonic_us() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

impl Clock {
    /// Creates a clock that agrees with the system's wall clock now.
    pub fn start() -> Self {
        let unix_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self { offset_us: unix_us.saturating_sub(read_monotonic_us()) }
    }

    /// Returns a clock that is `shift_us` ahead of this one.
    pub fn shift_by(self, shift_us: i64) -> Self {
        Self { offset_us: self.offset_us.saturating_add_signed(shift_us) }
    }

    /// Returns the time in microseconds.
    pub fn read_us(self) -> u64 {
        self.offset_us + read_monotonic_us()
    }

    /// Returns the time in milliseconds.
    pub fn read_ms(self) -> u64 {
        self.read_us() / 1_000
    }

    /// Waits until `time_us`, with tokio's resolution of a millisecond.
    pub async fn sleep_until(self, time_us: u64) {
        tokio::time::sleep(Duration::from_micros(time_us.saturating_sub(self.read_us()))).await;
    }
}

/// Wakes a worker for its next scheduled call. Latency counts from the scheduled time, so tokio's
/// timer would add up to a millisecond to every call. Linux has a precise one.
pub(crate) struct SendTimer {
    clock: Clock,
    #[cfg(target_os = "linux")]
    descriptor: tokio::io::unix::AsyncFd<rustix::fd::OwnedFd>,
    #[cfg(target_os = "linux")]
    armed_us: u64,
}

#[cfg(target_os = "linux")]
impl SendTimer {
    #[expect(deprecated, reason = "the replacement is unsafe, and an owned descriptor meets its contract")]
    pub fn new(clock: Clock) -> std::io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Self { clock, descriptor: tokio::io::unix::AsyncFd::new(descriptor)?, armed_us: 0 })
    }

    /// Waits until `time_us`. Cancel-safe.
    pub async fn sleep_until(&mut self, time_us: u64) -> std::io::Result<()> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        while self.clock.read_us() < time_us {
            if self.armed_us != time_us {
                let monotonic = Duration::from_micros(time_us - self.clock.offset_us);
                let it_value = Timespec::try_from(monotonic).map_err(std::io::Error::other)?;
                let setting = Itimerspec { it_interval: Timespec::default(), it_value };
                // Arming also resets the count of expirations, so the descriptor is never read.
                timerfd_settime(self.descriptor.get_ref(), TimerfdTimerFlags::ABSTIME, &setting)?;
                self.armed_us = time_us;
            }
            self.descriptor.readable().await?.clear_ready();
        }
        Ok(())
    }
}

#[cfg(not(target_os = "linux"))]
impl SendTimer {
    pub fn new(clock: Clock) -> std::io::Result<Self> {
        Ok(Self { clock })
    }

    /// Waits until `time_us`. Cancel-safe.
    pub async fn sleep_until(&mut self, time_us: u64) -> std::io::Result<()> {
        self.clock.sleep_until(time_us).await;
        Ok(())
    }
}
