//! Nodes that fall behind by more than the retained log, and their listeners.

use curlew_client::ConnectionState;

use crate::support::*;

const INSTALL_MESSAGE: &str = "installing a checkpoint";

/// Pauses node `index` until no other node can catch it up from its log.
async fn pause_past_retention(cluster: &mut Cluster<'_>, index: usize) -> Result<()> {
    let others = list_other_nodes(&[index]);
    cluster.client = cluster.connect_to(&others);
    cluster.nodes_mut()[index].pause()?;
    cluster.write_past_retention(&others).await;
    Ok(())
}

/// Runs `restore_node`, after which node `index` must catch up from a checkpoint.
async fn expect_install(
    cluster: &mut Cluster<'_>,
    index: usize,
    restore_node: impl FnOnce(&mut Cluster<'_>) -> Result<()>,
) -> Result<()> {
    let install_count = cluster.count_log_messages(index, INSTALL_MESSAGE);
    restore_node(cluster)?;
    wait_until("a checkpoint is installed", async || {
        cluster.commit_increment().await;
        cluster.count_log_messages(index, INSTALL_MESSAGE) > install_count
    })
    .await;
    Ok(cluster.wait_until_ready()?)
}

async fn resume_from_checkpoint(cluster: &mut Cluster<'_>, index: usize) -> Result<()> {
    expect_install(cluster, index, |cluster| Ok(cluster.nodes_mut()[index].resume()?)).await
}

#[test]
fn listeners_of_a_paused_node_miss_nothing_when_its_gateway_cannot_switch() {
    let summary = Setup::with_proxies().run_under_load(async |cluster, timeline| {
        cluster.network().block_gateway_links();
        // A follower, and then the leader.
        for rank in [1, 0] {
            let index = cluster.list_leader_first()?[rank];
            let mut listener = Listener::join(&cluster.connect_to(&[index])).await;
            pause_past_retention(cluster, index).await?;
            resume_from_checkpoint(cluster, index).await?;
            timeline.measure_catch_up(index).await?;
            cluster.commit_increments().await;
            listener.expect_events_through(cluster.count).await;
        }
        Ok(())
    });
    assert_eq!(summary.gap_count, 0);
}

#[test]
fn clients_of_standalone_gateways_miss_nothing_while_nodes_are_paused() {
    let summary = Setup { gateway_count: 2, ..Setup::default() }.run_under_load(async |cluster, _| {
        let nodes = cluster.list_leader_first()?;
        cluster.client = cluster.connect_to(&nodes[2..]);
        nodes[..2].iter().try_for_each(|&index| cluster.nodes_mut()[index].pause())?;
        cluster.write_past_retention(&nodes[2..]).await;
        for &index in &nodes[..2] {
            resume_from_checkpoint(cluster, index).await?;
        }
        Ok(())
    });
    assert_eq!((summary.failed_write_count, summary.gap_count), (0, 0));
}

#[test]
fn listeners_of_a_lagging_node_keep_receiving_when_its_gateway_can_switch() {
    let summary = Setup::with_proxies().run_under_load(async |cluster, _| {
        let index = cluster.list_leader_first()?[1];
        let others = list_other_nodes(&[index]);
        // This client can only be served by the lagging node's gateway.
        cluster.client = cluster.connect_to(&[index]);
        let mut listener = Listener::join(&cluster.client).await;
        cluster.network().block_both_ways(&[index], &others);
        cluster.write_past_retention(&others).await;
        cluster.wait_for_status(index, "to lose the majority", |status| !status.ready)?;
        cluster.commit_increment().await;
        listener.expect_events_through(cluster.count).await;
        assert!(matches!(*cluster.client.watch_state().borrow(), ConnectionState::Connected { .. }));

        expect_install(cluster, index, |cluster| {
            cluster.network().heal_partitions();
            Ok(())
        })
        .await?;
        // The gateway returns to its own node meanwhile.
        for _ in 0..3 {
            cluster.commit_increments().await;
        }
        listener.expect_events_through(cluster.count).await;
        Ok(())
    });
    assert_eq!(summary.gap_count, 0);
}
