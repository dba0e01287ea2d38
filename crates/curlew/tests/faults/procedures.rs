//! Application code that never returns fails alone.

use crate::support::*;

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
        let terms: Vec<_> = cluster.get_statuses()?.into_iter().flatten().map(|status| status.term).collect();
        assert_eq!(terms, [term; CLUSTER_SIZE]);
        Ok(())
    });
}

#[test]
fn a_call_that_hangs_within_a_backlog_fails_alone() {
    const NAME_COUNT: usize = 100;
    Setup { has_slow_elections: true, ..Setup::default() }.run_idle(async |cluster| {
        let leader = cluster.wait_for_leader()?;
        let client = cluster.connect_to(&[leader]);
        for (round, hang_index) in [None, Some(NAME_COUNT * 3 / 2), None].into_iter().enumerate() {
            let replies = futures_util::future::join_all((0..2 * NAME_COUNT).map(|index| {
                let name = format!("{round}:{}", index % NAME_COUNT);
                let arguments = json!({ "name": name, "shouldHang": Some(index) == hang_index });
                client.mutate("countOrHang", encode_arguments(&arguments))
            }));
            for (index, reply) in replies.await.into_iter().enumerate() {
                let result =
                    reply.result.map(|count| decode_payload(&count)).map_err(|error| error.code.to_string());
                let expected = if Some(index) == hang_index {
                    Err("time_limit_exceeded".to_owned())
                } else {
                    Ok(json!(1 + index / NAME_COUNT))
                };
                assert_eq!(result, expected, "call {index} of round {round}");
            }
        }
        Ok(())
    });
}
