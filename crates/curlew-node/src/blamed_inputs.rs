//! The embedded gateway's view of the work in which nodes have crashed.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use curlew_gateway::CrashRegistry;
use curlew_replica::{BlamedWork, WorkId};
use parking_lot::Mutex;

pub(crate) struct BlamedInputs {
    started_at: Instant,
    work: Mutex<BlamedWork>,
    /// Whether `work` has any entry. While it has none, no frame takes its lock.
    has_blame: AtomicBool,
}

impl BlamedInputs {
    pub fn new(started_at: Instant) -> Self {
        Self { started_at, work: Mutex::default(), has_blame: AtomicBool::new(false) }
    }

    pub fn add_blame(&self, id: WorkId) {
        let mut work = self.work.lock();
        work.insert(self.started_at.elapsed(), id);
        self.has_blame.store(true, Ordering::Relaxed);
    }
}

impl CrashRegistry for BlamedInputs {
    fn is_blamed(&self, id: u64) -> bool {
        self.has_blame.load(Ordering::Relaxed) && {
            let mut work = self.work.lock();
            work.remove_expired(self.started_at.elapsed());
            self.has_blame.store(!work.is_empty(), Ordering::Relaxed);
            work.contains(|| WorkId(id))
        }
    }

    fn replace_running_input(&self, id: Option<u64>) -> Option<u64> {
        WorkId::replace_running(id.map(WorkId)).map(|previous| previous.0)
    }
}
