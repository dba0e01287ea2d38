//! What clients, gateways and the operator get after forced recoveries.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::Duration;

use curlew_launcher::LocalCluster;
use curlew_protocol::link::{NodeStatus, Role};
use serde_json::Value;

use crate::commands::create_admin_command;
use crate::security::start_cluster_with_flags;
use crate::support::*;

/// Starts node `index` of two, once the other is down, and waits until it answers.
fn start_alone(cluster: &mut LocalCluster, index: usize) {
    cluster.nodes_mut()[1 - index].kill().unwrap();
    cluster.nodes_mut()[index].start().unwrap();
    cluster.wait_for_statuses("the node to answer", |statuses| statuses[index].clone()).unwrap();
}

/// Returns the first line of a resume from `cursor` at `url` that is a gap notice or a refusal of its epoch.
fn read_resume_verdict(cluster: &LocalCluster, url: &str, cursor: &str) -> String {
    let request = create_http_client().get(format!("{url}/v1/events?room=zone:1"));
    let request = request.bearer_auth(cluster.mint_admin_token().unwrap()).header("Last-Event-ID", cursor);
    let mut lines = BufReader::new(request.send().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line == "event: gap" || line.contains("unknown_epoch")).unwrap()
}

/// Recovers node `index` of two alone, and returns the response to an insert in its new epoch.
fn recover_and_insert(cluster: &mut LocalCluster, admin: &Caller, index: usize) -> Value {
    start_alone(cluster, index);
    cluster.run_admin_command(["recover", "--accept-data-loss", ["--lost=n2", "--lost=n1"][index]]).unwrap();
    cluster.wait_for_leader().unwrap();
    admin.with_url(&cluster.nodes()[index].url()).send("createJob", r#"{"zone": 1}"#).body
}

/// Neither node can know which recovery was the later one, because clocks may be wrong.
#[test]
fn no_client_or_gateway_moves_between_two_separate_recoveries() {
    let (mut cluster, admin) = start_cluster(2);
    cluster.add_gateway(Vec::new()).unwrap();
    cluster.start_all().unwrap();
    cluster.nodes_mut().iter_mut().for_each(|node| node.kill().unwrap());
    let first_insert = recover_and_insert(&mut cluster, &admin, 0);
    cluster
        .wait_for_statuses("the gateway to serve the epoch of n1", |statuses| {
            let (node, gateway) = (statuses[0].as_ref()?, statuses[2].as_ref()?);
            (gateway.ready && node.epoch == gateway.epoch).then_some(())
        })
        .unwrap();
    let second_insert = recover_and_insert(&mut cluster, &admin, 1);
    let token = cluster.mint_admin_token().unwrap();
    let check_refusal = |url: &str, insert: &Value| {
        let request = create_http_client().post(format!("{url}/v1/call/getCount")).bearer_auth(&token);
        let response = request.header("Curlew-After", insert["cursor"].as_str().unwrap()).body("{}").send();
        assert_contains(response.unwrap().text().unwrap(), "unknown_epoch");
    };
    check_refusal(&cluster.nodes()[1].url(), &first_insert);
    cluster
        .wait_for_statuses("the gateway to see that n2 serves", |statuses| {
            statuses[2]
                .as_ref()?
                .members
                .iter()
                .any(|member| member.ready && &*member.name == "n2")
                .then_some(())
        })
        .unwrap();
    let request = create_http_client().post(format!("{}/v1/call/getCount", cluster.gateways()[0].url()));
    assert_eq!(request.bearer_auth(&token).body("{}").send().unwrap().status(), 503);

    start_alone(&mut cluster, 0);
    cluster.wait_for_leader().unwrap();
    check_refusal(&cluster.nodes()[0].url(), &second_insert);
}

/// The second node has the files and messages of a lost member of the first one's recovery, which must refuse the cursor.
#[test]
#[should_panic(expected = "known issue: no gap notice")]
fn a_cursor_of_an_abandoned_recovery_gets_a_gap_notice() {
    let (mut cluster, admin) = start_cluster(2);
    cluster.nodes_mut().iter_mut().for_each(|node| node.kill().unwrap());
    let [insert, _] = [0, 1].map(|index| recover_and_insert(&mut cluster, &admin, index));
    let verdict =
        read_resume_verdict(&cluster, &cluster.nodes()[1].url(), insert["cursor"].as_str().unwrap());
    assert_eq!(verdict, "event: gap", "known issue: no gap notice follows a cursor of an abandoned epoch");
}

fn parse_records(lines: &str) -> Vec<Value> {
    lines.lines().map(|line| line.parse().unwrap()).collect()
}

fn read_stored_records(cluster: &LocalCluster, path: &Path) -> Vec<Value> {
    parse_records(&run_successful(cluster.create_command().args(["log", "--data-dir"]).arg(path)))
}

/// Stops all nodes with equal logs, after which n1 has one more record, and starts n1. Returns that record, which inserts a job.
fn leave_unconfirmed_insert(cluster: &mut LocalCluster) -> Value {
    let (url, token) = (cluster.nodes()[0].url(), cluster.mint_admin_token().unwrap());
    let mut record = None;
    // On a busy machine, the leader may step down before the call arrives.
    wait_until("only n1 holds an insert", || {
        cluster.start_all().unwrap();
        cluster.run_admin_command(["leader", "transfer", "n1"]).unwrap();
        create_caller(cluster, "root", "admin").call("increment", "{}");
        cluster.run_admin_command(["verify"]).unwrap();
        let request = create_http_client().post(format!("{url}/v1/call/createJob")).bearer_auth(&token);
        cluster.nodes_mut()[1..].iter_mut().for_each(|node| node.pause().unwrap());
        drop(request.body(r#"{"zone": 1}"#).timeout(Duration::from_secs(1)).send());
        cluster.nodes_mut().iter_mut().for_each(|node| node.kill().unwrap());
        let mut logs = (0..cluster.nodes().len())
            .map(|index| read_stored_records(cluster, &cluster.data_directory(index)));
        let mut own_log = logs.next().unwrap();
        record = own_log.pop().filter(|last| last["procedure"] == "createJob");
        let get_end = |log: &[Value]| log.last().map(|last| last["cursor"].clone());
        record.is_some() && logs.all(|log| get_end(&log) == get_end(&own_log))
    });
    cluster.nodes_mut()[0].start().unwrap();
    cluster.wait_for_statuses("n1 to answer", |statuses| statuses[0].clone()).unwrap();
    record.unwrap()
}

#[test]
fn a_recovery_names_the_serial_keys_of_the_unconfirmed_records_that_it_commits() {
    let mut cluster = start_cluster_with_flags(2, &["--election-timeout-ms=400"]);
    let key = leave_unconfirmed_insert(&mut cluster)["result"]["id"].as_u64().unwrap();
    let output =
        create_admin_command(&cluster, &["recover", "--accept-data-loss", "--lost=n2"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let notices = String::from_utf8(output.stderr).unwrap();
    let lists = Vec::from_iter(notices.lines().filter(|line| line.contains("these serial keys")));
    assert!(
        matches!(lists[..], [list] if list.contains("jobs") && list.contains(&format!(" {key}."))),
        "{notices}"
    );
}

#[test]
fn readmission_counts_the_missing_records_of_a_compacted_log_that_replaced_the_recovered_tail() {
    let mut cluster = start_cluster_with_flags(3, &["--election-timeout-ms=400", "--log-retention=1KiB"]);
    let (admin, token, urls) =
        (create_caller(&cluster, "root", "admin"), cluster.mint_admin_token().unwrap(), cluster.urls());
    let shared_seq = leave_unconfirmed_insert(&mut cluster)["seq"].as_u64().unwrap() - 1;
    cluster.run_admin_command(["recover", "--accept-data-loss", "--lost=n2,n3"]).unwrap();
    cluster.wait_for_leader().unwrap();

    cluster.nodes_mut()[0].pause().unwrap();
    cluster.nodes_mut()[1..].iter_mut().for_each(|node| node.start().unwrap());
    let get = |path: &str| create_http_client().get(format!("{}{path}", urls[1])).bearer_auth(&token).send();
    wait_until("n2 serves", || get("/readyz").is_ok_and(|response| response.status() == 200));
    wait_until("n2 has compacted the first record of the lost members", || {
        (0..20).for_each(|_| drop(admin.with_url(&urls[1]).call("createJob", r#"{"zone": 1}"#)));
        let records = parse_records(&get("/v1/log").unwrap().text().unwrap());
        records.first().is_some_and(|oldest| oldest["seq"].as_u64() > Some(shared_seq + 10))
    });
    cluster.nodes_mut()[0].resume().unwrap();
    let is_sealed = |status: &NodeStatus| status.role == Role::Sealed;
    cluster.wait_for_statuses("n2 to be sealed", |statuses| statuses[1].clone().filter(is_sealed)).unwrap();

    let report = cluster.run_admin_command(["member", "readmit", "n2"]).unwrap();
    let kept_path = cluster.data_directory(1).join(report.rsplit_once("DIR/").unwrap().1.trim());
    let last_seq = read_stored_records(&cluster, &kept_path).last().unwrap()["seq"].as_u64().unwrap();
    assert_contains(report, &format!("lacks {} of its records", last_seq - shared_seq));
}

/// The majority has the files and messages of lost members beside a recovery that is in use.
#[test]
#[should_panic(expected = "known issue: no gap notice")]
fn a_cursor_of_a_recovery_that_the_majority_outlived_gets_a_gap_notice() {
    let (mut cluster, admin) = start_cluster(3);
    cluster.nodes_mut()[1..].iter_mut().for_each(|node| node.kill().unwrap());
    cluster.run_admin_command(["recover", "--accept-data-loss", "--lost=n2,n3"]).unwrap();
    cluster.wait_for_leader().unwrap();
    let response = admin.with_url(&cluster.nodes()[0].url()).send("increment", "{}");
    cluster.nodes_mut()[0].kill().unwrap();
    cluster.nodes_mut()[1..].iter_mut().for_each(|node| node.start().unwrap());
    let url = cluster.nodes()[1].url();
    let is_ready = || {
        create_http_client()
            .get(format!("{url}/readyz"))
            .send()
            .is_ok_and(|response| response.status() == 200)
    };
    wait_until("n2 serves", is_ready);
    let verdict = read_resume_verdict(&cluster, &url, response.body["cursor"].as_str().unwrap());
    assert_eq!(verdict, "event: gap", "known issue: no gap notice follows a cursor of an outlived recovery");
}

#[test]
fn an_export_from_a_sealed_node_says_that_it_is_sealed() {
    let (mut cluster, _) = start_cluster(2);
    cluster.nodes_mut()[1].kill().unwrap();
    cluster.run_admin_command(["recover", "--accept-data-loss", "--lost=n2"]).unwrap();
    cluster.wait_for_leader().unwrap();
    cluster.nodes_mut()[1].start().unwrap();
    let is_sealed = |status: &NodeStatus| status.role == Role::Sealed;
    cluster.wait_for_statuses("n2 to be sealed", |statuses| statuses[1].clone().filter(is_sealed)).unwrap();
    let mut command = cluster.create_command();
    command.args(["export", "jobs", "--timeout=3s", "--url", &cluster.urls()[1]]);
    let error = run_failing(command.arg("--secret-file").arg(cluster.secret_file()));
    assert!(!error.contains("Usage:"), "{error}");
    assert!(error.contains("sealed"), "{error}");
}

/// The second node has the files and messages of one that is recovered first.
#[test]
fn a_recovery_assigns_no_serial_key_of_an_earlier_one_that_it_never_heard_of() {
    let (mut cluster, admin) = start_cluster(2);
    cluster.nodes_mut().iter_mut().for_each(|node| node.kill().unwrap());
    let [first_key, second_key] =
        [0, 1].map(|index| recover_and_insert(&mut cluster, &admin, index)["result"]["id"].as_u64().unwrap());
    assert!(second_key > first_key, "the second recovery assigns {second_key}, and the first {first_key}");
}
