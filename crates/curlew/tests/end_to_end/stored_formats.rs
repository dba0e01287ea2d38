//! Opens the logs, checkpoints and backups that earlier versions wrote. `docs/internals/storage-format.md` says how to add one.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use curlew_launcher::{ClusterConfig, LocalCluster};
use curlew_node::disk::FileDisk;
use curlew_state::{StateLoader, Version};
use curlew_storage::CheckpointStore;
use curlew_types::{Position, Seq};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::integrations::stored_state;
use crate::support::*;

const STORED_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored_formats");
/// With it, the generated fixture is stored under that name.
const FIXTURE_NAME_VARIABLE: &str = "CURLEW_NEW_FIXTURE";
const LAST_SHOP_ID: u64 = 4;

/// A directory with `log`, `checkpoint` and `backup`, and the expected contents of each in `NAME.json`.
struct Fixture(TempDir);

pub fn prepare_node() -> LocalCluster {
    LocalCluster::prepare(ClusterConfig {
        timeout: TIMEOUT,
        recovers_copies: true,
        ..ClusterConfig::new(BINARY, 1)
    })
    .unwrap()
}

pub fn copy_files(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

pub fn load_checkpoint(directory: &Path) -> Version {
    let loader = StateLoader::new();
    let disk = FileDisk::open_read_only(directory).unwrap();
    let checkpoint = CheckpointStore::new(Arc::new(disk)).read_manifest().unwrap().unwrap();
    for (index, range) in checkpoint.get_manifest().ranges.iter().enumerate().rev() {
        loader.add_run(range.tree, checkpoint.load_range(index).unwrap().iter()).unwrap();
    }
    loader.finish().unwrap().publish()
}

impl Fixture {
    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn extract(archive: &Path) -> Self {
        let fixture = Self(TempDir::new().unwrap());
        run_successful(Command::new("tar").arg("-xzf").arg(archive).arg("-C").arg(fixture.0.path()));
        fixture
    }

    fn generate() -> Self {
        let (fixture, mut cluster) = (Self(TempDir::new().unwrap()), start_empty_cluster(1));
        let admin = create_caller(&cluster, "admin", "admin");
        let store_contents = |name: &str| {
            let contents = admin.call("readContents", "{}").to_string();
            fs::write(fixture.get_path(&format!("{name}.json")), contents).unwrap();
        };
        let store_data_directory = |cluster: &mut LocalCluster, name: &str| {
            store_contents(name);
            assert!(cluster.nodes_mut()[0].terminate(TIMEOUT).unwrap().success());
            copy_files(&cluster.data_directory(0), &fixture.get_path(name));
            cluster.start_all().unwrap();
        };

        // The second deploy adds an index and a task's argument, so the log holds a backfill of rows and of tasks.
        let source = fs::read_to_string(Path::new(STORED_DIRECTORY).join("app.ts")).unwrap();
        let additions = [r#", byNote: { fields: ["note"] }"#, ", count: t.int().default(1)"];
        assert!(additions.iter().all(|addition| source.contains(addition)));
        let first_source = additions.iter().fold(source, |source, addition| source.replace(addition, ""));
        let first_app = TempDir::new().unwrap();
        fs::write(first_app.path().join("app.ts"), first_source).unwrap();
        cluster.deploy(first_app.path()).unwrap();
        for (name, article_count) in [("north", 30), ("east", 1), ("south", 4), ("west", 2)] {
            admin.call("openShop", json!({ "name": name, "articleCount": article_count }));
        }
        cluster.deploy(Path::new(STORED_DIRECTORY)).unwrap();
        admin.call("closeShop", json!({ "name": "west" }));
        admin.send("closeShop", json!({ "name": "west" })).expect_error(422, "unknown_shop", "rejected");
        Caller::new(&cluster.urls()[0]).call("visit", "{}");
        store_data_directory(&mut cluster, "log");
        assert!(!fixture.get_path("log/checkpoint-manifest").exists());

        // The first write after the restart starts a branch.
        admin.call("visit", "{}");
        // Only the outcome of an idempotency key is in a backup.
        assert_eq!(admin.send_with_headers("visit", "{}", &[("Idempotency-Key", "visit")]).status, 200);
        // A backup also leaves a checkpoint on its node. The last call is only in the log after it.
        store_contents("backup");
        cluster.run_admin_command(["backup".into(), fixture.get_path("backup")]).unwrap();
        admin.call("closeShop", json!({ "name": "east" }));
        store_data_directory(&mut cluster, "checkpoint");
        assert!(fixture.get_path("checkpoint/checkpoint-manifest").exists());
        stored_state::write_fixture(&fixture.get_path("integrations"));
        fixture
    }

    fn read_expected_contents(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.get_path(&format!("{name}.json"))).unwrap()).unwrap()
    }

    /// The restart replays batches of both cluster versions, and the deploy needs the latest.
    fn check_restart_and_deploy(&self, cluster: &mut LocalCluster, name: &str) {
        let admin = create_caller(cluster, "admin", "admin");
        admin.call("openShop", json!({ "name": "last", "articleCount": 1 }));
        admin.call("closeShop", json!({ "name": "last" }));
        cluster.nodes_mut()[0].kill().unwrap();
        cluster.start_all().unwrap();
        let contents = create_caller(cluster, "admin", "admin").call("readContents", "{}");
        assert_eq!(contents, self.read_expected_contents(name), "the contents of the upgraded {name}");
        cluster.run_admin_command(["deploy", STORED_DIRECTORY, "--upgrade-timeout=2s"]).unwrap();
    }

    /// Compares the contents, and checks that the stored code, serial, unique index and reference still work.
    fn check_contents(&self, cluster: &LocalCluster, name: &str) {
        let expected = self.read_expected_contents(name);
        let admin = create_caller(cluster, "admin", "admin");
        assert_eq!(admin.call("readContents", "{}"), expected, "the contents of the {name}");
        // A node that took its checkpoint for damaged would reach the same contents from its log.
        assert!(!fs::read_to_string(cluster.nodes()[0].log_file()).unwrap().contains("damaged"));

        let skipped_key_count = if name == "backup" { 1 << 32 } else { 0 };
        let shop_id = admin.call("openShop", json!({ "name": "new", "articleCount": 2 }));
        assert_eq!(shop_id, LAST_SHOP_ID + skipped_key_count + 1);
        let duplicate = admin.send("openShop", json!({ "name": "north", "articleCount": 0 }));
        duplicate.expect_error(409, "duplicate_key", "rejected");
        admin.call("closeShop", json!({ "name": "new" }));
        assert_eq!(admin.call("readContents", "{}"), expected);
    }

    fn check_all_formats(&self) {
        // The formats before 006 have no such state.
        if self.get_path("integrations").exists() {
            stored_state::check_fixture(&self.get_path("integrations"));
        }
        for name in ["log", "checkpoint"] {
            let mut cluster = prepare_node();
            copy_files(&self.get_path(name), &cluster.data_directory(0));
            cluster.start_all().unwrap();
            self.check_contents(&cluster, name);
            assert_eq!(cluster.run_admin_command(["upgrade", "finalize"]).unwrap(), "cluster version 2");
            self.check_restart_and_deploy(&mut cluster, name);
        }
        let mut cluster = prepare_node();
        cluster.nodes_mut()[0].start().unwrap();
        cluster
            .run_admin_command(["restore".into(), self.get_path("backup"), "--serial-blocks=1".into()])
            .unwrap();
        self.check_contents(&cluster, "backup");
        self.check_restart_and_deploy(&mut cluster, "backup");
        // A new archive must hold a backup that has never been restored.
        fs::remove_file(self.get_path("backup/restored-1")).unwrap();
    }
}

