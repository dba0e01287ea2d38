//! A mutation's `rateLimit`.

use super::*;

/// Sends 60 wrong PINs at once beside `inject_fault`, and compares the counts of statuses 422 and 429 with `expected_counts`.
/// Each call has a key, so that it is repeated if a change of leader leaves its outcome unknown.
fn check_burst(urls: &[String], caller: &Caller, expected_counts: [usize; 2], inject_fault: impl FnOnce()) {
    let statuses = std::thread::scope(|scope| {
        let threads = Vec::from_iter(urls.iter().cycle().take(60).enumerate().map(|(index, url)| {
            let (caller, key) = (caller.with_url(url), format!("burst-{index}"));
            scope.spawn(move || {
                caller
                    .send_with_headers("checkPin", json!({ "pin": "wrong" }), &[("Idempotency-Key", &key)])
                    .status
            })
        }));
        inject_fault();
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    let counts = [422, 429].map(|expected| statuses.iter().filter(|status| **status == expected).count());
    assert_eq!(counts, expected_counts, "{statuses:?}");
}

#[test]
fn the_count_is_exact_if_the_leader_loses_its_majority_during_the_calls() {
    let (mut cluster, _) = start_application(3, &[]);
    let (ann, leader) = (create_caller(&cluster, "ann", "user"), cluster.wait_for_leader().unwrap());
    let (urls, followers) = (cluster.urls(), [(leader + 1) % 3, (leader + 2) % 3]);
    followers.into_iter().for_each(|index| cluster.nodes_mut()[index].pause().unwrap());
    check_burst(&urls[leader..=leader], &ann, [5, 55], || {
        std::thread::sleep(std::time::Duration::from_secs(3));
        followers.into_iter().for_each(|index| cluster.nodes_mut()[index].resume().unwrap());
    });
}

#[test]
fn the_count_is_exact_across_gateways_retries_and_a_failover() {
    let (mut cluster, admin) = start_application(3, &[]);
    let ann = create_caller(&cluster, "ann", "user");
    let send_pin =
        |pin, key| ann.send_with_headers("checkPin", json!({ "pin": pin }), &[("Idempotency-Key", key)]);
    for _ in 0..4 {
        send_pin("denied", "a").expect_error(403, "access_denied", "rejected");
        assert_eq!(send_pin("right", "b").status, 200);
    }
    replace_leader(&mut cluster);
    check_burst(&cluster.urls(), &ann, [3, 57], || {});
    let refusal = send_pin("right", "c");
    refusal.expect_error(429, "rate_limited", "unknown");
    assert!(refusal.body["error"]["data"]["retryAfterMs"].as_u64() > Some(3_000_000), "{refusal:?}");
    assert_eq!(send_pin("right", "b").status, 200);
    admin.call("checkPin", json!({ "pin": "right" }));
    assert_eq!(run_command(&cluster, &["log"]).matches(r#""procedure":"checkPin""#).count(), 6);
}
