//! Gives a busy executor a core that none of the node's other threads may use. See `journal/executor-core.md`.
//!
//! On a busy machine Linux often puts a woken thread on its waker's core, although another core is idle. The executor wakes
//! threads hundreds of times a second, and its time limits the rate of writes.

use std::io;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

use crate::spawn::spawn_thread;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// With fewer cores, the other threads need the time that the executor leaves on its core.
const MIN_CORE_COUNT: u32 = 6;
/// A reservation starts once the executor is runnable for this share of a sample.
const MIN_BUSY_SHARE: f64 = 0.6;
/// It ends once that share has been below this one for `RETENTION`.
const MAX_IDLE_SHARE: f64 = 0.35;
const RETENTION: Duration = Duration::from_secs(1);
/// If the executor waits for its reserved core for this share of a sample, another process uses that core. The
/// reservation then ends for `RETRY_DELAY`, so that the kernel can move the executor.
const MAX_WAIT_SHARE: f64 = 0.2;
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Starts the thread that reserves a core for the calling thread while that is busy.
pub(crate) fn spawn_core_reservation() {
    let executor = gettid();
    if sched_getaffinity(None).is_ok_and(|cores| cores.count() >= MIN_CORE_COUNT) {
        spawn_thread("core-reserve", move || {
            let mut reservation = None;
            let Err(error) = follow_executor(executor, &mut reservation);
            tracing::debug!(%error, "cannot reserve a core for the executor");
            reservation.inspect(Reservation::release_core);
        });
    }
}

fn follow_executor(
    executor: Pid,
    reservation: &mut Option<Reservation>,
) -> io::Result<std::convert::Infallible> {
    let (mut policy, started_at) = (ReservationPolicy::default(), Instant::now());
    let (mut last_times, mut last_now) = (read_times(executor)?, Duration::ZERO);
    loop {
        std::thread::sleep(SAMPLE_INTERVAL);
        let (times, now) = (read_times(executor)?, started_at.elapsed());
        let [run_share, wait_share] = [0, 1]
            .map(|index| times[index].saturating_sub(last_times[index]).div_duration_f64(now - last_now));
        (last_times, last_now) = (times, now);
        let should_reserve = policy.should_reserve(now, reservation.is_some(), run_share, wait_share);
        // This thread's own affinity is never changed here, so it shows what an operator has set.
        let allowed_cores = sched_getaffinity(None)?;
        reservation
            .take_if(|reservation| !should_reserve || reservation.allowed_cores != allowed_cores)
            .inspect(Reservation::release_core);
        if should_reserve && reservation.is_none() && allowed_cores.count() >= MIN_CORE_COUNT {
            *reservation = Reservation::create(executor, allowed_cores)?;
        }
        // A new thread inherits the affinity of the one that has started it.
        reservation.as_ref().inspect(|reservation| reservation.reserve_core());
    }
}

#[derive(Default)]
struct ReservationPolicy {
    busy_until: Duration,
    retry_at: Duration,
}

impl ReservationPolicy {
    /// Takes the shares of the sample that ends at `now` for which the executor ran, and waited for a core.
    fn should_reserve(&mut self, now: Duration, is_reserved: bool, run_share: f64, wait_share: f64) -> bool {
        if run_share + wait_share >= if is_reserved { MAX_IDLE_SHARE } else { MIN_BUSY_SHARE } {
            self.busy_until = now + RETENTION;
        }
        if is_reserved && wait_share > MAX_WAIT_SHARE {
            self.retry_at = now + RETRY_DELAY;
        }
        (self.retry_at..self.busy_until).contains(&now)
    }
}

struct Reservation {
    executor: Pid,
    allowed_cores: CpuSet,
    executor_cores: CpuSet,
    other_cores: CpuSet,
}

impl Reservation {
    /// Chooses the core on which `executor` last ran. Returns `None` if an operator has set that thread's affinity.
    fn create(executor: Pid, allowed_cores: CpuSet) -> io::Result<Option<Self>> {
        let core_index = read_core_index(executor)?;
        if sched_getaffinity(Some(executor))? != allowed_cores || !allowed_cores.is_set(core_index) {
            return Ok(None);
        }
        let (mut executor_cores, mut other_cores) = (CpuSet::new(), allowed_cores);
        executor_cores.set(core_index);
        other_cores.unset(core_index);
        Ok(Some(Self { executor, allowed_cores, executor_cores, other_cores }))
    }

    fn reserve_core(&self) {
        self.set_affinities(
            |thread| if thread == self.executor { self.executor_cores } else { self.other_cores },
        );
    }

    fn release_core(&self) {
        let cores = sched_getaffinity(None).unwrap_or(self.allowed_cores);
        self.set_affinities(|_| cores);
    }

