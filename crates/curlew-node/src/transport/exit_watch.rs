//! Tells a node within a millisecond that a peer's process has died.
//!
//! Linux frees a dying process's memory before it closes the descriptors that its threads share, which takes from
//! 20 ms to over a second. A thread with a descriptor table of its own closes that table at once, unless it is the
//! last to exit. So each peer opens one more connection, and this node keeps its end in such a thread.
//! See `journal/failover-timeline.md`.

use std::io::{self, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::sender::spawn_thread;

/// Keeps `socket` open until the watching peer closes it or is silent for `idle_timeout`, or this process exits.
/// It may block until then.
pub(super) fn hold_socket(socket: &TcpStream, idle_timeout: Duration) -> io::Result<()> {
    socket.set_read_timeout(Some(idle_timeout))?;
    #[cfg(target_os = "linux")]
    if hold_in_private_table(socket)? {
        return Ok(());
    }
    discard_input(socket);
    Ok(())
}

fn discard_input(mut socket: &TcpStream) {
    // An error ends the connection just as its end of file does.
    let _ = io::copy(&mut socket, &mut io::sink());
}

/// Starts a thread whose descriptor table holds only `socket`. Returns false if the kernel refuses that.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe interface gives a thread its own descriptor table")]
fn hold_in_private_table(socket: &TcpStream) -> io::Result<bool> {
    use std::os::fd::{AsRawFd, FromRawFd};

    let descriptor = socket.as_raw_fd();
    let (result_sender, result_receiver) = std::sync::mpsc::channel();
    spawn_thread("net-exit-signal", move || {
        // SAFETY: `sigfillset` initializes the set. With all signals blocked, no handler runs on this thread and
        // uses a descriptor that its table lacks. The first `close_range` gives the thread a copy of the table
        // before it closes anything, and the second runs only after that, so no other thread's descriptor is
        // closed. The caller keeps `descriptor` open until it has the result, so the copy holds the socket, and
        // nothing else owns that copy. The thread then uses no other descriptor, and does not log.
        let private_socket = unsafe {
            let mut signals = std::mem::MaybeUninit::uninit();
            libc::sigfillset(signals.as_mut_ptr());
            libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), std::ptr::null_mut());
            let close_range = |first: u32, last: u32, flags: u32| {
                libc::syscall(libc::SYS_close_range, first, last, flags) == 0
            };
            close_range(descriptor as u32 + 1, u32::MAX, libc::CLOSE_RANGE_UNSHARE).then(|| {
                (descriptor as u32).checked_sub(1).map(|last| close_range(0, last, 0));
                TcpStream::from_raw_fd(descriptor)
            })
        };
        let _ = result_sender.send(private_socket.is_some());
        private_socket.iter().for_each(discard_input);
    })?;
    Ok(result_receiver.recv().unwrap_or(false))
}

/// Blocks until the other end of `socket` closes, and returns true, or until `is_obsolete`, which is called every
/// `keepalive_interval`.
pub(super) fn wait_for_close(
    mut socket: &TcpStream,
    keepalive_interval: Duration,
    is_obsolete: impl Fn() -> bool,
) -> bool {
    let timeout = Timespec::try_from(keepalive_interval).ok();
    loop {
        // The other end never writes, so any event is its close.
        let is_closed = poll(&mut [PollFd::new(socket, PollFlags::IN)], timeout.as_ref()) == Ok(1);
        if is_obsolete() {
            return false;
        }
        if is_closed || socket.write_all(&[0]).is_err() {
            return true;
        }
    }
}
