//! Application code that never returns fails alone.

use crate::support::*;

const ABANDON_MESSAGE: &str = "replacing a thread that is stuck in application code";

#[test]
fn endless_procedures_and_poisonous_tasks_cause_no_election() {
    Setup { has_slow_elections: true, ..Setup::default() }.run_under_load(async |cluster, _| {
        let leader = cluster.wait_for_leader()?;
        let term = cluster.wait_for_status(leader, "to answer", |_| true)?.term;
        let client = cluster.connect_to(&[leader]);
        for kind in ["loop", "builtin"] {
            let arguments = encode_arguments(&json!({ "kind": kind }));
            let replies = tokio::join!(
                client.query("hangInQuery", arguments.clone()),
                client.mutate("hangInMutation", arguments)
            );
            for reply in <[_; 2]>::from(replies) {
                assert_eq!(&*reply.result.unwrap_err().code, "time_limit_exceeded");
            }
            call_mutation(&client, "scheduleHang", json!({ "kind": kind })).await;
            wait_until("the task has failed", async || {
                cluster.commit_increment().await;
                call_query(&client, "getTask", json!({ "key": kind })).await["failed"] == true
            })
            .await;
        }
        assert_eq!(call_query(&client, "getClaimOwner", json!({})).await, json!(null));
        assert!(cluster.count_log_messages(leader, ABANDON_MESSAGE) > 0, "the builtin was interrupted");
        let terms: Vec<_> = cluster.get_statuses()?.into_iter().flatten().map(|status| status.term).collect();
        assert_eq!(terms, [term; CLUSTER_SIZE]);
        Ok(())
    });
}
