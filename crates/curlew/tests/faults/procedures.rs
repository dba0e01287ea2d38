//! Application code that never returns, or that crashes, fails alone.

use std::fs;
use std::time::{Duration, Instant};

use curlew_client::CallOptions;
use curlew_launcher::{ClusterConfig, LocalCluster, ServerProcess};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::*;

/// The application logs it in a call or task that then runs until its time limit.
const HANG_MESSAGE: &str = "starting to hang";
const CRASH_MESSAGE: &str = "the node crashed in a request or task";

/// Returns the CPU time of `node`, in hundredths of a second.
fn read_cpu_ticks(node: &ServerProcess) -> Result<u64> {
    let text = fs::read_to_string(format!("/proc/{}/stat", node.pid().unwrap()))?;
    let times = text.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
    Ok(times.map(str::parse::<u64>).sum::<Result<_, _>>()?)
}

/// Raises `SIGABRT` in the thread of `node` that runs a call or a task, as a panic there does.
#[allow(unsafe_code)]
fn abort_hanging_thread(node: &ServerProcess, name: &str) -> Result<()> {
    let process_id = node.pid().unwrap();
    let running_status = format!("({name}) R ");
    // For a moment, another thread of that name may be running, or the hanging one may be blocked.
    let deadline = Instant::now() + TIMEOUT;
    let thread = loop {
        let threads = fs::read_dir(format!("/proc/{process_id}/task"))?.flatten();
        let mut running = Vec::from_iter(threads.filter(|thread| {
            fs::read_to_string(thread.path().join("stat")).is_ok_and(|text| text.contains(&running_status))
        }));
        if running.len() == 1 {
            break running.remove(0);
        }
        assert!(Instant::now() < deadline, "{} threads named {name} are running, expected 1", running.len());
    };
    let thread_id: libc::c_long = thread.file_name().to_string_lossy().parse()?;
    let [process_id, signal] = [process_id.into(), libc::c_long::from(libc::SIGABRT)];
    // SAFETY: the call takes no pointer, and signals a child of this test.
    assert_eq!(unsafe { libc::syscall(libc::SYS_tgkill, process_id, thread_id, signal) }, 0);
    Ok(())
}

fn count_hangs(cluster: &Cluster<'_>) -> [usize; CLUSTER_SIZE] {
    ALL_NODES.map(|index| cluster.count_log_messages(index, HANG_MESSAGE))
}

/// Checks that no node has started to hang since the last crash report.
fn check_no_hang_follows_crash(cluster: &Cluster<'_>) {
    let logs = ALL_NODES.map(|index| cluster.read_log(index));
    // Each line starts with its time.
    let find_last_line = |message| {
        logs.iter().flat_map(|log| log.lines()).filter(|line| line.contains(message)).max().unwrap()
    };
    let (hang_line, crash_line) = (find_last_line(HANG_MESSAGE), find_last_line(CRASH_MESSAGE));
    assert!(hang_line < crash_line, "{hang_line}\nfollows\n{crash_line}");
}

/// Runs `start_hang`, applies `crash` to the node that then hangs for the `run_count`th time, and restarts that node
/// after it has exited. Returns the result of `start_hang`.
async fn crash_during_hang<T>(
    cluster: &mut Cluster<'_>,
    start_hang: impl Future<Output = T>,
    run_count: usize,
    crash: impl FnOnce(&ServerProcess) -> Result<()>,
) -> Result<T> {
    let old_counts = count_hangs(cluster);
    let crash_node = async {
        let mut hanging_node = None;
        wait_until("a node hangs", async || {
            let counts = count_hangs(cluster);
            hanging_node =
                ALL_NODES.into_iter().find(|&index| counts[index] >= old_counts[index] + run_count);
            hanging_node.is_some()
        })
        .await;
        let node = &mut cluster.nodes_mut()[hanging_node.unwrap()];
        crash(node)?;
        wait_until("the node has exited", async || node.poll_exit().unwrap().is_some()).await;
        anyhow::Ok(node.start()?)
    };
    let (result, crash_result) = tokio::join!(start_hang, crash_node);
    crash_result.map(|()| result)
}

