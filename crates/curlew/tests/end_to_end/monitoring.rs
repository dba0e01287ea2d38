//! `/metrics`, the alert rules and the JSON log.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use curlew_launcher::{ClusterConfig, LocalCluster};
use serde_json::{Value, json};

use crate::support::*;

struct Scrape {
    text: String,
    /// By name and labels, as they stand in `text`.
    values: BTreeMap<String, f64>,
}

impl Scrape {
    fn fetch(url: &str, token: Option<&str>) -> Self {
        let request = create_http_client().get(format!("{url}/metrics"));
        let request = token.into_iter().fold(request, |request, token| request.bearer_auth(token));
        let text = request.send().unwrap().error_for_status().unwrap().text().unwrap();
        let samples =
            text.lines().filter(|line| !line.starts_with('#')).map(|line| line.rsplit_once(' ').unwrap());
        let values = samples.map(|(series, value)| (series.to_owned(), value.parse().unwrap())).collect();
        Self { text, values }
    }

    fn list_families(&self) -> BTreeSet<&str> {
        self.text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next()).collect()
    }
}

fn read_sum(urls: &[String], token: &str, series: &str) -> Option<f64> {
    let read_value = |url: &String| Scrape::fetch(url, Some(token)).values.get(series).copied();
    urls.iter().filter_map(read_value).reduce(|sum, value| sum + value)
}

#[track_caller]
fn wait_for_sum(urls: &[String], token: &str, series: &str, is_expected: impl Fn(f64) -> bool) {
    wait_until(series, || read_sum(urls, token, series).is_some_and(&is_expected));
}

/// Returns the metrics that a file of the repository names, without a histogram's suffix.
fn list_named_metrics(relative_path: &str) -> BTreeSet<String> {
    let text =
        std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path));
    let text = text.unwrap();
    // The section on logs names modules, which have the same prefix.
    let words = text.split("## Logs").next().unwrap().split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let is_metric = |word: &&str| {
        word.starts_with("curlew_") || (cfg!(target_os = "linux") && word.starts_with("process_"))
    };
    words.filter(is_metric).map(|name| name.trim_end_matches("_bucket").to_owned()).collect()
}

#[test]
fn metrics_follow_calls_tasks_and_listeners_and_match_their_documentation() {
    check_metrics(1);
    check_metrics(3);
}

fn read_term(cluster: &LocalCluster) -> Option<u64> {
    cluster.get_statuses().unwrap().iter().flatten().map(|status| status.term).max()
}