fn list_archives() -> Vec<PathBuf> {
    let paths = fs::read_dir(STORED_DIRECTORY).unwrap().map(|entry| entry.unwrap().path());
    let archives: Vec<_> =
        paths.filter(|path| path.extension().is_some_and(|suffix| suffix == "gz")).collect();
    assert!(!archives.is_empty());
    archives
}

#[test]
fn every_stored_log_checkpoint_and_backup_opens_with_its_contents() {
    for archive in list_archives() {
        eprintln!("opening {}", archive.display());
        Fixture::extract(&archive).check_all_formats();
    }
}

/// A running node would expire them at once, because the fixtures are old.
#[test]
fn every_stored_checkpoint_loads_with_its_events_and_outcomes() {
    for archive in list_archives() {
        let version = load_checkpoint(&Fixture::extract(&archive).get_path("checkpoint"));
        let rooms = Vec::from_iter((1..=LAST_SHOP_ID).map(|id| format!("shop:{id}").into()));
        let page = version.read_room_history(
            &rooms,
            Position::end_of(Seq(0)),
            version.cursor().position,
            usize::MAX,
        );
        let stocked_rooms =
            page.events.iter().filter(|event| &*event.name == "stocked").map(|event| &event.room);
        assert!(page.gaps.is_empty() && stocked_rooms.eq(&rooms), "{}: {page:?}", archive.display());
        assert!(version.outcome_bytes() > 0, "{}", archive.display());
    }
}

#[test]
fn a_fixture_of_this_version_opens_with_its_contents() {
    let fixture = Fixture::generate();
    fixture.check_all_formats();
    if let Ok(name) = std::env::var(FIXTURE_NAME_VARIABLE) {
        let archive = Path::new(STORED_DIRECTORY).join(format!("{name}.tar.gz"));
        assert!(!archive.exists(), "{} exists, and a fixture is never replaced", archive.display());
        run_successful(Command::new("tar").arg("-czf").arg(archive).arg("-C").arg(fixture.0.path()).arg("."));
    }
}

/// The fixture is a backup that release 0.3.0 took of `own_env_app/app.ts`.
#[test]
fn a_stored_application_gets_no_context_member_of_a_later_release() {
    let directory = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/own_env_app/backup-0.3.0.tar.gz");
    run_successful(Command::new("tar").args(["-xzf", archive, "-C"]).arg(directory.path()));
    let mut cluster = prepare_node();
    cluster.nodes_mut()[0].start().unwrap();
    cluster.run_admin_command(["restore".into(), directory.path().join("backup")]).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    for member in ["config", "env", "crypto"] {
        assert_eq!(admin.call("getCurrency", json!({ "member": member })), "EUR", "{member}");
    }
}
