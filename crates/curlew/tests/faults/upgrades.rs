//! Rolling upgrades to the test build of a next release, and back.

use std::path::{Path, PathBuf};

use curlew_launcher::ServerProcess;

use crate::support::*;

const OLD_BINARY: &str = env!("CARGO_BIN_EXE_curlew");
const REFUSAL: &str =
    "an upgrade to cluster version 3 was finalized, and this binary supports only cluster version 1 to 2";

fn find_next_binary() -> PathBuf {
    let path = Path::new(OLD_BINARY).with_file_name("examples/curlew_next");
    assert!(path.exists(), "{} is missing; run `scripts/test build_next_version`", path.display());
    path
}

fn replace_binary(server: &mut ServerProcess, binary: &Path) -> Result<()> {
    if server.is_active() {
        assert!(server.terminate(TIMEOUT)?.success());
    }
    server.binary = Some(binary.into());
    Ok(server.start()?)
}

async fn replace_nodes(cluster: &mut Cluster<'_>, indexes: &[usize], binary: &Path) -> Result<()> {
    for &index in indexes {
        replace_binary(&mut cluster.nodes_mut()[index], binary)?;
        cluster.wait_until_ready()?;
        cluster.commit_increment().await;
    }
    Ok(())
}

fn replace_gateways(cluster: &mut Cluster<'_>, binary: &Path) -> Result<()> {
    (0..cluster.gateways().len()).try_for_each(|index| {
        replace_binary(&mut cluster.gateways_mut()[index], binary)?;
        Ok(cluster.wait_until_ready()?)
    })
}

fn assert_command_fails(cluster: &Cluster<'_>, arguments: &[&str], expected_text: &str) {
    let error = cluster.run_admin_command(arguments).unwrap_err().to_string();
    assert!(error.contains(expected_text), "{error}");
}

#[test]
fn an_upgrade_its_reversal_and_its_finalization_fail_no_call_and_leave_no_gap() {
    let (old, next) = (Path::new(OLD_BINARY), &*find_next_binary());
    let summary = Setup { gateway_count: 2, ..Setup::default() }.run_under_load(async |cluster, _| {
        assert_eq!(cluster.run_admin_command(["upgrade", "finalize"])?, "cluster version 2");
        replace_nodes(cluster, &ALL_NODES[..4], next).await?;
        assert_command_fails(cluster, &["upgrade", "finalize"], "n5 runs release");
        cluster.run_admin_command(["verify"])?;
        replace_nodes(cluster, &[4], next).await?;
        // Only the gateways prevent it now.
        assert_command_fails(cluster, &["upgrade", "finalize"], "which lacks cluster version 3");
        replace_gateways(cluster, next)?;
        // The old binary must then read checkpoints and a log that the next one wrote.
        cluster.write_past_retention(&ALL_NODES).await;
        for binary in [old, next] {
            replace_nodes(cluster, &ALL_NODES, binary).await?;
            replace_gateways(cluster, binary)?;
        }
        assert_eq!(cluster.run_admin_command(["upgrade", "finalize"])?, "cluster version 3");
        cluster.write_past_retention(&ALL_NODES).await;
        replace_nodes(cluster, &[0], next).await?;
        for server in cluster.nodes().iter().chain(cluster.gateways()) {
            assert!(
                !std::fs::read_to_string(server.log_file())?.contains("unknown variant"),
                "{}",
                server.name()
            );
        }
        Ok(())
    });
    assert_eq!((summary.failed_write_count, summary.failed_read_count, summary.gap_count), (0, 0, 0));
}

async fn assert_old_node_exits(cluster: &mut Cluster<'_>) -> Result<()> {
    let refusal_count = cluster.count_log_messages(0, REFUSAL);
    let node = &mut cluster.nodes_mut()[0];
    replace_binary(node, OLD_BINARY.as_ref())?;
    wait_until("the old binary exits", async || {
        node.poll_exit().unwrap().is_some_and(|status| status.code() == Some(1))
    })
    .await;
    assert!(cluster.count_log_messages(0, REFUSAL) > refusal_count);
    Ok(())
}

#[test]
fn an_old_binary_is_refused_after_the_upgrade_is_finalized() {
    let next = &*find_next_binary();
    Setup::default().run_idle(async |cluster| {
        replace_nodes(cluster, &ALL_NODES, next).await?;
        cluster.kill_nodes(&[4])?;
        cluster.commit_increment().await;
        assert_command_fails(cluster, &["upgrade", "finalize"], "n5 does not answer");
        replace_nodes(cluster, &[4], next).await?;
        for _ in 0..2 {
            assert_eq!(cluster.run_admin_command(["upgrade", "finalize"])?, "cluster version 3");
        }
        assert_eq!(cluster.run_admin_command(["upgrade", "status"])?.matches("1 to 3").count(), CLUSTER_SIZE);

        // It finds the version in its log, then in its checkpoint, and then in a peer's checkpoint.
        assert_old_node_exits(cluster).await?;
        replace_nodes(cluster, &[0], next).await?;
        cluster.write_past_retention(&ALL_NODES).await;
        assert_old_node_exits(cluster).await?;
        cluster.wipe_node(0)?;
        assert_old_node_exits(cluster).await?;
        replace_nodes(cluster, &[0], next).await?;

        let index = cluster.add_gateway(Vec::new())?;
        let gateway = &mut cluster.gateways_mut()[index];
        wait_until("the gateway logs the refusal", async || gateway.read_log_tail().contains(REFUSAL)).await;
        replace_binary(gateway, next)
    });
}

/// A bundle that the next leader's engine accepts may use a builtin that the old engine lacks.
#[test]
fn no_bundle_is_deployed_while_an_old_engine_may_have_to_run_it() {
    let next = &*find_next_binary();
    Setup::default().run_idle(async |cluster| {
        let app_directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/app");
        for indexes in [&ALL_NODES[..1], &ALL_NODES[1..]] {
            replace_nodes(cluster, indexes, next).await?;
            for leader in ["n1", "n2"] {
                cluster.run_admin_command(["leader", "transfer", leader])?;
                let arguments = ["deploy", app_directory, "--upgrade-timeout=0s"];
                assert_command_fails(cluster, &arguments, "an upgrade is in progress");
            }
        }
        let local = &**cluster;
        std::thread::scope(|scope| {
            let deploy = scope.spawn(|| local.deploy(app_directory.as_ref()));
            std::thread::sleep(std::time::Duration::from_secs(1));
            assert!(!deploy.is_finished());
            local.run_admin_command(["upgrade", "finalize"])?;
            Ok(deploy.join().unwrap().map(drop)?)
        })
    });
}
