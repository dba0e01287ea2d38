//! `curlew import --replace` keeps the fields that a file lacks.

use serde_json::json;

use crate::import_checks::{format_lines, parse_lines};
use crate::imports::Importer;
use crate::support::*;

const ACCOUNTS_TABLE: &str = "
    export const accounts = table(
      { shop: t.string(), id: t.int(), zone: t.int(), rank: t.int(), owner: t.object({ key: t.bigint(), kind: t.enum(['a']) }),
        note: t.nullable(t.string()), credit: t.int().default(0) },
      { primaryKey: ['shop', 'id'], indexes: { byRank: { fields: ['zone', 'rank'], unique: true } } });";

fn create_account(id: u32) -> serde_json::Value {
    json!({ "shop": "a", "id": id, "zone": id % 2, "rank": id, "owner": { "key": "9", "kind": "a" }, "note": "paid", "credit": 500 })
}

fn start_with_accounts(row_count: u32) -> Importer {
    let importer = Importer::start_with_source(ACCOUNTS_TABLE);
    run_successful(&mut importer.create_import(
        "accounts",
        "rows.jsonl",
        &format_lines(row_count, create_account),
    ));
    importer
}

#[test]
fn absent_fields_keep_their_values_and_empty_cells_reset_them() {
    let importer = start_with_accounts(3);
    for (name, text) in [
        ("rows.csv", "shop,id,rank\na,1,10"),
        ("rows.csv", "shop,id,note,credit\na,2,,"),
        ("rows.jsonl", r#"{"shop": "a", "id": 3, "note": null}"#),
        ("rows.jsonl", r#"{"shop": "a", "id": 4, "zone": 0, "rank": 4, "owner": {"key": "9", "kind": "a"}}"#),
    ] {
        run_successful(importer.create_import("accounts", name, text).arg("--replace"));
    }
    let mut expected = [1, 2, 3, 4].map(create_account);
    (expected[0]["rank"], expected[2]["note"]) = (json!(10), json!(null));
    for index in [1, 3] {
        (expected[index]["note"], expected[index]["credit"]) = (json!(null), json!(0));
    }
    assert_eq!(parse_lines(&importer.export_table("accounts")), expected);
}

#[test]
fn the_check_sees_the_kept_fields() {
    let importer = start_with_accounts(1200);
    let stored_rows = importer.export_table("accounts");
    let import_ranks = |row_count, get_rank: fn(u32) -> u32| {
        let text = format_lines(row_count, |id| json!({ "shop": "a", "id": id, "rank": get_rank(id) }));
        let mut command = importer.create_import("accounts", "rows.jsonl", &text);
        command.arg("--replace");
        command
    };
    let error = run_failing(&mut import_ranks(1200, |id| 5000 + id % 1100));
    assert_contains(error, "line 1101: line 1 has the same fields in the unique index byRank");
    assert_contains(run_failing(&mut import_ranks(1201, |id| 5000 + id)), "line 1201: accounts.zone");
    assert!(importer.export_table("accounts") == stored_rows);
    // Rows with equal ranks are in different zones.
    run_successful(&mut import_ranks(1200, |id| 5000 + id % 1101));
}
