//! What remains of a row after its deletion.

use super::endpoints::create_mutation;
use super::*;
use crate::backups::{create_bulk_command, start_uninitialized_cluster, take_backup};
use crate::deploys::deploy_source;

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
    let files = Vec::from_iter(
        directory.path().read_dir().unwrap().map(|entry| std::fs::read(entry.unwrap().path()).unwrap()),
    );
    let is_in_backup = |phone| files.iter().any(|file| String::from_utf8_lossy(file).contains(phone));
    assert_eq!(phones.map(is_in_backup), [false, false, true]);

    let cluster = start_uninitialized_cluster(2);
    run_successful(&mut create_bulk_command(&cluster, "restore", directory.path()));
    let actual = send_keyed_call(&create_caller(&cluster, "admin", "admin"));
    assert_eq!((&actual["seq"], &actual["result"]), (&expected["seq"], &keyed_row));
    cluster.run_admin_command(["verify"]).unwrap();
}
