//! `curlew import` and `curlew export`.

use std::process::Command;

use curlew_launcher::LocalCluster;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::deploys::deploy_source;
use crate::support::*;

pub struct Importer {
    pub cluster: LocalCluster,
    pub admin: Caller,
    pub directory: TempDir,
}

impl Importer {
    pub fn start(node_count: usize) -> Self {
        let (cluster, admin) = start_cluster(node_count);
        Self { cluster, admin, directory: TempDir::new().unwrap() }
    }

    pub fn start_with_source(source: &str) -> Self {
        let cluster = start_empty_cluster(1);
        let admin = create_caller(&cluster, "admin", "admin");
        deploy_source(&cluster, source, &[]).unwrap();
        Self { cluster, admin, directory: TempDir::new().unwrap() }
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        self.create_command_for_url(&self.cluster.urls().join(","), arguments)
    }

    pub fn create_command_for_url(&self, url: &str, arguments: &[&str]) -> Command {
        let mut command = self.cluster.create_command();
        command.args(arguments).args(["--url", url]);
        command.arg("--secret-file").arg(self.cluster.secret_file());
        command
    }

    pub fn create_import(&self, table: &str, file_name: &str, text: &str) -> Command {
        let path = self.directory.path().join(file_name);
        std::fs::write(&path, text).unwrap();
        self.create_command(&["import", table, path.to_str().unwrap()])
    }

    pub fn export_table(&self, table: &str) -> String {
        run_successful(&mut self.create_command(&["export", table]))
    }
}

pub fn create_job_lines(ids: std::ops::RangeInclusive<u32>) -> String {
    ids.map(|id| format!("{{\"id\":{id},\"zone\":{},\"state\":\"open\",\"code\":\"c{id}\"}}\n", id % 7))
        .collect()
}

#[test]
fn export_and_import_round_trip_every_type() {
    let (source, target) = (Importer::start(1), Importer::start(1));
    let ratios = [0.1, -0.0, 5e-324, f64::MAX, 1e21, 9_007_199_254_740_994.0, 3.0];
    for (big, ratio) in [i64::MIN, -1, 0, 1, 2, 3, i64::MAX - 1].into_iter().zip(ratios) {
        let sample = json!({
            "group": "a\u{0}é🚲\"\r\n\u{2028}", "big": (big + 1).to_string(), "ratio": ratio, "flag": true, "blob": "AP8=",
            "stops": [{ "zone": -9_007_199_254_740_991_i64 }], "extra": { "z": [1, ratio, null, "1"], "a": {} },
        });
        source.admin.call("storeSample", sample);
    }
    let exported = source.export_table("samples");
    let parse_ratio = |line| serde_json::from_str::<Value>(line).unwrap()["ratio"].as_f64().unwrap();
    assert_eq!(exported.lines().map(parse_ratio).collect::<Vec<_>>(), ratios);
    assert_eq!(run_successful(&mut target.create_import("samples", "s.jsonl", &exported)), "imported 7 rows");
    assert_eq!(target.export_table("samples"), exported);
}

#[test]
fn a_large_import_fills_indexes_and_exports_in_pages() {
    let importer = Importer::start(3);
    let text = create_job_lines(1..=100_000);
    run_successful(&mut importer.create_import("jobs", "jobs.jsonl", &text));
    assert!(importer.export_table("jobs") == text.trim_end());
    let options = json!({ "options": { "index": "byCode", "prefix": ["c77777"] } });
    assert_eq!(importer.admin.call("scanJobs", options), json!([77777]));
    assert_eq!(importer.admin.call("createJob", json!({ "zone": 1 }))["id"], 100_001);
    importer.cluster.run_admin_command(["verify"]).unwrap();
}

