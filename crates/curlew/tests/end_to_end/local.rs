//! `curlew dev` and `curlew demo`.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::*;

/// Returns a command that runs in `directory`, and finds only the clusters that were started there.
fn create_command(directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments).current_dir(directory).env_clear().env("XDG_STATE_HOME", directory.join("state"));
    command
}

/// Returns the pid and the address that the next announcement of node `name` gives.
fn wait_for_node(command: &BackgroundCommand, name: &str) -> (Pid, String) {
    let announcement = command.wait_for_notice(&format!("{name} pid="));
    let (pid, address) = announcement.split_once(" url=http://").unwrap();
    (Pid::from_raw(pid.parse().unwrap()).unwrap(), address.into())
}

fn declare_counter(step: u32) -> String {
    format!(
        "export const totals = table({{ id: t.int(), total: t.int() }}, {{ primaryKey: 'id' }});
         export const add = mutation({{ handler: (ctx) => ctx.db.upsert(totals, {{ id: 1, total: (ctx.db.get(totals, 1)?.total ?? 0) + {step} }}).total }});"
    )
}

#[test]
fn dev_deploys_every_save_restarts_nodes_and_keeps_its_data() {
    let application = create_application(&declare_counter(1));
    let directory = application.path();
    let call_add = || run_successful(&mut create_command(directory, &["call", "add"]));
    let mut dev = BackgroundCommand::spawn(&mut create_command(directory, &["dev"]));
    let urls = dev.read_result();
    let (pid, _) = wait_for_node(&dev, "n1");
    assert_eq!(call_add(), "1");
    assert_contains(
        run_failing(&mut create_command(directory, &["dev"])),
        "another local cluster is running",
    );
    // A URL alone does not get the secret of the running cluster.
    assert_contains(
        run_failing(&mut create_command(directory, &["call", "add", "--url", &urls])),
        "unauthenticated",
    );

    write_application(
        directory,
        &format!("import {{ step }} from './step';\n{}", declare_counter(1).replace("+ 1", "+ step")),
    );
    dev.wait_for_notice("deploy failed");
    assert_eq!(call_add(), "2");
    std::fs::write(directory.join("step.tmp"), "export const step = 10;").unwrap();
    std::fs::rename(directory.join("step.tmp"), directory.join("step.ts")).unwrap();
    dev.wait_for_notice("deployed");
    assert_eq!(call_add(), "12");

    kill_process(pid, Signal::KILL).unwrap();
    assert_ne!(wait_for_node(&dev, "n1").0, pid);
    assert!(dev.stop(Signal::INT).success());
    assert_contains(run_failing(&mut create_command(directory, &["status"])), "no `curlew dev` is running");

    let dev = BackgroundCommand::spawn(&mut create_command(directory, &["dev"]));
    dev.read_result();
    assert_eq!(call_add(), "22");
}

#[test]
fn dev_repeats_a_refused_deploy_when_the_unchanged_file_is_saved() {
    let source = format!(
        "{}
         export const copy = mutation({{ handler: (ctx) => ctx.db.insert(totals, {{ id: 2, total: 1 }}) }});
         export const remove = mutation({{ handler: (ctx) => ctx.db.delete(totals, 2) }});",
        declare_counter(1)
    );
    let application = create_application(&source);
    let directory = application.path();
    let call_mutation = |name| run_successful(&mut create_command(directory, &["call", name]));
    let dev = BackgroundCommand::spawn(&mut create_command(directory, &["dev"]));
    dev.read_result();
    dev.wait_for_notice("deployed");
    call_mutation("add");
    call_mutation("copy");
    let source =
        source.replace("'id' }", "'id', indexes: { byTotal: { fields: ['total'], unique: true } } }");
    write_application(directory, &source);
    dev.wait_for_notice("deploy failed");
    call_mutation("remove");
    write_application(directory, &source);
    dev.wait_for_notice("deployed");
}

#[test]
fn a_command_names_the_options_of_two_clusters_of_one_directory() {
    let application = create_application(&declare_counter(1));
    let directory = application.path();
    let clusters = ["first", "second"]
        .map(|name| BackgroundCommand::spawn(&mut create_command(directory, &["dev", "--data-dir", name])));
    clusters.iter().for_each(|dev| drop(dev.read_result()));
    let message = run_failing(&mut create_command(directory, &["call", "add"]));
    let options = Vec::from_iter(message.lines().filter_map(|line| Some(line.split_once(": --url ")?.1)));
    assert_eq!(options.len(), 2, "{message}");
    for options in options {
        let mut command = create_command(directory, &["call", "add", "--url"]);
        assert_eq!(run_successful(command.args(options.split(' '))), "1");
    }
}

