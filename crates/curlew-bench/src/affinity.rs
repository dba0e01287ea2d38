//! Confines the nodes to a few cores, so that the gateways and the generator can overload them. Linux only.

#[cfg(target_os = "linux")]
pub(crate) use self::linux::{Confinement, start_on_cores};
#[cfg(not(target_os = "linux"))]
pub(crate) use self::other::{Confinement, start_on_cores};

/// Returns the cores of each of `node_count` nodes that have `core_count` together. With too few, they all share them.
pub(crate) fn count_cores_per_node(core_count: usize, node_count: usize) -> usize {
    if core_count < node_count { core_count } else { core_count / node_count }
}

#[cfg(target_os = "linux")]
mod linux {
    use curlew_launcher::{LocalCluster, ServerProcess};
    use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

    use super::count_cores_per_node;
    use crate::BenchError;
    use crate::threads::list_numeric_entries;

    /// Dropping it lets every process use all cores again.
    pub struct Confinement {
        process_ids: Vec<u32>,
        all_cores: Vec<usize>,
    }

    fn list_own_cores() -> std::io::Result<Vec<usize>> {
        let cores = sched_getaffinity(None)?;
        Ok((0..CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)).collect())
    }

    fn set_thread_cores(thread_id: Option<Pid>, cores: &[usize]) -> std::io::Result<()> {
        let mut set = CpuSet::new();
        cores.iter().for_each(|core| set.set(*core));
        match sched_setaffinity(thread_id, &set) {
            // The thread has ended.
            Err(rustix::io::Errno::SRCH) => Ok(()),
            result => Ok(result?),
        }
    }

    /// A thread that starts later inherits the cores of the thread that starts it.
    fn set_cores(process_ids: &[u32], cores: &[usize]) -> std::io::Result<()> {
        let thread_ids = process_ids.iter().flat_map(|id| list_numeric_entries(&format!("/proc/{id}/task")));
        thread_ids
            .filter_map(|id| Pid::from_raw(id as i32))
            .try_for_each(|id| set_thread_cores(Some(id), cores))
    }

    /// Runs `start_nodes` on `core_count` cores, so that the nodes choose their numbers of threads for those.
    /// Afterwards they have all cores, which shortens the seeding.
    pub fn start_on_cores(
        core_count: Option<usize>,
        start_nodes: impl FnOnce() -> Result<LocalCluster, BenchError>,
    ) -> Result<LocalCluster, BenchError> {
        let Some(core_count) = core_count else { return start_nodes() };
        let all_cores = list_own_cores()?;
        set_thread_cores(None, &all_cores[..core_count.min(all_cores.len())])?;
        let result = start_nodes();
        set_thread_cores(None, &all_cores)?;
        let cluster = result?;
        set_cores(&Vec::from_iter(cluster.nodes().iter().filter_map(ServerProcess::pid)), &all_cores)?;
        Ok(cluster)
    }

    impl Confinement {
        /// Divides the first `core_count` cores among `node_ids` and gives `other_ids` the rest, if there are more.
        pub fn start(node_ids: &[u32], other_ids: &[u32], core_count: usize) -> std::io::Result<Self> {
            let confinement =
                Self { process_ids: [node_ids, other_ids].concat(), all_cores: list_own_cores()? };
            if core_count < confinement.all_cores.len() {
                let (node_cores, other_cores) = confinement.all_cores.split_at(core_count);
                let core_sets = node_cores.chunks_exact(count_cores_per_node(core_count, node_ids.len()));
                node_ids
                    .iter()
                    .zip(core_sets.cycle())
                    .try_for_each(|(id, cores)| set_cores(&[*id], cores))?;
                set_cores(other_ids, other_cores)?;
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
mod other {
    use curlew_launcher::LocalCluster;

    use crate::BenchError;

    pub struct Confinement;

    impl Confinement {
        pub fn start(_node_ids: &[u32], _other_ids: &[u32], _core_count: usize) -> std::io::Result<Self> {
            Ok(Self)
        }
    }

    pub fn start_on_cores(
        _core_count: Option<usize>,
        start_nodes: impl FnOnce() -> Result<LocalCluster, BenchError>,
    ) -> Result<LocalCluster, BenchError> {
        start_nodes()
    }
}
