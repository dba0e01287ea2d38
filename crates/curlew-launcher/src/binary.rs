//! Locates the `curlew` binary from a benchmark or from another crate's test.

use std::env;
use std::path::PathBuf;

use crate::LaunchError;
use crate::error::IoContext;

/// Returns the path in `CURLEW_BIN`, or else the `curlew` beside the running executable.
/// For a test or an example, that is in the parent of its `deps` or `examples` directory.
pub fn find_curlew_binary() -> Result<PathBuf, LaunchError> {
    let path = match env::var_os("CURLEW_BIN") {
        Some(path) => PathBuf::from(path),
        None => {
            let mut directory =
                env::current_exe().describe_action(|| "locate the running executable".into())?;
            directory.pop();
            if directory.ends_with("deps") || directory.ends_with("examples") {
                directory.pop();
            }
            directory.join("curlew")
        }
    };
    if path.is_file() { Ok(path) } else { Err(LaunchError::BinaryNotFound(path)) }
}