#[test]
fn dev_prints_console_output_and_the_bugs_that_users_do_not_see() {
    let application = create_application(
        "const fail = () => { throw new RangeError('a bug'); };
         export const greet = query({ access: 'public', handler(ctx) { console.log('hello\\ndeployed'); return ctx.auth; } });
         export const read = query({ access: 'public', handler: fail });
         export const write = mutation({ access: ['member'], handler: fail });
         export const lobby = room({ key: null, access: fail });
         export const work = task({ retry: { maxAttempts: 1 }, handler: fail });",
    );
    let create_user_command = |arguments: &[&str]| {
        create_command(application.path(), &[arguments, &["--as", "ann", "--role", "member"]].concat())
    };
    let dev = BackgroundCommand::spawn(&mut create_command(application.path(), &["dev", "--nodes", "2"]));
    dev.read_result();
    // On a loaded machine, any mutation or task can pass the time limit and be reported as slow first.
    let wait_for_failure = |name: &str| {
        let mut notices = std::iter::repeat_with(|| dev.wait_for_notice(&format!("[{name}] ")));
        notices.find(|notice| notice != "a slow call ran on a worker").unwrap()
    };

    let auth: Value = run_successful(&mut create_user_command(&["call", "greet"])).parse().unwrap();
    assert_eq!((&auth["subject"], &auth["roles"]), (&json!("ann"), &json!(["member"])));
    assert_eq!(dev.wait_for_notice("[greet] "), "hello");
    assert_eq!(dev.wait_for_notice(""), "  deployed");
    for [command, name] in [["call", "read"], ["call", "write"], ["listen", "lobby"]] {
        let error = run_failing(&mut create_user_command(&[command, name]));
        assert!(error.contains("procedure_failed") && !error.contains("a bug"), "{error}");
        assert_eq!(wait_for_failure(name), "a call failed with procedure_failed: RangeError: a bug");
        assert_contains(dev.wait_for_notice(""), "app.ts:");
    }
    run_successful(&mut create_command(application.path(), &["task", "run", "work"]));
    assert_eq!(wait_for_failure("work"), "a task failed with procedure_failed: RangeError: a bug");
}

#[test]
fn even_a_paused_node_does_not_outlive_a_killed_dev() {
    let application = create_application("");
    let mut dev = BackgroundCommand::spawn(&mut create_command(application.path(), &["dev", "--nodes", "2"]));
    dev.read_result();
    let nodes = ["n1", "n2"].map(|name| wait_for_node(&dev, name));
    kill_process(nodes[0].0, Signal::STOP).unwrap();
    dev.stop(Signal::KILL);
    wait_until("the nodes' ports are free", || {
        nodes.iter().all(|(_, address)| TcpListener::bind(address).is_ok())
    });
    assert_contains(
        run_failing(&mut create_command(application.path(), &["status"])),
        "no `curlew dev` is running",
    );
    assert_contains(
        run_failing(&mut create_command(application.path(), &["dev"])),
        "a cluster of 2 nodes, not 1",
    );
}

#[test]
fn demo_serves_a_dashboard_with_live_events_and_cleans_up() {
    let directory = TempDir::new().unwrap();
    let mut demo = BackgroundCommand::spawn(&mut create_command(directory.path(), &["demo"]));
    let url = demo.read_result();
    let cluster_directory = PathBuf::from(demo.wait_for_notice("data, logs and secret: "));
    let request_file = |path: &str| create_http_client().get(format!("{url}{path}"));
    for (path, expected) in [("", "Curlew Dispatch"), ("main.js", "/config.json"), ("style.css", "{")] {
        assert_contains(request_file(path).send().unwrap().text().unwrap(), expected);
    }
    assert_eq!(request_file("config.json").header("Host", "other.invalid").send().unwrap().status(), 403);

    let config: Value = serde_json::from_reader(request_file("config.json").send().unwrap()).unwrap();
    let dispatcher = Caller::new(config["urls"][4].as_str().unwrap()).with_token(config["token"].as_str());
    // A busy machine can interrupt the demo's five nodes, which ends a stream with `unavailable`.
    wait_until("a stream delivers an event", || {
        let mut events = dispatcher.request_events("room=zone:0&room=zone:1&room=zone:2", &[]).unwrap();
        ["joined", "message"].into_iter().all(|expected_kind| {
            let (kind, event) = events.read_any_event();
            if kind == "unavailable" {
                return false;
            }
            assert_eq!(kind, expected_kind, "{event:?}");
            if kind == "message" {
                assert_contains(&event.data["room"], "zone:");
            }
            true
        })
    });

    assert!(demo.stop(Signal::TERM).success());
    assert!(!cluster_directory.exists());
}

#[test]
fn test_survives_crashes_and_hangs_of_the_engine() {
    let application = create_application(
        "export function overflow() {
           let items = [1].values();
           for (let index = 0; index < 1e5; index++) items = items.drop(0);
           items.next();
         }
         export const hang = () => Array.prototype.reverse.call({ length: 1e15 });
         export const crashing = mutation({ handler: overflow });
         export const hanging = mutation({ handler: hang });",
    );
    let tests = r#"import { expect, test } from "@curlew/server/testing";
        import { crashing, hang, hanging, overflow } from "./app";
        test("overflows", overflow);
        test("hangs", hang);
        test("calls", (app) => {
          expect(() => app.mutate(crashing)).toThrow("stack_limit_exceeded");
          expect(() => app.mutate(hanging)).toThrow("time_limit_exceeded");
        });"#;
    std::fs::write(application.path().join("app.test.ts"), tests).unwrap();
    let output = create_command(application.path(), &["test", ".", "--timeout", "4s"]).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    for expected in ["bytes of stack", "the test passed its timeout", "1 passed, 2 failed"] {
        assert_contains(&text, expected);
    }
}
