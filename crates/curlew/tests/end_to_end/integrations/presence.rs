//! Presence of WebSockets and event streams.

use std::time::{Duration, Instant};

use curlew_gateway::token::{TokenKey, read_unix_time_ms};
use curlew_protocol::presence::MAX_CHANGES_PER_REPORT;
use curlew_types::limits::MIN_RECONNECTION_GRACE_MS;

use super::*;
use crate::deploys::deploy_source;
use crate::security::{Socket, start_restricted_gateway};

#[test]
fn callbacks_follow_a_subjects_first_and_last_connection() {
    let (cluster, admin) = start_application(3, &[]);
    let (_gateway, gateway_url) = start_restricted_gateway(&cluster);
    let token = cluster.mint_token("ann", &["driver"]).unwrap();
    let ann = admin.with_token(Some(&token));
    let _other_role = create_caller(&cluster, "bob", "merchant").open_events("room=lobby", &[]).unwrap();
    create_caller(&cluster, "bob", "driver").open_events("room=unknown", &[]).unwrap_err();
    let socket = Socket::open(&gateway_url, Some(&token));
    assert_eq!(wait_for_notes(&admin, "ann", 1), "online");
    let stream = ann.with_url(&cluster.urls()[1]).open_events("room=lobby", &[]).unwrap();
    drop(socket);
    std::thread::sleep(Duration::from_millis(1500));
    let closed_at = Instant::now();
    drop(stream);
    assert_eq!(wait_for_notes(&admin, "ann", 2), "offline");
    assert!(closed_at.elapsed() >= Duration::from_millis(500));

    admin.call("toggleFlag", json!({ "name": "ann" }));
    let stream = ann.open_events("room=lobby", &[]).unwrap();
    wait_until("the callback has thrown", || run_command(&cluster, &["log"]).contains("flagged"));
    admin.call("toggleFlag", json!({ "name": "ann" }));
    assert_eq!(wait_for_notes(&admin, "ann", 3), "online");
    drop(stream);
    assert_eq!(wait_for_notes(&admin, "ann", 4), "offline");
    assert!(list_notes(&admin, "bob").is_empty());
}

#[test]
fn a_lost_gateway_and_a_new_leader_take_only_vanished_subjects_offline() {
    let (mut cluster, admin) = start_application(3, &[]);
    let [lost_url, kept_url] = [(); 2].map(|()| {
        let index = cluster.add_gateway(Vec::new()).unwrap();
        cluster.gateways()[index].url()
    });
    cluster.wait_until_ready().unwrap();
    let [vanishing, moving, staying] =
        ["vanishing", "moving", "staying"].map(|subject| create_caller(&cluster, subject, "driver"));
    let connect = |caller: &Caller, url| caller.with_url(url).open_events("room=lobby", &[]).unwrap();
    let _streams =
        [connect(&vanishing, &lost_url), connect(&moving, &lost_url), connect(&staying, &kept_url)];
    ["vanishing", "moving", "staying"]
        .into_iter()
        .for_each(|subject| drop(wait_for_notes(&admin, subject, 1)));
    let killed_at = Instant::now();
    cluster.gateways_mut()[0].kill().unwrap();
    std::thread::sleep(Duration::from_secs(2));
    replace_leader(&mut cluster);
    std::thread::sleep(Duration::from_secs(2));
    let _moved_stream = connect(&moving, &kept_url);
    assert_eq!(wait_for_notes(&admin, "vanishing", 2), "offline");
    assert!(killed_at.elapsed() >= Duration::from_millis(MIN_RECONNECTION_GRACE_MS));
    assert_eq!(["moving", "staying"].map(|subject| list_notes(&admin, subject)), [["online"]; 2]);
}

#[test]
fn a_callback_is_retried_after_storage_full() {
    let (cluster, admin) = start_application(1, &["--max-data-size=2KiB"]);
    wait_until("the size limit applies", || {
        admin.send("schedule", json!({ "topic": "x".repeat(4000), "url": "", "options": { "key": "k", "delayMs": 3_600_000 } })).status == 507 || !admin.call("cancel", json!({ "key": "k" })).as_bool().unwrap()
    });
    let (filler, subject) = (json!({ "name": "x".repeat(900) }), "s".repeat(256));
    admin.call("toggleFlag", &filler);
    admin.send("toggleFlag", json!({ "name": "y".repeat(400) }));
    let _stream = create_caller(&cluster, &subject, "driver").open_events("room=lobby", &[]).unwrap();
    wait_until("the callback has failed twice", || {
        run_command(&cluster, &["log"])
            .lines()
            .filter(|line| line.contains("onOnline") && line.contains("storage_full"))
            .count()
            >= 2
    });
    admin.call("toggleFlag", &filler);
    assert_eq!(wait_for_notes(&admin, &subject, 1), "online");
}

#[test]
fn a_full_report_of_tokens_with_many_roles_fits_a_restricted_link() {
    let cluster = start_empty_cluster(1);
    let (_gateway, url) =
        crate::security::start_restricted_gateway_with_flags(&cluster, &["--gateway-threads=1"]);
    let secret = std::fs::read_to_string(cluster.secret_file()).unwrap().parse().unwrap();
    let (key, roles) = (
        TokenKey::new(&secret),
        Vec::from_iter((0..600).map(|role| role.to_string()).chain(["driver".into()])),
    );
    let _sockets = Vec::from_iter((0..MAX_CHANGES_PER_REPORT).map(|number| {
        let token = key.mint(&format!("d{number}"), &roles, read_unix_time_ms(), Duration::from_secs(3600));
        let mut socket = Socket::open(&url, Some(&token.unwrap()));
        socket.read_frame("welcome");
        socket
    }));
    cluster.deploy(Path::new(APP_DIRECTORY)).unwrap();
    wait_until("every subject is online", || {
        run_command(&cluster, &["log"]).matches("driverPresence.onOnline").count() == MAX_CHANGES_PER_REPORT
    });
}

#[test]
fn callbacks_follow_a_subject_through_a_rename_and_its_rollback() {
    const SOURCE: &str = r#"
        import { presence } from "@curlew/server";
        export const lobby = room({ key: null, access: "public" });
        export const runs = table({ id: t.serial(), name: t.string() }, { primaryKey: "id" });
        export const listRuns = query({ handler: (ctx) => ctx.db.scan(runs).map((run) => run.name) });
        const recordRun = (name: string) => (ctx) => ctx.db.insert(runs, { name });
        export const NAME = presence({ graceMs: 0, onOnline: recordRun("+NAME"), onOffline: recordRun("-NAME") });"#;
    let cluster = start_empty_cluster(1);
    let admin = create_caller(&cluster, "admin", "admin");
    let wait_for_runs = |count: usize| {
        wait_until("the callback has run", || {
            admin.call("listRuns", json!({})).as_array().unwrap().len() >= count
        })
    };
    let connect = || create_caller(&cluster, "ann", "driver").open_events("room=lobby", &[]).unwrap();
    deploy_source(&cluster, &SOURCE.replace("NAME", "drivers"), &[]).unwrap();
    let stream = connect();
    wait_for_runs(1);
    deploy_source(&cluster, &SOURCE.replace("NAME", "couriers"), &[]).unwrap();
    wait_for_runs(2);
    drop(stream);
    wait_for_runs(3);
    run_command(&cluster, &["deploy", "--rollback"]);
    let _stream = connect();
    wait_for_runs(4);
    assert_eq!(admin.call("listRuns", json!({})), json!(["+drivers", "+couriers", "-couriers", "+drivers"]));
}
