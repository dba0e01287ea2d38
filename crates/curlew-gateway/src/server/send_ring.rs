//! Sends to many sockets with one system call, through Linux's io_uring. `journal/fan-out.md` has its gain.

use std::io;
use std::os::fd::BorrowedFd;

/// The most sends in one call.
pub(super) const MAX_SEND_COUNT: usize = 64;

#[cfg(target_os = "linux")]
pub(super) struct SendRing(io_uring::IoUring);

#[cfg(target_os = "linux")]
impl SendRing {
    /// Fails where the kernel lacks or forbids io_uring, as the default profiles of containers do.
    pub fn new() -> io::Result<Self> {
        let ring = io_uring::IoUring::new(MAX_SEND_COUNT as u32)?;
        let mut probe = io_uring::Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        if probe.is_supported(io_uring::opcode::Send::CODE) {
            Ok(Self(ring))
        } else {
            Err(io::ErrorKind::Unsupported.into())
        }
    }

    /// Makes a non-blocking send of each entry of `sends`, whose sockets must be distinct, and passes the
    /// entry's index and result to `complete`.
    #[allow(unsafe_code, reason = "io_uring has no safe way to submit")]
    pub fn send_all<'a>(
        &mut self,
        sends: impl Iterator<Item = (BorrowedFd<'a>, &'a [u8])>,
        mut complete: impl FnMut(usize, io::Result<usize>),
    ) {
        use std::os::fd::AsRawFd;

        use rustix::io::Errno;
        use rustix::net::SendFlags;

        let mut pending_count = 0;
        for (socket, bytes) in sends {
            let entry = io_uring::opcode::Send::new(
                io_uring::types::Fd(socket.as_raw_fd()),
                bytes.as_ptr(),
                bytes.len() as u32,
            )
            .flags((SendFlags::DONTWAIT | SendFlags::NOSIGNAL).bits() as i32)
            .build()
            .user_data(pending_count as u64);
            // SAFETY: `socket` and `bytes` are borrowed for this whole call, which returns only after the
            // entry's completion. A panic on a gateway's thread aborts the process.
            unsafe { self.0.submission().push(&entry) }.expect("a batch fits in the ring");
            pending_count += 1;
        }
        while pending_count > 0 {
            if let Err(error) = self.0.submit_and_wait(pending_count) {
                let is_transient =
                    matches!(Errno::from_io_error(&error), Some(Errno::INTR | Errno::AGAIN | Errno::BUSY));
                assert!(is_transient, "cannot submit sends to io_uring: {error}");
            }
            for entry in self.0.completion() {
                let result = usize::try_from(entry.result())
                    .map_err(|_| io::Error::from_raw_os_error(-entry.result()));
                complete(entry.user_data() as usize, result);
                pending_count -= 1;
            }
        }
    }
}

impl SendRing {
    /// Returns a ring for the calling thread if it `is_allowed` and available. Closing a ring interrupts the
    /// thread that created it.
    pub fn open_if(is_allowed: bool) -> Option<Self> {
        let log_refusal =
            |error: &io::Error| tracing::info!(%error, "io_uring is unavailable; using plain sends");
        is_allowed.then(|| Self::new().inspect_err(log_refusal).ok()).flatten()
    }
}

/// Other systems have no ring.
#[cfg(not(target_os = "linux"))]
pub(super) enum SendRing {}

#[cfg(not(target_os = "linux"))]
impl SendRing {
    pub fn new() -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn send_all<'a>(
        &mut self,
        _sends: impl Iterator<Item = (BorrowedFd<'a>, &'a [u8])>,
        _complete: impl FnMut(usize, io::Result<usize>),
    ) {
        match *self {}
    }
}
