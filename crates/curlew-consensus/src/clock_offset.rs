//! Converts a time on the leader's monotonic clock to one that a follower's clock had then passed.

/// Two monotonic clocks drift apart by less than the elapsed time divided by this.
const DRIFT_DIVISOR: u64 = 100;

/// A lower bound of a follower's clock minus the leader's.
///
/// Each heartbeat response gives such a bound, which is too low by the response's delay. Keeping the highest one means
/// that a retransmitted response does not shorten the follower's proof of a majority.
#[derive(Clone, Copy)]
pub(crate) struct ClockOffset {
    min_offset_us: i64,
    updated_at_us: u64,
}

/// The times of one heartbeat and its response.
#[derive(Clone, Copy)]
pub(crate) struct Exchange {
    pub leader_sent_us: u64,
    pub follower_sent_us: u64,
    pub leader_received_us: u64,
}

impl ClockOffset {
    /// Returns the offset after `exchange`. `previous` must be of the same boot of the follower.
    pub fn from_exchange(previous: Option<Self>, exchange: Exchange) -> Self {
        let Exchange { leader_sent_us, follower_sent_us, leader_received_us } = exchange;
        let compute_offset = |leader_us: u64| follower_sent_us.wrapping_sub(leader_us) as i64;
        let kept_offset_us = previous.map(|previous| {
            let drift_us = leader_received_us.saturating_sub(previous.updated_at_us).div_ceil(DRIFT_DIVISOR);
            previous.min_offset_us.saturating_sub_unsigned(drift_us)
        });
        // An offset above the exchange's upper bound means that the follower's clock has stopped meanwhile.
        let kept_offset_us = kept_offset_us.filter(|offset_us| *offset_us <= compute_offset(leader_sent_us));
        let min_offset_us = compute_offset(leader_received_us).max(kept_offset_us.unwrap_or(i64::MIN));
        Self { min_offset_us, updated_at_us: leader_received_us }
    }

    /// Returns `None` if the result precedes the follower's start.
    pub fn to_follower_time_us(self, leader_time_us: u64) -> Option<u64> {
        leader_time_us.checked_add_signed(self.min_offset_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the follower's time for 10 s on the leader's clock, after exchanges whose times are in milliseconds.
    fn convert_after(exchanges: &[[u64; 3]]) -> Option<u64> {
        let offset = exchanges.iter().fold(None, |offset, times_ms| {
            let [leader_sent_us, follower_sent_us, leader_received_us] =
                times_ms.map(|time_ms| time_ms * 1000);
            let exchange = Exchange { leader_sent_us, follower_sent_us, leader_received_us };
            Some(ClockOffset::from_exchange(offset, exchange))
        });
        Some(offset?.to_follower_time_us(10_000_000)? / 1000)
    }

    #[test]
    fn a_late_response_lowers_the_offset_only_by_the_drift() {
        assert_eq!(convert_after(&[[1000, 6050, 1100]]), Some(14_950));
        assert_eq!(convert_after(&[[1000, 6050, 1100], [1100, 6150, 1500]]), Some(14_946));
    }

    #[test]
    fn a_stopped_clock_discards_the_earlier_offset() {
        assert_eq!(convert_after(&[[1000, 6050, 1100], [1500, 6150, 1600]]), Some(14_550));
    }

    #[test]
    fn a_time_before_the_start_of_the_follower_has_no_conversion() {
        assert_eq!(convert_after(&[[20_000, 50, 20_100]]), None);
    }
}
