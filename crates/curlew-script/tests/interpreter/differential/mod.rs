//! Compares the engine with Node on seeded, generated expressions.
//!
//! `CURLEW_DIFFERENTIAL_SEED` selects other expressions than the usual ones.

use std::process::Command;

use crate::fixture::Fixture;

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interpreter/differential");
const EXPRESSION_COUNT: usize = 30_000;
const MAX_REPORTED_DIFFERENCES: usize = 20;

#[test]
fn the_engine_agrees_with_node() {
    let seed = std::env::var("CURLEW_DIFFERENTIAL_SEED").unwrap_or("1".to_owned());
    let output = Command::new("node")
        .args([&format!("{DIRECTORY}/generate.js"), &seed, &EXPRESSION_COUNT.to_string()])
        .env("TZ", "UTC")
        .output()
        .expect("this test needs Node");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let cases: Vec<(String, String)> = serde_json::from_slice(&output.stdout).unwrap();
    let value_count = cases.iter().filter(|(_, expected)| !expected.starts_with("throws")).count();
    assert!(value_count > EXPRESSION_COUNT / 2, "only {value_count} expressions have a value");

    let mut fixture = Fixture::from_source(&format!(
        "import {{ evaluateExpression }} from '{DIRECTORY}/evaluate.js';
         export const evaluate = query({{ args: {{ code: t.string() }}, handler: (_, {{ code }}) => evaluateExpression(code) }});"
    ));
    let find_difference = |(code, expected): &(String, String)| {
        let result = fixture.call("evaluate", &serde_json::json!({ "code": code }).to_string());
        let actual: String = result.map_or_else(|error| error.code.into(), |value| value.to_value().unwrap());
        (actual != *expected).then(|| format!("{code}\n  actual: {actual:.200}\nexpected: {expected:.200}"))
    };
    let mut differences: Vec<_> = cases.iter().filter_map(find_difference).collect();
    differences.sort_by_key(String::len);
    let shortest = differences[..differences.len().min(MAX_REPORTED_DIFFERENCES)].join("\n\n");
    assert!(differences.is_empty(), "seed {seed} has {} differences:\n{shortest}", differences.len());
}
