//! The check of `curlew import` gives the verdict that the commit would.

use std::time::Duration;

use curlew_client::{Client, ClientOptions, Endpoints, HttpClient, TokenSource};
use curlew_protocol::admin::{
    AdminRequest, Binary, IMPORT_PROCEDURE, ImportArguments, ImportCheck, TableRequest,
};
use curlew_types::Payload;
use serde_json::{Value, json};

use crate::imports::{Importer, create_job_lines};
use crate::support::*;

const PUBLISHED_TABLE: &str = "
    export const zone = room({ key: t.string(), events: {}, access: 'public' });
    export const couriers = table(
      { id: t.int(), name: t.string(), zoneCount: t.int(), partner: t.nullable(t.ref(() => couriers)) },
      { primaryKey: 'id',
        publish: (row) => Array.from({ length: row.zoneCount }, (_, index) => publishTo(zone, row.name + index)) });";

const UNIQUE_TABLE: &str = "
    export const seats = table(
      { id: t.int(), rank: t.int(), next: t.nullable(t.ref(() => seats)) },
      { primaryKey: 'id', indexes: { byRank: { fields: ['rank'], unique: true } } });";

pub fn format_lines(row_count: u32, create_row: impl Fn(u32) -> Value) -> String {
    (1..=row_count).map(|id| create_row(id).to_string()).collect::<Vec<_>>().join("\n")
}

pub fn parse_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Imports `text` with `--replace`, and asserts that `table` then holds exactly its rows.
#[track_caller]
fn replace_table(importer: &Importer, table: &str, text: &str) {
    let output = importer.create_import(table, "rows.jsonl", text).arg("--replace").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(parse_lines(&importer.export_table(table)) == parse_lines(text));
}

#[test]
fn a_node_without_a_majority_checks_no_import() {
    let mut importer = Importer::start(2);
    let endpoints = Endpoints::parse([importer.cluster.nodes()[0].url()]).unwrap();
    let client = HttpClient::new(endpoints, Some(&importer.cluster.mint_admin_token().unwrap())).unwrap();
    let arguments = Binary(Payload::from_value(&ImportArguments::default()).unwrap().0);
    let request =
        AdminRequest::Table(TableRequest::CheckImport { arguments, tables: Vec::new(), is_divisible: false });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(client.send_admin::<ImportCheck>(&request)).unwrap();
    importer.cluster.nodes_mut()[1].kill().unwrap();
    let client = client.with_timeout(Duration::from_secs(1));
    runtime.block_on(client.send_admin::<ImportCheck>(&request)).unwrap_err();
}

#[test]
fn a_row_that_cannot_be_published_names_its_line_and_nothing_is_imported() {
    let importer = Importer::start_with_source(PUBLISHED_TABLE);
    for (name, zone_count, expected) in [("a".repeat(300), 1, "publish"), ("a".into(), 4001, "4000 events")] {
        let text = format_lines(1500, |id| match id {
            777 => json!({ "id": id, "name": name, "zoneCount": zone_count }),
            _ => json!({ "id": id, "name": "b", "zoneCount": 1 }),
        });
        let error = run_failing(&mut importer.create_import("couriers", "rows.jsonl", &text));
        assert_contains(&error, "line 777: ");
        assert_contains(&error, expected);
        assert_eq!(importer.export_table("couriers"), "");
    }
}

#[test]
fn batches_are_split_until_their_events_fit_in_a_record() {
    type GetPartner = fn(u32) -> Option<u32>;
    let partner_functions: [(GetPartner, bool); 3] =
        [(|_| None, false), (|id| Some(1201 - id), false), (|id| Some(id % 1200 + 1), true)];
    for (get_partner, is_cycle_too_large) in partner_functions {
        let importer = Importer::start_with_source(PUBLISHED_TABLE);
        // The second import also removes each row from its rooms.
        for name in ["a", "b"] {
            let create_row =
                |id| json!({ "id": id, "name": name, "zoneCount": 9, "partner": get_partner(id) });
            let text = format_lines(1200, create_row);
            if is_cycle_too_large && name == "a" {
                let mut import = importer.create_import("couriers", "rows.jsonl", &text);
                assert_contains(run_failing(&mut import), "these rows form a cycle");
                assert_eq!(importer.export_table("couriers"), "");
                run_successful(import.arg("--ignore-column=partner"));
            }
            replace_table(&importer, "couriers", &text);
        }
    }
}

