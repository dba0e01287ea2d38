//! What one caller can rely on across faults: one execution, its own order, fresh reads and exact joins.

use std::future::ready;
use std::time::Duration;

use curlew_client::{CallOptions, Client, ClientOptions, Endpoints, HttpClient, TokenSource};
use curlew_gateway::token::{TokenKey, read_unix_time_ms};
use curlew_types::{ADMIN_ROLE, ClusterSecret};
use futures_util::future::join_all;
use tokio::sync::watch;

use crate::support::*;

/// Long enough for a client to connect and join.
const SHORT_TOKEN_TTL: Duration = Duration::from_secs(4);

#[test]
fn a_retry_gets_the_same_outcome_after_a_failover_a_compaction_a_wipe_and_a_full_restart() {
    Setup::default().run_idle(async |cluster| {
        let calls = [("increment", json!({})), ("takeClaim", json!({ "owner": "ann" }))];
        let send_calls = async |cluster: &Cluster<'_>, index| {
            // The second claim is rejected, and its rejection is an outcome too.
            let mut replies = Vec::new();
            for (key, (name, arguments)) in ["a", "b", "c"].into_iter().zip([&calls[0], &calls[1], &calls[1]])
            {
                replies.push(cluster.call_with_key(index, name, arguments, key).await.unwrap());
            }
            replies
        };
        let nodes = cluster.list_leader_first()?;
        let original = send_calls(cluster, nodes[0]).await;
        assert_eq!(
            original.iter().map(|reply| reply.result.is_ok()).collect::<Vec<_>>(),
            [true, true, false]
        );
        cluster.count += 1;

        cluster.kill_nodes(&nodes[..1])?;
        assert_eq!(send_calls(cluster, nodes[1]).await, original);
        cluster.write_past_retention(&nodes[1..]).await;
        cluster.wipe_node(nodes[0])?;
        cluster.start_all()?;
        assert_eq!(send_calls(cluster, nodes[0]).await, original);
        cluster.kill_nodes(&nodes)?;
        cluster.start_all()?;
        for index in nodes {
            assert_eq!(send_calls(cluster, index).await, original);
        }
        cluster.commit_increment().await;
        Ok(())
    });
}

#[test]
fn pipelined_mutations_of_one_session_commit_once_and_in_order_across_failovers() {
    const CALL_COUNT: usize = 500;
    Setup::default().run_idle(async |cluster| {
        // The session's node is the leader, and then a follower that forwards to it.
        for rank in [0, 1, 0, 1] {
            let mut nodes = cluster.list_leader_first()?;
            let leader = nodes[0];
            nodes.swap(0, rank);
            let client = cluster.connect_to(&nodes);
            let send_increment = |_| client.mutate("increment", encode_arguments(&json!({})));
            let mut pending = (0..CALL_COUNT).map(send_increment).collect::<Vec<_>>().into_iter();
            let first_reply = pending.next().unwrap().await;
            cluster.kill_nodes(&[leader])?;
            for reply in std::iter::once(first_reply).chain(join_all(pending).await) {
                cluster.count += 1;
                assert_eq!(decode_payload(&reply.result?), cluster.count);
            }
            cluster.start_all()?;
        }
        Ok(())
    });
}

#[test]
fn a_restarted_or_resumed_node_answers_no_read_from_old_state() {
    /// Reads on node `index` from the moment that it accepts connections, with or without a cursor.
    async fn expect_fresh_reads(cluster: &Cluster<'_>, index: usize, options: &[CallOptions; 2]) {
        let caller = cluster.create_http_client(index, Duration::from_millis(500));
        let expect_fresh_read = async |options| {
            wait_until("a read is answered", async || {
                let reply = caller.call("getCount", &encode_arguments(&json!({})), options).await;
                let Some(count) = reply.ok().and_then(|reply| reply.result.ok()) else { return false };
                assert_eq!(decode_payload(&count), cluster.count);
                true
            })
            .await;
        };
        join_all(options.iter().map(expect_fresh_read)).await;
    }

    async fn commit_write(cluster: &mut Cluster<'_>, writers: &[usize]) -> [CallOptions; 2] {
        cluster.count += 1;
        let reply = cluster.connect_to(writers).mutate("increment", encode_arguments(&json!({}))).await;
        [None, reply.cursor].map(|after| CallOptions { after, idempotency_key: None })
    }

    Setup::with_proxies().run_idle(async |cluster| {
        // Otherwise a gateway would hide its node's state by asking another node.
        cluster.network().block_gateway_links();
        let nodes = cluster.list_leader_first()?;
        cluster.nodes_mut()[nodes[0]].pause()?;
        cluster.kill_nodes(&nodes[1..2])?;
        let options = commit_write(cluster, &nodes[2..]).await;
        cluster.nodes_mut()[nodes[0]].resume()?;
        expect_fresh_reads(cluster, nodes[0], &options).await;
        cluster.start_nodes(&nodes[1..2])?;
        expect_fresh_reads(cluster, nodes[1], &options).await;

        cluster.wait_until_ready()?;
        let options = commit_write(cluster, &nodes).await;
        cluster.kill_nodes(&nodes)?;
        cluster.start_nodes(&nodes)?;
        join_all(nodes.iter().map(|&index| expect_fresh_reads(cluster, index, &options))).await;
        Ok(())
    });
}

