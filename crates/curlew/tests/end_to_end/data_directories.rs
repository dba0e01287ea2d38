//! `curlew export --data-dir` and `curlew log --data-dir`.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};
use curlew_types::Payload;
use serde_json::json;

use crate::backups::take_backup;
use crate::support::*;

const FIRST_SEGMENT: &str = "wal-0000000000000001";

fn create_command(arguments: &[&str], path: &Path) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments).arg("--data-dir").arg(path);
    command
}

/// Returns the inode, the time of the last change and the contents of each file.
fn read_files(directory: &Path) -> BTreeMap<PathBuf, (u64, i64, Vec<u8>)> {
    let read_file = |path: PathBuf| {
        let (metadata, contents) = (path.metadata().unwrap(), fs::read(&path).unwrap());
        (path, (metadata.ino(), metadata.ctime_nsec(), contents))
    };
    fs::read_dir(directory).unwrap().map(|entry| read_file(entry.unwrap().path())).collect()
}

#[test]
fn a_killed_nodes_directory_reads_as_the_node_did_and_stays_unchanged() {
    let (mut cluster, admin) = start_cluster(1);
    let directory = cluster.data_directory(0);
    let first = admin.send("createJob", json!({ "zone": 1 })).body;
    // A backup leaves a checkpoint, so the later rows are only in the log.
    take_backup(&cluster);
    (0..20).for_each(|_| drop(admin.call("createJob", json!({ "zone": 2 }))));
    let commands = [
        &["export", "jobs"][..],
        &["log"],
        &["log", "--from", "7"],
        &["log", "--after", first["cursor"].as_str().unwrap()],
    ];
    let expected_outputs = commands.map(|arguments| cluster.run_admin_command(arguments).unwrap());
    assert_contains(run_failing(&mut create_command(&["log"], &directory)), "a node is running on it");

    cluster.nodes_mut()[0].kill().unwrap();
    let files = read_files(&directory);
    for (arguments, expected) in commands.into_iter().zip(expected_outputs) {
        assert_eq!(run_successful(&mut create_command(arguments, &directory)).trim_end(), expected);
    }
    assert_contains(run_failing(&mut create_command(&["export", "absent"], &directory)), "absent");
    assert!(read_files(&directory) == files, "the directory has changed");

    cluster.start_all().unwrap();
    assert_eq!(admin.call("countJobs", "{}"), 21);
}

#[test]
fn a_damaged_directory_gives_what_is_readable_and_says_what_is_not() {
    let (mut cluster, admin) = start_cluster(1);
    let directory = cluster.data_directory(0);
    admin.call("createJob", json!({ "zone": 1 }));
    take_backup(&cluster);
    admin.call("createJob", json!({ "zone": 1 }));
    cluster.nodes_mut()[0].kill().unwrap();
    let export_jobs = || {
        let output = create_command(&["export", "jobs"], &directory).output().unwrap();
        let [rows, notices] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        (output.status.success(), rows.lines().count(), notices)
    };

    let manifest_path = directory.join("checkpoint-manifest");
    let manifest = fs::read(&manifest_path).unwrap();
    fs::write(&manifest_path, &manifest[..manifest.len() - 1]).unwrap();
    let (is_successful, row_count, notices) = export_jobs();
    assert_eq!((is_successful, row_count), (true, 2), "{notices}");

    fs::remove_file(directory.join("wal-marker")).unwrap();
    let (is_successful, row_count, notices) = export_jobs();
    assert_eq!((is_successful, row_count), (true, 2), "{notices}");
    assert_contains(notices, "wal-marker is damaged");

    fs::remove_file(directory.join(FIRST_SEGMENT)).unwrap();
    let (is_successful, row_count, notices) = export_jobs();
    assert_eq!((is_successful, row_count), (false, 0), "{notices}");

    fs::write(&manifest_path, manifest).unwrap();
    let (is_successful, row_count, notices) = export_jobs();
    assert_eq!((is_successful, row_count), (true, 1));
    assert_contains(notices, "warning: only the state at seq");
}