fn check_metrics(node_count: usize) {
    let (cluster, admin) = start_cluster(node_count);
    let (urls, token) = (cluster.urls(), cluster.mint_token("prometheus", &["metrics"]).unwrap());
    let expect_sum = |series: &str, expected: f64| wait_for_sum(&urls, &token, series, |sum| sum == expected);
    // After an election, two nodes may answer one call's attempts, and a task's attempt may be counted by both
    // leaders or by neither. One node has no election, so its counts are always checked.
    let initial_term = read_term(&cluster);
    let has_new_leader = || node_count > 1 && read_term(&cluster) > initial_term;
    let expect_count = |series: &str, expected: f64| {
        wait_until(series, || read_sum(&urls, &token, series) == Some(expected) || has_new_leader());
    };
    let mut ticks = admin.open_events("room=ticks", &[]).unwrap();
    for url in &urls {
        admin.with_url(url).call("increment", json!({ "name": "a" }));
    }
    admin.call("getCount", json!({ "name": "a" }));
    admin.send("acceptJob", json!({ "jobId": 1 }));
    admin.send("increment", json!({ "name": 1 }));
    for (key, delay_ms, failing_attempts) in [("failed", 0, 3), ("later", 3_600_000, 0), ("now", 0, 0)] {
        let schedule = json!({ "key": key, "delayMs": delay_ms });
        admin.call("scheduleTick", json!({ "schedule": schedule, "failingAttempts": failing_attempts }));
    }
    ticks.read_data();

    expect_count(r#"curlew_procedure_calls_total{code="ok",procedure="increment"}"#, node_count as f64);
    expect_count(r#"curlew_procedure_calls_total{code="invalid_arguments",procedure="increment"}"#, 1.0);
    expect_count(r#"curlew_procedure_calls_total{code="app",procedure="acceptJob"}"#, 1.0);
    expect_count(r#"curlew_procedure_calls_total{code="ok",procedure="getCount"}"#, 1.0);
    expect_count(r#"curlew_task_attempts_total{result="failed",task="tick"}"#, 3.0);
    expect_count(r#"curlew_task_attempts_total{result="ok",task="tick"}"#, 1.0);
    expect_count("curlew_task_lateness_seconds_count", 2.0);
    for series in [
        r#"curlew_tasks{state="pending"}"#,
        r#"curlew_tasks{state="failed"}"#,
        r#"curlew_table_rows{table="counters"}"#,
        "curlew_ready",
    ] {
        expect_sum(series, node_count as f64);
    }
    expect_sum(&format!(r#"curlew_member_lag_records{{member="n{node_count}"}}"#), 0.0);
    expect_sum("curlew_is_leader", 1.0);
    expect_sum("curlew_connections", 1.0);
    let stages = ["queue", "execute", "replicate", "sync", "apply", "emit", "query_queue", "query"];
    let stage_counts =
        stages.map(|stage| format!("curlew_stage_duration_seconds_count{{stage=\"{stage}\"}}"));
    let run_times = ["increment", "getCount"]
        .map(|name| format!("curlew_procedure_run_seconds_total{{procedure=\"{name}\"}}"));
    for series in stage_counts.iter().chain(&run_times) {
        wait_for_sum(&urls, &token, series, |sum| sum > 0.0);
    }
    drop(ticks);
    expect_sum("curlew_connections", 0.0);

    let scrapes = Vec::from_iter(urls.iter().map(|url| Scrape::fetch(url, Some(&token))));
    let served = BTreeSet::from_iter(scrapes.iter().flat_map(Scrape::list_families).map(String::from));
    let documented = list_named_metrics("docs/operations/monitoring.md");
    assert_eq!(documented.difference(&served).next(), None, "a documented metric is not served");
    assert_eq!(
        served.difference(&documented).find(|name| name.starts_with("curlew_")),
        None,
        "a metric is not documented"
    );
    let anonymous = Scrape::fetch(&urls[0], None);
    for name in list_named_metrics("examples/monitoring/alerts.yml") {
        assert!(anonymous.list_families().contains(&*name), "an alert uses {name}, which is not served");
    }
}

#[test]
fn callers_create_no_series_and_see_no_application_names() {
    let (cluster, admin) = start_cluster(1);
    let (urls, token) = (cluster.urls(), cluster.mint_token("admin", &["admin"]).unwrap());
    admin.call("increment", json!({ "name": "a" }));
    for index in 0..20 {
        admin.send(&format!("invented{index}"), json!({}));
    }
    let series = r#"curlew_procedure_calls_total{code="unknown_procedure",procedure="(unknown)"}"#;
    wait_for_sum(&urls, &token, series, |sum| sum == 20.0);
    assert!(!Scrape::fetch(&urls[0], Some(&token)).text.contains("invented"));

    for token in [None, Some(cluster.mint_token("ann", &["driver"]).unwrap())] {
        let scrape = Scrape::fetch(&urls[0], token.as_deref());
        assert_eq!(scrape.values[r#"curlew_calls_total{code="unknown_procedure"}"#], 20.0);
        assert!(["procedure=", "table=", "task="].iter().all(|label| !scrape.text.contains(label)));
    }
    let forged = create_http_client().get(format!("{}/metrics", urls[0])).bearer_auth(format!("{token}A"));
    assert_eq!(forged.send().unwrap().status(), 401);
}

#[test]
fn a_standalone_gateway_reports_a_listener_that_does_not_read() {
    let mut cluster = start_empty_cluster(1);
    let source = r#"export const news = room({ key: null, events: { item: t.string() } });
        export const publish = mutation({ handler(ctx) { ctx.emit(news, null, "item", "x".repeat(50_000)); } });"#;
    cluster.deploy(create_application(source).path()).unwrap();
    let index = cluster.add_gateway(Vec::new()).unwrap();
    cluster.wait_until_ready().unwrap();
    let urls = [cluster.gateways()[index].url()];
    let (admin, token) = (create_caller(&cluster, "admin", "admin"), cluster.mint_token("ann", &[]).unwrap());
    wait_for_sum(&urls, &token, "curlew_ready", |sum| sum == 1.0);
    let stream = admin.with_url(&urls[0]).open_events("room=news", &[]).unwrap();
    wait_until("the listener has stalled", || {
        (0..10).for_each(|_| drop(admin.call("publish", "{}")));
        Scrape::fetch(&urls[0], None).values["curlew_stalled_connections"] == 1.0
    });
    drop(stream);
    wait_for_sum(&urls, &token, "curlew_stalled_connections", |sum| sum == 0.0);
    let scrape = Scrape::fetch(&urls[0], None);
    assert!(scrape.values["curlew_sent_bytes_total"] > 50_000.0);
    assert!(!scrape.list_families().contains("curlew_state_bytes"));
}

#[test]
fn the_most_verbose_json_log_holds_no_token() {
    let config = ClusterConfig {
        timeout: TIMEOUT,
        node_arguments: ["--log-level=trace", "--log-format=json"].map(Into::into).into(),
        ..ClusterConfig::new(BINARY, 1)
    };
    let cluster = LocalCluster::start(config).unwrap();
    let source = r#"export const greet = mutation({ handler: () => console.warn('a "quoted"\nline') });
        export const logEnd = query({ handler: () => console.log("the end of the test") });
        export const news = room({ key: null, events: {} });"#;
    cluster.deploy(create_application(source).path()).unwrap();
    let (url, valid) = (&cluster.urls()[0], cluster.mint_token("admin", &["admin"]).unwrap());
    for token in [&valid, &format!("{valid}A")] {
        let is_valid = *token == valid;
        assert_eq!(Caller::new(url).with_token(Some(token)).send("greet", "{}").status == 200, is_valid);
        assert_eq!(
            Caller::new(url).open_events(&format!("room=news&access_token={token}"), &[]).is_ok(),
            is_valid
        );
        let (mut socket, _) = tungstenite::connect(format!("{}/v1/ws", url.replace("http", "ws"))).unwrap();
        socket.send(json!({ "hello": { "version": 2, "token": token } }).to_string().into()).unwrap();
        assert_contains(socket.read().unwrap(), if is_valid { "welcome" } else { "closed" });
    }

    // A thread writes the lines in order, so those of the requests above precede that of this call.
    let mut log = String::new();
    Caller::new(url).with_token(Some(&valid)).call("logEnd", "{}");
    wait_until("the log holds the last call's line", || {
        log = std::fs::read_to_string(cluster.nodes()[0].log_file()).unwrap();
        log.contains("the end of the test")
    });
    let secret = std::fs::read_to_string(cluster.secret_file()).unwrap();
    assert!(valid.split('.').chain([secret.trim()]).all(|part| !log.contains(part)), "{log}");
    let complete_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let entries = Vec::from_iter(complete_lines.map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let entry = entries.iter().find(|entry| entry["target"] == "application").unwrap();
    assert_eq!((&entry["level"], &entry["text"]), (&json!("INFO"), &json!("a \"quoted\"\nline")));
}
