//! Whatever a call stores, the log formatter and the admins' listings can encode.

use curlew_state::{Batch, LogFormatter, ScheduleOptions, Transaction, Version};
use curlew_types::limits::MAX_NESTING_DEPTH;
use curlew_types::{
    CallError, DESCRIBE_PROCEDURE, LIST_TASKS_PROCEDURE, Payload, READ_ROWS_PROCEDURE, TaskPage,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::fixture::*;

const SEED_COUNT: u64 = 300;
/// `serde_json` gives the first two a meaning of its own.
const STRINGS: [&str; 7] = [
    r#""$serde_json::private::Number""#,
    r#""$serde_json::private::RawValue""#,
    r#""$curlew::RawValue""#,
    r#""__proto__""#,
    r#""12""#,
    r#""\u0000\n\"\u2028\ud83d\ude00""#,
    r#""""#,
];
const SCALARS: [&str; 8] =
    ["null", "true", "-0.0", "0.1", "5e-324", "9007199254740991", "-9007199254740991", "1.5e-7"];

/// Returns the JSON text, as Curlew prints it, of a value with exactly `depth` levels.
fn draw_json(random: &mut ChaCha8Rng, depth: usize) -> String {
    let string = Payload::from_json(STRINGS.choose(random).unwrap()).unwrap().to_json().unwrap();
    match (depth, random.random()) {
        (0, true) => string,
        (0, false) => (*SCALARS.choose(random).unwrap()).to_owned(),
        (_, true) => format!("{{{string}:{}}}", draw_json(random, depth - 1)),
        (_, false) => format!("[{},{}]", draw_json(random, 0), draw_json(random, depth - 1)),
    }
}

fn create_fixture(body_type: &Value) -> Fixture {
    let body = json!({ "name": "body", "type": body_type });
    let manifest = json!({
        "tables": [{
            "name": "documents",
            "fields": [{ "name": "id", "type": "serial" }, body],
            "primaryKey": { "field": "id" },
        }],
        "rooms": [{ "name": "zone", "addressName": "zone", "events": [body] }],
        "tasks": [{ "name": "send", "args": { "object": [body] } }],
        "procedures": [{ "name": "save", "kind": "mutation", "args": { "object": [body] }, "access": "public" }],
    });
    let mut fixture = Fixture::new();
    fixture.deploy(manifest, &["jobs", "notes"]).unwrap();
    fixture
}

pub fn run_builtin(version: &Version, name: &str, arguments: Value) -> Payload {
    version.begin(START_MS).run_builtin(name, &Payload(encode(arguments).into())).unwrap()
}

/// Checks that the JSON `output` has the text `value` under `key`.
fn assert_has_field(output: &str, key: &str, value: &str, seed: u64) {
    assert!(output.contains(&format!("\"{key}\":{value}")), "seed {seed}: {key} is not {value} in {output}");
}

/// Returns how a listing shows the JSON `text`, given the `depth` of the value and of what encloses it together.
fn format_listed_value(text: &str, depth: usize) -> String {
    if depth > MAX_NESTING_DEPTH { json!(text).to_string() } else { text.to_owned() }
}

#[test]
fn log_and_listings_show_every_accepted_value() {
    for seed in 0..SEED_COUNT {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let depth = *[0, 1, 1, 2, 5, 59, 60, 61, 62, 63].choose(&mut random).unwrap();
        let text = draw_json(&mut random, depth);
        let object_text = format!(r#"{{"body":{text}}}"#);
        let [value, object] = [&text, &object_text].map(|text| Payload::from_json(text).unwrap());

        let mut fixture = create_fixture(&json!("json"));
        let store_value = |transaction: &mut Transaction<'_>| {
            transaction.insert(transaction.get_table_id("documents"), &object.0)?;
            transaction.schedule_task(
                transaction.get_task_id("send"),
                &object.0,
                &ScheduleOptions::default(),
            )?;
            transaction.emit("zone", &encode(json!(1)), "body", &value.0)
        };
        for result in [Ok(value.clone()), Err(CallError::app("refused", &*text, Some(value.clone())))] {
            let call = fixture.create_next_call();
            let mut transaction = fixture.overlay.begin(START_MS);
            store_value(&mut transaction).unwrap();
            transaction.commit_call(call, result);
        }
        let version = fixture.drain();

        let (batch, mut formatter) =
            (Batch::decode(fixture.batches.last().unwrap()).unwrap(), LogFormatter::new(&version));
        let [committed, rejected] =
            [0, 1].map(|index| formatter.format_record(&batch.records[index]).unwrap());
        for (line, key) in
            [(&committed, "result"), (&committed, "body"), (&committed, "data"), (&rejected, "data")]
        {
            assert_has_field(line, key, &text, seed);
        }

        let rows =
            run_builtin(&version, READ_ROWS_PROCEDURE, json!({ "table": "documents", "prefix": null }));
        let expected = format_listed_value(&text, depth + 3);
        assert_has_field(&rows.to_json().unwrap(), "body", &expected, seed);

        let tasks = run_builtin(&version, LIST_TASKS_PROCEDURE, json!({ "state": "pending" }));
        // The command line tool gets the page as JSON.
        let page: TaskPage = Payload::from_json(tasks.to_json().unwrap()).unwrap().to_value().unwrap();
        let expected = format_listed_value(&object_text, depth + 4);
        assert_eq!(page.tasks[0].args.to_json().unwrap(), expected, "seed {seed}");
    }
}

#[test]
fn description_shows_deeply_nested_types() {
    let mut body_type = json!({ "default": { "type": "json", "value": [[1]] } });
    for _ in 0..30 {
        body_type = json!({ "object": [{ "name": "inner", "type": body_type }] });
        let description = run_builtin(&create_fixture(&body_type).drain(), DESCRIBE_PROCEDURE, json!({}));
        let description: Value = description.to_value().unwrap();
        let mut shown = description["tables"][0]["fields"][1]["type"].clone();
        if let Value::String(text) = &shown {
            shown = serde_json::from_str(text).unwrap();
        }
        assert_eq!(shown.to_string().replace(r#","renamedFrom":null"#, ""), body_type.to_string());
    }
}
