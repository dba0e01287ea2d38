//! Recoveries beside nodes that were named as lost, and that run or return.

use std::time::Duration;

use curlew_client::{CallOptions, HttpError};
use curlew_protocol::admin::{AdminRequest, LogPage};
use curlew_protocol::link::Role;
use curlew_types::{Cursor, SystemCode};
use serde_json::Value;

use crate::support::*;

const SURVIVORS: [usize; 2] = [0, 1];
const LOST: [usize; 3] = [2, 3, 4];

/// Commits increments on all nodes, and then one that `SURVIVORS` lack, because `separate` has run. Returns their count.
async fn commit_on_lost_nodes(
    cluster: &mut Cluster<'_>,
    separate: impl FnOnce(&mut Cluster<'_>) -> Result<()>,
) -> Result<u64> {
    cluster.commit_increments().await;
    let common_count = cluster.count;
    for index in SURVIVORS {
        Listener::join(&cluster.connect_to(&[index])).await.expect_events_through(common_count).await;
    }
    separate(cluster)?;
    cluster.wait_for_leader_among(&LOST)?;
    cluster.client = cluster.connect_to(&LOST);
    cluster.commit_increment().await;
    Ok(common_count)
}

/// Commits an increment on the nodes at `indexes`, whose count must be `count`. Returns its cursor.
async fn commit_on_side(cluster: &mut Cluster<'_>, indexes: &[usize], count: u64) -> Cursor {
    (cluster.client, cluster.count) = (cluster.connect_to(indexes), count);
    cluster.commit_increment().await;
    cluster
        .client
        .query("getCount", encode_arguments(&json!({})))
        .await
        .cursor
        .expect("a result has a cursor")
}

fn wait_until_sealed(cluster: &mut Cluster<'_>, indexes: &[usize]) -> Result<()> {
    for &index in indexes {
        let status = cluster.wait_for_status(index, "to be sealed", |status| status.role == Role::Sealed)?;
        assert!(!status.ready);
    }
    Ok(())
}

/// Readmits each node at `indexes`, and checks that its kept files hold `kept_count`.
fn readmit_nodes(cluster: &mut Cluster<'_>, indexes: &[usize], kept_count: u64) -> Result<()> {
    for &index in indexes {
        let (_, path) = cluster.readmit_node(index)?;
        assert_eq!(cluster.read_stored_count(&path)?, kept_count);
    }
    Ok(())
}

/// Checks that node `index` answers `cursor` with `unknown_epoch` through each HTTP interface.
async fn check_unknown_epoch(cluster: &Cluster<'_>, index: usize, cursor: Cursor) -> Result<()> {
    let client = cluster.create_http_client(index, Duration::from_millis(1500));
    let is_unknown_epoch =
        |error: &curlew_types::CallError| error.system_code() == Some(SystemCode::UnknownEpoch);
    for name in ["getCount", "increment"] {
        let options = CallOptions { idempotency_key: None, after: Some(cursor) };
        let reply = client.call(name, &encode_arguments(&json!({})), &options).await?;
        assert!(reply.result.as_ref().is_err_and(is_unknown_epoch), "{name}: {reply:?}");
    }
    let page = client
        .send_admin::<LogPage>(&AdminRequest::ReadLog {
            from: None,
            epoch: Some(cursor.epoch),
            tables: Vec::new(),
        })
        .await;
    assert!(matches!(&page, Err(HttpError::Refused(error)) if is_unknown_epoch(error)), "{page:?}");
    for path in ["events?room=counter&", "log?", "watch/getCount?"] {
        let url = format!("{}/v1/{path}after={cursor}", cluster.nodes()[index].url());
        let request =
            reqwest::Client::builder().no_proxy().build()?.get(url).bearer_auth(cluster.mint_admin_token()?);
        let body =
            request.header("Last-Event-ID", cursor.to_string()).timeout(TIMEOUT).send().await?.text().await?;
        assert!(body.contains(r#":"unknown_epoch""#) && !body.contains(r#""seq""#), "{path}: {body}");
    }
    Ok(())
}

#[test]
fn a_returning_majority_that_writes_is_sealed_at_first_contact_and_displaces_nothing() {
    Setup::default().run_idle(async |cluster| {
        let common_count = commit_on_lost_nodes(cluster, |cluster| cluster.stop_nodes(&SURVIVORS)).await?;
        // A handover while they stop gives the survivors a record of presence after the last increment.
        let mut kept_logs = String::new();
        for path in SURVIVORS.map(|index| cluster.data_directory(index)) {
            kept_logs +=
                &cluster.run_admin_command(["log".as_ref(), "--data-dir".as_ref(), path.as_os_str()])?;
        }
        cluster.kill_nodes(&LOST)?;
        cluster.start_nodes(&SURVIVORS)?;
        let refusal = cluster.recover_nodes(&SURVIVORS, &[]).unwrap_err().to_string();
        assert!(refusal.contains("curlew recover --accept-data-loss --lost n3,n4,n5"), "{refusal}");
        cluster.recover_nodes(&SURVIVORS, &["--lost", "n3,n4,n5"])?;
        let cursor = commit_on_side(cluster, &SURVIVORS, common_count).await;
        let moving_client = cluster.connect_to(&ALL_NODES);
        let mut listener = Listener::join(&moving_client).await;
        cluster.commit_increments().await;
        let recovered_count = cluster.count;
        listener.expect_events_through(recovered_count).await;

        // The lost nodes cannot know of the recovery, so they serve the callers that have not seen it.
        SURVIVORS.iter().try_for_each(|&index| cluster.nodes_mut()[index].pause())?;
        cluster.start_nodes(&LOST)?;
        commit_on_side(cluster, &LOST, common_count + 1).await;
        let pending_query = tokio::spawn(moving_client.query("getCount", encode_arguments(&json!({}))));
        check_unknown_epoch(cluster, LOST[0], cursor).await?;
        assert!(!pending_query.is_finished(), "a client of the new epoch was served in the old one");

        SURVIVORS.iter().try_for_each(|&index| cluster.nodes_mut()[index].resume())?;
        wait_until_sealed(cluster, &LOST)?;
        assert_eq!(decode_payload(&pending_query.await?.result?), recovered_count);
        commit_on_side(cluster, &SURVIVORS, recovered_count).await;
        listener.expect_events_through(recovered_count + 1).await;
        let table = cluster.run_admin_command(["status"])?;
        assert_eq!(
            table.lines().filter(|line| line.starts_with("n3 ") && line.contains("sealed")).count(),
            1,
            "{table}"
        );

        // The seals outlast a restart without contact.
        cluster.kill_nodes(&ALL_NODES)?;
        cluster.start_nodes(&LOST)?;
        cluster.check_stays_unavailable(&LOST).await?;
        cluster.start_nodes(&SURVIVORS)?;
        cluster.wait_for_leader_among(&SURVIVORS)?;
        let (report, path) = cluster.readmit_node(LOST[0])?;
        let log = cluster.run_admin_command(["log".as_ref(), "--data-dir".as_ref(), path.as_os_str()])?;
        let records: Vec<Value> = log.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
        let missing_count = records
            .iter()
            .rev()
            .take_while(|record| !kept_logs.contains(&record["cursor"].to_string()))
            .count();
        assert!(
            missing_count >= 2 && report.contains(&format!("lacks {missing_count} of")),
            "{report}\n{log}"
        );
        readmit_nodes(cluster, &LOST[1..], common_count + 2)
    });
}

#[test]
fn a_cut_off_majority_is_sealed_when_the_partition_heals_and_its_listeners_get_a_gap_notice() {
    Setup::with_proxies().run_idle(async |cluster| {
        let isolate = |cluster: &mut Cluster<'_>| {
            cluster.network().isolate_nodes(&SURVIVORS);
            Ok(())
        };
        let common_count = commit_on_lost_nodes(cluster, isolate).await?;
        let mut listener = Listener::join(&cluster.client).await;
        cluster.recover_nodes(&SURVIVORS, &["--lost", "n3,n4,n5"])?;
        // The recovery takes no write, and the other side takes several. Both restart before they meet.
        cluster.commit_increments().await;
        let lost_count = cluster.count;
        listener.expect_events_through(lost_count).await;
        cluster.kill_nodes(&ALL_NODES)?;
        cluster.start_nodes(&ALL_NODES)?;
        cluster.wait_for_leader_among(&LOST)?;

        cluster.network().heal_partitions();
        wait_until_sealed(cluster, &LOST)?;
        // The sealed nodes' gateways follow the new epoch.
        listener.expect_epoch_gap().await;
        commit_on_side(cluster, &LOST, common_count).await;
        readmit_nodes(cluster, &LOST, lost_count)
    });
}

#[test]
fn two_recoveries_seal_each_other_until_a_third_names_the_epoch_that_continues() {
    Setup::default().run_idle(async |cluster| {
        let common_count = commit_on_lost_nodes(cluster, |cluster| cluster.stop_nodes(&SURVIVORS)).await?;
        let others = &LOST[..2];
        cluster.stop_nodes(&LOST)?;
        cluster.start_nodes(others)?;
        cluster.recover_nodes(others, &["--lost", "n1,n2,n5"])?;
        commit_on_side(cluster, others, common_count + 1).await;
        cluster.stop_nodes(others)?;
        cluster.start_nodes(&SURVIVORS)?;
        cluster.recover_nodes(&SURVIVORS, &["--lost", "n3,n4,n5"])?;
        let abandoned_epoch = commit_on_side(cluster, &SURVIVORS, common_count).await.epoch;
        let mut listener = Listener::join(&cluster.client).await;

        cluster.start_nodes(others)?;
        let running = [&SURVIVORS, others].concat();
        wait_until_sealed(cluster, &running)?;
        let refusal = cluster.recover_nodes(&running, &["--lost", "n5"]).unwrap_err().to_string();
        assert!(refusal.contains("--from NAME"), "{refusal}");
        cluster.recover_nodes(&running, &["--lost", "n5", "--from", "n3"])?;
        listener.expect_epoch_gap().await;
        commit_on_side(cluster, &SURVIVORS, common_count + 2).await;
        // A survivor may also have kept its files of the first epoch.
        for index in SURVIVORS {
            let path = cluster.find_kept_files(index, abandoned_epoch)?;
            assert_eq!(cluster.read_stored_count(&path)?, common_count + 1);
        }

        // A lost member with an empty disk needs no command.
        cluster.wipe_node(LOST[2])?;
        cluster.start_nodes(&LOST[2..])
    });
}

#[test]
fn a_standalone_gateway_follows_a_recovery_and_never_returns_to_the_retired_epoch() {
    Setup { gateway_count: 1, ..Setup::default() }.run_idle(async |cluster| {
        let common_count = commit_on_lost_nodes(cluster, |cluster| cluster.stop_nodes(&SURVIVORS)).await?;
        cluster.kill_nodes(&LOST)?;
        cluster.start_nodes(&SURVIVORS)?;
        cluster.recover_nodes(&SURVIVORS, &["--lost", "n3,n4,n5"])?;
        assert_eq!(call_query(&cluster.connect_to_gateways(&[0]), "getCount", json!({})).await, common_count);

        cluster.kill_nodes(&SURVIVORS)?;
        cluster.start_nodes(&LOST)?;
        let lost_cursor = commit_on_side(cluster, &LOST, common_count + 1).await;
        let new_client = cluster.connect_to_gateways(&[0]);
        let pending_query = tokio::spawn(new_client.query("getCount", encode_arguments(&json!({}))));
        for should_restart in [false, true] {
            if should_restart {
                cluster.gateways_mut()[0].kill()?;
                cluster.gateways_mut()[0].start()?;
            }
            tokio::time::sleep(Duration::from_secs(3)).await;
            assert!(!pending_query.is_finished(), "the gateway served the retired epoch");
            let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_curlew"));
            command.args(["verify", "--timeout=2s", "--url", &cluster.gateways()[0].url(), "--secret-file"]);
            let output = command.arg(cluster.secret_file()).output()?;
            assert!(!output.status.success(), "the gateway sent a command to the retired epoch: {output:?}");
        }

        // The lost nodes serve with a write that the restarted ones lack, so neither side continues by itself.
        cluster.start_nodes(&SURVIVORS)?;
        wait_until_sealed(cluster, &LOST)?;
        cluster.wait_for_statuses("a restarted node to be sealed", |statuses| {
            let mut survivors = SURVIVORS.iter().filter_map(|&index| statuses[index].as_ref());
            survivors.any(|status| status.role == Role::Sealed).then_some(())
        })?;
        cluster.check_stays_unavailable(&ALL_NODES).await?;
        assert!(!pending_query.is_finished(), "the gateway served a sealed epoch");
        let refusal = cluster.recover_nodes(&ALL_NODES, &[]).unwrap_err().to_string();
        assert!(refusal.contains("--from NAME"), "{refusal}");
        cluster.recover_nodes(&ALL_NODES, &["--from", "n1"])?;
        assert_eq!(decode_payload(&pending_query.await?.result?), common_count);
        for index in LOST {
            let path = cluster.find_kept_files(index, lost_cursor.epoch)?;
            assert_eq!(cluster.read_stored_count(&path)?, common_count + 2);
        }
        Ok(())
    });
}