#[test]
fn crashes_and_timeouts_inside_the_engine_fail_alone_and_free_their_cores() {
    Setup { has_slow_elections: true, ..Setup::default() }.run_idle(async |cluster| {
        let leader = cluster.wait_for_leader()?;
        let client = cluster.connect_to(&[leader]);
        let user = cluster.connect_as_user(leader)?;
        for (kind, expected) in [("weakMap", "stack_limit_exceeded"), ("prototypes", "time_limit_exceeded")] {
            let arguments = encode_arguments(&json!({ "kind": kind }));
            let replies = tokio::join!(
                client.query("hangInQuery", arguments.clone()),
                user.query("hangInAccess", arguments.clone()),
                client.mutate("hangInMutation", arguments)
            );
            for reply in <[_; 3]>::from(replies) {
                // A slow machine reaches the time limit while it builds the chain.
                let code = reply.result.unwrap_err().code;
                assert!([expected, "time_limit_exceeded"].contains(&&*code), "{kind}: {code}");
            }
            call_mutation(&client, "scheduleHang", json!({ "kind": kind })).await;
            wait_until("the task has failed", async || {
                call_query(&client, "getTask", json!({ "key": kind })).await["failed"] == true
            })
            .await;
        }
        let old_ticks = read_cpu_ticks(&cluster.nodes()[leader])?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        let tick_count = read_cpu_ticks(&cluster.nodes()[leader])? - old_ticks;
        assert!(tick_count < 30, "the idle leader used {tick_count}% of a core");
        assert_eq!(call_query(&client, "getClaimOwner", json!({})).await, json!(null));
        assert_eq!(cluster.wait_for_leader()?, leader);
        Ok(())
    });
}

#[test]
fn work_in_which_a_node_crashed_does_not_run_again_but_a_kill_blames_nothing() {
    Setup::default().run_idle(async |cluster| {
        let client = cluster.connect_to(&ALL_NODES);
        let arguments = json!({ "kind": "loop" });
        let call_hang = async || client.mutate("hangInMutation", encode_arguments(&arguments)).await;
        // A mutation or task starts on the executor, and then again on a worker.
        let abort_worker = |node: &ServerProcess| abort_hanging_thread(node, "speculator");
        let error = crash_during_hang(cluster, call_hang(), 2, abort_worker).await?.result.unwrap_err();
        assert!(error.is_node_crash(), "{error}");
        cluster.wait_until_ready()?;
        // A gateway that changes its node resends the call, so more than one attempt may precede the crash.
        check_no_hang_follows_crash(cluster);
        let call_run_count: usize = count_hangs(cluster).iter().sum();

        let schedule_hang = call_mutation(&client, "scheduleHang", arguments.clone());
        crash_during_hang(cluster, schedule_hang, 2, abort_worker).await?;
        let read_task = async || call_query(&client, "getTask", json!({ "key": "loop" })).await;
        wait_until("the task has failed", async || read_task().await["failed"] == true).await;
        assert_eq!(read_task().await["attempt"], 1);
        assert_eq!(count_hangs(cluster).iter().sum::<usize>(), call_run_count + 2);

        for signal in [Signal::KILL, Signal::ABORT] {
            cluster.wait_until_ready()?;
            let kill_node = |node: &ServerProcess| {
                Ok(kill_process(Pid::from_raw(node.pid().unwrap().cast_signed()).unwrap(), signal)?)
            };
            let error = crash_during_hang(cluster, call_hang(), 1, kill_node).await?.result.unwrap_err();
            assert_eq!(&*error.code, "time_limit_exceeded", "{signal:?}");
        }
        Ok(())
    });
}

