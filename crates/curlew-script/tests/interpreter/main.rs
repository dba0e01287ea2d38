//! Runs TypeScript applications through the bundler, the interpreter and an in-memory store.

mod builtins;
mod bundling;
mod compiled;
mod context;
mod differential;
mod engine_patches;
mod errors;
mod fixture;
mod isolation;
mod limits;
mod redaction;
mod result_use;
mod schema;
mod stored_bundles;
mod values;
mod web;

use curlew_types::CallResult;
use fixture::Fixture;

/// Returns the result as JSON, or the error as `!CODE: MESSAGE` with the message that an admin sees.
fn format_result(result: CallResult) -> String {
    match result {
        Ok(value) => value.to_json().unwrap(),
        Err(error) => format!("!{}: {}", error.code, error.admin_message.unwrap_or(error.message)),
    }
}

/// Checks a result against its JSON, or against the start of its error if `expected` starts with `!`.
#[track_caller]
fn check_result(result: CallResult, expected: &str, description: &str) {
    let actual = format_result(result);
    let is_match = if expected.starts_with('!') { actual.starts_with(expected) } else { actual == expected };
    assert!(is_match, "{description}\n  actual: {actual}\nexpected: {expected}");
}

/// Deploys `declarations` and, for each case, a mutation `case0`, `case1`, ... whose handler has that body.
fn deploy_cases(declarations: &str, cases: &[(&str, &str)]) -> Fixture {
    let format_case = |(index, (body, _)): (usize, &(&str, &str))| {
        format!("\nexport const case{index} = mutation({{ handler: (ctx) => {body} }});")
    };
    Fixture::from_source(
        &(declarations.to_owned() + &cases.iter().enumerate().map(format_case).collect::<String>()),
    )
}

#[track_caller]
fn run_cases(fixture: &mut Fixture, cases: &[(&str, &str)]) {
    for (index, (body, expected)) in cases.iter().enumerate() {
        check_result(fixture.call(&format!("case{index}"), "{}"), expected, body);
    }
}

/// Runs each pair of an arrow function's body and its expected result, in order, on one store. It does that with and without compiled code.
#[track_caller]
fn check_cases(declarations: &str, cases: &[(&str, &str)]) {
    run_cases(&mut deploy_cases(declarations, cases), cases);
    run_cases(&mut deploy_cases(declarations, cases).disable_compiler(), cases);
}
