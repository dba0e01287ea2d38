//! Starts the threads that last as long as the process.

/// Starts a thread that the node cannot run without.
pub(crate) fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) {
    let builder = std::thread::Builder::new().name(name.to_owned());
    builder.spawn(run).unwrap_or_else(|error| panic!("cannot start the {name} thread: {error}"));
}
