//! Delays a node's syncs with a preloaded library, so that the server needs no switch for it.

use std::ffi::OsString;
use std::io;
use std::process::Command;

use curlew_launcher::ServerProcess;
use tempfile::TempDir;

const LIBRARY_NAME: &str = "slow_sync.so";
const LIBRARY_SOURCE: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int run_sync(long number, int descriptor) {
    if (access(getenv("SLOW_SYNC_FILE"), F_OK) == 0) usleep(200000);
    return syscall(number, descriptor);
}
int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
"#;

/// A directory with the library, and a file for each node whose syncs take 200 ms.
pub(super) struct SlowDisks(TempDir);

impl SlowDisks {
    /// Compiles the library with `cc`.
    pub fn create() -> io::Result<Self> {
        let directory = tempfile::tempdir()?;
        std::fs::write(directory.path().join("slow_sync.c"), LIBRARY_SOURCE)?;
        let arguments = ["-shared", "-fPIC", "slow_sync.c", "-o", LIBRARY_NAME];
        match Command::new("cc").args(arguments).current_dir(&directory).status() {
            Ok(status) if status.success() => Ok(Self(directory)),
            result => Err(io::Error::other(format!("`cc` did not build {LIBRARY_NAME}: {result:?}"))),
        }
    }

    pub fn build_environment(&self, node_name: &str) -> Vec<(OsString, OsString)> {
        let variables = [("LD_PRELOAD", LIBRARY_NAME), ("SLOW_SYNC_FILE", node_name)];
        variables.map(|(variable, name)| (variable.into(), self.0.path().join(name).into())).into()
    }

    /// Delays the syncs of `node` until `end` completes.
    pub async fn delay_syncs(&self, node: &ServerProcess, end: impl Future) -> io::Result<()> {
        let mappings = std::fs::read_to_string(format!("/proc/{}/maps", node.pid().unwrap_or_default()))?;
        if !mappings.contains(LIBRARY_NAME) {
            return Err(io::Error::other("--fault sync needs a dynamically linked curlew binary"));
        }
        let path = self.0.path().join(node.name());
        std::fs::write(&path, "")?;
        end.await;
        std::fs::remove_file(path)
    }
}