#[test]
fn the_result_of_a_join_and_its_events_meet_exactly_under_constant_writes() {
    Setup::default().run_idle(async |cluster| {
        let write_forever = async || {
            loop {
                join_all((0..8).map(|_| call_mutation(&cluster.client, "increment", json!({})))).await;
            }
        };
        let join_repeatedly = async |index| {
            let client = cluster.connect_to(&[index]);
            for _ in 0..20 {
                let mut listener = Listener::join(&client).await;
                listener.expect_events_through(listener.count + 10).await;
            }
        };
        tokio::select! {
            _ = write_forever() => {}
            _ = join_all(ALL_NODES.map(join_repeatedly)) => {}
        }
        Ok(())
    });
}

#[test]
fn a_client_whose_token_expired_during_an_outage_refreshes_resumes_and_commits_once() {
    Setup::default().run_idle(async |cluster| {
        let secret = ClusterSecret::parse(&std::fs::read_to_string(cluster.secret_file())?)?;
        let key = TokenKey::new(&secret);
        let mint_token = |ttl| key.mint("ann", &[ADMIN_ROLE.to_owned()], read_unix_time_ms(), ttl);
        // Like an application that is suspended, the provider has only the old token until it is replaced.
        let (token_sender, token) = watch::channel(mint_token(TIMEOUT)?);
        let token_source = TokenSource::from_provider(move || ready(anyhow::Ok(token.borrow().clone())));
        let options = ClientOptions { token: token_source, ..ClientOptions::default() };
        // On a busy machine the token can expire before the join. A new client then repeats the setup.
        let started_at = std::time::Instant::now();
        let (client, mut listener) = loop {
            token_sender.send_replace(mint_token(SHORT_TOKEN_TTL)?);
            let client = Client::new(Endpoints::parse(cluster.urls())?, options.clone());
            if let Ok(listener) = tokio::time::timeout(SHORT_TOKEN_TTL, Listener::join(&client)).await {
                break (client, listener);
            }
            assert!(started_at.elapsed() < TIMEOUT, "no client joined within its token's lifetime");
        };

        ALL_NODES.iter().try_for_each(|&index| cluster.nodes_mut()[index].pause())?;
        let pending = client.mutate("increment", encode_arguments(&json!({})));
        tokio::time::sleep(SHORT_TOKEN_TTL).await;
        ALL_NODES.iter().try_for_each(|&index| cluster.nodes_mut()[index].resume())?;
        let stale_caller = HttpClient::new(Endpoints::parse(cluster.urls())?, Some(&token_sender.borrow()))?;
        wait_until("the old token is refused", async || {
            let reply =
                stale_caller.call("getCount", &encode_arguments(&json!({})), &Default::default()).await;
            reply.is_ok_and(|reply| reply.result.is_err_and(|error| &*error.code == "token_expired"))
        })
        .await;
        call_mutation(&cluster.client, "increment", json!({})).await;

        token_sender.send_replace(mint_token(10 * TIMEOUT)?);
        pending.await.result?;
        cluster.count = 2;
        cluster.commit_increment().await;
        listener.expect_events_through(cluster.count).await;
        Ok(())
    });
}

#[test]
fn a_session_that_left_a_silent_socket_survives_the_end_of_that_socket() {
    Setup::default().run_idle(async |cluster| {
        let nodes = cluster.list_leader_first()?;
        cluster.client = cluster.connect_to(&nodes[1..]);
        let mut listener = Listener::join(&cluster.client).await;
        // This node holds the session's next call unread, and gets to it after the client has moved on.
        cluster.nodes_mut()[nodes[1]].pause()?;
        cluster.commit_increments().await;
        cluster.nodes_mut()[nodes[1]].resume()?;
        cluster.wait_until_ready()?;
        cluster.commit_increments().await;
        listener.expect_events_through(cluster.count).await;
        Ok(())
    });
}
