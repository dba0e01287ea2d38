//! Tasks across pauses, failovers and restarts.

use std::time::Duration;

use serde_json::Value;

use crate::support::*;

/// Schedules the one task of these tests, and returns the cluster time of that call.
async fn schedule_firing(cluster: &Cluster<'_>, label: &str, option: &str, value_ms: u64) -> u64 {
    let arguments = json!({ "label": label, "schedule": { "key": "firing", option: value_ms } });
    call_mutation(&cluster.client, "scheduleFiring", arguments).await.as_u64().unwrap()
}

async fn list_firings(cluster: &Cluster<'_>, field: &str) -> Vec<Value> {
    let firings = call_query(&cluster.client, "listFirings", json!({})).await;
    firings.as_array().unwrap().iter().map(|firing| firing[field].clone()).collect()
}

async fn read_time_ms(cluster: &Cluster<'_>) -> u64 {
    call_mutation(&cluster.client, "getTime", json!({})).await.as_u64().unwrap()
}

#[test]
fn a_paused_leader_never_commits_a_deadline_that_its_successor_extended() {
    // A failover and one call must fit in it.
    const DELAY_MS: u64 = 6_000;
    Setup::default().run_idle(async |cluster| {
        let nodes = cluster.list_leader_first()?;
        cluster.client = cluster.connect_to(&nodes[1..]);
        let due_ms = schedule_firing(cluster, "original", "delayMs", DELAY_MS).await + DELAY_MS;
        cluster.nodes_mut()[nodes[0]].pause()?;
        assert!(schedule_firing(cluster, "extended", "delayMs", 3_600_000).await < due_ms);
        wait_until("the original deadline has passed", async || read_time_ms(cluster).await > due_ms).await;

        cluster.nodes_mut()[nodes[0]].resume()?;
        cluster.wait_until_ready()?;
        cluster.client = cluster.connect_to(&nodes[..1]);
        cluster.commit_increments().await;
        assert_eq!(list_firings(cluster, "label").await, [""; 0]);
        Ok(())
    });
}

#[test]
fn an_edited_task_runs_once_as_edited_after_a_checkpoint_transfer_and_a_failover() {
    Setup::default().run_idle(async |cluster| {
        schedule_firing(cluster, "original", "delayMs", 3_600_000).await;
        schedule_firing(cluster, "edited", "delayMs", 5_000).await;
        cluster.write_past_retention(&ALL_NODES).await;
        let nodes = cluster.list_leader_first()?;
        for &index in &nodes[2..] {
            cluster.wipe_node(index)?;
            cluster.start_all()?;
        }
        // Only nodes that got the task from a checkpoint are left to run it.
        cluster.kill_nodes(&nodes[..2])?;
        wait_until("the task has run", async || !list_firings(cluster, "label").await.is_empty()).await;
        cluster.kill_nodes(&nodes[2..])?;
        cluster.start_all()?;
        cluster.commit_increments().await;
        assert_eq!(list_firings(cluster, "label").await, ["edited"]);
        assert_eq!(call_query(&cluster.client, "getTask", json!({ "key": "firing" })).await, json!(null));
        Ok(())
    });
}

#[test]
fn an_interval_keeps_its_times_across_a_full_restart_and_coalesces_missed_occurrences() {
    const INTERVAL_MS: u64 = 200;
    const DOWNTIME_MS: u64 = 5 * INTERVAL_MS;
    Setup::default().run_idle(async |cluster| {
        let start_ms = schedule_firing(cluster, "interval", "everyMs", INTERVAL_MS).await;
        wait_until("the task has run", async || !list_firings(cluster, "dueMs").await.is_empty()).await;
        cluster.kill_nodes(&ALL_NODES)?;
        tokio::time::sleep(Duration::from_millis(DOWNTIME_MS)).await;
        cluster.start_all()?;

        let restart_ms = read_time_ms(cluster).await;
        let mut due_times_ms = Vec::new();
        wait_until("an occurrence after the restart has run", async || {
            due_times_ms = list_firings(cluster, "dueMs").await.iter().filter_map(Value::as_u64).collect();
            due_times_ms.last() > Some(&restart_ms)
        })
        .await;
        assert!(due_times_ms.iter().all(|due_ms| (due_ms - start_ms) % INTERVAL_MS == 0), "{due_times_ms:?}");
        assert!(due_times_ms.is_sorted_by(|earlier, later| earlier < later), "{due_times_ms:?}");
        let longest_interval_ms = due_times_ms.windows(2).map(|pair| pair[1] - pair[0]).max();
        assert!(longest_interval_ms >= Some(DOWNTIME_MS - INTERVAL_MS), "{due_times_ms:?}");
        Ok(())
    });
}
