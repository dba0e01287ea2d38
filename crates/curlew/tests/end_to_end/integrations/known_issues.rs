//! The correct behaviour of actions and endpoints, where a known issue prevents it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use super::*;
use crate::backups::{create_bulk_command, start_uninitialized_cluster, take_backup};
use crate::deploys::deploy_source;

#[test]
#[should_panic(expected = "known issue: resume after a restore ends an earlier pause")]
fn resuming_a_restored_cluster_keeps_the_pauses_from_before_its_backup() {
    let (source, _) = start_application(1, &[]);
    run_command(&source, &["pause", "sendBounded"]);
    let (directory, _) = take_backup(&source);
    drop(source);
    let cluster = start_uninitialized_cluster(1);
    run_successful(&mut create_bulk_command(&cluster, "restore", directory.path()));
    assert_contains(run_command(&cluster, &["resume"]), "resumed sendSerially");
    assert_eq!(
        run_command(&cluster, &["pause", "--list"]).trim_end(),
        "sendBounded",
        "known issue: resume after a restore ends an earlier pause"
    );
}

#[test]
#[should_panic(expected = "known issue: all endpoints have one share of the query workers")]
fn an_overloaded_endpoint_gets_no_request_to_another_refused() {
    const SOURCE: &str = r#"
        import { endpoint } from "@curlew/server";
        const verify = () => Array.from({ length: 100_000 }, (_, index) => String(index)).includes("");
        export const slow = endpoint({ method: "POST", path: "/slow", verify, handler() {} });
        export const idle = endpoint({ method: "POST", path: "/idle", verify: () => true, handler() {} });"#;
    let mut cluster = prepare_cluster(1, "", &["--query-threads=2"]);
    cluster.start_all().unwrap();
    deploy_source(&cluster, SOURCE, &[]).unwrap();
    let (client, url, is_finished) = (create_http_client(), &cluster.urls()[0], AtomicBool::new(false));
    let is_refused = |path: &str| {
        let response = client.post(format!("{url}/v1/http/{path}")).send();
        std::thread::sleep(Duration::from_millis(20));
        response.is_ok_and(|response| response.status() == 429)
    };
    let deadline = Instant::now() + TIMEOUT;
    // The load lasts until the first refusal of `idle`.
    std::thread::scope(|scope| {
        for path in std::iter::repeat_n("slow", 150).chain(["idle"; 4]) {
            let (is_refused, is_finished) = (&is_refused, &is_finished);
            scope.spawn(move || {
                while !is_finished.load(Ordering::Relaxed) && Instant::now() < deadline {
                    is_finished.fetch_or(is_refused(path) && path == "idle", Ordering::Relaxed);
                }
            });
        }
    });
    assert!(!is_finished.into_inner(), "known issue: all endpoints have one share of the query workers");
}
