//! A command's exit status and a test's verdict are true.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use curlew_launcher::LocalCluster;
use serde_json::json;

use crate::support::*;

const JOBS_SOURCE: &str = "export const jobs = table({ id: t.int() }, { primaryKey: 'id' });
    export const echo = query({ args: { text: t.string() }, access: 'public', handler: () => 0 });";

fn create_test_command(directory: &Path, file_name: &str, bodies: &[&str]) -> Command {
    let imports =
        "import { expect, test } from '@curlew/server/testing'; import { echo, jobs } from './app';";
    let tests = bodies.iter().map(|body| format!("\ntest({body:?}, async (app) => {{ {body} }});"));
    std::fs::write(directory.join(file_name), imports.to_owned() + &tests.collect::<String>()).unwrap();
    let mut command = Command::new(BINARY);
    command.arg("test").arg(directory);
    command
}

fn create_command(cluster: &LocalCluster, arguments: &[&str]) -> Command {
    let mut command = cluster.create_command();
    command
        .args(arguments)
        .env("CURLEW_URL", &cluster.urls()[0])
        .arg("--secret-file")
        .arg(cluster.secret_file());
    command
}

fn run_with_closed_output(command: &mut Command) -> bool {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    command.stdout(writer).status().unwrap().success()
}

#[test]
fn a_false_assertion_fails_its_test() {
    let bodies = [
        "Promise.resolve(1).then((count) => expect(count).toBe(2));",
        "[7, 7].map(async (id) => app.db.insert(jobs, { id }));",
        "test('inner', () => {});",
        "return (function* () { expect(1).toBe(2); })();",
        "expect(new URL('https://a.test/x')).toEqual(new URL('https://a.test/y'));",
        "expect([new URLSearchParams('x=1')]).toContain(new URLSearchParams('x=2'));",
        "expect('a1').toContain(1);",
        "expect({ error: new Error('x') }).toEqual({ error: new Error('y') });",
        "expect(new TypeError('x')).toEqual(new RangeError('x'));",
        "expect(new ArrayBuffer(1)).toEqual(new ArrayBuffer(2));",
        "expect(Promise.resolve(1)).toEqual(Promise.resolve(2));",
        "expect(new Map([[1, 'x']]).keys()).toEqual(new Map([[2, 'x']]).keys());",
        "expect(new Set([[1], [1]])).toEqual(new Set([[1], [2]]));",
        "app.query(echo, { text: 'x'.repeat(5 << 20) });",
        "app.as({ subject: 'ann', claims: { note: 'x'.repeat(9000) } }).query(echo, { text: '' });",
    ];
    let directory = create_application(JOBS_SOURCE);
    let output = create_test_command(directory.path(), "app.test.ts", &bodies).output().unwrap();
    assert_contains(String::from_utf8_lossy(&output.stdout), &format!("\n0 passed, {} failed", bodies.len()));
}

#[test]
fn a_true_assertion_passes_its_test() {
    let bodies = [
        "expect(new Map([[1, 'x'], [2, 'y']])).toEqual(new Map([[2, 'y'], [1, 'x']]));",
        "expect(new Set([{ id: 1 }, { id: 2 }])).toEqual(new Set([{ id: 2 }, { id: 1 }]));",
        "expect(new Error('x')).toEqual(new Error('x'));",
        "class Page { next = null; *[Symbol.iterator]() {} } expect(new Page()).toEqual(new Page());",
        "const rejected = Promise.reject(1); await 0; await rejected.catch(() => {});",
        "try { await (async () => { throw 1; })(); } catch {}",
    ];
    let directory = create_application(JOBS_SOURCE);
    run_successful(&mut create_test_command(directory.path(), "app.test.ts", &bodies));
}

#[test]
fn a_closed_output_changes_neither_the_work_nor_the_exit_status() {
    let directory = create_application(JOBS_SOURCE);
    assert!(run_with_closed_output(&mut create_test_command(directory.path(), "a.test.ts", &[""])));
    assert!(!run_with_closed_output(&mut create_test_command(directory.path(), "b.test.ts", &["throw 1;"])));

    let (cluster, _) = start_cluster(1);
    assert!(run_with_closed_output(&mut create_command(&cluster, &["pause", "increment", "tick"])));
    assert_eq!(run_successful(&mut create_command(&cluster, &["pause", "--list"])), "increment\ntick");
}

#[test]
fn a_deploy_whose_node_is_lost_during_its_backfill_has_an_unknown_outcome() {
    // A node that holds the deploy's request, reports progress once, and then dies.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("--url=http://{}", listener.local_addr().unwrap());
    let mut command = Command::new(BINARY);
    command.args(["deploy", FIXTURE_DIRECTORY, &url, "--token=any", "--timeout=5s"]);
    let mut deploy = BackgroundCommand::spawn(&mut command);
    let mut sockets = Vec::new();
    for mut socket in listener.incoming().map(Result::unwrap) {
        let request_line = BufReader::new(&socket).lines().next().unwrap().unwrap();
        let is_progress_request = request_line.contains("getDeployProgress");
        if is_progress_request {
            let progress = json!({ "step": "an index", "readRowCount": 1, "totalRowCount": 2 });
            let body = json!({ "result": progress, "seq": 1, "cursor": "1-1" }).to_string();
            write!(socket, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
        }
        sockets.push(socket);
        if is_progress_request {
            break;
        }
    }
    deploy.wait_for_notice("adding an index");
    drop((listener, sockets));
    deploy.wait_for_notice("the outcome is unknown");
    assert!(!deploy.wait_for_exit().success());
}

#[test]
fn a_copy_of_the_orders_example_deploys() {
    let directory = tempfile::tempdir().unwrap();
    let example_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/orders");
    for entry in example_directory.read_dir().unwrap().flatten().filter(|entry| entry.path().is_file()) {
        std::fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    start_empty_cluster(1).deploy(directory.path()).unwrap();
}

#[test]
fn the_documented_migration_takes_every_name() {
    let page = include_str!("../../../../docs/guide/schema.md");
    let example = page.split("```").find(|block| block.contains("export const fillInitials")).unwrap();
    let directory = create_application(example.trim_start_matches("ts"));
    let source =
        "import { expect, test } from '@curlew/server/testing'; import { fillInitials, people } from './app';
        test('initials', (app) => {
          ['\\u{1F600}x', ''].forEach((name, id) => app.db.insert(people, { id, name, initial: null }));
          app.tasks.schedule(fillInitials, { from: 0 });
          app.advanceTime(100);
          expect(app.db.scan(people).map((row) => row.initial)).toEqual(['\\u{1F600}', '']);
        });";
    std::fs::write(directory.path().join("app.test.ts"), source).unwrap();
    run_successful(Command::new(BINARY).arg("test").arg(directory.path()));
}
