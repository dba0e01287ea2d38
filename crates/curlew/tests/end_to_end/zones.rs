//! `--zone` on nodes and gateways, as `curlew status` shows it.

use curlew_launcher::{ClusterConfig, LocalCluster};

use crate::support::{assert_contains, run_successful, wait_until};

#[test]
fn status_shows_the_zones_and_warns_of_one_that_holds_the_majority() {
    let config = ClusterConfig {
        node_arguments: vec!["--zone".into(), "east".into()],
        ..ClusterConfig::new(env!("CARGO_BIN_EXE_curlew"), 1)
    };
    let mut cluster = LocalCluster::start(config).unwrap();
    let index = cluster.add_gateway(vec!["--zone".into(), "west".into()]).unwrap();
    let gateway_url = cluster.gateways()[index].url();
    let mut command = cluster.create_command();
    command.args(["status", "--url"]).arg(gateway_url);
    wait_until("the gateway is ready", || {
        String::from_utf8_lossy(&command.output().unwrap().stdout).contains(", ready,")
    });
    let output = run_successful(&mut command);
    assert_contains(&output, "gateway in zone west, ready");
    assert!(output.lines().any(|line| line.starts_with("n1 ") && line.ends_with(" east")), "{output}");
    assert_contains(&output, "warning: the loss of zone east would leave no majority");
}
