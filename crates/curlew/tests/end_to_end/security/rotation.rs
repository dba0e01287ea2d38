//! Rotation of the cluster secret under load.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use curlew_node::transport::{TransportConfig, TransportError, dial_gateway_link};

use super::*;

#[test]
fn the_secret_rotates_under_load_and_the_old_one_then_opens_nothing() {
    let mut cluster = start_cluster_with_flags(3, &[]);
    let (gateway, gateway_url) = start_restricted_gateway(&cluster);
    let (old_secret, new_secret) = (read_secret(&cluster), ClusterSecret::generate(rand::random()));
    let [old_token, new_token] = [&old_secret, &new_secret].map(|secret| mint_token(secret, "ann", "driver"));
    let (old_text, new_text) = (old_secret.expose_text(), new_secret.expose_text());
    let (old_config, peer_address) =
        (TransportConfig::new("old".into(), old_secret.clone()), cluster.peer_address(0).to_string());
    let mut old_link = dial_gateway_link(&old_config, &peer_address).unwrap();
    let urls = [cluster.urls(), vec![gateway_url]].concat();
    let (is_done, call_count) = (AtomicBool::new(false), AtomicU64::new(0));

    std::thread::scope(|scope| {
        for url in &urls {
            scope.spawn(|| {
                let caller = Caller::new(url);
                while !is_done.load(Ordering::Relaxed) {
                    let key = call_count.fetch_add(1, Ordering::Relaxed).to_string();
                    let response = caller.send_with_headers("increment", "{}", &[("Idempotency-Key", &key)]);
                    assert_eq!(response.status, 200, "{response:?}");
                }
            });
        }
        // The load must end after a failure too.
        let result = catch_unwind(AssertUnwindSafe(|| {
            for (generation, text, expected_statuses) in [
                (1, format!("{old_text}\naccept {new_text}\n"), [200, 200]),
                (2, format!("{new_text}\naccept {old_text}\n"), [200, 200]),
                (3, new_text.clone(), [401, 200]),
            ] {
                std::fs::write(cluster.secret_file(), text).unwrap();
                write_gateway_credential(&cluster);
                let notice = format!("reloaded the secret generation={generation}");
                gateway.wait_for_notice(&notice);
                wait_until("the nodes have reloaded", || {
                    cluster
                        .nodes()
                        .iter()
                        .all(|node| std::fs::read_to_string(node.log_file()).unwrap().contains(&notice))
                });
                for url in &urls {
                    let get_status =
                        |token| Caller::new(url).with_token(Some(token)).send("getContext", "{}").status;
                    assert_eq!(
                        [get_status(&old_token), get_status(&new_token)],
                        expected_statuses,
                        "{url} {notice}"
                    );
                }
            }
        }));
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
    });

    wait_until("the old secret's link is closed", || old_link.receive_message().is_err());
    assert!(matches!(
        dial_gateway_link(&old_config, &peer_address),
        Err(TransportError::AuthenticationFailed)
    ));
    cluster.nodes_mut()[1].restart().unwrap();
    cluster.wait_until_ready().unwrap();
    assert_eq!(Caller::new(&urls[1]).call("getCount", "{}"), call_count.into_inner());
}

#[test]
fn a_secret_file_with_a_comment_line_keeps_its_secret_or_is_refused() {
    let cluster = start_cluster_with_flags(1, &[]);
    let (current, next) = (read_secret(&cluster), ClusterSecret::generate([2; 32]));
    let (current_text, next_text) = (current.expose_text(), next.expose_text());
    let get_status = |secret| {
        let token = mint_token(secret, "ann", "admin");
        Caller::new(&cluster.urls()[0]).with_token(Some(&token)).send("getCount", "{}").status
    };
    std::fs::write(cluster.secret_file(), format!("{current_text}\n{next_text}\n")).unwrap();
    wait_until("the file without `accept` is refused", || {
        std::fs::read_to_string(cluster.nodes()[0].log_file()).unwrap().contains("other text beside it")
    });
    assert_eq!([&current, &next].map(get_status), [200, 401]);

    std::fs::write(cluster.secret_file(), format!("{current_text}\n# the next secret\naccept {next_text}\n"))
        .unwrap();
    wait_until("the next secret is accepted", || get_status(&next) == 200);
    assert_eq!(get_status(&current), 200);
}
