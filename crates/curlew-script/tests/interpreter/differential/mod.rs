//! Compares the engine with Node on seeded, generated expressions, and bundled programs with `tsc` and Node.
//!
//! `CURLEW_DIFFERENTIAL_SEED` selects other expressions and programs than the usual ones.

use std::process::Command;

use crate::fixture::Fixture;

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interpreter/differential");
const EXPRESSION_COUNT: usize = 30_000;
const MAX_REPORTED_DIFFERENCES: usize = 20;

fn get_seed() -> u32 {
    std::env::var("CURLEW_DIFFERENTIAL_SEED").map_or(1, |text| text.parse().unwrap())
}

/// Runs a script of [`DIRECTORY`] in Node, and returns its output.
fn run_generator(script_name: &str, seed: u32, arguments: &[&str]) -> Vec<u8> {
    let output = Command::new("node")
        .args([format!("{DIRECTORY}/{script_name}"), seed.to_string()])
        .args(arguments)
        .env("TZ", "UTC")
        .output()
        .expect("this test needs Node");
    assert!(output.status.success(), "seed {seed}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

fn call_for_text(fixture: &mut Fixture, name: &str, arguments_json: &str) -> String {
    fixture
        .call(name, arguments_json)
        .map_or_else(|error| error.code.into(), |value| value.to_value().unwrap())
}

#[track_caller]
fn check_no_differences(seed: u32, mut differences: Vec<String>) {
    differences.sort_by_key(String::len);
    let shortest = differences[..differences.len().min(MAX_REPORTED_DIFFERENCES)].join("\n\n");
    assert!(differences.is_empty(), "seed {seed} has {} differences:\n{shortest}", differences.len());
}

#[test]
fn the_engine_agrees_with_node() {
    let seed = get_seed();
    let output = run_generator("generate.js", seed, &[&EXPRESSION_COUNT.to_string()]);
    let cases: Vec<(String, String)> = serde_json::from_slice(&output).unwrap();
    let value_count = cases.iter().filter(|(_, expected)| !expected.starts_with("throws")).count();
    assert!(value_count > EXPRESSION_COUNT / 2, "only {value_count} expressions have a value");

    let mut fixture = Fixture::from_source(&format!(
        "import {{ evaluateExpression }} from '{DIRECTORY}/evaluate.js';
         export const evaluate = query({{ args: {{ code: t.string() }}, handler: (_, {{ code }}) => evaluateExpression(code) }});"
    ));
    let find_difference = |(code, expected): &(String, String)| {
        let actual =
            call_for_text(&mut fixture, "evaluate", &serde_json::json!({ "code": code }).to_string());
        (actual != *expected).then(|| format!("{code}\n  actual: {actual:.200}\nexpected: {expected:.200}"))
    };
    check_no_differences(seed, cases.iter().filter_map(find_difference).collect());
}

/// It needs the TypeScript compiler of `npm --prefix sdk/server ci`.
#[test]
fn bundled_programs_agree_with_tsc_and_node_in_both_engines() {
    const APPLICATION_COUNT: u32 = 4;
    const PROGRAMS_PER_APPLICATION: &str = "12";
    for seed in (0..APPLICATION_COUNT).map(|index| get_seed() * APPLICATION_COUNT + index) {
        let directory = tempfile::tempdir().unwrap();
        let arguments = [PROGRAMS_PER_APPLICATION, directory.path().to_str().unwrap()];
        let output = run_generator("generate_application.js", seed, &arguments);
        let cases: Vec<(String, String, String)> = serde_json::from_slice(&output).unwrap();
        let mut fixture = Fixture::create_empty();
        fixture.deploy_directory(&directory.path().join("source")).unwrap();

        let mut differences = Vec::new();
        for engine in ["compiled code", "QuickJS"] {
            for (name, code, expected) in &cases {
                let actual = call_for_text(&mut fixture, name, "{}");
                differences.extend((actual != *expected).then(|| {
                    format!("{name} in {engine}: {code}\n  actual: {actual:.200}\nexpected: {expected:.200}")
                }));
            }
            fixture = fixture.disable_compiler();
        }
        check_no_differences(seed, differences);
        let compiled_count = fixture.interpreter.get_compiler().count_runs().compiled as usize;
        assert!(
            compiled_count > cases.len() / 2,
            "compiled code ran {compiled_count} of {} cases",
            cases.len()
        );
    }
}
