//! Reads the kernel's counters of a TCP socket.

use std::os::fd::BorrowedFd;
use std::time::Duration;

use curlew_paths::SegmentCounts;

/// Fields of Linux's `tcp_info`. An old or emulated kernel leaves some of them 0.
#[derive(Clone, Copy)]
pub struct TcpInfo {
    /// For a listener, the length of the accept queue.
    pub unacknowledged_count: u32,
    /// The bytes that the kernel has accepted and not sent.
    pub unsent_bytes: u32,
    /// The totals of the connection.
    pub segments: SegmentCounts,
    /// The present timeout, with its backoff.
    pub retransmission_timeout: Duration,
    /// Whether a retransmission timeout has expired since the receiver last acknowledged data.
    pub is_stalled: bool,
    /// Whether the receiver's window is closed, or has ever delayed data.
    pub has_slow_reader: bool,
    /// By how much the smoothed round trip exceeds the shortest one of the last minutes.
    pub queue_delay: Duration,
}

/// Returns the counters of `socket`, if the system has them.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no dependency has a safe wrapper of TCP_INFO")]
pub fn read_tcp_info(socket: BorrowedFd<'_>) -> Option<TcpInfo> {
    use std::os::fd::AsRawFd;

    // The fields of `libc::tcp_info` depend on the C library, but the kernel's offsets are fixed.
    let mut words = [0u32; 58];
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
        unacknowledged_count: words[6], // `tcpi_unacked`
        unsent_bytes: words[36],        // `tcpi_notsent_bytes`
        segments: SegmentCounts {
            sent_count: words[39],                         // `tcpi_data_segs_out`
            lost_count: words[25].wrapping_sub(words[54]), // `tcpi_total_retrans` and `tcpi_dsack_dups`
        },
        retransmission_timeout: Duration::from_micros(words[2].into()), // `tcpi_rto`
        is_stalled: words[0].to_ne_bytes()[2] > 0,                      // `tcpi_retransmits`
        // `tcpi_snd_wnd` and `tcpi_rwnd_limited`
        has_slow_reader: (size_bytes as usize == size_of_val(&words) && words[57] == 0)
            || words[44..46] != [0, 0],
        // `tcpi_rtt` and `tcpi_min_rtt`
        queue_delay: Duration::from_micros(words[17].saturating_sub(words[37]).into()),
    })
}

/// Returns `None`, because only Linux has the counters.
#[cfg(not(target_os = "linux"))]
pub fn read_tcp_info(_socket: BorrowedFd<'_>) -> Option<TcpInfo> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_reader_is_slow_once_its_buffer_is_full() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let _receiver = listener.accept().unwrap();
        sender.write_all(&[0; 100]).unwrap();
        let info = read_tcp_info(sender.as_fd()).unwrap();
        assert!(
            !info.has_slow_reader && info.segments.sent_count > 0 && !info.retransmission_timeout.is_zero()
        );

        sender.set_nonblocking(true).unwrap();
        let deadline = Instant::now() + Duration::from_secs(30);
        while !read_tcp_info(sender.as_fd()).unwrap().has_slow_reader {
            assert!(Instant::now() < deadline, "the receiver's window stays open");
            if sender.write(&[0; 10_000]).is_err() {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    }
}
