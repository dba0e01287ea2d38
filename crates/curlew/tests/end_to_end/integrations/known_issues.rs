//! The correct behaviour of actions, where a known issue prevents it.

#[cfg(target_os = "linux")]
use std::{io::Read, net::TcpListener, time::Duration};

use super::*;
use crate::deploys::deploy_source;

/// An action with one attempt, whose handler stores the response's status.
const SOURCE: &str = r#"
import { action } from "@curlew/server";
export const statuses = table({ status: t.int() }, { primaryKey: "status" });
export const listStatuses = query({ handler: (ctx) => ctx.db.scan(statuses, {}).map((row) => row.status) });
export const upload = action({
  args: { url: t.string(), size: t.int() }, timeoutMs: 600_000, retry: { maxAttempts: 1 },
  request: (_, { url, size }) => ({ url, body: "x".repeat(size) }),
  handler(ctx, _, { status }) { ctx.db.insert(statuses, { status }); },
});
export const schedule = mutation({ args: { url: t.string(), size: t.int() },
  handler: (ctx, args) => ctx.tasks.schedule(upload, args) });
"#;

fn schedule_upload(node_count: usize, url: &str, size_bytes: usize) -> LocalCluster {
    let mut cluster = prepare_cluster(node_count, "", &[]);
    cluster.start_all().unwrap();
    deploy_source(&cluster, SOURCE, &[]).unwrap();
    create_caller(&cluster, "admin", "admin").call("schedule", json!({ "url": url, "size": size_bytes }));
    cluster
}

fn wait_for_status(admin: &Caller) -> Value {
    let get_status = || admin.call("listStatuses", json!({}))[0].clone();
    wait_until("the handler has committed", || !get_status().is_null());
    get_status()
}

#[test]
#[should_panic(expected = "known issue: a crash loses the response")]
fn a_handler_gets_the_response_to_a_request_from_before_a_crash() {
    let origin = Origin::start();
    let mut cluster = schedule_upload(1, &origin.url, 1);
    let request = origin.take_request();
    cluster.nodes_mut()[0].kill().unwrap();
    request.respond(200, "");
    cluster.start_all().unwrap();
    let status = wait_for_status(&create_caller(&cluster, "admin", "admin"));
    assert_eq!(status, 200, "known issue: a crash loses the response");
}

/// A node starts its HTTP client with its first attempt.
#[cfg(target_os = "linux")]
fn has_egress_thread(node: &curlew_launcher::ServerProcess) -> bool {
    let mut threads = std::fs::read_dir(format!("/proc/{}/task", node.pid().unwrap())).unwrap().flatten();
    threads.any(|thread| std::fs::read(thread.path().join("comm")).is_ok_and(|name| name == b"egress\n"))
}

#[test]
#[cfg(target_os = "linux")]
#[should_panic(expected = "known issue: the kernel of a paused leader sends a request after its handler")]
fn no_request_of_a_paused_leader_is_completed_after_its_handler() {
    // It exceeds the origin's receive buffer, and fits the node's send buffer.
    const SIZE_BYTES: usize = 300_000;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut cluster = schedule_upload(3, &format!("http://{}", listener.local_addr().unwrap()), SIZE_BYTES);
    let (mut stream, _) = listener.accept().unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.peek(&mut [0]).unwrap();
    // An election on a busy machine may have replaced the sender as the leader.
    let sender_index = cluster.nodes().iter().position(has_egress_thread).unwrap();
    cluster.nodes_mut()[sender_index].pause().unwrap();
    let admin = create_caller(&cluster, "admin", "admin").with_url(&cluster.urls()[(sender_index + 1) % 3]);
    assert_eq!(wait_for_status(&admin), 0);
    stream.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    assert!(
        stream.read_exact(&mut vec![0; SIZE_BYTES]).is_err(),
        "known issue: the kernel of a paused leader sends a request after its handler"
    );
}
