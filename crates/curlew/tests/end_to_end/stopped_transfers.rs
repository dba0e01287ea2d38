//! An import or export that is stopped says what it wrote.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::deploys::deploy_source;
use crate::import_checks::{format_lines, parse_lines};
use crate::imports::Importer;
use crate::support::*;

const PEOPLE_TABLE: &str = "
    export const people = table({ id: t.int(), manager: t.nullable(t.ref(() => people)) }, { primaryKey: 'id' });
    export const addPerson = mutation({ args: { id: t.int() }, handler: (ctx, { id }) => ctx.db.insert(people, { id }) });";
const ROW_COUNT: u32 = 20_000;

/// A TCP proxy that blocks a connection once the bytes of its client meet a condition.
struct BlockingProxy {
    url: String,
    has_blocked: Arc<AtomicBool>,
    is_released: Arc<AtomicBool>,
    closes_on_release: Arc<AtomicBool>,
}

impl BlockingProxy {
    fn start(importer: &Importer, is_blocked: fn(&[u8]) -> bool) -> Self {
        let (listener, address) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), importer.cluster.nodes()[0].address());
        let flags: [Arc<AtomicBool>; 3] = Default::default();
        let [has_blocked, is_released, closes_on_release] = flags.clone();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut client in listener.incoming().flatten() {
                let Ok(mut server) = TcpStream::connect(address) else { return };
                let mut responses = (server.try_clone().unwrap(), client.try_clone().unwrap());
                std::thread::spawn(move || std::io::copy(&mut responses.0, &mut responses.1));
                let [has_blocked, is_released, closes_on_release] = flags.clone();
                std::thread::spawn(move || {
                    let (mut sent, mut buffer) = (Vec::new(), [0; 1024]);
                    while let Ok(length @ 1..) = client.read(&mut buffer) {
                        sent.extend_from_slice(&buffer[..length]);
                        if is_blocked(&sent) {
                            has_blocked.store(true, Ordering::SeqCst);
                            wait_until("the proxy is released", || is_released.load(Ordering::SeqCst));
                            if closes_on_release.load(Ordering::SeqCst) {
                                return client.shutdown(Shutdown::Both);
                            }
                        }
                        server.write_all(&buffer[..length])?;
                    }
                    server.shutdown(Shutdown::Both)
                });
            }
        });
        Self { url, has_blocked, is_released, closes_on_release }
    }

    /// Starts `command`, and waits until one of its connections is blocked.
    fn spawn_until_blocked(&self, mut command: Command) -> BackgroundCommand {
        let command = BackgroundCommand::spawn(&mut command);
        wait_until("a connection is blocked", || self.has_blocked.load(Ordering::SeqCst));
        command
    }

    fn release_connections(&self) {
        self.is_released.store(true, Ordering::SeqCst);
    }
}

/// Starts an import of rows whose keys are their lines, and blocks it when its first batches have committed.
fn start_blocked_import(
    importer: &Importer,
    row_count: u32,
    get_manager: impl Fn(u32) -> Option<u32>,
) -> (BlockingProxy, BackgroundCommand) {
    // Only the WebSocket, which carries the commits, starts with `GET`.
    let proxy = BlockingProxy::start(importer, |sent| sent.starts_with(b"GET") && sent.len() > 30_000);
    let path = importer.directory.path().join("people.jsonl");
    std::fs::write(&path, format_lines(row_count, |id| json!({ "id": id, "manager": get_manager(id) })))
        .unwrap();
    let command = importer.create_command_for_url(&proxy.url, &["import", "people", path.to_str().unwrap()]);
    let import = proxy.spawn_until_blocked(command);
    (proxy, import)
}

/// Returns the lines that were imported, that may have been, and that were not. It asserts that each is named once.
fn read_report(import: &BackgroundCommand) -> [BTreeSet<u64>; 3] {
    let (mut lines, mut next_line) = (<[BTreeSet<u64>; 3]>::default(), 1);
    while next_line <= u64::from(ROW_COUNT) {
        let range = import.wait_for_notice("lines ");
        let [first, _, last, verb] = range.splitn(4, ' ').collect::<Vec<_>>()[..] else { panic!("{range}") };
        assert_eq!(first, next_line.to_string());
        let verbs = ["were imported", "may have been imported", "were not imported"];
        let last: u64 = last.parse().unwrap();
        lines[verbs.iter().position(|other| *other == verb).unwrap()].extend(next_line..=last);
        next_line = last + 1;
    }
    lines
}

