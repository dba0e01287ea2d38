//! Finds out how much memory the process may use.

use std::fs;
use std::path::Path;

use procfs::process::{LimitValue, MountInfo, Process};
use procfs::{Current, Meminfo, ProcessCGroup};

/// Returns the least of the machine's memory, the limits of the process's cgroups and half of its `RLIMIT_DATA`,
/// or `None` if none of them can be read.
pub(crate) fn read_memory_limit_bytes() -> Option<u64> {
    let process = Process::myself().ok()?;
    let machine_bytes = Meminfo::current().ok().map(|info| info.mem_total);
    let rlimit_bytes = process.limits().ok().and_then(|limits| match limits.max_data_size.soft_limit {
        // It also counts the address space that interpreters and stacks reserve and never touch.
        LimitValue::Value(size_bytes) => Some(size_bytes / 2),
        LimitValue::Unlimited => None,
    });
    let cgroup_bytes = (process.mountinfo().ok().zip(process.cgroups().ok()))
        .and_then(|(mounts, cgroups)| read_cgroup_limit_bytes(&mounts.0, &cgroups.0));
    [machine_bytes, rlimit_bytes, cgroup_bytes].into_iter().flatten().min()
}

/// Returns the least memory limit of `cgroups` and their ancestors, in version 1 or 2 of the interface.
fn read_cgroup_limit_bytes(mounts: &[MountInfo], cgroups: &[ProcessCGroup]) -> Option<u64> {
    let read_limit = |mount: &MountInfo, cgroup: &ProcessCGroup| {
        let has_memory_controller = cgroup.controllers.iter().any(|name| name == "memory");
        let file_names: &[&str] = match mount.fs_type.as_str() {
            // Past `memory.high`, the kernel throttles the process until it is of no use.
            "cgroup2" if cgroup.hierarchy == 0 => &["memory.max", "memory.high"],
            "cgroup" if has_memory_controller => &["memory.limit_in_bytes"],
            _ => return None,
        };
        // A container's mount starts at the container's own cgroup.
        let directories = Path::new(&cgroup.pathname).strip_prefix(&mount.root).ok()?.ancestors();
        let paths = directories.flat_map(|directory| {
            file_names.iter().map(move |name| mount.mount_point.join(directory).join(name))
        });
        // A file without a limit holds `max`.
        paths.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse::<u64>().ok()).min()
    };
    mounts.iter().flat_map(|mount| cgroups.iter().filter_map(move |cgroup| read_limit(mount, cgroup))).min()
}

#[cfg(test)]
mod tests {
    use procfs::{FromBufRead, ProcessCGroups};

    use super::*;

    fn read_limit(fs_type: &str, root: &str, cgroups: &str, files: &[(&str, &str)]) -> Option<u64> {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = directory.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let line = format!("30 24 0:26 {root} {} rw - {fs_type} cgroup rw", directory.path().display());
        let cgroups = ProcessCGroups::from_buf_read(cgroups.as_bytes()).unwrap();
        read_cgroup_limit_bytes(&[MountInfo::from_line(&line).unwrap()], &cgroups.0)
    }

    #[test]
    fn the_least_limit_of_a_cgroup_and_its_ancestors_counts() {
        let files = [("a/b/memory.max", "max\n"), ("a/memory.max", "700\n"), ("other/memory.max", "1\n")];
        assert_eq!(read_limit("cgroup2", "/", "0::/a/b\n", &files), Some(700));
        assert_eq!(read_limit("cgroup2", "/", "0::/\n", &files), None);
        assert_eq!(
            read_limit("cgroup2", "/", "0::/\n", &[("memory.max", "9\n"), ("memory.high", "8\n")]),
            Some(8)
        );
    }

    #[test]
    fn a_container_finds_its_version_1_limit_at_the_mount_point() {
        let files = [("memory.limit_in_bytes", "500\n")];
        assert_eq!(read_limit("cgroup", "/docker/id", "5:cpu:/\n4:memory:/docker/id\n", &files), Some(500));
    }
}
