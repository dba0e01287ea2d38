//! Reads the kernel's counters of a TCP socket.

use std::os::fd::BorrowedFd;

/// Fields of Linux's `tcp_info`. An old or emulated kernel leaves some of them 0.
#[derive(Clone, Copy)]
pub(super) struct TcpInfo {
    /// For a listener, the length of the accept queue.
    pub unacknowledged_count: u32,
    pub sent_segment_count: u32,
    pub retransmission_count: u32,
    /// The retransmissions that the receiver reported as duplicates.
    pub duplicate_count: u32,
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no dependency has a safe wrapper of TCP_INFO")]
pub(super) fn read_tcp_info(socket: BorrowedFd<'_>) -> Option<TcpInfo> {
    use std::os::fd::AsRawFd;

    // The fields of `libc::tcp_info` depend on the C library, but the kernel's offsets are fixed.
    let mut words = [0u32; 56];
    let mut size_bytes = size_of_val(&words) as libc::socklen_t;
    // SAFETY: `socket` keeps the descriptor open, and the kernel writes at most `size_bytes` to `words`.
    let status = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            words.as_mut_ptr().cast(),
            &raw mut size_bytes,
        )
    };
    (status == 0).then_some(TcpInfo {
        unacknowledged_count: words[6],  // `tcpi_unacked`
        retransmission_count: words[25], // `tcpi_total_retrans`
        sent_segment_count: words[39],   // `tcpi_data_segs_out`
        duplicate_count: words[54],      // `tcpi_dsack_dups`
    })
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read_tcp_info(_socket: BorrowedFd<'_>) -> Option<TcpInfo> {
    None
}
