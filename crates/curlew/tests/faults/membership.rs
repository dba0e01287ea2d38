//! `curlew member` under load.

use crate::support::*;

/// Waits until node `index` knows exactly `voter_count` members, all of which vote.
fn wait_for_voters(cluster: &mut Cluster<'_>, index: usize, voter_count: usize) -> Result<()> {
    let condition = format!("to know {voter_count} voters");
    cluster.wait_for_status(index, &condition, |status| {
        status.members.len() == voter_count && status.members.iter().all(|member| member.voter)
    })?;
    Ok(())
}

#[test]
fn removing_and_adding_members_under_load_breaks_no_promise() {
    let summary = Setup::default().run_under_load(async |cluster, _| {
        let nodes = cluster.list_leader_first()?;
        let (removed, kept) = nodes.split_at(2);
        let names: Vec<String> = cluster.nodes().iter().map(|node| node.name().to_owned()).collect();
        for &index in removed {
            cluster.run_admin_command(["member", "remove", &names[index]])?;
            cluster.commit_increments().await;
            cluster.wipe_node(index)?;
        }
        kept.iter().try_for_each(|&index| wait_for_voters(cluster, index, 3))?;
        let listing = cluster.run_admin_command(["member", "list"])?;
        let is_listed = |index: usize| listing.lines().any(|line| line.starts_with(&names[index]));
        assert_eq!(ALL_NODES.map(is_listed), ALL_NODES.map(|index| kept.contains(&index)), "{listing}");

        // Two nodes are a majority only if the removals took effect.
        cluster.kill_nodes(&kept[..1])?;
        cluster.commit_increments().await;
        cluster.start_nodes(&kept[..1])?;
        cluster.wait_until_ready()?;
        cluster.write_past_retention(kept).await;

        for &index in removed {
            cluster.run_admin_command([
                "member",
                "add",
                &names[index],
                &cluster.peer_address(index).to_string(),
            ])?;
            cluster.start_nodes(&[index])?;
        }
        ALL_NODES.into_iter().try_for_each(|index| wait_for_voters(cluster, index, CLUSTER_SIZE))?;
        cluster.wait_until_ready()?;

        // The new members are now needed for a majority.
        cluster.kill_nodes(&kept[..2])?;
        cluster.commit_increments().await;
        cluster.start_nodes(&kept[..2])
    });
    assert_eq!(summary.gap_count, 0);
}

#[test]
fn a_gateway_switches_through_the_new_addresses_in_peers() {
    Setup::with_proxies().run_idle(async |cluster| {
        // The addresses that the cluster was created with stop working.
        cluster.kill_nodes(&ALL_NODES)?;
        ALL_NODES.iter().for_each(|&index| cluster.network().isolate_nodes(&[index]));
        let network = Network::install(cluster).await?;
        cluster.start_all()?;

        let nodes = cluster.list_leader_first()?;
        cluster.client = cluster.connect_to(&nodes[1..2]);
        network.block_both_ways(&nodes[1..2], &list_other_nodes(&nodes[1..2]));
        cluster.commit_increments().await;
        network.heal_partitions();
        Ok(())
    });
}
