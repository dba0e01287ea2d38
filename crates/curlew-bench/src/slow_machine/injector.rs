//! Runs the `slow-machine` profile on servers that each have a network namespace.

use std::path::Path;
use std::time::Duration;

use curlew_launcher::{ClusterConfig, LocalCluster, ServerProcess};

use super::network::Network;
use super::slow_disk::SlowDisks;
use super::{PacketFault, SlowFault, SlowMachine, SlowTarget};
use crate::error::require_option;
use crate::profile::{MIN_FAULT_TOLERANT_SIZE, count_needed_gateways};
use crate::{BenchError, LocalOptions, Summary, Timeline, Workload, run_on_cluster};

/// The part of the duration after which the target is chosen.
const START_FRACTION: f64 = 0.2;
/// How long the servers' traffic is measured before the fault.
const SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// With fewer, no gateway may move its clients.
const MIN_GATEWAY_COUNT: u32 = 3;
const ZONE_COUNT: usize = 3;
const CPU_PAUSE: Duration = Duration::from_millis(72);
const CPU_SLICE: Duration = Duration::from_millis(8);

pub(crate) async fn run_slow_machine(
    workload: &Workload,
    curlew_binary: &Path,
    options: &LocalOptions,
) -> Result<Summary, BenchError> {
    let node_count = options.count_nodes();
    let needed_count = count_needed_gateways(workload.count_sockets(), 1).max(MIN_GATEWAY_COUNT);
    let gateway_count = options.gateway_count.unwrap_or(needed_count);
    require_option(
        node_count >= MIN_FAULT_TOLERANT_SIZE
            && (gateway_count > 0 || options.slow_machine.target != Some(SlowTarget::Gateway)),
        format!(
            "{node_count} nodes and {gateway_count} gateways, expected {MIN_FAULT_TOLERANT_SIZE} or more nodes, and the target"
        ),
    )?;
    let (target, fault) =
        (options.slow_machine.target.unwrap_or_default(), options.slow_machine.fault.unwrap_or_default());
    let is_applicable = match target {
        SlowTarget::Leader | SlowTarget::Follower => true,
        SlowTarget::Gateway => fault != SlowFault::SlowSyncs,
        SlowTarget::Zone => matches!(fault, SlowFault::Packets(_)),
    };
    require_option(is_applicable, format!("the fault {fault:?} does not apply to the target {target:?}"))?;
    let names = (1..=node_count).map(|number| format!("n{number}"));
    let names = names.chain((1..=gateway_count).map(|number| format!("g{number}")));
    let network = Network::create(names.collect()).map_err(|error| {
        BenchError::InvalidOptions(format!(
            "cannot create network namespaces, which needs root, `ip` and /dev/net/tun: {error}"
        ))
    })?;
    let config = ClusterConfig {
        hosts: network.get_hosts().clone(),
        has_tls: target == SlowTarget::Zone,
        ..options.build_cluster_config(curlew_binary)
    };
    let disks = (fault == SlowFault::SlowSyncs).then(SlowDisks::create).transpose()?;
    let mut cluster = LocalCluster::prepare(config)?;
    if let Some(disks) = &disks {
        cluster
            .nodes_mut()
            .iter_mut()
            .for_each(|node| node.environment = disks.build_environment(node.name()));
    }
    cluster.start_all()?;
    LocalOptions { gateway_count: Some(gateway_count), ..options.clone() }.start_gateways(&mut cluster, 0)?;
    run_on_cluster(workload, &mut cluster, async |cluster, timeline| {
        inject_fault(cluster, timeline, &network, disks.as_ref(), options.slow_machine).await
    })
    .await
}

async fn inject_fault(
    cluster: &mut LocalCluster,
    timeline: &Timeline,
    network: &Network,
    disks: Option<&SlowDisks>,
    options: SlowMachine,
) -> Result<(), BenchError> {
    timeline.sleep_until_fraction(START_FRACTION).await;
    let (target, (leader_index, _)) =
        (options.target.unwrap_or_default(), timeline.access.wait_for_leader().await?);
    if let (SlowTarget::Zone, SlowFault::Packets(fault)) = (target, options.fault.unwrap_or_default()) {
        let nodes = cluster.nodes().iter().cycle().skip(leader_index).take((cluster.nodes().len() - 1) / 2);
        let servers = nodes.chain(cluster.gateways().iter().take(cluster.gateways().len() / ZONE_COUNT));
        timeline.record_crash();
        servers.clone().for_each(|server| network.set_fault(server.name(), Some(fault)));
        timeline.sleep_until_fraction(1.0).await;
        servers.for_each(|server| network.set_fault(server.name(), None));
        return Ok(());
    }
    let servers = if target == SlowTarget::Gateway { cluster.gateways_mut() } else { cluster.nodes_mut() };
    let has_role = |index: usize| {
        target == SlowTarget::Gateway || (index == leader_index) == (target == SlowTarget::Leader)
    };
    let candidates = servers.iter_mut().enumerate().filter(|(index, _)| has_role(*index));
    let samples =
        Vec::from_iter(candidates.map(|(_, server)| (network.get_sent_bytes(server.name()), server)));
    tokio::time::sleep(SAMPLE_DURATION).await;
    let (sent_bytes, server) = (samples.into_iter())
        .map(|(start_bytes, server)| (network.get_sent_bytes(server.name()) - start_bytes, server))
        .max_by_key(|(sent_bytes, _)| *sent_bytes)
        .expect("a server has the role");
    timeline.record_crash();
    let fault = match options.fault.unwrap_or_default() {
        SlowFault::TenthOfCpu => return throttle_process(server, timeline).await,
        SlowFault::SlowSyncs => {
            let disks = disks.expect("the library was built for this fault");
            return Ok(disks.delay_syncs(server, timeline.sleep_until_fraction(1.0)).await?);
        }
        SlowFault::Packets(fault) => fault,
        SlowFault::HalfBandwidth => {
            PacketFault::BytesPerSecond(sent_bytes.max(1) as f64 / 2.0 / SAMPLE_DURATION.as_secs_f64())
        }
    };
    network.set_fault(server.name(), Some(fault));
    timeline.sleep_until_fraction(1.0).await;
    network.set_fault(server.name(), None);
    Ok(())
}

async fn throttle_process(server: &mut ServerProcess, timeline: &Timeline) -> Result<(), BenchError> {
    while timeline.is_load_running() {
        server.pause()?;
        tokio::time::sleep(CPU_PAUSE).await;
        server.resume()?;
        tokio::time::sleep(CPU_SLICE).await;
    }
    Ok(())
}
