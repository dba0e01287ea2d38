//! The threads that write to sockets for the shards: one pool for hot rooms' listeners, and one for overflow.
//!
//! A write costs several times what a shard spends on assembling it. So few shards, with few links and large batches,
//! can serve a load that needs many cores. These threads sleep until a shard has used up its [CPU budget](super::cpu_budget).

use std::io;
use std::num::NonZero;
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender};

use super::mailbox::{Mailbox, ShardMessage};
use super::send_ring::{MAX_SEND_COUNT, SendRing};
use super::spawn_thread;
use super::write_batch::WriteBatch;
use crate::GatewayConfig;
use crate::core::WriteThread;

/// The threads of each pool, for each shard.
const THREADS_PER_SHARD: usize = 3;
const MAX_THREAD_COUNT: usize = 16;
/// The writes of one system call on a hot room's thread. Some kernels preempt a thread only between two calls.
const HOT_CHUNK_WRITE_COUNT: usize = 16;

/// A batch, and the mailbox of the shard that gets its sockets back. The shards' connections bound their number.
type Job = (WriteBatch, Arc<Mailbox>);

/// The threads end when the last clone is dropped.
#[derive(Clone)]
pub(super) struct WriteThreads {
    overflow_jobs: Sender<Job>,
    hot_jobs: Sender<Job>,
}

impl WriteThreads {
    pub fn start(config: &GatewayConfig) -> io::Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let allows_io_uring = config.allows_io_uring;
        let start_pool = |name: &str, kind: WriteThread| {
            let (sender, receiver) = crossbeam_channel::unbounded();
            for _ in 0..core_count.min(MAX_THREAD_COUNT).min(THREADS_PER_SHARD * config.shard_count) {
                let jobs = receiver.clone();
                spawn_thread(name.to_owned(), move || run_jobs(&jobs, kind, allows_io_uring))?;
            }
            io::Result::Ok(sender)
        };
        Ok(Self {
            overflow_jobs: start_pool("gateway-write", WriteThread::Overflow)?,
            hot_jobs: start_pool("gateway-hot", WriteThread::HotRoom)?,
        })
    }

    pub fn submit_batch(&self, thread: WriteThread, batch: WriteBatch, mailbox: Arc<Mailbox>) {
        let jobs = if thread == WriteThread::HotRoom { &self.hot_jobs } else { &self.overflow_jobs };
        assert!(jobs.send((batch, mailbox)).is_ok(), "a pool's threads outlive its senders");
    }
}

fn run_jobs(jobs: &Receiver<Job>, kind: WriteThread, allows_io_uring: bool) {
    let is_hot = kind == WriteThread::HotRoom;
    if is_hot && let Err(error) = lower_priority() {
        tracing::debug!(%error, "cannot lower the priority of a hot room's thread");
    }
    let chunk_size = if is_hot { HOT_CHUNK_WRITE_COUNT } else { MAX_SEND_COUNT };
    // A thread that never writes holds no descriptor.
    let mut ring = None;
    for (mut batch, mailbox) in jobs {
        let ring = ring.get_or_insert_with(|| SendRing::open_if(allows_io_uring));
        batch.send_all(ring.as_mut(), chunk_size);
        mailbox.push(ShardMessage::Written(batch));
    }
}

/// Lets every ordinary thread preempt the calling one. A high nice value would let it finish its time slice.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix has no sched_setscheduler")]
fn lower_priority() -> io::Result<()> {
    let priority: libc::c_int = 0;
    // SAFETY: The kernel's `sched_param` is one `int`, which the call only reads. Thread id 0 is the caller.
    let status =
        unsafe { libc::syscall(libc::SYS_sched_setscheduler, 0, libc::SCHED_IDLE, &raw const priority) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(not(target_os = "linux"))]
fn lower_priority() -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
