//! Hosts in anonymous network namespaces, and the threads that route, delay and drop their IP packets.
//!
//! Each host has one TUN device and no other route, so no packet can leave the machine. Unlike `netem`, this needs no
//! optional kernel module.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use curlew_launcher::NetworkHost;
use parking_lot::Mutex;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::PacketFault;

const SUBNET: [u8; 3] = [10, 42, 0];
const MAX_HOST_COUNT: usize = 254;
const MTU_BYTES: usize = 1_500;
/// The offset in an IPv4 header of the destination's last byte.
const DESTINATION_HOST_OFFSET: usize = 19;
const DEVICE_QUEUE_PACKET_COUNT: u32 = 20_000;
/// The queues of the load generator's device, each with a thread. It sends as many packets as all gateways together.
const GENERATOR_QUEUE_COUNT: usize = 8;
/// All clients have one address. Once they use half of the range for one gateway, Linux scans that half in each `connect`.
const GENERATOR_PORT_RANGE: &str = "1024 65535";
const MAX_DELAYED_PACKET_COUNT: usize = 200_000;
/// The queue in front of a narrow link. Later packets are dropped.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);

struct Interface {
    device: SyncDevice,
    state: Mutex<InterfaceState>,
}

#[derive(Default)]
struct InterfaceState {
    fault: Option<PacketFault>,
    sent_bytes: u64,
}

/// When a packet is due, the index of its receiver, and its bytes.
type DelayedPacket = (Instant, usize, Vec<u8>);

/// The hosts. Its threads and namespaces last until the process exits.
pub(super) struct Network {
    /// The first is that of this process.
    interfaces: Arc<[Interface]>,
    hosts: BTreeMap<String, NetworkHost>,
}

impl Network {
    /// Creates a host for each of `names`. The calling thread, and all that it starts later, move to a further one.
    pub fn create(names: Vec<String>) -> io::Result<Self> {
        if names.len() >= MAX_HOST_COUNT {
            return Err(io::Error::other(format!(
                "{} servers, expected under {MAX_HOST_COUNT}",
                names.len()
            )));
        }
        let (mut interfaces, mut hosts) = (Vec::new(), Vec::new());
        for index in (0..=names.len()).rev() {
            let [first, second, third] = SUBNET;
            let (address, namespace) =
                (Ipv4Addr::new(first, second, third, index as u8 + 1), enter_new_namespace()?);
            let device = (DeviceBuilder::new().ipv4(address, 24, None).mtu(MTU_BYTES as u16))
                .tx_queue_len(DEVICE_QUEUE_PACKET_COUNT)
                .multi_queue(true)
                .build_sync()?;
            interfaces.insert(0, Interface { device, state: Mutex::default() });
            hosts.insert(0, NetworkHost { address, namespace: Arc::new(namespace.into()) });
        }
        // This thread is now on the load generator's host.
        std::fs::write("/proc/sys/net/ipv4/ip_local_port_range", GENERATOR_PORT_RANGE)?;
        let interfaces: Arc<[Interface]> = interfaces.into();
        for index in 0..interfaces.len() {
            let (sender, receiver) = sync_channel(MAX_DELAYED_PACKET_COUNT);
            for queue_index in 0..if index == 0 { GENERATOR_QUEUE_COUNT } else { 1 } {
                let queue = (queue_index > 0).then(|| interfaces[index].device.try_clone()).transpose()?;
                let (routed, sender) = (Arc::clone(&interfaces), sender.clone());
                std::thread::spawn(move || {
                    route_packets(&routed, index, queue.as_ref().unwrap_or(&routed[index].device), &sender)
                });
            }
            let delayed = Arc::clone(&interfaces);
            std::thread::spawn(move || deliver_delayed_packets(&delayed, &receiver));
        }
        Ok(Self { interfaces, hosts: names.into_iter().zip(hosts.into_iter().skip(1)).collect() })
    }

    pub fn get_hosts(&self) -> &BTreeMap<String, NetworkHost> {
        &self.hosts
    }

    fn get_state(&self, name: &str) -> &Mutex<InterfaceState> {
        &self.interfaces[usize::from(self.hosts[name].address.octets()[3]) - 1].state
    }

    pub fn set_fault(&self, name: &str, fault: Option<PacketFault>) {
        self.get_state(name).lock().fault = fault;
    }

    pub fn get_sent_bytes(&self, name: &str) -> u64 {
        self.get_state(name).lock().sent_bytes
    }
}

/// Moves this thread into a new network namespace, and returns it.
fn enter_new_namespace() -> io::Result<File> {
    use std::io::Read;
    use std::os::fd::AsFd;
    use std::process::{Command, Stdio};

    let mut command = Command::new("unshare");
    command
        .args(["--net", "sh", "-c", "ip link set lo up && echo && read -r line"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped());
    let mut holder = command.spawn()?;
    let has_started = holder.stdout.take().expect("the output is piped").read_exact(&mut [0]);
    let namespace = has_started.and_then(|()| File::open(format!("/proc/{}/ns/net", holder.id())));
    holder.wait()?;
    let namespace = namespace?;
    move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
    Ok(namespace)
}

/// Passes on the packets that the host at `index` sends on `queue`. A packet that cannot be queued or written is lost.
fn route_packets(
    interfaces: &[Interface],
    index: usize,
    queue: &SyncDevice,
    delayed_packets: &SyncSender<DelayedPacket>,
) {
    let (mut buffer, mut link_idle_at) = ([0; MTU_BYTES], Instant::now());
    while let Ok(length) = queue.recv(&mut buffer) {
        let receiver_index = usize::from(buffer[DESTINATION_HOST_OFFSET]).wrapping_sub(1);
        let Some(receiver) = interfaces.get(receiver_index).filter(|_| buffer[0] >> 4 == 4) else { continue };
        let sender_fault = {
            let mut state = interfaces[index].state.lock();
            state.sent_bytes += length as u64;
            state.fault
        };
        let (now, receiver_fault) = (Instant::now(), receiver.state.lock().fault);
        let due_at = match (sender_fault.or(receiver_fault), sender_fault.is_some()) {
            (Some(PacketFault::Loss(probability)), _) if rand::random_bool(probability) => continue,
            (Some(PacketFault::MaxPacketBytes(max_bytes)), _) if length > max_bytes => continue,
            (Some(PacketFault::Delay(delay)), true) => now + delay,
            (Some(PacketFault::BytesPerSecond(_)), true) if link_idle_at > now + MAX_QUEUE_DELAY => continue,
            (Some(PacketFault::BytesPerSecond(rate)), true) => {
                link_idle_at = link_idle_at.max(now) + Duration::from_secs_f64(length as f64 / rate);
                link_idle_at
            }
            _ => {
                let _ = receiver.device.send(&buffer[..length]);
                continue;
            }
        };
        let _ = delayed_packets.try_send((due_at, receiver_index, buffer[..length].to_vec()));
    }
}

fn deliver_delayed_packets(interfaces: &[Interface], packets: &Receiver<DelayedPacket>) {
    for (due_at, receiver_index, packet) in packets {
        std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
        let _ = interfaces[receiver_index].device.send(&packet);
    }
}
