//! What clients, gateways and the operator get after forced recoveries.

use std::io::{BufRead, BufReader};
use std::time::Duration;

use curlew_launcher::LocalCluster;

use crate::commands::create_admin_command;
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

#[test]
fn a_cursor_of_an_abandoned_recovery_gets_a_gap_notice() {
    let (mut cluster, admin) = start_cluster(2);
    cluster.add_gateway(Vec::new()).unwrap();
    cluster.start_all().unwrap();
    let gateway_url = cluster.gateways()[0].url();
    cluster.nodes_mut().iter_mut().for_each(|node| node.kill().unwrap());
    // Each node recovers alone, and the second never hears of the first's epoch. The gateway follows both.
    let [abandoned_cursor, later_cursor] = [(0, "--lost=n2"), (1, "--lost=n1")].map(|(index, flag)| {
        start_alone(&mut cluster, index);
        cluster.run_admin_command(["recover", "--accept-data-loss", flag]).unwrap();
        cluster
            .wait_for_statuses("the node and the gateway to serve one epoch", |statuses| {
                let (node, gateway) = (statuses[index].as_ref()?, statuses[2].as_ref()?);
                (node.ready && gateway.ready && node.epoch == gateway.epoch).then_some(())
            })
            .unwrap();
        let response = admin.with_url(&cluster.nodes()[index].url()).send("increment", "{}");
        response.body["cursor"].as_str().unwrap().to_owned()
    });
    for url in [cluster.nodes()[1].url(), gateway_url] {
        assert_eq!(read_resume_verdict(&cluster, &url, &abandoned_cursor), "event: gap");
        let response = admin.with_url(&url).send_with_headers("getCount", "{}", &[("Curlew-After", &abandoned_cursor)]);
        assert_eq!(response.status, 200, "{}", response.body);
    }

    // The first node is a lost member of the later recovery.
    start_alone(&mut cluster, 0);
    cluster.wait_for_leader().unwrap();
    assert_contains(read_resume_verdict(&cluster, &cluster.nodes()[0].url(), &later_cursor), "unknown_epoch");
}

#[test]
fn a_recovery_names_the_serial_keys_of_the_unconfirmed_records_that_it_commits() {
    // The leader takes calls for as long as its election timeout after it has lost its follower.
    let mut cluster = start_cluster_with_flags(2, &["--election-timeout-ms=2000"]);
    cluster.run_admin_command(["leader", "transfer", "n1"]).unwrap();
    let (url, token) = (cluster.nodes()[0].url(), cluster.mint_admin_token().unwrap());
    let create_job = |timeout| {
        let request = create_http_client().post(format!("{url}/v1/call/createJob")).bearer_auth(&token);
        request.body(r#"{"zone": 1}"#).timeout(timeout).send().map(|response| response.status())
    };
    assert_eq!(create_job(TIMEOUT).unwrap(), 200);
    cluster.nodes_mut()[1].pause().unwrap();
    assert!(create_job(Duration::from_secs(1)).is_err());
    cluster.nodes_mut()[1].kill().unwrap();

    let output = create_admin_command(&cluster, &["recover", "--accept-data-loss", "--lost=n2"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_contains(String::from_utf8(output.stderr).unwrap(), r#"these serial keys of "jobs": 2."#);
}
