//! Confines the nodes to a few cores, so that the gateways and the generator can overload them. Linux only.

#[cfg(target_os = "linux")]
pub(crate) use self::linux::Confinement;

#[cfg(target_os = "linux")]
mod linux {
    use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

    use crate::threads::list_numeric_entries;

    /// Dropping it lets every process use all cores again.
    pub struct Confinement {
        process_ids: Vec<u32>,
        all_cores: CpuSet,
    }

    /// A thread that starts later inherits the cores of the thread that starts it.
    fn set_cores(process_ids: &[u32], cores: &CpuSet) -> std::io::Result<()> {
        let thread_ids = process_ids.iter().flat_map(|id| list_numeric_entries(&format!("/proc/{id}/task")));
        for thread_id in thread_ids.filter_map(|id| Pid::from_raw(id as i32)) {
            match sched_setaffinity(Some(thread_id), cores) {
                // The thread has ended.
                Err(rustix::io::Errno::SRCH) => {}
                result => result?,
            }
        }
        Ok(())
    }

    impl Confinement {
        /// Gives `node_ids` the first `core_count` cores and `other_ids` the rest, if there are more.
        pub fn start(node_ids: &[u32], other_ids: &[u32], core_count: usize) -> std::io::Result<Self> {
            let all_cores = sched_getaffinity(None)?;
            let (mut node_cores, mut other_cores) = (CpuSet::new(), all_cores);
            for core in (0..CpuSet::MAX_CPU).filter(|core| all_cores.is_set(*core)).take(core_count) {
                node_cores.set(core);
                other_cores.unset(core);
            }
            let confinement = Self { process_ids: [node_ids, other_ids].concat(), all_cores };
            if other_cores.count() > 0 {
                set_cores(node_ids, &node_cores)?;
                set_cores(other_ids, &other_cores)?;
            }
            Ok(confinement)
        }
    }

    impl Drop for Confinement {
        fn drop(&mut self) {
            // A failure only slows the final read.
            let _ = set_cores(&self.process_ids, &self.all_cores);
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) struct Confinement;

#[cfg(not(target_os = "linux"))]
impl Confinement {
    pub fn start(_node_ids: &[u32], _other_ids: &[u32], _core_count: usize) -> std::io::Result<Self> {
        Ok(Self)
    }
}
