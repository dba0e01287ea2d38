//! Serial keys that lost records have assigned are not assigned again.

use curlew_launcher::LocalCluster;
use serde_json::json;

use crate::backups::{create_bulk_command, start_uninitialized_cluster, take_backup};
use crate::deploys::deploy_source;
use crate::support::*;

const BLOCK_KEY_COUNT: u64 = 1 << 32;

fn create_job(cluster: &LocalCluster) -> u64 {
    create_caller(cluster, "admin", "admin").call("createJob", json!({ "zone": 1 }))["id"].as_u64().unwrap()
}

#[test]
fn each_restore_of_one_backup_has_its_own_block_of_keys() {
    let (source, _) = start_cluster(1);
    assert_eq!(create_job(&source), 1);
    let (directory, _) = take_backup(&source);
    let restore_and_create_job = |flags: &[&str]| {
        let cluster = start_uninitialized_cluster(1);
        run_successful(create_bulk_command(&cluster, "restore", directory.path()).args(flags));
        create_job(&cluster)
    };
    let first_key = restore_and_create_job(&[]);
    assert!(first_key >= BLOCK_KEY_COUNT + 2);
    let second_key = restore_and_create_job(&[]);
    assert!(second_key >= first_key + BLOCK_KEY_COUNT);
    for block_count in [5, u64::from(u16::MAX)] {
        let key = restore_and_create_job(&["--serial-blocks", &block_count.to_string()]);
        assert_eq!(key, block_count * BLOCK_KEY_COUNT + 2);
    }
    assert!(restore_and_create_job(&[]) >= (u64::from(u16::MAX) + 1) * BLOCK_KEY_COUNT + 2);
}

#[test]
fn a_table_that_the_backup_lacks_skips_its_lost_keys_when_it_is_deployed_again() {
    let deploy_and_create_job = |cluster: &LocalCluster| {
        let application = r#"
            export const jobs = table({ id: t.serial(), zone: t.int() }, { primaryKey: "id" });
            export const createJob = mutation({ args: { zone: t.int() }, handler: (ctx, job) => ctx.db.insert(jobs, job) });"#;
        deploy_source(cluster, application, &[]).unwrap();
        create_job(cluster)
    };
    let source = start_empty_cluster(1);
    deploy_source(&source, "export const noop = mutation({ handler() {} });", &[]).unwrap();
    let (directory, _) = take_backup(&source);
    assert_eq!(deploy_and_create_job(&source), 1);

    let mut cluster = start_uninitialized_cluster(2);
    run_successful(create_bulk_command(&cluster, "restore", directory.path()).arg("--serial-blocks=1"));
    cluster.nodes_mut().iter_mut().for_each(|node| node.restart().unwrap());
    cluster.wait_until_ready().unwrap();
    assert_eq!(deploy_and_create_job(&cluster), BLOCK_KEY_COUNT + 1);
    cluster.run_admin_command(["verify"]).unwrap();
}

#[test]
fn a_recovery_with_lost_members_skips_a_block_of_keys_once_on_every_node() {
    let (mut cluster, _) = start_cluster(3);
    assert_eq!(create_job(&cluster), 1);
    cluster.run_admin_command(["verify"]).unwrap();
    cluster.nodes_mut()[0].terminate(TIMEOUT).unwrap();
    (1..3).for_each(|index| cluster.wipe_node(index).unwrap());
    cluster.nodes_mut()[0].start().unwrap();
    cluster.wait_for_statuses("n1 to answer", |statuses| statuses[0].clone()).unwrap();
    cluster.run_admin_command(["recover", "--accept-data-loss", "--lost", "n2,n3"]).unwrap();
    cluster.start_all().unwrap();
    let first_key = create_job(&cluster);
    assert!(first_key >= BLOCK_KEY_COUNT + 2);

    cluster.nodes_mut().iter_mut().for_each(|node| node.restart().unwrap());
    cluster.wait_until_ready().unwrap();
    assert_eq!(create_job(&cluster), first_key + 1);
    cluster.run_admin_command(["verify"]).unwrap();
}