fn export_ids(importer: &Importer) -> BTreeSet<u64> {
    parse_lines(&importer.export_table("people")).iter().map(|row| row["id"].as_u64().unwrap()).collect()
}

#[test]
fn a_stopped_import_of_reordered_rows_names_the_outcome_of_every_line() {
    let importer = Importer::start_with_source(PEOPLE_TABLE);
    let (proxy, mut import) =
        start_blocked_import(&importer, ROW_COUNT, |id| (id % 20 != 0).then(|| ROW_COUNT - id / 20 * 20));
    importer.admin.call("addPerson", json!({ "id": 9001 }));
    proxy.release_connections();
    let [mut imported, unknown, _] = read_report(&import);
    assert_contains(
        import.wait_for_notice("the import stopped: "),
        "line 9001: the inserted row already exists",
    );
    assert_eq!((import.wait_for_exit().code(), unknown.len()), (Some(1), 0));
    assert!(imported.insert(9001) && imported == export_ids(&importer));
}

#[test]
fn an_import_waits_for_its_sent_rows_after_a_signal_and_reports_them() {
    let importer = Importer::start_with_source(PEOPLE_TABLE);
    let (proxy, mut import) = start_blocked_import(&importer, ROW_COUNT, |_| None);
    import.send_signal(Signal::TERM);
    import.wait_for_notice("waiting for the rows that were sent");
    proxy.release_connections();
    let [imported, unknown, remaining] = read_report(&import);
    assert_eq!((import.wait_for_exit().code(), unknown.len()), (Some(1), 0));
    assert!(!remaining.is_empty() && imported == export_ids(&importer));
}

#[test]
fn a_second_signal_reports_the_sent_rows_as_uncertain() {
    let importer = Importer::start_with_source(PEOPLE_TABLE);
    let (proxy, mut import) = start_blocked_import(&importer, ROW_COUNT, |_| None);
    import.send_signal(Signal::INT);
    import.wait_for_notice("waiting for the rows that were sent");
    assert_eq!(import.stop(Signal::INT).code(), Some(1));
    proxy.release_connections();
    let ([imported, unknown, remaining], ids) = (read_report(&import), export_ids(&importer));
    assert!(!unknown.is_empty() && imported.is_subset(&ids) && remaining.is_disjoint(&ids));
}

#[test]
fn an_export_can_be_repeated_after_a_signal() {
    let importer = Importer::start_with_source(PEOPLE_TABLE);
    for signal in [Signal::TERM, Signal::KILL] {
        let proxy =
            BlockingProxy::start(&importer, |sent| String::from_utf8_lossy(sent).contains("readRows"));
        let directory = importer.directory.path().join(signal.as_raw().to_string());
        let arguments = ["export", "--output-directory", directory.to_str().unwrap()];
        let list_files =
            || directory.read_dir().unwrap().map(|entry| entry.unwrap().file_name()).collect::<Vec<_>>();
        let mut export = proxy.spawn_until_blocked(importer.create_command_for_url(&proxy.url, &arguments));
        assert!(!export.stop(signal).success());
        proxy.release_connections();
        if signal == Signal::TERM {
            assert_contains(export.wait_for_notice("nothing was exported"), "it received SIGTERM");
            assert!(list_files().is_empty());
        }
        run_successful(&mut importer.create_command_for_url(&proxy.url, &arguments));
        assert_eq!(list_files(), ["people.jsonl"]);
    }
}