#[test]
fn replacing_rows_may_move_and_exchange_unique_fields() {
    let importer = Importer::start_with_source(UNIQUE_TABLE);
    let format_seats = |get_rank: fn(u32) -> u32| {
        format_lines(1200, |id| json!({ "id": id, "rank": get_rank(id), "next": null }))
    };
    // Each row takes the rank of a later row, of an earlier one, of its counterpart, and of the next in one cycle.
    let rank_functions: [fn(u32) -> u32; 5] =
        [|id| id, |id| id + 1, |id| id, |id| 1201 - id, |id| 1200 - id % 1200];
    for get_rank in rank_functions {
        replace_table(&importer, "seats", &format_seats(get_rank));
    }
    let stored_rows = importer.export_table("seats");
    for (text, expected) in [
        ("id,rank\n1,5000\n2,7", "line 3: another row has the same fields in the unique index byRank"),
        ("id,rank\n1,5000\n2,5000", "line 3: line 2 has the same fields in the unique index byRank"),
    ] {
        assert_contains(
            run_failing(importer.create_import("seats", "rows.csv", text).arg("--replace")),
            expected,
        );
    }
    assert!(importer.export_table("seats") == stored_rows);
}

#[test]
fn rows_exchange_unique_fields_in_a_cycle_of_references_that_takes_several_records() {
    let importer = Importer::start_with_source(UNIQUE_TABLE);
    let format_ring = |get_rank: fn(u32) -> u32| {
        format_lines(4200, |id| json!({ "id": id, "rank": get_rank(id), "next": id % 4200 + 1 }))
    };
    let mut import = importer.create_import("seats", "rows.jsonl", &format_ring(|id| id));
    run_successful(import.arg("--ignore-column=next"));
    replace_table(&importer, "seats", &format_ring(|id| id));
    replace_table(&importer, "seats", &format_ring(|id| 4201 - id));
    let mut import = importer.create_import("seats", "rows.jsonl", &format_ring(|id| 4200 - id % 4200));
    assert_contains(run_failing(import.arg("--replace")), "it is one of 4200 rows");
}

#[test]
fn the_commit_refuses_a_repeated_unique_field_that_no_check_has_seen() {
    let importer = Importer::start(3);
    run_successful(&mut importer.create_import("jobs", "jobs.jsonl", &create_job_lines(1..=3)));
    let endpoints = Endpoints::parse(importer.cluster.urls()).unwrap();
    let token = importer.cluster.mint_admin_token().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let options = ClientOptions { token: TokenSource::Fixed(token), ..ClientOptions::default() };
    let client = runtime.block_on(async { Client::new(endpoints, options) });
    let replace_codes = |codes: &[(u32, &str)]| {
        let encode_row =
            |(id, code)| Payload::from_value(&json!({ "id": id, "zone": 1, "code": code })).unwrap().0;
        let rows: Vec<u8> = codes.iter().copied().flat_map(encode_row).collect();
        let arguments = ImportArguments {
            replace: true,
            tables: vec![("jobs".into(), rows.into())],
            ..Default::default()
        };
        runtime.block_on(client.mutate(IMPORT_PROCEDURE, Payload::from_value(&arguments).unwrap())).result
    };
    // The other row sorts after the written one, before it, and is in the same call.
    for codes in [&[(1, "c3")][..], &[(3, "c1")], &[(1, "new"), (2, "new")]] {
        assert_eq!(&*replace_codes(codes).unwrap_err().code, "duplicate_key");
    }
    replace_codes(&[(1, "c3"), (3, "c1")]).unwrap();
    let options = json!({ "options": { "index": "byCode" } });
    assert_eq!(importer.admin.call("scanJobs", options), json!([3, 2, 1]));
    importer.cluster.run_admin_command(["verify"]).unwrap();
}