#[test]
fn an_invalid_row_names_its_line_and_nothing_is_imported() {
    let importer = Importer::start(1);
    let existing = importer.admin.call("createJob", json!({ "zone": 1, "code": "taken" })).to_string();
    for (last_line, expected) in [
        (r#"{"id":9000,"zone":"x"}"#, "line 2000: jobs.zone"),
        (r#"{"id":9000,"zone":1"#, "line 2000: expected one whole JSON object"),
        (r#"{"id":2,"zone":1}"#, "line 2000: line 1 has the same primary key"),
        (
            r#"{"id":9000,"zone":1,"code":"c3"}"#,
            "line 2000: line 2 has the same fields in the unique index byCode",
        ),
        (r#"{"id":1,"zone":1}"#, "line 2000: the inserted row already exists"),
        (r#"{"id":9000,"zone":1,"code":"taken"}"#, "line 2000: another row has the same fields"),
        (r#"{"zone":1}"#, "line 2000: the serial primary key is missing"),
    ] {
        let error = run_failing(&mut importer.create_import(
            "jobs",
            "j.jsonl",
            &(create_job_lines(2..=2000) + last_line),
        ));
        assert_contains(error, expected);
        assert_eq!(importer.export_table("jobs"), existing);
    }
    assert_contains(run_failing(&mut importer.create_import("job", "j.jsonl", "")), "no table named \"job\"");
}

#[test]
fn a_csv_file_gets_serial_keys_in_order_and_can_replace_rows() {
    let importer = Importer::start(1);
    let text = "\u{feff}Open jobs\r\n\r\nZone; Code\r\n5;a\r\n;\r\n6;\r\n";
    run_successful(importer.create_import("jobs", "jobs.csv", text).arg("--dry-run"));
    assert_eq!(run_successful(&mut importer.create_import("jobs", "jobs.csv", text)), "imported 2 rows");
    run_successful(importer.create_import("jobs", "jobs.csv", "id,zone,state\n2,7,expired").arg("--replace"));
    let expected = [
        r#"{"id":1,"zone":5,"state":"open","code":"a"}"#,
        r#"{"id":2,"zone":7,"state":"expired","code":null}"#,
    ];
    assert_eq!(importer.export_table("jobs"), expected.join("\n"));
}

#[test]
fn a_padded_csv_file_is_trimmed_in_every_row() {
    let importer = Importer::start(1);
    let text = "zone, code, state\n1, a, open\n2, b,\"open\"\n";
    run_successful(&mut importer.create_import("jobs", "jobs.csv", text));
    let expected =
        [r#"{"id":1,"zone":1,"state":"open","code":"a"}"#, r#"{"id":2,"zone":2,"state":"open","code":"b"}"#];
    assert_eq!(importer.export_table("jobs"), expected.join("\n"));
}

#[test]
fn an_import_commits_each_row_once_when_the_leader_dies() {
    let mut importer = Importer::start(3);
    let text: String =
        std::iter::once("zone\n".to_owned()).chain((1..=200_000).map(|zone| format!("{zone}\n"))).collect();
    let leader_index = importer.cluster.wait_for_leader().unwrap();
    let mut import = BackgroundCommand::spawn(&mut importer.create_import("jobs", "jobs.csv", &text));
    wait_until("the first rows commit", || {
        importer.admin.call("scanJobs", json!({ "options": { "limit": 1 } })) != json!([])
    });
    importer.cluster.nodes_mut()[leader_index].kill().unwrap();
    assert!(import.wait_for_exit().success());
    let format_row = |id| format!(r#"{{"id":{id},"zone":{id},"state":"open","code":null}}"#);
    assert!(importer.export_table("jobs").lines().eq((1..=200_000).map(format_row)));
}

#[test]
fn a_local_export_needs_no_majority() {
    let mut importer = Importer::start(2);
    let job = importer.admin.call("createJob", json!({ "zone": 1 })).to_string();
    importer.cluster.nodes_mut()[1].kill().unwrap();
    run_failing(&mut importer.create_command(&["export", "jobs", "--timeout", "1s"]));
    assert_eq!(run_successful(&mut importer.create_command(&["export", "jobs", "--local"])), job);
}

#[test]
fn an_import_checks_references_and_publishes_its_rows() {
    let importer = Importer::start(1);
    let application = create_application(
        "export const board = room({ key: null, events: {}, access: 'public' });
        export const owners = table({ id: t.int() }, { primaryKey: 'id', publish: () => publishTo(board, null) });
        export const parts = table(
          { id: t.int(), owner: t.ref(owners), parent: t.nullable(t.ref(() => parts)) }, { primaryKey: 'id' });",
    );
    let drops = ["jobs", "samples", "counters"].into_iter().flat_map(|name| ["--allow-drop", name]);
    importer
        .cluster
        .run_admin_command(["deploy", application.path().to_str().unwrap()].into_iter().chain(drops))
        .unwrap();
    let mut stream = importer.admin.open_events("room=board", &[]).ok().unwrap();
    run_successful(&mut importer.create_import("owners", "owners.csv", "id\n7"));
    assert_eq!(stream.read_data()["row"], json!({ "id": 7 }));

    let rows: String = (3..=2000).map(|id| format!("{id},7,2\n")).collect();
    let create_import = |first_row, last_row| {
        importer.create_import(
            "parts",
            "parts.csv",
            &format!("id,owner,parent\n{first_row}\n{rows}{last_row}"),
        )
    };
    for (first_row, last_row, expected) in [
        ("2,7,", "2001,8,", "line 2001: reference parts.owner"),
        ("2,7,", "2001,7,1", "line 2001: it refers to a row that is in neither parts nor the file"),
        ("2,7,2001", "", "line 2: it refers to a row that is in neither parts nor the file"),
    ] {
        assert_contains(run_failing(&mut create_import(first_row, last_row)), expected);
        assert_eq!(importer.export_table("parts"), "");
    }
    assert_eq!(run_successful(&mut create_import("2,7,2000", "")), "imported 1999 rows");
}

#[test]
fn a_spreadsheets_times_and_capitalized_enum_values_are_imported() {
    let source = "export const shifts = table(
        { name: t.string(), state: t.enum(['open', 'taken', 'Taken']), startsAt: t.nullable(t.int()) },
        { primaryKey: 'name' });";
    let importer = Importer::start_with_source(source);
    let text = "Name,State,Starts at\na,Open,2030-01-01 1:00\nb,Taken,\n";
    let create_import = |text: &str, flags: &[&str]| {
        let mut command = importer.create_import("shifts", "shifts.csv", text);
        command.args(flags);
        command
    };
    let flags = ["--time-column", "Starts at", "--time-zone", "Europe/Berlin"];
    for (text, flags, expected) in [
        (text, &[][..], "pass --time-column"),
        (text, &flags[..2], "line 2: startsAt: \"2030-01-01 1:00\" has no UTC offset"),
        (text, &["--time-column", "Name"], "needs an int field"),
        (text, &["--time-column", "Ends at"], "is none of the file's headings"),
        (&text.replace("Taken", "TAKEN"), &flags, "line 3"),
    ] {
        assert_contains(run_failing(&mut create_import(text, flags)), expected);
    }
    run_successful(&mut create_import(text, &flags));
    let expected = [
        r#"{"name":"a","state":"open","startsAt":1893456000000}"#,
        r#"{"name":"b","state":"Taken","startsAt":null}"#,
    ];
    assert_eq!(importer.export_table("shifts"), expected.join("\n"));
}

const LINKED_TABLES: &str = "
    export const stops = table({ id: t.string(), parent: t.nullable(t.ref(() => stops)) }, { primaryKey: 'id' });
    export const drivers = table({ id: t.int(), job: t.ref(() => jobs) }, { primaryKey: 'id' });
    export const jobs = table({ id: t.int(), driver: t.ref(drivers), stop: t.ref(stops) }, { primaryKey: 'id' });
    export const ring = table(
      { id: t.int(), next: t.ref(() => ring) },
      { primaryKey: 'id', indexes: { byNext: { fields: ['next'], unique: true } } });
    export const notes = table({ id: t.serial(), job: t.ref(jobs) }, { primaryKey: 'id' });
    export const insertRows = mutation({ handler(ctx) {
      for (let id = 0; id < 900; id++) {
        ctx.db.insert(stops, { id: 's' + (1000 + id), parent: id < 899 ? 's' + (1001 + id) : null });
        ctx.db.insert(drivers, { id, job: 899 - id });
        ctx.db.insert(jobs, { id, driver: 899 - id, stop: 's' + (1000 + id) });
      }
    } });
    export const growRing = mutation({ handler(ctx) {
      const first = ctx.db.scan(ring).length;
      if (first > 0) ctx.db.update(ring, first - 1, { next: first });
      for (let id = first; id < first + 2000; id++) ctx.db.insert(ring, { id, next: (id + 1) % (first + 2000) });
    } });
    export const deleteFromRing = mutation({ handler(ctx) { ctx.db.delete(ring, 3999); } });";

#[test]
fn tables_with_forward_and_cyclic_references_round_trip() {
    let [source, target] = [(); 2].map(|()| Importer::start_with_source(LINKED_TABLES));
    for procedure in ["insertRows", "growRing", "growRing"] {
        source.admin.call(procedure, json!({}));
    }
    let directory = source.directory.path().join("export");
    let directory = directory.to_str().unwrap();
    let mut export = source.create_command(&["export", "--output-directory", directory]);
    run_successful(&mut export);
    assert_contains(run_failing(&mut export), "the directory is not empty");

    let jobs_path = format!("{directory}/jobs.jsonl");
    let jobs = std::fs::read_to_string(&jobs_path).unwrap();
    std::fs::write(&jobs_path, format!("{jobs}{}", json!({ "id": 900, "driver": 900, "stop": "s1000" })))
        .unwrap();
    let error = run_failing(&mut target.create_command(&["import", directory]));
    assert_contains(
        error,
        &format!("line 901 of {jobs_path}: it refers to a row that is in neither drivers"),
    );
    let tables = ["stops", "drivers", "jobs", "ring"];
    assert_eq!(tables.map(|table| target.export_table(table)), [""; 4]);

    std::fs::write(&jobs_path, jobs).unwrap();
    for flags in [&[][..], &["--replace"]] {
        let output = target.create_command(&["import", directory]).args(flags).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stdout), "imported 6700 rows\n", "{output:?}");
        assert!(tables.iter().all(|table| target.export_table(table) == source.export_table(table)));
    }
    assert_eq!(target.admin.send("deleteFromRing", json!({})).body["error"]["code"], "broken_reference");
}

#[test]
fn one_exported_table_whose_rows_refer_to_later_rows_is_imported() {
    let [source, target] = [(); 2].map(|()| Importer::start_with_source(LINKED_TABLES));
    source.admin.call("insertRows", json!({}));
    let stops = source.export_table("stops");
    run_successful(&mut target.create_import("stops", "stops.jsonl", &stops));
    assert_eq!(target.export_table("stops"), stops);
}

#[test]
fn reordered_rows_get_serial_keys_in_the_files_order() {
    let importer = Importer::start_with_source(LINKED_TABLES);
    let format_rows =
        |format_row: fn(u32) -> String| (1..=1200).map(format_row).collect::<Vec<_>>().join("\n");
    let mut command = importer.create_command(&["import"]);
    for (table, header, rows) in [
        ("notes", "job", format_rows(|id| (1201 - id).to_string())),
        ("jobs", "id,driver,stop", format_rows(|id| format!("{id},{id},a"))),
        ("drivers", "id,job", format_rows(|id| format!("{id},{id}"))),
        ("stops", "id", "a".into()),
    ] {
        let path = importer.directory.path().join(format!("{table}.csv"));
        std::fs::write(&path, format!("{header}\n{rows}")).unwrap();
        command.arg(table).arg(path);
    }
    assert_eq!(run_successful(&mut command), "imported 3601 rows");
    assert!(
        importer.export_table("notes") == format_rows(|id| json!({ "id": id, "job": 1201 - id }).to_string())
    );
}

#[test]
fn an_insert_is_not_assigned_the_key_of_a_row_that_an_import_has_yet_to_commit() {
    let importer = Importer::start(1);
    let mut import = BackgroundCommand::spawn(&mut importer.create_import(
        "jobs",
        "jobs.jsonl",
        &create_job_lines(1..=100_000),
    ));
    wait_until("the first rows commit", || {
        importer.admin.call("scanJobs", json!({ "options": { "limit": 1 } })) != json!([])
    });
    assert_eq!(importer.admin.call("createJob", json!({ "zone": 1 }))["id"], 100_001);
    assert!(import.wait_for_exit().success());
}

#[test]
fn a_column_that_one_file_ignores_is_not_dropped_from_another_table() {
    let importer = Importer::start_with_source(
        "export const drivers = table({ name: t.string() }, { primaryKey: 'name' });
         export const jobs = table({ id: t.serial(), zone: t.nullable(t.int()) }, { primaryKey: 'id' });",
    );
    let import_files = |files: [(&str, &str); 2], ignored_names: &[&str]| {
        let directory = tempfile::tempdir_in(importer.directory.path()).unwrap().keep();
        files.iter().for_each(|(name, text)| std::fs::write(directory.join(name), text).unwrap());
        let mut command = importer.create_command(&["import", directory.to_str().unwrap()]);
        command.args(ignored_names.iter().map(|name| format!("--ignore-column={name}")));
        command
    };
    let jobs = ("jobs.csv", "id,zone\n41,1\n");
    for files in [
        [("drivers.csv", "ID,name\n1,ann\n"), jobs],
        [("drivers.csv", "id,name\n"), jobs],
        [("drivers.jsonl", r#"{"id": 1, "name": "ann"}"#), ("jobs.jsonl", r#"{"id": 41}"#)],
    ] {
        assert_contains(
            run_failing(&mut import_files(files, &["id"])),
            "--ignore-column applies to every file",
        );
        assert_eq!(importer.export_table("jobs"), "");
    }
    run_successful(&mut import_files([("drivers.csv", "number,name\n1,ann\n"), jobs], &["number", "zone"]));
    assert_eq!(importer.export_table("jobs"), r#"{"id":41,"zone":null}"#);
}