#[test]
fn an_export_waits_for_a_reader_that_pauses_for_its_timeout() {
    const TIMEOUT_S: u64 = 5;
    let importer = Importer::start_with_source(
        "export const notes = table({ id: t.int(), text: t.string() }, { primaryKey: 'id' });",
    );
    let text = format_lines(30, |id| json!({ "id": id, "text": "x".repeat(100_000) }));
    run_successful(&mut importer.create_import("notes", "notes.jsonl", &text));
    // The request for the second page is in flight when the first page fills the pipe.
    let proxy =
        BlockingProxy::start(&importer, |sent| String::from_utf8_lossy(sent).matches("readRows").count() > 1);
    let arguments = ["export", "notes", &format!("--timeout={TIMEOUT_S}s")];
    let mut command = importer.create_command_for_url(&proxy.url, &arguments);
    let mut export = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut exported_bytes = vec![0];
    export.stdout.as_mut().unwrap().read_exact(&mut exported_bytes).unwrap();
    // A gateway closes a connection whose response is not read for 30 s.
    proxy.closes_on_release.store(true, Ordering::SeqCst);
    proxy.release_connections();
    std::thread::sleep(Duration::from_secs(TIMEOUT_S + 1));
    let output = export.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    exported_bytes.extend(output.stdout);
    assert!(parse_lines(&String::from_utf8(exported_bytes).unwrap()) == parse_lines(&text));
}

#[test]
fn an_export_is_refused_while_another_writes_to_its_directory() {
    let importer = Importer::start_with_source(PEOPLE_TABLE);
    importer.admin.call("addPerson", json!({ "id": 1 }));
    let proxy = BlockingProxy::start(&importer, |sent| String::from_utf8_lossy(sent).contains("readRows"));
    let directory = importer.directory.path().join("tables");
    let arguments = ["export", "--output-directory", directory.to_str().unwrap()];
    let mut export = proxy.spawn_until_blocked(importer.create_command_for_url(&proxy.url, &arguments));
    let error = run_failing(&mut importer.create_command_for_url(&importer.cluster.urls()[0], &arguments));
    assert_contains(error, "another export is writing to the directory");
    proxy.release_connections();
    assert!(export.wait_for_exit().success());
    let text = std::fs::read_to_string(directory.join("people.jsonl")).unwrap();
    assert_eq!(parse_lines(&text), [json!({ "id": 1, "manager": null })]);
}

#[test]
fn an_import_replaces_no_row_whose_serial_key_was_stored_after_it_began() {
    let importer = Importer::start_with_source(
        "export const notes = table({ id: t.serial(), text: t.string() }, { primaryKey: 'id' });
         export const addNote = mutation({ args: {}, handler: (ctx) => ctx.db.insert(notes, { text: 'live' }) });",
    );
    // The first two imports meet an insert with the keys 1 and 2. The file of the last lacks its insert's key, 3.
    for (text, conflict_line) in [
        ("id,text\n1,imported", Some("line 2: ")),
        ("id,text\n1,imported\n2,imported", Some("line 3: ")),
        ("id,text\n2,imported\n4,imported", None),
    ] {
        let proxy = BlockingProxy::start(&importer, |sent| sent.starts_with(b"GET"));
        let path = importer.directory.path().join("notes.csv");
        std::fs::write(&path, text).unwrap();
        let arguments = ["import", "notes", path.to_str().unwrap(), "--replace"];
        let mut import = proxy.spawn_until_blocked(importer.create_command_for_url(&proxy.url, &arguments));
        let inserted_row = importer.admin.call("addNote", json!({}));
        proxy.release_connections();
        let exit_status = import.wait_for_exit();
        assert!(parse_lines(&importer.export_table("notes")).contains(&inserted_row));
        assert_eq!(exit_status.success(), conflict_line.is_none());
        if let Some(line) = conflict_line {
            assert_contains(import.wait_for_notice(line), "after the import began");
        }
    }
    let rows = parse_lines(&importer.export_table("notes"));
    assert_eq!(
        rows.iter().map(|row| &row["text"]).collect::<Vec<_>>(),
        ["live", "imported", "live", "imported"]
    );
}

#[test]
fn an_import_stops_if_a_deploy_gives_its_table_s_name_to_another_table() {
    const FIELDS: &str = "{ id: t.serial(), text: t.string() }";
    let source = format!(
        "export const notes = table({FIELDS}, {{ primaryKey: 'id' }});
         export const addNote = mutation({{ args: {{}}, handler: (ctx) => ctx.db.insert(notes, {{ text: 'live' }}) }});"
    );
    let importer = Importer::start_with_source(&source);
    let proxy = BlockingProxy::start(&importer, |sent| sent.starts_with(b"GET"));
    let path = importer.directory.path().join("notes.csv");
    std::fs::write(&path, "id,text\n1,imported").unwrap();
    let arguments = ["import", "notes", path.to_str().unwrap(), "--replace"];
    let mut import = proxy.spawn_until_blocked(importer.create_command_for_url(&proxy.url, &arguments));
    let renamed =
        format!("export const old = table({FIELDS}, {{ primaryKey: 'id', renamedFrom: 'notes' }});");
    deploy_source(&importer.cluster, &(source + &renamed), &[]).unwrap();
    let inserted_row = importer.admin.call("addNote", json!({}));
    proxy.release_connections();
    let exit_status = import.wait_for_exit();
    assert_eq!(parse_lines(&importer.export_table("notes")), [inserted_row]);
    assert!(!exit_status.success());
    assert_contains(import.wait_for_notice("line 2: "), "a deploy has replaced the table \"notes\"");
}

