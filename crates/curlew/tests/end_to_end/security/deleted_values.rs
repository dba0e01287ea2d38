//! What remains of a row after its deletion.

use super::endpoints::create_mutation;
use super::*;
use crate::backups::{create_bulk_command, start_uninitialized_cluster, take_backup};
use crate::deploys::deploy_source;

fn is_in_backup(directory: &std::path::Path, text: &str) -> bool {
    let mut files = directory.read_dir().unwrap().map(|entry| std::fs::read(entry.unwrap().path()).unwrap());
    files.any(|file| String::from_utf8_lossy(&file).contains(text))
}

#[test]
fn a_backup_holds_a_deleted_value_only_in_the_outcome_of_an_idempotency_key() {
    let application = r#"
        export const inbox = room({ key: t.string() });
        export const contacts = table({ phone: t.string() }, { primaryKey: "phone", publish: (row) => publishTo(inbox, row.phone) });
        const args = { phone: t.string() };
        export const addContact = mutation({ args, handler: (ctx, row) => ctx.db.insert(contacts, row) });
        export const deleteContact = mutation({ args, handler: (ctx, { phone }) => void ctx.db.delete(contacts, phone) });"#;
    // No four bytes repeat in them, so compression keeps them as they are.
    let phones = ["ZQ4WX9KJ7V", "HM2TB6RY3N", "PG8LC5DF1S"];
    let [session_row, unkeyed_row, keyed_row] = phones.map(|phone| json!({ "phone": phone }));
    let source = start_empty_cluster(1);
    deploy_source(&source, application, &[]).unwrap();
    let admin = create_caller(&source, "admin", "admin");
    let mut socket = Socket::open(&source.urls()[0], Some(&source.mint_token("admin", &["admin"]).unwrap()));
    let welcome = socket.read_frame("welcome");
    socket.send(create_mutation(&welcome, "addContact", session_row.clone()));
    assert_eq!(socket.read_frame("reply")["result"], session_row);
    admin.call("addContact", unkeyed_row);
    let send_keyed_call = |caller: &Caller| {
        caller.send_with_headers("addContact", &keyed_row, &[("Idempotency-Key", "key")]).body
    };
    let expected = send_keyed_call(&admin);
    for phone in phones {
        admin.call("deleteContact", json!({ "phone": phone }));
    }
    let (directory, _) = take_backup(&source);
    assert_eq!(phones.map(|phone| is_in_backup(directory.path(), phone)), [false, false, true]);

    let cluster = start_uninitialized_cluster(2);
    run_successful(&mut create_bulk_command(&cluster, "restore", directory.path()));
    let actual = send_keyed_call(&create_caller(&cluster, "admin", "admin"));
    assert_eq!((&actual["seq"], &actual["result"]), (&expected["seq"], &keyed_row));
    cluster.run_admin_command(["verify"]).unwrap();
}

#[test]
fn a_backup_holds_no_value_of_a_dropped_field() {
    let declare_contacts = |fields: &str| {
        format!(
            r#"const fields = {{ id: t.int(), {fields} }};
            export const contacts = table(fields, {{ primaryKey: "id" }});
            export const addContact = mutation({{ args: fields, handler: (ctx, row) => void ctx.db.insert(contacts, row) }});
            export const getContact = query({{ args: {{ id: t.int() }}, handler: (ctx, {{ id }}) => ctx.db.get(contacts, id) }});"#
        )
    };
    // No four bytes repeat in them, so compression keeps them as they are.
    let values @ [phone, name, card] = ["ZQ4WX9KJ7V", "HM2TB6RY3N", "PG8LC5DF1S"];
    let source = start_empty_cluster(1);
    let old_fields = "phone: t.string(), name: t.string(), card: t.object({ number: t.string() })";
    deploy_source(&source, &declare_contacts(old_fields), &[]).unwrap();
    let row = json!({ "id": 1, "phone": phone, "name": name, "card": { "number": card } });
    create_caller(&source, "admin", "admin").call("addContact", row);
    // The next checkpoint shares this one's file of the table.
    let (directory, _) = take_backup(&source);
    assert_eq!(values.map(|value| is_in_backup(directory.path(), value)), [true; 3]);

    let flags = ["--allow-drop", "contacts.phone", "--allow-drop", "contacts.card"];
    deploy_source(&source, &declare_contacts("name: t.string(), card: t.int().default(7)"), &flags).unwrap();
    let (directory, _) = take_backup(&source);
    assert_eq!(values.map(|value| is_in_backup(directory.path(), value)), [false, true, false]);

    let cluster = start_uninitialized_cluster(2);
    run_successful(&mut create_bulk_command(&cluster, "restore", directory.path()));
    let actual = create_caller(&cluster, "admin", "admin").call("getContact", json!({ "id": 1 }));
    assert_eq!(actual, json!({ "id": 1, "name": name, "card": 7 }));
    cluster.run_admin_command(["verify"]).unwrap();
}

#[test]
fn a_new_checkpoint_holds_no_value_of_a_dropped_field() {
    let declare_contacts = |fields: &str| {
        format!(
            r#"const fields = {{ id: t.int(), {fields} }};
            export const contacts = table(fields, {{ primaryKey: "id" }});
            export const addContact = mutation({{ args: fields, handler: (ctx, row) => void ctx.db.insert(contacts, row) }});"#
        )
    };
    // No four bytes repeat in them, so compression keeps them as they are.
    let (phone, name, cluster) = ("ZQ4WX9KJ7V", "HM2TB6RY3N", start_empty_cluster(1));
    deploy_source(&cluster, &declare_contacts("phone: t.string(), name: t.string()"), &[]).unwrap();
    create_caller(&cluster, "admin", "admin")
        .call("addContact", json!({ "id": 1, "phone": phone, "name": name }));
    deploy_source(&cluster, &declare_contacts("name: t.string()"), &["--allow-drop", "contacts.phone"])
        .unwrap();
    // It makes the node write a checkpoint.
    take_backup(&cluster);
    let entries = cluster.data_directory(0).read_dir().unwrap().map(Result::unwrap);
    let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("checkpoint-"));
    let bytes = Vec::from_iter(entries.flat_map(|entry| std::fs::read(entry.path()).unwrap_or_default()));
    let text = String::from_utf8_lossy(&bytes);
    assert!(text.contains(name));
    assert!(!text.contains(phone), "a new checkpoint holds the value of a dropped field");
}
