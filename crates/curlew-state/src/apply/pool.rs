//! Runs the jobs of one batch on the applier's thread and on the threads that the host lends.
//!
//! The applier takes every job that no helper has taken, so it never waits for a thread to wake up. Each
//! thread prefers one job, whose trees therefore stay in that core's cache. A thread spins for a job that another
//! has started, because waking a virtual CPU can take longer than a whole batch.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// More threads would find no job that is long enough to pay for waking them.
pub const MAX_APPLY_HELPER_COUNT: usize = 3;
/// About a millisecond. A job that takes longer has probably lost its core, perhaps to the spinning thread.
const MAX_SPIN_COUNT: usize = 40_000;

/// Shared by all states of the process. A node has only one.
pub(super) static JOB_POOL: JobPool = JobPool::new();

type RunJob<'a> = &'a (dyn Fn(usize) + Sync);

struct Round {
    /// `None` between rounds. Its true lifetime is that of the call of [`JobPool::run_jobs`] that set it.
    run_job: Option<RunJob<'static>>,
    /// Bit `n` is set until a thread takes job `n`.
    waiting_jobs: u32,
    panic: Option<Box<dyn Any + Send>>,
}

pub(super) struct JobPool {
    round: Mutex<Round>,
    /// Changes only while `round` is locked.
    running_count: AtomicUsize,
    /// One for each helper.
    round_started: [Condvar; MAX_APPLY_HELPER_COUNT],
    round_finished: Condvar,
}

impl JobPool {
    const fn new() -> Self {
        Self {
            round: Mutex::new(Round { run_job: None, waiting_jobs: 0, panic: None }),
            running_count: AtomicUsize::new(0),
            round_started: [const { Condvar::new() }; MAX_APPLY_HELPER_COUNT],
            round_finished: Condvar::new(),
        }
    }

    /// Calls `run_job` once with each index below `job_count`, which is less than 32, and returns when all
    /// calls have. A job's panic continues on the calling thread.
    pub(super) fn run_jobs(&self, job_count: usize, run_job: RunJob<'_>) {
        let mut round = self.round.lock();
        if round.run_job.is_some() {
            drop(round);
            return (0..job_count).for_each(run_job);
        }
        // SAFETY: A thread copies the reference only with the lock held, when it takes a waiting job, and
        // `running_count` counts that thread until it has finished with the copy. This function cannot unwind
        // or return before no job is waiting or running and `run_job` is `None` again.
        #[allow(unsafe_code)]
        let run_job = unsafe { std::mem::transmute::<RunJob<'_>, RunJob<'static>>(run_job) };
        (round.run_job, round.waiting_jobs) = (Some(run_job), (1 << job_count) - 1);
        MutexGuard::unlocked(&mut round, || {
            for round_started in &self.round_started {
                round_started.notify_one();
            }
        });
        self.run_waiting_jobs(&mut round, 0);
        MutexGuard::unlocked(&mut round, || spin_until(|| self.is_idle()));
        self.round_finished.wait_while(&mut round, |_| !self.is_idle());
        round.run_job = None;
        if let Some(panic) = round.panic.take() {
            resume_unwind(panic);
        }
    }

    fn is_idle(&self) -> bool {
        self.running_count.load(Ordering::Relaxed) == 0
    }

    /// Runs job `preferred_index` if it is waiting, and then the others from the last one down.
    fn run_waiting_jobs(&self, round: &mut MutexGuard<'_, Round>, preferred_index: usize) {
        while let Some(last_index) = round.waiting_jobs.checked_ilog2() {
            let is_waiting = round.waiting_jobs & (1 << preferred_index) != 0;
            let index = if is_waiting { preferred_index } else { last_index as usize };
            let run_job = round.run_job.expect("a job waits only during a round");
            round.waiting_jobs &= !(1 << index);
            self.running_count.fetch_add(1, Ordering::Relaxed);
            let result = MutexGuard::unlocked(round, || catch_unwind(AssertUnwindSafe(|| run_job(index))));
            self.running_count.fetch_sub(1, Ordering::Relaxed);
            if let Err(panic) = result {
                round.panic.get_or_insert(panic);
            }
        }
        if self.is_idle() {
            self.round_finished.notify_one();
        }
    }

    fn run_helper(&self, helper_index: usize) -> ! {
        let mut round = self.round.lock();
        loop {
            self.run_waiting_jobs(&mut round, helper_index + 1);
            self.round_started[helper_index].wait(&mut round);
        }
    }
}

/// Returns once `is_done`, or after [`MAX_SPIN_COUNT`] checks.
pub(super) fn spin_until(is_done: impl Fn() -> bool) {
    (0..MAX_SPIN_COUNT).take_while(|_| !is_done()).for_each(|_| std::hint::spin_loop());
}

/// Takes a share of every large batch that a [`State`](crate::State) of this process applies while it is behind.
/// Each lent thread has its own `helper_index`, below [`MAX_APPLY_HELPER_COUNT`].
/// The resulting state does not depend on them.
pub fn run_apply_helper(helper_index: usize) -> ! {
    JOB_POOL.run_helper(helper_index)
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    fn start_pool() -> &'static JobPool {
        let pool: &'static JobPool = Box::leak(Box::new(JobPool::new()));
        for helper_index in 0..MAX_APPLY_HELPER_COUNT {
            std::thread::spawn(move || pool.run_helper(helper_index));
        }
        pool
    }

    #[test]
    fn each_job_runs_once_with_concurrent_callers() {
        let pool = start_pool();
        let run_rounds = || {
            for _ in 0..2_000 {
                let mut run_counts = [const { AtomicUsize::new(0) }; 6];
                pool.run_jobs(6, &|index| {
                    std::thread::yield_now();
                    run_counts[index].fetch_add(1, Ordering::Relaxed);
                });
                assert!(run_counts.iter_mut().all(|count| *count.get_mut() == 1));
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(run_rounds);
            run_rounds();
        });
    }

    #[test]
    fn panic_of_a_helper_reaches_the_caller() {
        let (pool, barrier) = (start_pool(), Barrier::new(MAX_APPLY_HELPER_COUNT + 1));
        let caller = std::thread::current().id();
        let run_job = |_| {
            // The barrier opens only if every thread has taken a job.
            barrier.wait();
            assert_eq!(std::thread::current().id(), caller);
        };
        assert!(
            catch_unwind(AssertUnwindSafe(|| pool.run_jobs(MAX_APPLY_HELPER_COUNT + 1, &run_job))).is_err()
        );
        pool.run_jobs(MAX_APPLY_HELPER_COUNT + 1, &|_| _ = barrier.wait());
    }
}