/// Destroys the log up to the checkpoint, and then damages each of the checkpoint's files in turn.
#[test]
fn records_after_a_gap_in_the_log_are_shown_beside_any_damaged_checkpoint_file() {
    let (mut cluster, admin) = start_cluster(1);
    let directory = cluster.data_directory(0);
    take_backup(&cluster);
    let segment_path = directory.join(FIRST_SEGMENT);
    let covered_bytes = fs::read(&segment_path).unwrap().iter().rposition(|byte| *byte != 0).unwrap();
    (0..5).for_each(|zone| {
        drop(admin.call("createJob", json!({ "zone": zone, "code": format!("job-{zone}") })))
    });
    let arguments = ["log", "--table", "jobs"];
    let expected = cluster.run_admin_command(arguments).unwrap();
    assert_eq!(expected.lines().count(), 5);
    cluster.nodes_mut()[0].kill().unwrap();
    // The deploy's record is among the destroyed ones.
    let mut segment = fs::read(&segment_path).unwrap();
    segment[..covered_bytes].fill(0);
    fs::write(&segment_path, segment).unwrap();

    let mut errors = Vec::new();
    let is_checkpoint_file =
        |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("checkpoint-");
    for (path, (.., contents)) in
        read_files(&directory).into_iter().filter(|(path, _)| is_checkpoint_file(path))
    {
        fs::write(&path, &contents[1..]).unwrap();
        let output = create_command(&arguments, &directory).output().unwrap();
        let [lines, notices] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        if output.status.success() {
            assert_eq!(lines.trim_end(), expected);
            assert_contains(notices, "warning: only the intact records");
        } else {
            assert_contains(&notices, "leave out --table");
            let log = run_successful(&mut create_command(&["log"], &directory));
            println!("{log}");
            check_unnamed_records(&log, &expected);
            errors.push(notices);
        }
        fs::write(&path, contents).unwrap();
    }
    assert_eq!(errors.len(), 1, "only the file with the tables' schemas is needed for names: {errors:?}");
}

/// Checks that `log` has the records of `expected`, with their values in the stored form.
fn check_unnamed_records(log: &str, expected: &str) {
    let parse_records = |text: &str| {
        let records = text.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        Vec::from_iter(records.filter(|record| record["procedure"] == "createJob"))
    };
    let (records, expected_records) = (parse_records(log), parse_records(expected));
    assert_eq!(records.len(), expected_records.len(), "{log}");
    let mut keys = std::collections::BTreeSet::new();
    for (record, mut expected) in records.into_iter().zip(expected_records) {
        let (mutation, row) = (&record["mutations"][0], expected["mutations"][0]["row"].clone());
        assert!(mutation["table"].as_str().unwrap().starts_with('#'), "{record}");
        assert!(keys.insert(mutation["key"].as_str().unwrap().to_owned()), "{record}");
        // An enum is stored as its ordinal.
        assert_eq!(row["state"], "open");
        let values = json!([row["id"], row["zone"], 0, row["code"]]);
        expected["mutations"] =
            json!([{ "table": mutation["table"], "key": mutation["key"], "row": values }]);
        // A packed value is a header of five bytes, and its fields' values in MessagePack.
        let decode_fields =
            |value: &serde_json::Value| BASE64_STANDARD.decode(value.as_str().unwrap()).unwrap().split_off(5);
        let encode_fields = |values: &serde_json::Value| Payload::from_value(values).unwrap().0[1..].to_vec();
        let (result, event_data) = (&record["result"], &record["events"][0]["data"]);
        assert_eq!(decode_fields(result), encode_fields(&values), "{record}");
        assert_eq!(decode_fields(event_data), encode_fields(&json!([row["id"]])), "{record}");
        expected["result"] = result.clone();
        expected["events"] =
            json!([{ "room": format!("zone:{}", row["zone"]), "name": "created", "data": event_data }]);
        assert_eq!(record, expected);
    }
}

#[test]
fn a_path_without_data_is_refused_and_not_created() {
    let directory = tempfile::tempdir().unwrap();
    assert_contains(run_failing(&mut create_command(&["log"], directory.path())), "no log and no checkpoint");
    let absent_path = directory.path().join("absent");
    assert_contains(
        run_failing(&mut create_command(&["export", "jobs"], &absent_path)),
        "neither a directory",
    );
    assert!(read_files(directory.path()).is_empty());
}