    /// Sets the affinity of each other thread of the process, unless an operator has given it one of its own.
    fn set_affinities(&self, choose_cores: impl Fn(Pid) -> CpuSet) {
        let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let threads = entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
        for thread in threads.filter(|thread| *thread != gettid()) {
            let (known_sets, cores) =
                ([self.allowed_cores, self.executor_cores, self.other_cores], choose_cores(thread));
            if sched_getaffinity(Some(thread)).is_ok_and(|own| own != cores && known_sets.contains(&own)) {
                // The thread may have ended.
                let _ = sched_setaffinity(Some(thread), &cores);
            }
        }
    }
}

fn read_thread_file(thread: Pid, name: &str) -> io::Result<String> {
    std::fs::read_to_string(format!("/proc/self/task/{}/{name}", thread.as_raw_nonzero()))
}

/// Returns how long `thread` has run, and how long it has waited for a core.
fn read_times(thread: Pid) -> io::Result<[Duration; 2]> {
    let text = read_thread_file(thread, "schedstat")?;
    let mut times = text.split(' ').map(|field| field.parse().ok().map(Duration::from_nanos));
    let times = times.next().flatten().zip(times.next().flatten());
    times.map(Into::into).ok_or_else(|| io::Error::other(format!("schedstat has no two times: {text:?}")))
}

fn read_core_index(thread: Pid) -> io::Result<usize> {
    /// That of `processor`, among the fields that follow the thread's name.
    const FIELD_INDEX: usize = 36;
    let text = read_thread_file(thread, "stat")?;
    let index =
        text.rsplit_once(") ").and_then(|(_, fields)| fields.split(' ').nth(FIELD_INDEX)?.parse().ok());
    index
        .filter(|index| *index < CpuSet::MAX_CPU)
        .ok_or_else(|| io::Error::other(format!("stat has no valid processor: {text:?}")))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Returns whether the core is reserved after each of `samples`, which are the executor's shares.
    fn run_policy(samples: impl IntoIterator<Item = (f64, f64)>) -> Vec<bool> {
        let (mut policy, mut now, mut is_reserved) = (ReservationPolicy::default(), Duration::ZERO, false);
        Vec::from_iter(samples.into_iter().map(|(run_share, wait_share)| {
            now += SAMPLE_INTERVAL;
            is_reserved = policy.should_reserve(now, is_reserved, run_share, wait_share);
            is_reserved
        }))
    }

    #[test]
    fn a_reservation_starts_with_a_busy_sample_and_outlasts_a_second_of_idle_ones() {
        let states = run_policy([(0.5, 0.0), (0.4, 0.3), (0.4, 0.0)].into_iter().chain([(0.1, 0.0); 11]));
        assert_eq!(states, [[false].as_slice(), &[true; 11], &[false; 2]].concat());
    }

    #[test]
    fn a_core_that_another_process_uses_is_released_for_the_retry_delay() {
        assert_eq!(run_policy([(0.5, 0.5); 8]), [true, false, false, false, false, false, true, false]);
    }

    /// Starts a thread that lasts until the returned sender is dropped.
    fn spawn_idle_thread() -> (Pid, mpsc::Sender<()>) {
        let ((id_sender, id_receiver), (stop_sender, stop_receiver)) = (mpsc::channel(), mpsc::channel());
        std::thread::spawn(move || {
            id_sender.send(gettid()).unwrap();
            stop_receiver.recv().ok()
        });
        (id_receiver.recv().unwrap(), stop_sender)
    }

    #[test]
    fn only_the_executor_has_the_reserved_core_and_an_operators_affinity_stays() {
        let allowed_cores = sched_getaffinity(None).unwrap();
        if allowed_cores.count() < 4 {
            return;
        }
        let threads = [(); 3].map(|()| spawn_idle_thread());
        let ids @ [executor, _, confined] = threads.each_ref().map(|thread| thread.0);
        let mut confined_cores = CpuSet::new();
        (0..CpuSet::MAX_CPU)
            .filter(|index| allowed_cores.is_set(*index))
            .take(2)
            .for_each(|index| confined_cores.set(index));
        sched_setaffinity(Some(confined), &confined_cores).unwrap();
        assert!(Reservation::create(confined, allowed_cores).unwrap().is_none());
        let get_affinities = || ids.map(|id| sched_getaffinity(Some(id)).unwrap());

        let reservation = Reservation::create(executor, allowed_cores).unwrap().unwrap();
        reservation.reserve_core();
        let ([executor_cores, other_cores, third_cores], index) =
            (get_affinities(), read_core_index(executor).unwrap());
        assert_eq!((executor_cores.count(), other_cores.count()), (1, allowed_cores.count() - 1));
        assert!(
            (0..CpuSet::MAX_CPU).all(|index| !(executor_cores.is_set(index) && other_cores.is_set(index)))
        );
        assert!(allowed_cores.is_set(index) && third_cores == confined_cores);

        reservation.release_core();
        assert!(get_affinities() == [allowed_cores, allowed_cores, confined_cores]);
    }
}