#[test]
fn an_import_stops_if_a_deploy_gives_a_field_s_name_to_another_field() {
    let declare_table =
        |fields| format!("export const notes = table({{ id: t.int(), {fields} }}, {{ primaryKey: 'id' }});");
    let importer = Importer::start_with_source(&declare_table("text: t.nullable(t.string())"));
    let proxy = BlockingProxy::start(&importer, |sent| sent.starts_with(b"GET"));
    let path = importer.directory.path().join("notes.csv");
    std::fs::write(&path, "id,text\n1,imported").unwrap();
    let arguments = ["import", "notes", path.to_str().unwrap()];
    let mut import = proxy.spawn_until_blocked(importer.create_command_for_url(&proxy.url, &arguments));
    let fields = "old: t.nullable(t.string()).renamedFrom('text'), text: t.nullable(t.string())";
    deploy_source(&importer.cluster, &declare_table(fields), &[]).unwrap();
    proxy.release_connections();
    let exit_status = import.wait_for_exit();
    assert_eq!(importer.export_table("notes"), "");
    assert!(!exit_status.success());
    assert_contains(import.wait_for_notice("line 2: "), "a deploy has replaced the field notes.text");
}

#[test]
fn a_cycle_within_the_limits_of_a_call_commits_in_one_record() {
    let importer = Importer::start_with_source(PEOPLE_TABLE);
    let text = format_lines(4000, |id| json!({ "id": id, "manager": id % 4000 + 1 }));
    run_successful(&mut importer.create_import("people", "people.jsonl", &text));
    assert_eq!(importer.cluster.run_admin_command(["log"]).unwrap().matches("$import").count(), 1);
    assert!(parse_lines(&importer.export_table("people")) == parse_lines(&text));
}

#[test]
fn a_larger_cycle_is_refused_and_imports_in_two_steps() {
    let importer = Importer::start_with_source(PEOPLE_TABLE);
    let text = format_lines(4002, |id| json!({ "id": id, "manager": (id > 1).then_some(id % 4001 + 2) }));
    let create_import = || importer.create_import("people", "people.jsonl", &text);
    assert_contains(run_failing(&mut create_import()), "line 2: it is one of 4001 rows");
    assert_eq!(importer.cluster.run_admin_command(["log"]).unwrap().matches("$import").count(), 0);
    run_successful(create_import().arg("--ignore-column=manager"));
    run_successful(create_import().arg("--replace"));
    assert!(parse_lines(&importer.export_table("people")) == parse_lines(&text));
}

#[test]
fn no_row_commits_after_the_rejection_of_a_row_that_it_refers_to() {
    let importer = Importer::start_with_source(&format!(
        "{PEOPLE_TABLE}
         export const badges = table({{ id: t.int(), owner: t.ref(people) }}, {{ primaryKey: 'id' }});"
    ));
    let proxy = BlockingProxy::start(&importer, |sent| sent.starts_with(b"GET"));
    let directory = importer.directory.path().join("tables");
    std::fs::create_dir(&directory).unwrap();
    std::fs::write(directory.join("people.csv"), "id\n7").unwrap();
    std::fs::write(directory.join("badges.csv"), "id,owner\n1,7").unwrap();
    let command = importer.create_command_for_url(&proxy.url, &["import", directory.to_str().unwrap()]);
    let mut import = proxy.spawn_until_blocked(command);
    importer.admin.call("addPerson", json!({ "id": 7 }));
    proxy.release_connections();
    assert_contains(import.wait_for_notice("the import stopped: "), "the inserted row already exists");
    assert_eq!(import.wait_for_exit().code(), Some(1));
    assert_eq!(importer.export_table("badges"), "");
}
