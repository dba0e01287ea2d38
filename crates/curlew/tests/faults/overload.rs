//! One caller that sends more than the cluster can run.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use serde_json::Value;

use crate::support::*;

/// Sends `call_count` anonymous calls to node 0, each on its own connection, and reads no response.
fn send_calls(cluster: &Cluster<'_>, name: &str, args: &Value, call_count: usize) -> Result<Vec<TcpStream>> {
    let body = args.to_string();
    let request = format!(
        "POST /v1/call/{name} HTTP/1.1\r\nHost: test\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let send_call = |_| {
        let mut socket = TcpStream::connect(cluster.nodes()[0].address())?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.write_all(request.as_bytes())?;
        Ok(socket)
    };
    (0..call_count).map(send_call).collect()
}

fn count_unanswered(sockets: &[TcpStream]) -> usize {
    let is_unanswered =
        |socket: &&TcpStream| socket.set_nonblocking(true).and_then(|()| socket.peek(&mut [0])).is_err();
    sockets.iter().filter(is_unanswered).count()
}

fn read_status(socket: &TcpStream) -> Result<u16> {
    socket.set_nonblocking(false)?;
    let mut line = String::new();
    BufReader::new(socket).read_line(&mut line)?;
    Ok(line.split(' ').nth(1).unwrap_or_default().parse()?)
}

#[test]
fn other_callers_overtake_the_backlog_of_one_that_sends_slow_calls() {
    Setup { has_slow_elections: true, ..Setup::default() }.run_idle(async |cluster| {
        let client = cluster.connect_to(&[0]);
        call_query(&client, "getCount", json!({})).await;
        // Each takes at least 50 ms, so the backlog outlasts the time for which a call may wait.
        let args = json!({ "stepCount": 10_000_000 });
        let queries = send_calls(cluster, "spinInQuery", &args, 200)?;
        call_query(&client, "getCount", json!({})).await;
        assert!(count_unanswered(&queries) > 100);
        let statuses = queries.iter().map(read_status).collect::<Result<Vec<_>>>()?;
        assert!(statuses.contains(&429), "{statuses:?}");

        let mutations = send_calls(cluster, "spinInMutation", &args, 200)?;
        wait_until("a mutation is answered", async || count_unanswered(&mutations) < 200).await;
        assert_eq!(call_mutation(&client, "increment", json!({})).await, 1);

        assert!(count_unanswered(&mutations) > 100);
        wait_until("the caller's further calls are refused", async || {
            let probe = send_calls(cluster, "spinInMutation", &args, 1).unwrap();
            call_mutation(&client, "getTime", json!({})).await;
            count_unanswered(&probe) == 0 && read_status(&probe[0]).unwrap() == 429
        })
        .await;
        Ok(())
    });
}

#[test]
fn a_large_mutation_is_checked_and_deduplicated_like_a_small_one() {
    Setup::default().run_idle(async |cluster| {
        let follower = cluster.list_leader_first()?[1];
        let create_args = |last: Value| json!({ "stepCount": 0, "values": ([vec![json!(1); 200_000], vec![last]].concat()) });
        let mut outcomes = Vec::new();
        for last in [json!("text"), json!(2), json!(2), json!(3)] {
            let args = create_args(last);
            let mut reply = cluster.call_with_key(follower, "spinInMutation", &args, "key").await?;
            // A gateway that switches nodes under a call reports its refusal as unknown.
            for _ in 0..3 {
                if reply.result.as_ref().is_err_and(|error| &*error.code == "outcome_unknown") {
                    reply = cluster.call_with_key(follower, "spinInMutation", &args, "key").await?;
                }
            }
            outcomes.push((reply.seq(), reply.result.err().map(|error| error.code.into_string())));
        }
        let (refusal, success) = (|code: &str| (None, Some(code.to_owned())), (outcomes[1].0, None));
        assert!(success.0.is_some());
        assert_eq!(outcomes, [refusal("invalid_arguments"), success.clone(), success, refusal("idempotency_key_reused")]);
        Ok(())
    });
}