#[test]
fn an_attempt_that_reaches_a_crashing_node_does_not_run() {
    Setup::default().run_idle(async |cluster| {
        let leader = cluster.wait_for_leader()?;
        let client = cluster.create_http_client(leader, TIMEOUT);
        let log_files = ALL_NODES.map(|index| cluster.nodes()[index].log_file().to_owned());
        let arguments = encode_arguments(&json!({ "kind": "loop" }));
        let options = CallOptions { idempotency_key: Some("key".into()), after: None };
        // The node exits during both attempts, so they may get no reply.
        let send_attempt = async || drop(client.call("hangInMutation", &arguments, &options).await);
        let send_late_attempt = async {
            let has_report = |path| fs::read_to_string(path).unwrap().contains(CRASH_MESSAGE);
            wait_until("the crash is reported", async || log_files.iter().any(has_report)).await;
            send_attempt().await;
        };
        let attempts = futures_util::future::join(send_attempt(), send_late_attempt);
        crash_during_hang(cluster, attempts, 2, |node| abort_hanging_thread(node, "speculator")).await?;
        cluster.wait_until_ready()?;
        check_no_hang_follows_crash(cluster);
        Ok(())
    });
}

#[test]
fn a_query_in_which_a_node_crashed_does_not_run_on_the_next_node() {
    Setup::default().run_idle(async |cluster| {
        let client = cluster.connect_to(&ALL_NODES);
        let arguments = encode_arguments(&json!({}));
        let call_hang = client.query("logAndHangInQuery", arguments.clone());
        let abort_worker = |node: &ServerProcess| abort_hanging_thread(node, "query-worker");
        // A client that finds its node slow may have sent the query to a second one before the crash.
        crash_during_hang(cluster, call_hang, 1, abort_worker).await?;
        cluster.wait_until_ready()?;
        for node in ALL_NODES {
            let reply = cluster.connect_to(&[node]).query("logAndHangInQuery", arguments.clone()).await;
            assert!(reply.result.as_ref().is_err_and(|error| error.is_node_crash()), "{node}: {reply:?}");
        }
        assert_eq!(call_query(&client, "getClaimOwner", json!({})).await, json!(null));
        Ok(())
    });
}

#[tokio::test]
async fn a_single_node_does_not_run_again_the_task_in_which_it_crashed() -> Result<()> {
    let mut config = ClusterConfig::new(env!("CARGO_BIN_EXE_curlew"), 1);
    // Without workers, the task stays on the executor's thread.
    config.node_arguments.push("--speculation-threads=0".into());
    let mut cluster = LocalCluster::start(config)?;
    cluster.deploy(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/app").as_ref())?;
    cluster.run_admin_command(["call", "scheduleHang", r#"{"kind":"loop"}"#])?;
    let node = &mut cluster.nodes_mut()[0];
    let log_file = node.log_file().to_owned();
    let count_hangs = || fs::read_to_string(&log_file).unwrap().matches(HANG_MESSAGE).count();
    wait_until("the node hangs", async || count_hangs() > 0).await;
    abort_hanging_thread(node, "executor")?;
    wait_until("the node has exited", async || node.poll_exit().unwrap().is_some()).await;
    let old_count = count_hangs();
    node.start()?;
    cluster.wait_until_ready()?;
    let read_task = || cluster.run_admin_command(["call", "getTask", r#"{"key":"loop"}"#]).unwrap();
    wait_until("the task has failed", async || {
        serde_json::from_str::<serde_json::Value>(&read_task()).unwrap()["failed"] == true
    })
    .await;
    assert_eq!(count_hangs(), old_count);
    Ok(())
}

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
fn other_callers_pass_an_endless_mutation() {
    Setup { has_slow_elections: true, ..Setup::default() }.run_idle(async |cluster| {
        let leader = cluster.wait_for_leader()?;
        let [client, other_client] = [(); 2].map(|()| cluster.connect_to(&[leader]));
        let endless = client.mutate("hangInMutation", encode_arguments(&json!({ "kind": "loop" })));
        wait_until("the mutation hangs", async || count_hangs(cluster)[leader] > 0).await;
        cluster.commit_increment().await;
        let read = other_client.query("getClaimOwner", encode_arguments(&json!({}))).await;
        let reply = endless.await;
        assert!(read.seq().unwrap() < reply.seq().unwrap(), "the increment waited for the endless mutation");
        assert_eq!(&*reply.result.unwrap_err().code, "time_limit_exceeded");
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
