//! The faults of the `slow-machine` profile: one server's machine becomes slow, and stays so until the load ends.

#[cfg(target_os = "linux")]
mod injector;
#[cfg(target_os = "linux")]
mod network;
#[cfg(target_os = "linux")]
mod slow_disk;

use std::str::FromStr;
use std::time::Duration;

#[cfg(target_os = "linux")]
pub(crate) use self::injector::run_slow_machine;

/// The largest packet that passes an MTU black hole.
const BLACK_HOLE_MAX_BYTES: usize = 600;

/// Which server is slow, and how.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args)]
#[command(next_help_heading = "Options of slow-machine")]
pub struct SlowMachine {
    /// The slow server [default: leader].
    #[arg(long, value_name = "ROLE", conflicts_with = "url")]
    pub target: Option<SlowTarget>,
    /// `delay=MS` of sent packets, `loss=PERCENT` of all packets, `bandwidth` (half of the need), `mtu` (a black hole), `cpu` (a tenth) or `sync` (200 ms each) [default: delay=50].
    #[arg(long, value_name = "FAULT", conflicts_with = "url")]
    pub fault: Option<SlowFault>,
}

/// The role of the slow server.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum SlowTarget {
    /// The node that leads when the fault starts.
    #[default]
    Leader,
    /// The follower that sends the most bytes.
    Follower,
    /// The standalone gateway that sends the most bytes.
    Gateway,
    /// The largest minority of the nodes that includes the leader, and a third of the gateways. Clients use TLS.
    Zone,
}

/// What makes a machine slow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SlowFault {
    /// Its packets have this fault.
    Packets(PacketFault),
    /// It can send half of the bytes that it sent before.
    HalfBandwidth,
    /// Its process runs for a tenth of the time.
    TenthOfCpu,
    /// Each sync of its disk takes 200 ms.
    SlowSyncs,
}

/// What the network does to one host's packets.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PacketFault {
    /// Those that it sends arrive this much later.
    Delay(Duration),
    /// Those in both directions are lost with this probability.
    Loss(f64),
    /// It can send at this rate.
    BytesPerSecond(f64),
    /// Larger ones are lost in both directions.
    MaxPacketBytes(usize),
}

impl Default for SlowFault {
    fn default() -> Self {
        Self::Packets(PacketFault::Delay(Duration::from_millis(50)))
    }
}

impl FromStr for SlowFault {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, value) =
            text.split_once('=').map_or((text, None), |(name, value)| (name, Some(value.parse::<f64>())));
        Ok(match (name, value) {
            ("delay", Some(Ok(delay_ms @ 0.0..=10_000.0))) => {
                Self::Packets(PacketFault::Delay(Duration::from_secs_f64(delay_ms / 1e3)))
            }
            ("loss", Some(Ok(percent @ 0.0..=100.0))) => Self::Packets(PacketFault::Loss(percent / 100.0)),
            ("mtu", None) => Self::Packets(PacketFault::MaxPacketBytes(BLACK_HOLE_MAX_BYTES)),
            ("bandwidth", None) => Self::HalfBandwidth,
            ("cpu", None) => Self::TenthOfCpu,
            ("sync", None) => Self::SlowSyncs,
            _ => {
                return Err(
                    "expected delay=MS up to 10000, loss=PERCENT up to 100, bandwidth, mtu, cpu or sync",
                );
            }
        })
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) async fn run_slow_machine(
    _: &crate::Workload,
    _: &std::path::Path,
    _: &crate::LocalOptions,
) -> Result<crate::Summary, crate::BenchError> {
    Err(crate::BenchError::InvalidOptions("slow-machine needs Linux".to_owned()))
}
