//! Tests of the clients against five real nodes. `CURLEW_BIN` overrides the path of the binary.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use curlew_client::{
    CallOptions, Client, ClientOptions, ConnectionState, CoreConfig, Endpoints, HttpClient, Subscription,
    SubscriptionItem, TokenSource,
};
use curlew_launcher::{ClusterConfig, LocalCluster, find_curlew_binary};
use curlew_protocol::frame::JoinQuery;
use curlew_types::{Payload, SystemCode};
use futures_util::future::join_all;
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(90);
const BATCH_SIZE: i64 = 400;

fn start_cluster() -> LocalCluster {
    let cluster = LocalCluster::start(ClusterConfig::new(find_curlew_binary().unwrap(), 5)).unwrap();
    cluster.deploy(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/app")).unwrap();
    cluster
}

fn create_client(cluster: &LocalCluster, token: TokenSource, node_index: usize) -> Client {
    let core =
        CoreConfig { first_endpoint_index: Some(node_index), call_timeout: TIMEOUT, ..Default::default() };
    Client::new(
        Endpoints::parse(cluster.urls()).unwrap(),
        ClientOptions { token, core, ..Default::default() },
    )
}

fn create_args(value: i64) -> Payload {
    Payload::from_value(&serde_json::json!({ "value": value })).unwrap()
}

/// Joins the ledger with the query that lists it.
async fn join_ledger(client: &Client) -> Subscription {
    let query = JoinQuery { name: "listValues".into(), args: Payload::EMPTY_OBJECT };
    client.join(vec!["ledger:main".into()], Some(query)).await.unwrap()
}

/// Checks that the query, and each join's result followed by its events, are `0..count`.
async fn check_ledger(client: &Client, subscriptions: Vec<Subscription>, count: i64) {
    let expected: Vec<i64> = (0..count).collect();
    let listed = client.query("listValues", Payload::EMPTY_OBJECT).await.result.unwrap();
    assert_eq!(listed.to_value::<Vec<i64>>().unwrap(), expected);
    for mut subscription in subscriptions {
        let mut values: Vec<i64> = subscription.result().unwrap().to_value().unwrap();
        while values.len() < expected.len() {
            match timeout(TIMEOUT, subscription.next_item()).await.unwrap() {
                Some(SubscriptionItem::Event(event)) => values.push(event.data.to_value().unwrap()),
                item => panic!("expected event {}, got {item:?}", values.len()),
            }
        }
        assert_eq!(values, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn mutations_and_events_are_exact_across_leader_kills() {
    let mut cluster = start_cluster();
    let token = TokenSource::Fixed(cluster.mint_token("ann", &["writer"]).unwrap());
    let first_leader = cluster.wait_for_leader().unwrap();
    let writer = create_client(&cluster, token.clone(), first_leader);
    let (mut subscriptions, mut count) = (vec![join_ledger(&writer).await], 0);
    for _ in 0..3 {
        let leader = cluster.wait_for_leader().unwrap();
        subscriptions.push(join_ledger(&create_client(&cluster, token.clone(), leader)).await);
        let values = count..count + BATCH_SIZE;
        let mut unsent_calls = values.clone().map(|value| writer.mutate("append", create_args(value)));
        let mut calls: Vec<_> = unsent_calls.by_ref().take(BATCH_SIZE as usize / 2).collect();
        let first_reply = calls.remove(0).await;
        // The second half is in flight at the kill, however fast the first one committed.
        calls.extend(unsent_calls);
        cluster.nodes_mut()[leader].kill().unwrap();
        subscriptions.push(join_ledger(&writer).await);
        for (value, reply) in values.zip([first_reply].into_iter().chain(join_all(calls).await)) {
            assert_eq!(reply.result.unwrap().to_value::<i64>().unwrap(), value);
        }
        count += BATCH_SIZE;
        cluster.start_all().unwrap();
    }
    check_ledger(&writer, subscriptions, count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn client_leaves_a_paused_leader() {
    let mut cluster = start_cluster();
    let leader = cluster.wait_for_leader().unwrap();
    let client =
        create_client(&cluster, TokenSource::Fixed(cluster.mint_token("ann", &["writer"]).unwrap()), leader);
    let subscription = join_ledger(&client).await;
    cluster.nodes_mut()[leader].pause().unwrap();
    client.mutate("append", create_args(0)).await.result.unwrap();
    // The paused node now reads the first attempt, and must not commit it again.
    cluster.nodes_mut()[leader].resume().unwrap();
    cluster.wait_until_ready().unwrap();
    client.mutate("append", create_args(1)).await.result.unwrap();
    check_ledger(&client, vec![subscription], 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_are_refreshed_before_and_after_they_expire() {
    let cluster = start_cluster();
    let mint_short_token = {
        let (binary, secret_file) = (find_curlew_binary().unwrap(), cluster.secret_file().to_owned());
        move || {
            let mut command = tokio::process::Command::new(&binary);
            command
                .args(["token", "--subject=ann", "--role=writer", "--ttl=2s", "--secret-file"])
                .arg(&secret_file);
            async move { String::from_utf8(command.output().await.unwrap().stdout).unwrap().trim().to_owned() }
        }
    };
    let fixed_client = create_client(&cluster, TokenSource::Fixed(mint_short_token().await), 0);
    let (is_offline, fetch_count) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let provider = TokenSource::from_provider({
        let (is_offline, fetch_count) = (is_offline.clone(), fetch_count.clone());
        move || {
            fetch_count.fetch_add(1, Ordering::Relaxed);
            let token = (!is_offline.load(Ordering::Relaxed)).then(&mint_short_token);
            async move { Ok::<_, &str>(token.ok_or("offline")?.await) }
        }
    });
    let client = create_client(&cluster, provider, 0);
    let (subscription, mut count) = (join_ledger(&client).await, 0);
    while fetch_count.load(Ordering::Relaxed) < 3 {
        client.mutate("append", create_args(count)).await.result.unwrap();
        count += 1;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }

    is_offline.store(true, Ordering::Relaxed);
    let is_reconnecting = |state: &_| matches!(state, ConnectionState::Reconnecting { .. });
    timeout(TIMEOUT, client.watch_state().wait_for(is_reconnecting)).await.unwrap().unwrap();
    let call = client.mutate("append", create_args(count));
    is_offline.store(false, Ordering::Relaxed);
    call.await.result.unwrap();
    check_ledger(&client, vec![subscription], count + 1).await;

    let is_expired = |state: &_| matches!(state, ConnectionState::Closed { error } if error.system_code() == Some(SystemCode::TokenExpired));
    timeout(TIMEOUT, fixed_client.watch_state().wait_for(is_expired)).await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn http_retry_with_a_key_gets_the_stored_outcome_after_a_leader_kill() {
    let mut cluster = start_cluster();
    let leader = cluster.wait_for_leader().unwrap();
    let mut urls = cluster.urls();
    urls.swap(0, leader);
    let token = cluster.mint_token("ann", &["writer"]).unwrap();
    let client =
        HttpClient::new(Endpoints::parse(urls).unwrap(), Some(&token)).unwrap().with_timeout(TIMEOUT);
    let append_value = async |value: i64| {
        let options = CallOptions { idempotency_key: Some(format!("key{value}")), after: None };
        client.call("append", &create_args(value), &options).await.unwrap()
    };
    let (success, rejection) = (append_value(7).await, append_value(-1).await);
    assert_eq!(&*rejection.result.as_ref().unwrap_err().code, "negative");
    cluster.nodes_mut()[leader].kill().unwrap();
    assert_eq!((append_value(7).await, append_value(-1).await), (success, rejection));
    let listed = client.call("listValues", &Payload::EMPTY_OBJECT, &CallOptions::default()).await.unwrap();
    assert_eq!(listed.result.unwrap().to_json().unwrap(), "[7]");
    assert_ne!(&*client.get_status().await.unwrap().name, cluster.nodes()[leader].name());
}
