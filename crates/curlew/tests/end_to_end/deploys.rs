//! Schema and code changes on a cluster that holds data.

use curlew_launcher::{LaunchError, LocalCluster};
use serde_json::json;

use crate::support::*;

/// Declares the table `notes` with `fields` and `options`, and procedures to write and scan it.
fn declare_notes(fields: &str, options: &str) -> String {
    format!(
        "export const notes = table({{ id: t.int(), {fields} }}, {{ primaryKey: 'id', {options} }});
         export const insert = mutation({{ args: {{ row: t.json() }}, handler: (ctx, args) => ctx.db.insert(notes, args.row) }});
         export const scan = query({{ args: {{ options: t.json().default({{}}) }}, handler: (ctx, args) => ctx.db.scan(notes, args.options) }});"
    )
}

pub fn deploy_source(cluster: &LocalCluster, source: &str, flags: &[&str]) -> Result<String, LaunchError> {
    let directory = create_application(source);
    cluster.run_admin_command(["deploy", directory.path().to_str().unwrap()].iter().chain(flags))
}

/// Returns a cluster whose table `notes` has the texts "b", "a" and "a".
fn start_cluster_with_notes() -> (LocalCluster, Caller) {
    let cluster = start_empty_cluster(1);
    deploy_source(&cluster, &declare_notes("text: t.string()", ""), &[]).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    for (id, text) in [(1, "b"), (2, "a"), (3, "a")] {
        admin.call("insert", json!({ "row": { "id": id, "text": text } }));
    }
    (cluster, admin)
}

#[test]
fn added_and_renamed_fields_and_indexes_cover_existing_rows() {
    let (cluster, admin) = start_cluster_with_notes();
    let fields = "body: t.string().renamedFrom('text'), rank: t.int().default(5)";
    let source = declare_notes(fields, "indexes: { byRank: { fields: ['rank', 'body'] } }");
    assert_contains(deploy_source(&cluster, &source, &["--dry-run"]).unwrap(), "add index notes.byRank");
    assert_eq!(admin.call("scan", "{}")[0], json!({ "id": 1, "text": "b" }));
    deploy_source(&cluster, &source, &[]).unwrap();
    let options = json!({ "index": "byRank", "prefix": [5], "limit": 1 });
    assert_eq!(
        admin.call("scan", json!({ "options": options })),
        json!([{ "id": 2, "body": "a", "rank": 5 }])
    );
}

#[test]
fn a_refused_deploy_changes_nothing() {
    let (cluster, admin) = start_cluster_with_notes();
    let rows = admin.call("scan", "{}");
    for (source, expected) in [
        (declare_notes("", ""), "--allow-drop notes.text"),
        (String::new(), "--allow-drop notes"),
        (
            declare_notes("text: t.string()", "indexes: { byText: { fields: ['text'], unique: true } }"),
            "byText",
        ),
        ("export const broken = ;".into(), "app.ts:2"),
        ("throw new Error('at load');".into(), "at load"),
    ] {
        assert_contains(deploy_source(&cluster, &source, &[]).unwrap_err(), expected);
        assert_eq!(admin.call("scan", "{}"), rows);
    }
    deploy_source(&cluster, &declare_notes("", ""), &["--allow-drop", "notes.text"]).unwrap();
    assert_eq!(admin.call("scan", "{}")[0], json!({ "id": 1 }));
}

#[test]
fn a_deploy_cannot_strand_a_pending_task() {
    let declare_task = |name: &str, options: &str| {
        format!(
            "export const {name} = task({{ {options} handler() {{}} }});
             export const schedule = mutation({{ handler: (ctx) => ctx.tasks.schedule({name}, {{}}, {{ key: 'k', delayMs: 3_600_000 }}) }});
             export const getName = query({{ handler: (ctx) => ctx.tasks.get('k')?.name ?? null }});"
        )
    };
    let cluster = start_empty_cluster(1);
    let admin = create_caller(&cluster, "admin", "admin");
    deploy_source(&cluster, &declare_task("remind", ""), &[]).unwrap();
    admin.call("schedule", "{}");
    for source in [declare_task("notify", ""), declare_task("remind", "args: { id: t.int() },")] {
        assert_contains(deploy_source(&cluster, &source, &[]).unwrap_err(), "--allow-drop remind");
    }
    deploy_source(&cluster, &declare_task("notify", "renamedFrom: 'remind',"), &[]).unwrap();
    assert_eq!(admin.call("getName", "{}"), "notify");
    deploy_source(&cluster, &declare_task("other", ""), &["--allow-drop", "notify"]).unwrap();
    assert_eq!(admin.call("getName", "{}"), json!(null));
}

#[test]
fn a_stored_row_for_which_a_new_publish_throws_can_be_deleted() {
    let (cluster, admin) = start_cluster_with_notes();
    let publish =
        "publish: (row) => { if (row.text === 'b') throw new AppError('bad_text', ''); return null; }";
    let source = declare_notes("text: t.string()", publish)
        + "export const remove = mutation({ args: { id: t.int() }, handler: (ctx, { id }) => ctx.db.delete(notes, id) });";
    deploy_source(&cluster, &source, &[]).unwrap();
    assert_eq!(admin.call("remove", json!({ "id": 2 })), true);
    assert_eq!(admin.call("remove", json!({ "id": 1 })), true);
    let rows = admin.call("scan", "{}");
    assert_eq!(rows[0]["id"], 3);
}

/// Stores a row with a small view and a text of `text_length`, and returns the error of a deploy that adds a field.
fn add_field_to_large_row(text_length: usize) -> Option<String> {
    let cluster = start_empty_cluster(1);
    let create_source = |fields| {
        declare_notes(fields, "publish: (row) => publishTo(list, 1, { id: row.id })")
            + "export const list = room({ key: t.int(), events: {} });
            export const fill = mutation({ args: { length: t.int() },
                handler: (ctx, { length }) => void ctx.db.upsert(notes, { id: 1, text: 'x'.repeat(length) }) });"
    };
    deploy_source(&cluster, &create_source("text: t.string()"), &[]).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    admin.call("fill", json!({ "length": text_length }));
    let result = deploy_source(&cluster, &create_source("text: t.string(), rank: t.nullable(t.int())"), &[]);
    admin.call("fill", json!({ "length": text_length - 1 }));
    result.err().map(|error| error.to_string())
}

#[test]
fn a_new_field_fits_a_large_row_whose_view_is_small() {
    assert_eq!(add_field_to_large_row((1 << 20) - 20), None);
}

#[test]
#[should_panic(expected = "known issue: a new field is refused for an event that a view replaces")]
fn a_new_field_may_take_a_row_with_a_view_past_the_size_of_an_event() {
    // An event with the whole row would have 3 bytes under the limit before the deploy, and 3 over it afterwards.
    if let Some(error) = add_field_to_large_row((1 << 20) - 41) {
        assert_contains(error, "the event would have");
        panic!("known issue: a new field is refused for an event that a view replaces");
    }
}
