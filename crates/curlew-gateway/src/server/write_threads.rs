//! The threads that write to sockets for the shards: one pool for hot rooms' listeners, and one for overflow.
//!
//! A write costs several times what a shard spends on assembling it. So few shards, with few links and large batches,
//! can serve a load that needs many cores. These threads sleep until a shard has used up its [CPU budget](super::cpu_budget).
//!
//! They have the shards' priority. A lent socket is not read, so a starved thread would also starve its clients' calls.

use std::io;
use std::num::NonZero;
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender};

use super::mailbox::{Mailbox, ShardMessage};
use super::send_ring::{MAX_SEND_COUNT, SendRing};
use super::spawn::spawn_thread;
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
    let chunk_size = if kind == WriteThread::HotRoom { HOT_CHUNK_WRITE_COUNT } else { MAX_SEND_COUNT };
    // A thread that never writes holds no descriptor.
    let mut ring = None;
    for (mut batch, mailbox) in jobs {
        let ring = ring.get_or_insert_with(|| SendRing::open_if(allows_io_uring));
        batch.send_all(ring.as_mut(), chunk_size);
        mailbox.push(ShardMessage::Written(batch));
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Returns the nice value and the scheduling policy of the calling thread.
    fn read_scheduling() -> [String; 2] {
        let text = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let fields = Vec::from_iter(text.rsplit_once(") ").unwrap().1.split(' '));
        [19, 41].map(|field_number| fields[field_number - 3].to_owned())
    }

    #[test]
    fn a_thread_that_holds_sockets_keeps_the_priority_of_the_shards() {
        let (expected_scheduling, (_, jobs)) = (read_scheduling(), crossbeam_channel::unbounded());
        run_jobs(&jobs, WriteThread::HotRoom, false);
        assert_eq!(read_scheduling(), expected_scheduling);
    }
}
