//! The procedures of `docs/operations/regions.md`: zones, moving the leadership, and a standby region of replicas.

use curlew_protocol::link::Role;

use crate::support::*;

const PRIMARY: [usize; 3] = [0, 1, 2];
const STANDBY: [usize; 2] = [3, 4];

fn wait_for_replica(cluster: &mut Cluster<'_>, index: usize) -> Result<()> {
    cluster.wait_for_status(index, "to be a ready replica", |status| {
        status.ready && status.role == Role::Replica
    })?;
    Ok(())
}

fn add_standby_replicas(cluster: &mut Cluster<'_>) -> Result<()> {
    for index in STANDBY {
        let (name, address) =
            (cluster.nodes()[index].name().to_owned(), cluster.peer_address(index).to_string());
        cluster.run_admin_command(["member", "remove", &name])?;
        cluster.wipe_node(index)?;
        cluster.start_nodes(&[index])?;
        cluster.run_admin_command(["member", "add", &name, &address, "--replica"])?;
        wait_for_replica(cluster, index)?;
    }
    Ok(())
}

#[test]
fn constant_leader_transfers_beside_replicas_break_no_promise() {
    let summary = Setup::default().run_under_load(async |cluster, _| {
        add_standby_replicas(cluster)?;
        for index in PRIMARY.repeat(4) {
            cluster.run_admin_command(["leader", "transfer", cluster.nodes()[index].name()])?;
            cluster.wait_for_leader_among(&[index])?;
            cluster.commit_increments().await;
        }
        let refusal = cluster.run_admin_command(["leader", "transfer", "n4"]).unwrap_err();
        assert!(refusal.to_string().contains("n4 is a replica"), "{refusal}");
        cluster.run_admin_command(["member", "promote", "n4"])?;
        cluster.run_admin_command(["leader", "transfer", "n4"])?;
        Ok(())
    });
    assert_eq!(summary.gap_count, 0);
}

#[test]
fn three_zones_survive_the_loss_of_the_zone_whose_node_has_the_highest_priority() {
    Setup::with_proxies().run_idle(async |cluster| {
        for (index, zone) in ["a", "a", "b", "b", "c"].into_iter().enumerate() {
            let node = &mut cluster.nodes_mut()[index];
            let flags = [format!("--zone={zone}"), format!("--leader-priority={}", u32::from(index == 3))];
            node.extra_arguments.extend(flags.map(Into::into));
            node.restart()?;
            cluster.wait_until_ready()?;
        }
        assert!(!cluster.run_admin_command(["status"])?.contains("warning"));
        cluster.wait_for_leader_among(&[3])?;
        cluster.network().isolate_nodes(&[2, 3]);
        let leader = cluster.wait_for_leader_among(&[0, 1, 4])?;
        let client = cluster.connect_to(&[leader]);
        assert_eq!(call_query(&client, "getCount", serde_json::json!({})).await, cluster.count);
        cluster.network().heal_partitions();
        cluster.commit_increments().await;
        Ok(())
    });
}

#[test]
fn standby_replicas_stop_serving_when_cut_off_and_then_take_over_and_give_back() {
    Setup::default().run_idle(async |cluster| {
        add_standby_replicas(cluster)?;
        cluster.commit_increments().await;
        let standby_client = cluster.connect_to(&STANDBY);
        assert_eq!(call_query(&standby_client, "getCount", serde_json::json!({})).await, cluster.count);
        cluster.run_admin_command(["verify"])?;

        cluster.kill_nodes(&PRIMARY)?;
        cluster.check_stays_unavailable(&STANDBY).await?;
        let report = cluster.run_admin_command(["recover", "--accept-data-loss", "--lost", "n1,n2,n3"])?;
        assert!(report.contains("now voters: n4, n5") && report.contains("its log reaches seq"), "{report}");
        cluster.wait_until_ready()?;
        cluster.commit_increments().await;

        cluster.start_nodes(&PRIMARY)?;
        PRIMARY.into_iter().try_for_each(|index| cluster.readmit_node(index).map(drop))?;
        for index in STANDBY {
            cluster.run_admin_command(["member", "demote", cluster.nodes()[index].name()])?;
            wait_for_replica(cluster, index)?;
        }
        cluster.wait_for_leader_among(&PRIMARY)?;
        cluster.commit_increments().await;
        Ok(())
    });
}
